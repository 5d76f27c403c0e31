package differential

import (
	"flag"
	"strings"
	"testing"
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
	remote := connectCluster(t, strings.Split(*pdAddresses, ","))
	stats := variant{isShared: true}.runReplayers(t, remote, *replayerCount, *firstSeed, *commandCount, func(<-chan struct{}) {})
	t.Log(stats)
	requireFewAbandoned(t, stats)
}
