package fdb

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func writeClusterFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "fdb.cluster")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestClusterFileSyntax(t *testing.T) {
	const expected = "name:id@127.0.0.1:4500"
	for _, content := range []string{expected, "\ufeff# comment\r\n\r\n " + expected + " # comment\r\n\r\n"} {
		actual, err := Config{ClusterFile: writeClusterFile(t, content)}.readConnectionString()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, content := range []string{"", "# a@b", "text", expected + strings.Repeat("\n", maxClusterFileBytes)} {
		require.ErrorContains(t, Config{ClusterFile: writeClusterFile(t, content)}.Validate(), "not a FoundationDB cluster file")
	}
	require.ErrorIs(t, Config{ClusterFile: filepath.Join(t.TempDir(), "absent")}.Validate(), os.ErrNotExist)
	require.ErrorContains(t, Config{ThreadCount: -1}.Validate(), "thread count")
	require.GreaterOrEqual(t, Config{}.fillDefaults().ThreadCount, 2)
}

func FuzzParseClusterFile(f *testing.F) {
	f.Add("# comment\r\nname:id@127.0.0.1:4500\n")
	f.Fuzz(func(t *testing.T, content string) {
		require.False(t, strings.ContainsAny(parseClusterFile(content), "#\n"))
	})
}

func TestErrorConversion(t *testing.T) {
	cause := errors.New("library error")
	// 0 is no FoundationDB error; the others are 1021, cancellations, a timeout and an upgrade.
	for _, code := range []int{0, 1021, 1025, 1101, 1031, codeClusterVersionChanged, 4100} {
		err := convertCommitError(code, cause)
		require.ErrorIs(t, err, kv.ErrUnknownResult, "code %d", code)
		require.False(t, kv.IsNotCommitted(err), "code %d", code)
	}
	for code := range refusalsByCode {
		require.True(t, kv.IsNotCommitted(convertCommitError(code, cause)), "code %d", code)
	}
	require.ErrorIs(t, convertReadError(1007, cause), kv.ErrTooOld)
	require.True(t, kv.IsRetryable(convertReadError(codeClusterVersionChanged, cause)))
	require.Equal(t, cause, convertReadError(4100, cause))
}

func TestPersistentErrorsAreLoggedWithRemedy(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	cause := errors.New("library error")
	for _, code := range []int{1038, 2125, 2130, 6000} {
		var output strings.Builder
		slog.SetDefault(slog.New(slog.NewTextHandler(&output, nil)))
		persistentErrorLog = &rate.Sometimes{First: 1}

		commitErr, readErr := convertCommitError(code, cause), convertReadError(code, cause)
		require.Equal(t, code != codePermissionDenied, kv.IsNotCommitted(commitErr), "code %d", code)
		require.NotErrorIs(t, commitErr, kv.ErrThrottled)
		require.ErrorIs(t, readErr, kv.ErrRefused)
		require.ErrorContains(t, commitErr, remediesByCode[code])
		require.Equal(t, 1, strings.Count(output.String(), remediesByCode[code]), output.String())
	}
}
