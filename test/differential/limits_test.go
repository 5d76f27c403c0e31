package differential

import (
	"flag"
	"testing"

	"github.com/parvane/kvbridge/internal/verify/trace"
)

// The default covers each volume scenario with a resolution; 56 also cover it with each other ending.
var limitSeedCount = flag.Uint64("limit-seeds", 14, "number of sections with long keys or large commands")

func (v variant) replayLimits(t *testing.T, remote *trace.RemoteCluster) {
	replayer, options := v.newReplayer(remote), v.getGeneratorOptions()
	options.StressesLimits = true
	for index := range *limitSeedCount {
		if err := replay(t.Context(), replayer, trace.Generate(*firstSeed-1+index, options)); err != nil {
			t.Error(err)
		}
	}
	t.Log(replayer.Stats)
	requireFewAbandoned(t, replayer.Stats)
}

// TestLimits requires that no limit of the store or the adapter fails a command that TiKV accepts.
func TestLimits(t *testing.T) {
	t.Parallel()
	_, remote := variant{}.startCluster(t, *firstSeed)
	variant{}.replayLimits(t, remote)
}
