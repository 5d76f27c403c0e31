package expiry

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/topology"
)

const firstRoundTS = 1 << 50

// runRound returns the delayed requests at offset after firstRoundTS, without an outage.
func (t *DelayTable) runRound(offset time.Duration) []RequestID {
	nowTS := addDuration(firstRoundTS, offset)
	ids, _ := t.collectDelays(nowTS, addDuration(nowTS, MinOutage), func(RequestID) bool { return false })
	return ids
}

func (t *DelayTable) countEntries() (count int) {
	for index := range t.shards {
		count += len(t.shards[index].entries)
	}
	return count
}

func TestPromptAndCommittedTransactionsLeaveNoEntry(t *testing.T) {
	var table DelayTable
	table.BeginRequest(1)
	table.BeginRequest(2)
	require.Empty(t, table.runRound(0))
	table.EndRequest(1, Answered)
	require.Equal(t, []RequestID{2}, table.runRound(MinOutage))
	table.EndRequest(2, Committed)
	require.Zero(t, table.countEntries())
}

func TestRefusedRequestsAreBoundedAndExpire(t *testing.T) {
	const maxCount = maxIdleDelayCount << delayShardBits
	var table DelayTable
	table.runRound(0)
	for id := range RequestID(2 * maxCount) {
		table.BeginRequest(id + 1)
		table.EndRequest(id+1, RefusedAsBusy)
	}
	require.InDelta(t, maxCount, len(table.runRound(MaxRecovery-RoundInterval)), 1<<delayShardBits)
	require.Empty(t, table.runRound(MaxRecovery))
	require.Zero(t, table.countEntries())
}

func TestIntervalsCoverAllRequestsAndKeepLargeGaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		const gapStart, gapEnd = 1000, 100_000
		ids := []RequestID{gapEnd}
		for range random.IntN(100) {
			ids = append(ids, RequestID(random.IntN(gapStart)))
		}
		slices.Sort(ids)
		ids = slices.Compact(ids)
		maxCount := 2 + random.IntN(50)
		list := topology.DelayList{Intervals: buildIntervals(ids, maxCount)}
		require.LessOrEqual(t, len(list.Intervals), maxCount)
		require.False(t, list.Contains(gapStart))
		for id := range RequestID(gapStart) {
			if isDelayed := slices.Contains(ids, id); isDelayed || len(ids) <= maxCount {
				require.Equal(t, isDelayed, list.Contains(uint64(id)))
			}
		}
	}
}

func BenchmarkPromptRequest(b *testing.B) {
	var table DelayTable
	b.ReportAllocs()
	for id := RequestID(1); b.Loop(); id++ {
		table.BeginRequest(id)
		table.EndRequest(id, Answered)
	}
}
