package operations

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

func TestAdapterHasAStatusPortAndIsReadyOnlyAfterItsWarmUp(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{AdapterCount: 2})
	node := f.GetNodes(launcher.RoleAdapter)[0]
	node.Stop()
	startTime := time.Now()
	require.NoError(t, f.restartNode(node))
	// The warm-up of 5 s counts from a whole second.
	require.Greater(t, time.Since(startTime), 4*time.Second)

	node.Stop()
	index := slices.Index(node.Argv, "--status-listen")
	node.Argv = slices.Delete(node.Argv, index, index+2)
	require.NoError(t, node.Start())
	for _, adapter := range f.waitUntilHealthy().Adapters {
		require.Positive(t, adapter.StoreLatencyMilliseconds, "adapter %s has no status port", adapter.Address)
	}
}

func TestLoadAndCheckSpareACluster(t *testing.T) {
	t.Parallel()
	f := startCluster(t, launcher.Config{AdapterCount: 1})
	load := []string{"load", "--rows", "2000", "--frontends", "1", "--phase", "load", "--gc-interval", "1s"}
	f.requireCommand(load...)
	f.requireCommand(load...)
	client, value := f.newClient(), make([]byte, 1<<20)
	for index := range 3 {
		_, _ = rand.Read(value) // It never fails.
		f.put(client, fmt.Sprint("other", index), string(value))
	}
	_, err := f.runCommand(load...)
	require.ErrorContains(t, err, "key other0 is not a workload's")
	f.requireCommand(append(load, "--allow-gc")...)
	require.Contains(t, f.requireCommand("check", "--rate-mib", "1"), "problems=0")
}

// TestHeapLimitComesFromTheCgroup gives the adapter a private /proc whose cgroup is a temporary directory.
func TestHeapLimitComesFromTheCgroup(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "memory.max"), []byte("4000000000\n"), 0o600))
	wrapper := []string{"unshare", "--map-root-user", "--mount", "sh", "-ec", `mount -t tmpfs none /proc; mkdir /proc/self
		echo 0::/ >/proc/self/cgroup; echo "1 0 0:1 / $0 rw - cgroup2 cgroup2 rw" >/proc/self/mountinfo; unset GOMEMLIMIT; exec "$@"`, directory}
	if _, err := runProgram(exec.Command(wrapper[0], wrapper[1:]...)); err != nil {
		t.Skipf("mount namespaces are unavailable: %v", err)
	}
	f := startCluster(t, launcher.Config{AdapterCount: 1, EditNode: func(node *launcher.NodeInfo) {
		if node.Role == launcher.RoleAdapter {
			node.Argv = slices.Concat(wrapper, node.Argv)
		}
	}})
	require.Contains(t, string(f.fetch(t, f.GetNodes(launcher.RoleAdapter)[0].StatusAddress, "/metrics")), "\ngo_gc_gomemlimit_bytes 3e+09\n")
}
