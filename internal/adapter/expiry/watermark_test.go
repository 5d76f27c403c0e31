package expiry

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// Random series of stalls, failovers and gaps between updates keep the watermark's four rules.
func TestWatermarkRulesHoldInRandomOutages(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		nowTS := oracle.ComposeTS(1_000_000, 0)
		records := topology.ExpiryRecords{Running: []topology.ProgressReport{{StoreID: 1, TS: nowTS}, {StoreID: 2, TS: nowTS}}}
		records.Watermark = advanceWatermark(records, nowTS)
		stallEnds := make([]uint64, len(records.Running))
		runRound := func(elapsed time.Duration) {
			for index := range records.Running {
				if stallEnds[index] <= nowTS {
					records.Running[index].TS = nowTS
				}
			}
			nowTS = addDuration(nowTS, elapsed)
			previous := records.Watermark
			records.Watermark = advanceWatermark(records, nowTS)
			records.Failed = nil
			step, lag := getElapsedTime(previous.TS, records.Watermark.TS), getElapsedTime(previous.TS, nowTS)
			require.GreaterOrEqual(t, step, time.Duration(0), "seed %d: it never decreases", seed)
			require.LessOrEqual(t, step.Seconds(), max(2, lag.Seconds()/6)*elapsed.Seconds()+0.001, "seed %d: it never jumps", seed)
			for _, report := range records.Running {
				limitTS := max(addDuration(report.TS, MinOutage), addDuration(nowTS, -MaxStallLag))
				require.LessOrEqual(t, records.Watermark.TS, limitTS, "seed %d: it waits for each adapter", seed)
			}
			require.Less(t, len(records.Watermark.Holds), 100, "seed %d", seed)
		}
		for range 500 {
			duration := time.Duration(random.ExpFloat64() * float64(10*time.Second))
			switch random.IntN(100) {
			case 0:
				runRound(RoundInterval + duration)
			case 1:
				records.Failed = []topology.ProgressReport{{StoreID: 3, TS: nowTS}}
			case 2, 3:
				stallEnds[random.IntN(len(stallEnds))] = addDuration(nowTS, duration)
			}
			runRound(RoundInterval)
		}
		clear(stallEnds)
		for range time.Minute / RoundInterval {
			runRound(RoundInterval)
		}
		require.Greater(t, records.Watermark.TS, nowTS, "seed %d: it catches up", seed)
		require.Empty(t, records.Watermark.Holds, "seed %d", seed)
	}
}
