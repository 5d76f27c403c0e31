package datadir

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLockIsExclusiveUntilClose(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "log")
	first, err := Open(path, "log", 1)
	require.NoError(t, err)
	assert.True(t, first.Created)
	_, err = Open(path, "log", 1)
	require.ErrorIs(t, err, ErrInUse)
	require.NoError(t, first.Close())

	second, err := Open(path, "log", 2)
	require.NoError(t, err)
	defer second.Close()
	assert.False(t, second.Created)
	assert.Equal(t, 1, second.Version)
}

func TestCloseUnlocksDespiteASharedDescriptor(t *testing.T) {
	first, err := Open(t.TempDir(), "log", 1)
	require.NoError(t, err)
	shared, err := syscall.Dup(int(first.lock.Fd()))
	require.NoError(t, err)
	defer func() { assert.NoError(t, syscall.Close(shared)) }()
	require.NoError(t, first.Close())
	second, err := Open(first.Path, "log", 1)
	require.NoError(t, err)
	require.NoError(t, second.Close())
}

func TestFormatFile(t *testing.T) {
	for content, expected := range map[string]string{
		"\uFEFF\r\nkvbridge log 1\r\n\r\n": "",
		"kvbridge log 2\n":                 "format version is 2, this release supports up to 1",
		"kvbridge storage 1\n":             `belongs to role "storage", expected "log"`,
		"":                                 "is corrupt",
		"kvbridge log one":                 "is corrupt",
	} {
		path := filepath.Join(t.TempDir(), FormatFileName)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		directory, err := Open(filepath.Dir(path), "log", 1)
		if expected == "" {
			require.NoError(t, err)
			require.NoError(t, directory.Close())
		} else {
			assert.ErrorContains(t, err, expected)
		}
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.Equal(t, content, string(stored))
	}
}

func FuzzParseFormat(f *testing.F) {
	f.Add("kvbridge log 1\n")
	f.Fuzz(func(t *testing.T, content string) {
		if role, version, err := parseFormat(content); err == nil {
			secondRole, secondVersion, err := parseFormat(fmt.Sprintf("kvbridge %s %d\n", role, version))
			require.NoError(t, err)
			require.Equal(t, []any{role, version}, []any{secondRole, secondVersion})
		}
	})
}
