package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenRefusesUnusableDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "nested", "data")
	directory, err := Open(nil, path, "log")
	require.NoError(t, err)
	_, err = Open(nil, path, "log")
	require.ErrorContains(t, err, "is in use")
	require.NoError(t, directory.Close())

	_, err = Open(nil, path, "storage")
	require.ErrorContains(t, err, "belongs to a log node")

	require.NoError(t, directory.WriteFile(formatFileName, format{Role: "log", Version: FormatVersion + 1}))
	_, err = Open(nil, path, "log")
	require.ErrorContains(t, err, "format version 2")

	require.NoError(t, os.WriteFile(directory.GetPath(formatFileName), []byte(`{"crc32":1,"content":{}}`), 0o600))
	_, err = Open(nil, path, "log")
	require.ErrorIs(t, err, ErrCorrupt)
}
