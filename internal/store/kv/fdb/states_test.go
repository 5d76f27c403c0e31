//go:build fdb

package fdb

import (
	"bytes"
	"net"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// privateCluster is one fdbserver that a test may reconfigure and kill.
type privateCluster struct {
	server      *exec.Cmd
	clusterFile string
	db          *DB
}

func startPrivateCluster(t *testing.T, configuration string) privateCluster {
	if _, err := exec.LookPath("fdbserver"); err != nil {
		t.Skip("needs fdbserver and fdbcli on PATH")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	address, directory := listener.Addr().String(), t.TempDir()
	cluster := privateCluster{clusterFile: writeClusterFile(t, "test:test@"+address)}
	cluster.server = exec.CommandContext(t.Context(), "fdbserver", "-C", cluster.clusterFile, "-p", address,
		"-d", directory, "-L", directory, "--knob-min-available-space-ratio", "0.001")
	require.NoError(t, cluster.server.Start())
	t.Cleanup(func() { _ = cluster.server.Wait() })
	cluster.runCommand(t, "configure new "+configuration)
	cluster.db, err = Open(t.Context(), Config{ClusterFile: cluster.clusterFile, ThreadCount: *threadCountFlag, ConnectTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.db.Close()) })
	return cluster
}

func (c privateCluster) runCommand(t *testing.T, command string) {
	output, err := exec.Command("fdbcli", "-C", c.clusterFile, "--timeout", "60", "--exec", command).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func (c privateCluster) waitForHealth(t *testing.T, isExpected func(kv.Health) bool) (health kv.Health) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var err error
		health, err = kv.ReadHealth(t.Context(), c.db)
		require.NoError(collect, err)
		require.True(collect, isExpected(health), "%+v", health)
	}, time.Minute, 200*time.Millisecond)
	return health
}

func TestHealthOfAvailableLockedAndStoppedCluster(t *testing.T) {
	cluster := startPrivateCluster(t, "single memory")
	health := cluster.waitForHealth(t, func(health kv.Health) bool { return health.IsAvailable && health.DataState == "healthy" })
	require.Equal(t, "single", health.RedundancyMode)
	require.Regexp(t, "^memory", health.StorageEngine)
	require.False(t, health.IsLocked)

	cluster.runCommand(t, "lock")
	_, err := cluster.db.GetReadVersion(t.Context(), kv.PriorityImmediate)
	require.ErrorIs(t, err, kv.ErrRefused)
	cluster.waitForHealth(t, func(health kv.Health) bool { return health.IsLocked })

	require.NoError(t, cluster.server.Process.Kill())
	cluster.waitForHealth(t, func(health kv.Health) bool { return !health.IsAvailable && len(health.Problems) > 0 })
}

func TestRequiredTenantRefusesCommit(t *testing.T) {
	if version, _ := exec.Command("fdbserver", "--version").Output(); !bytes.HasPrefix(version, []byte("FoundationDB 7.")) {
		t.Skip("needs fdbserver 7 on PATH, because release 8.0 removed tenants")
	}
	cluster := startPrivateCluster(t, "single memory tenant_mode=required_experimental")
	// The library learns of the mode asynchronously.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := commitRows(t.Context(), cluster.db, 0, func() int { return 0 })
		require.ErrorIs(collect, err, kv.ErrRefused)
		require.ErrorContains(collect, err, "tenant_mode")
	}, time.Minute, 100*time.Millisecond)
}
