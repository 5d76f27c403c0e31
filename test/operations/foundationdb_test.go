//go:build fdb

package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher"
)

func TestStatusNamesAnUnsafeAndAnUnavailableFoundationDB(t *testing.T) {
	if _, err := exec.LookPath("fdbserver"); err != nil {
		t.Skip("fdbserver is not on PATH")
	}
	directory := t.TempDir()
	binary, clusterFile := filepath.Join(directory, "kvbridge"), filepath.Join(directory, "fdb.cluster")
	_, err := runProgram(exec.Command("go", "build", "-tags", "fdb", "-o", binary, "../../cmd/kvbridge"))
	require.NoError(t, err)
	listener, err := transport.Security{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	require.NoError(t, os.WriteFile(clusterFile, fmt.Appendf(nil, "test:test@%s\n", listener.Addr()), 0o600))
	server := exec.CommandContext(t.Context(), "fdbserver", "-C", clusterFile, "-p", listener.Addr().String(), "-d", filepath.Join(directory, "data"), "-L", directory)
	require.NoError(t, server.Start())
	t.Cleanup(func() { assert.ErrorContains(t, server.Wait(), "killed") })
	_, err = runProgram(exec.Command("fdbcli", "-C", clusterFile, "--timeout", "60", "--exec", "configure new single memory"))
	require.NoError(t, err)

	f := startCluster(t, launcher.Config{Binary: binary, FDBClusterFile: clusterFile, AdapterCount: 1})
	f.waitForProblems("FoundationDB keeps one copy", "FoundationDB uses the storage engine memory")
	require.NoError(t, server.Process.Kill())
	f.waitForProblems("the store is unavailable", "FoundationDB is unavailable", "is running but not ready")
}
