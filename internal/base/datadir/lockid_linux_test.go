package datadir_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/datadir"
)

func TestLockIDSurvivesARestartButNotACopy(t *testing.T) {
	path, copyPath := t.TempDir(), t.TempDir()
	readLockID := func(path string) uint64 {
		directory, err := datadir.Open(path, "placement", 1)
		require.NoError(t, err)
		defer func() { require.NoError(t, directory.Close()) }()
		return directory.ComputeLockID()
	}
	lockID := readLockID(path)
	require.Equal(t, lockID, readLockID(path))
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(path)))
	require.NotEqual(t, lockID, readLockID(copyPath))
}
