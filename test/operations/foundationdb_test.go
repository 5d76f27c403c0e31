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

func skipUnlessInstalled(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not on PATH", program)
		}
	}
}

func findFreeAddress(t *testing.T) string {
	listener, err := transport.Security{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}

// startServer runs program until the test ends or kills it.
func startServer(t *testing.T, program string, arguments ...string) *os.Process {
	server := exec.CommandContext(t.Context(), program, arguments...)
	require.NoError(t, server.Start())
	t.Cleanup(func() { assert.ErrorContains(t, server.Wait(), "killed", program) })
	return server.Process
}

// startOnFoundationDB starts a cluster on a FoundationDB of one process with storageEngine.
func startOnFoundationDB(t *testing.T, storageEngine string) (f *fixture, clusterFile string, server *os.Process) {
	skipUnlessInstalled(t, "fdbserver")
	directory := t.TempDir()
	binary, clusterFile := filepath.Join(directory, "kvbridge"), filepath.Join(directory, "fdb.cluster")
	_, err := runProgram(exec.Command("go", "build", "-tags", "fdb", "-o", binary, "../../cmd/kvbridge"))
	require.NoError(t, err)
	address := findFreeAddress(t)
	require.NoError(t, os.WriteFile(clusterFile, fmt.Appendf(nil, "test:test@%s\n", address), 0o600))
	server = startServer(t, "fdbserver", "-C", clusterFile, "-p", address, "-d", filepath.Join(directory, "data"), "-L", directory)
	_, err = runProgram(exec.Command("fdbcli", "-C", clusterFile, "--timeout", "60", "--exec", "configure new single "+storageEngine))
	require.NoError(t, err)
	return startCluster(t, launcher.Config{Binary: binary, FDBClusterFile: clusterFile, AdapterCount: 2}), clusterFile, server
}

func TestStatusNamesAnUnsafeAndAnUnavailableFoundationDB(t *testing.T) {
	f, _, server := startOnFoundationDB(t, "memory")
	f.waitForProblems("FoundationDB keeps one copy", "FoundationDB uses the storage engine memory")
	require.NoError(t, server.Kill())
	f.waitForProblems("the store is unavailable", "FoundationDB is unavailable", "is running but not ready")
}
