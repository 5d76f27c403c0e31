package differential

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/pddouble/tikvtest"
	"github.com/parvane/kvbridge/internal/verify/trace"
)

// maxCommandsPerTiKV bounds the regions and the data that one TiKV cluster accumulates.
const maxCommandsPerTiKV = 250_000

// tikvVariants check the model against real TiKV. Their tests are skipped unless tikv-server is on PATH.
var tikvVariants = []variant{
	{name: "exact", percent: 5, isTiKV: true, tikvFlags: noResolverFlag},
	{name: "durable_locks", percent: 50, isTiKV: true, isShared: true, tikvFlags: noResolverFlag},
	{name: "in_memory_locks", percent: 45, isTiKV: true, isShared: true, tikvFlags: defaultLockFlags},
}

const (
	noResolverFlag   = "--tikv-setting resolved-ts.enable=false"
	defaultLockFlags = "--tikv-setting pessimistic-txn.in-memory=true --tikv-setting pessimistic-txn.pipelined=true"
)

func (v variant) lacksResolver() bool { return v.tikvFlags == noResolverFlag }

func (v variant) startTiKV(t *testing.T) *trace.RemoteCluster {
	return connectCluster(t, tikvtest.Start(t, append(strings.Fields(v.tikvFlags), "--for-replay", "--cores=4", "--cache-mib=128")...).PDAddresses)
}

func TestTiKVGeneratedTraces(t *testing.T) {
	seed := *firstSeed
	for _, v := range tikvVariants {
		for remaining := *commandCount * v.percent / 100; remaining > 0; remaining -= maxCommandsPerTiKV {
			t.Run(v.name, func(t *testing.T) {
				count := 1
				if v.isShared {
					count = *replayerCount
				}
				stats := v.runReplayers(t, v.startTiKV(t), count, seed, min(remaining, maxCommandsPerTiKV), func(<-chan struct{}) {})
				t.Logf("from seed %d: %v waits=%d deadlocks=%d splits=%d merges=%d moves=%d",
					seed, stats, stats.WaitCount, stats.DeadlockCount, stats.SplitCount, stats.MergeCount, stats.MoveCount)
				requireFewAbandoned(t, stats)
			})
			seed += maxCommandsPerTiKV / 200
		}
	}
}

func TestTiKVScenarios(t *testing.T) {
	v := tikvVariants[0]
	require.Positive(t, replayScenarios(t, v.newReplayer(v.startTiKV(t))).CommandCount)
}

func TestTiKVLimits(t *testing.T) {
	v := tikvVariants[0]
	v.replayLimits(t, v.startTiKV(t))
}
