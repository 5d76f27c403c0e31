package restore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARepeatedFlashbackDeletesOnlyItsOwnEarlierDirectory(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	createDirectory := func(restoreTag string) string {
		directory, err := createRestoreDirectory(restoreTag)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "node.key"), nil, 0o600))
		return directory
	}
	earlier, other := createDirectory("a"), createDirectory("ab")
	require.DirExists(t, createDirectory("a"))
	require.NoDirExists(t, earlier)
	require.DirExists(t, other)
}
