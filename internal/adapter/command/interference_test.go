package command

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// slowCommitStore adds latency to each commit without immediate priority.
type slowCommitStore struct {
	kv.DB
	latency time.Duration
}

func (s slowCommitStore) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if commit.Priority != kv.PriorityImmediate {
		_ = clock.Sleep(ctx, s.latency)
	}
	return s.DB.Commit(ctx, commit)
}

// runWithWriters runs test after 10 s in which each of keys has one client that writes
// it in a loop. Clients and timestamps continue during test.
func runWithWriters(t *testing.T, commitLatency time.Duration, keys [][]byte, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithOwnership(t, ownership.Config{DB: slowCommitStore{memkv.New(), commitLatency}, LeaseDuration: time.Hour}).startClock()
		var clients sync.WaitGroup
		defer clients.Wait()
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		for _, key := range keys {
			clients.Go(func() {
				for ctx.Err() == nil {
					_, _ = f.KvBatchRollback(f.ctx, &kvrpcpb.BatchRollbackRequest{Context: f.context, StartVersion: f.allocateTS(), Keys: [][]byte{key}})
				}
			})
		}
		time.Sleep(10 * time.Second)
		test(t, f)
	})
}

// runWithHotKey is runWithWriters with a latch wait of 2 s on one key.
func runWithHotKey(t *testing.T, test func(*testing.T, *fixture)) {
	runWithWriters(t, 20*time.Millisecond, slices.Repeat([][]byte{[]byte("hot")}, 100), test)
}

func TestLatchContentionDefersNoRollback(t *testing.T) {
	runWithHotKey(t, func(t *testing.T, f *fixture) {
		startTS := f.prewriteKeys("value", []byte("key"))
		// Unlike the writers of the hot key, this prewrite counts as delayed while it waits for the latch.
		var prewrites sync.WaitGroup
		defer prewrites.Wait()
		prewrites.Go(func() { _, _ = f.KvPrewrite(f.ctx, f.buildPrewrite(f.allocateTS(), nil, []byte("hot"))) })
		time.Sleep(4 * time.Second)
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		response, err := f.KvCheckTxnStatus(ctx, &kvrpcpb.CheckTxnStatusRequest{
			Context: f.context, PrimaryKey: []byte("key"), LockTs: startTS, CurrentTs: f.allocateTS(), RollbackIfNotExist: true})
		require.NoError(t, err)
		require.Equal(t, kvrpcpb.Action_TTLExpireRollback, response.Action)
	})
}

func TestLatchContentionThrottlesNoOtherKey(t *testing.T) {
	runWithHotKey(t, func(t *testing.T, f *fixture) {
		var prewrites sync.WaitGroup
		defer prewrites.Wait()
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			prewrites.Go(func() { _, _ = f.KvPrewrite(f.ctx, f.buildPrewrite(f.allocateTS(), nil, []byte("hot"))) })
		}
		f.requireNoOverloadLimit()
	})
}

func TestSlowStoreDefersNoRollbackOfLocksThatExpiredEarlier(t *testing.T) {
	const stall = 1200 * time.Millisecond
	runWithWriters(t, 0, nil, func(t *testing.T, f *fixture) {
		keys, startTimestamps := buildKeys(20), []uint64(nil)
		for _, key := range keys {
			startTimestamps = append(startTimestamps, f.prewriteKeys("value", key))
		}
		time.Sleep(4 * time.Second)
		deferredCount := 0
		for index, key := range keys {
			f.stallCommits(stall)
			f.putKeys("value", []byte("other"))
			startTime := time.Now()
			require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(key, startTimestamps[index]).Action)
			if time.Since(startTime) >= deferralPollInterval {
				deferredCount++
			}
		}
		require.Zero(t, deferredCount)
	})
}

func TestBulkPrewriteOvertakesBacklogOfLargeTransaction(t *testing.T) {
	runWithWriters(t, 100*time.Millisecond, nil, func(t *testing.T, f *fixture) {
		f.holdPermit(admission.Read, 1<<20)
		var batches sync.WaitGroup
		defer batches.Wait()
		var finishedCount atomic.Int64
		const batchKeyCount = 200
		keys, largeTS := buildKeys(60*batchKeyCount), f.allocateTS()
		for batch := range slices.Chunk(keys[batchKeyCount:], batchKeyCount) {
			batches.Go(func() {
				_, _ = f.KvPrewrite(f.ctx, f.buildPrewrite(largeTS, []byte("value"), batch...))
				finishedCount.Add(1)
			})
		}
		synctest.Wait()
		f.prewriteKeys("value", keys[:batchKeyCount]...)
		require.Less(t, finishedCount.Load(), int64(20))
	})
}

func TestSerialRollbacksShareOneDelayOnSlowStore(t *testing.T) {
	const commitLatency = 1200 * time.Millisecond
	runWithWriters(t, commitLatency, nil, func(t *testing.T, f *fixture) {
		keys, startTimestamps := buildKeys(5), []uint64(nil)
		for _, key := range keys {
			startTimestamps = append(startTimestamps, f.prewriteKeys("value", key))
		}
		time.Sleep(4 * time.Second)
		// Each lock expired commitLatency after the one before it.
		require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(keys[4], startTimestamps[4]).Action)
		startTime := time.Now()
		for index, key := range keys[:4] {
			require.Equal(t, kvrpcpb.Action_TTLExpireRollback, f.checkPrewriteStatus(key, startTimestamps[index]).Action)
		}
		require.Less(t, time.Since(startTime), 5*commitLatency)
	})
}

func TestRawLatchContentionThrottlesNoOtherKey(t *testing.T) {
	runWithWriters(t, 20*time.Millisecond, nil, func(t *testing.T, f *fixture) {
		var writes sync.WaitGroup
		defer writes.Wait()
		for range 500 {
			time.Sleep(10 * time.Millisecond)
			writes.Go(func() { assert.NoError(t, f.putRawKeys(1, []byte("hot"))) })
		}
		f.requireNoOverloadLimit()
	})
}

func (f *fixture) requireNoOverloadLimit() {
	for range 50 {
		canceled, cancel := context.WithCancel(f.ctx)
		cancel() // A command that must wait then fails.
		_, err := f.admission.Admit(canceled, admission.Command{Class: admission.Write, NewWorkTS: f.allocateTS()})
		require.NoError(f.t, err)
	}
}
