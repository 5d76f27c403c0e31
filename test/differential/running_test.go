package differential

import (
	"flag"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/trace"
)

var (
	pdAddresses   = flag.String("pd", "", "comma-separated placement addresses of the cluster for TestRunningCluster")
	replayerCount = flag.Int("replayers", 32, "concurrent replayers of TestRunningCluster")
)

// TestRunningCluster replays on real processes and their store. The replayers share
// one process, which gives their sections distinct start timestamps.
func TestRunningCluster(t *testing.T) {
	if *pdAddresses == "" {
		t.Skip("-pd is not set")
	}
	remote, err := trace.Connect(t.Context(), strings.Split(*pdAddresses, ","), transport.Security{})
	require.NoError(t, err)
	defer remote.Close()
	stats := variant{isShared: true}.runReplayers(t, remote, *replayerCount, *firstSeed, *commandCount, func(<-chan struct{}) {})
	t.Log(stats)
	require.LessOrEqual(t, stats.AbandonedCount, 5+stats.CommandCount/3000)
}
