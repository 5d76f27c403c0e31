package operations

import (
	"crypto/rand"
	"fmt"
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
