// Package migration runs the procedure of docs/operators/migration.md on real processes.
package migration

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const (
	timeout      = 5 * time.Minute
	pollInterval = 50 * time.Millisecond
)

func TestMain(m *testing.M) {
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	os.Exit(m.Run())
}

// runningCluster is either side of the migration.
type runningCluster struct {
	pdAddresses []string
	// nodes holds the TiKV nodes or the adapters.
	nodes []launcher.NodeInfo
}

func describeCluster(info launcher.Info, role string) *runningCluster {
	c := &runningCluster{pdAddresses: info.PDAddresses}
	for _, node := range info.Nodes {
		if node.Role == role {
			c.nodes = append(c.nodes, node)
		}
	}
	return c
}

func buildKVBridge(t *testing.T, tags string) string {
	path := filepath.Join(t.TempDir(), "kvbridge")
	output, err := exec.Command("go", "build", "-tags", tags, "-o", path, "github.com/parvane/kvbridge/cmd/kvbridge").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// startKVBridge uses the stand-in store if clusterFile is empty.
func startKVBridge(t *testing.T, binary, clusterFile string) *runningCluster {
	config := launcher.Config{Binary: binary, FDBClusterFile: clusterFile, KeyPrefix: "m" + rand.Text()[:8] + "/"}
	if clusterFile != "" {
		t.Cleanup(func() {
			script := fmt.Sprintf(`writemode on; clearrange %s %[1]s\xff`, config.KeyPrefix)
			output, err := exec.Command("fdbcli", "-C", clusterFile, "--timeout", "60", "--exec", script).CombinedOutput()
			assert.NoError(t, err, "%s", output)
		})
	}
	return describeCluster(launchertest.Start(t, config).GetInfo(), launcher.RoleAdapter)
}

// killBusiestNode kills the node that leads the most regions, and returns a function that starts it again.
func (c *runningCluster) killBusiestNode(t *testing.T) (restart func()) {
	leaderCounts, err := c.countLeaders(t.Context())
	require.NoError(t, err)
	node := &c.nodes[0]
	for index := range c.nodes {
		if leaderCounts[c.nodes[index].Address] > leaderCounts[node.Address] {
			node = &c.nodes[index]
		}
	}
	require.Positive(t, leaderCounts[node.Address])
	require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	t.Logf("killed %s, the leader of %d regions", node.Name, leaderCounts[node.Address])
	return func() { node.PID = startProcess(t, node.Argv...).command.Process.Pid }
}

// countLeaders returns the number of regions by their leader's address.
func (c *runningCluster) countLeaders(ctx context.Context) (map[string]int, error) {
	store, err := frontend.Connect(ctx, c.pdAddresses)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	regions, err := store.GetRegionCache().LoadRegionsInKeyRange(txnclient.NewBackoffer(ctx), nil, nil)
	counts := map[string]int{}
	for _, region := range regions {
		if leader, err := store.GetPDClient().GetStore(ctx, region.GetLeaderStoreID()); err == nil {
			counts[leader.GetAddress()]++
		}
	}
	return counts, err
}
