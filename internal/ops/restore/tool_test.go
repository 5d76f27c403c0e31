package restore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCredentialsAreRemovedFromURLsAndOutput(t *testing.T) {
	for backupURL, expected := range map[string]struct{ publicURL, output string }{
		"file:///backups/a@b":                       {"file:///backups/a@b", "file:///backups/a@b"},
		"blobstore://host/name?bucket=b":            {"blobstore://host/name?bucket=b", "blobstore://host/name?bucket=b"},
		"blobstore://KEY:KEY/+S@T:TOKEN@host:80/x":  {"blobstore://host:80/x", "blobstore://REDACTED:REDACTED:REDACTED@host:80/x"},
		"blobstore://host/x?header=NAME:VALUE&sc=0": {"blobstore://host/x?header=&sc=0", "blobstore://host/x?header=REDACTED:REDACTED&sc=0"},
	} {
		publicURL, redactor := splitCredentials(backupURL)
		require.Equal(t, expected.publicURL, publicURL)
		require.Equal(t, expected.output, redactor.Replace(backupURL))
	}
}

func TestToolArgumentsReachNoShell(t *testing.T) {
	printText, err := FindTool("printf")
	require.NoError(t, err)
	const argument = `$(echo a); "b" *`
	output, err := printText(t.Context(), "%s", argument)
	require.NoError(t, err)
	require.Equal(t, argument, output)
	_, err = FindTool("kvbridge-missing-tool")
	require.ErrorContains(t, err, "install FoundationDB's client package")
}
