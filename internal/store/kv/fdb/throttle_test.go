package fdb

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestRateFollowsEverySignal(t *testing.T) {
	idle, err := decodeHealth([]byte(`{"limiting_storage_queue":2000,"worst_log_queue":300,"tps_limit":1e6,"limiting_storage_durability_lag":2e8}`))
	require.NoError(t, err)
	require.Equal(t, health{StorageQueueBytes: 2000, LogQueueBytes: 300, TransactionRate: 1e6}, idle)
	require.True(t, math.IsInf(batchThresholds.getRate(idle), 1))
	for _, document := range []string{
		`{"limiting_storage_queue":1000e6}`, `{"worst_log_queue":2400e6}`, `{"tps_limit":0}`,
	} {
		state, err := decodeHealth([]byte(document))
		require.NoError(t, err)
		require.Zero(t, defaultThresholds.getRate(state), document)
	}
}

func TestPrioritiesAreRefusedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		commitThrottle := newThrottle()
		commitThrottle.setHealth(health{StorageQueueBytes: 900e6, TransactionRate: 100})
		require.ErrorIs(t, commitThrottle.admitCommit(t.Context(), kv.PriorityBatch, 100), kv.ErrThrottled)
		require.NoError(t, commitThrottle.admitCommit(t.Context(), kv.PriorityDefault, 100))

		commitThrottle.setHealth(health{StorageQueueBytes: 1000e6, TransactionRate: 100})
		startTime := time.Now()
		require.NoError(t, commitThrottle.admitCommit(t.Context(), kv.PriorityImmediate, 100))
		require.ErrorIs(t, commitThrottle.admitCommit(t.Context(), kv.PriorityDefault, 100), kv.ErrThrottled)
		require.Equal(t, maxAdmissionDelay, time.Since(startTime))

		time.AfterFunc(time.Second, func() { commitThrottle.setHealth(health{TransactionRate: 100}) })
		require.NoError(t, commitThrottle.admitCommit(t.Context(), kv.PriorityDefault, 100), "a waiting commit follows the new rate")
	})
}

func TestNormalClusterStatesDelayNoCommit(t *testing.T) {
	for name, state := range map[string]health{
		"logs spill for a lost storage server":   {StorageQueueBytes: 150e6, LogQueueBytes: 1500e6, TransactionRate: 1e4},
		"logs spill during a large transaction":  {StorageQueueBytes: 150e6, LogQueueBytes: 1700e6, TransactionRate: 1e4},
		"one storage server is behind":           {StorageQueueBytes: 150e6, LogQueueBytes: 900e6, TransactionRate: 1e4},
		"the version window holds 5 s of writes": {StorageQueueBytes: 450e6, LogQueueBytes: 300e6, TransactionRate: 1e4},
		"a new proxy has no report":              {},
	} {
		synctest.Test(t, func(t *testing.T) {
			commitThrottle, startTime := newThrottle(), time.Now()
			commitThrottle.setHealth(state)
			for range 200 {
				require.NoError(t, commitThrottle.admitCommit(t.Context(), kv.PriorityDefault, 1e6), name)
				require.NoError(t, commitThrottle.admitCommit(t.Context(), kv.PriorityBatch, 1e6), name)
			}
			require.Zero(t, time.Since(startTime), name)
			require.Equal(t, kv.PriorityDefault, commitThrottle.getLibraryPriority(kv.PriorityBatch), name)
		})
	}
}

func TestLibraryPriorityUnderOverload(t *testing.T) {
	commitThrottle := newThrottle()
	commitThrottle.setHealth(health{StorageQueueBytes: 1000e6, TransactionRate: 100})
	for _, priority := range []kv.Priority{kv.PriorityDefault, kv.PriorityBatch, kv.PriorityImmediate} {
		require.Equal(t, priority, commitThrottle.getLibraryPriority(priority))
	}
}

func TestUnreadableBytesBlockOnlyTheirPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		commitThrottle := newThrottle()
		commitThrottle.addUnreadableBytes(kv.PriorityBatch, 10*defaultWindowBytes)
		require.ErrorIs(t, commitThrottle.admitCommit(t.Context(), kv.PriorityBatch, 100), kv.ErrThrottled)
		require.NoError(t, commitThrottle.admitCommit(t.Context(), kv.PriorityDefault, 100))
		time.AfterFunc(time.Second, func() { commitThrottle.addUnreadableBytes(kv.PriorityBatch, -10*defaultWindowBytes) })
		require.NoError(t, commitThrottle.admitCommit(t.Context(), kv.PriorityBatch, 100))
	})
}

func TestWriteSamplesAreUnbiased(t *testing.T) {
	mutations := []kv.Mutation{
		{Key: []byte("a"), Value: make([]byte, 1023-mutationCostBytes)},
		{Key: []byte("b"), Value: make([]byte, 3*sampleIntervalBytes-1-mutationCostBytes)},
		{Type: kv.ClearRange, Key: []byte("\xff"), Value: []byte("\xff")},
	}
	bytesByKey := map[string]int64{}
	for offset := range sampleIntervalBytes {
		for _, sample := range sampleWrites(mutations, offset) {
			bytesByKey[string(sample.key)] += sample.weightBytes
		}
	}
	require.Equal(t, map[string]int64{"a\x00": 1024 * sampleIntervalBytes, "b\x00": 3 * sampleIntervalBytes * sampleIntervalBytes}, bytesByKey)
}

// TestQueueSettlesBelowRatekeeperThreshold simulates storage that drains a fixed
// byte rate and reports its queue one second late.
func TestQueueSettlesBelowRatekeeperThreshold(t *testing.T) {
	const drainRate, commitBytes, step = 20e6, 100_000, 100 * time.Millisecond
	for _, clientCount := range []int{1, 10} {
		synctest.Test(t, func(t *testing.T) {
			limiters := make([]*limiter, clientCount)
			for index := range limiters {
				limiters[index] = newLimiter(defaultWindowBytes)
			}
			queueBytes := make([]float64, 10)
			for range 3 * time.Minute / step {
				nextBytes := queueBytes[len(queueBytes)-1] - drainRate*step.Seconds()
				for _, current := range limiters {
					current.setRate(defaultThresholds.getRate(health{StorageQueueBytes: queueBytes[len(queueBytes)-10], TransactionRate: 100}))
					// Together the clients offer five times the drain rate.
					for count := 0; count < 100/clientCount && current.takeBytes(commitBytes) == 0; count++ {
						nextBytes += commitBytes
					}
				}
				queueBytes = append(queueBytes, max(nextBytes, 0))
				require.Less(t, nextBytes, defaultThresholds.storageQueue.high)
				time.Sleep(step)
			}
			for _, settled := range queueBytes[len(queueBytes)-300:] {
				require.InDelta(t, queueBytes[len(queueBytes)-1], settled, 10e6)
				require.Greater(t, settled, defaultThresholds.storageQueue.low, "storage is never idle")
			}
		})
	}
}

func FuzzDecodeHealth(f *testing.F) {
	f.Add([]byte(`{"limiting_storage_queue":500e6,"tps_limit":10}`))
	f.Fuzz(func(t *testing.T, document []byte) {
		if state, err := decodeHealth(document); err == nil {
			require.GreaterOrEqual(t, defaultThresholds.getRate(state), batchThresholds.getRate(state))
			require.GreaterOrEqual(t, batchThresholds.getRate(state), 0.0)
		}
	})
}
