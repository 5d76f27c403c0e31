package engine

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/mutation"
)

// lockCountingStore counts the locks that its reads return.
type lockCountingStore struct {
	kv.DB
	lockCount atomic.Int64
}

func (s *lockCountingStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	results, err := s.DB.Read(ctx, version, queries)
	for index, result := range results {
		if mvcc.GetTableClass(queries[index].Begin) == mvcc.LockClass {
			s.lockCount.Add(int64(len(result.Pairs)))
		}
	}
	return results, err
}

// spilledRange is a range whose locks are only in the store.
type spilledRange struct {
	*owner
	counter *lockCountingStore
	// keys has the ascending keys of each transaction.
	keys map[uint64][][]byte
}

// startSpilledRange keeps the locks plain, so that the store can count those that are read.
func startSpilledRange(t *testing.T) *spilledRange {
	config := newTestConfig()
	config.Packing.TailBytes = 1 << 30
	return startSpilledRangeWith(t, config)
}

func startSpilledRangeWith(t *testing.T, config Config) *spilledRange {
	counter := &lockCountingStore{DB: memkv.New()}
	r := &spilledRange{owner: startOwner(t, counter, config), counter: counter, keys: map[uint64][][]byte{}}
	r.locks.Spill()
	return r
}

// addLocks locks keyCount keys after prefix, which must be above the earlier keys of their transactions.
func (r *spilledRange) addLocks(prefix string, keyCount int, getStartTS func(index int) int) {
	keys, startTimestamps := make([][]byte, keyCount), map[string]uint64{}
	for index := range keys {
		key, startTS := fmt.Appendf(nil, "%s%06d", prefix, index), uint64(getStartTS(index))
		keys[index], startTimestamps[string(key)], r.keys[startTS] = key, startTS, append(r.keys[startTS], key)
	}
	r.changeKeys(mvcc.Transactional, keys, func(w mvcc.Writer, key []byte) { w.PutLock(key, &mvcc.Lock{StartTS: startTimestamps[string(key)]}) })
	require.NoError(r.t, r.Checkpoint(r.t.Context()))
}

func (r *spilledRange) findKeys(ctx context.Context, startTS uint64) (keys [][]byte, err error) {
	err = r.Read(ctx, ReadOptions{KeepMaxTS: true}, func(s mvcc.Snapshot) error {
		keys = nil
		return s.ScanLocks(mvcc.ScanLocksOptions{StartTimestamps: []uint64{startTS}}, func(key []byte, _ *mvcc.Lock) bool {
			keys = append(keys, key)
			return true
		})
	})
	return keys, err
}

// countSearchedLocks verifies the keys of the transactions from firstTS to lastTS, and returns the count of locks that the store has read.
func (r *spilledRange) countSearchedLocks(firstTS, lastTS uint64) int {
	initialCount := r.counter.lockCount.Load()
	for startTS := firstTS; startTS <= lastTS; startTS++ {
		keys, err := r.findKeys(r.t.Context(), startTS)
		require.NoError(r.t, err)
		require.Equal(r.t, r.keys[startTS], keys, "start timestamp %d", startTS)
	}
	return int(r.counter.lockCount.Load() - initialCount)
}

// holdIndexScan stops the reply to the third page of the next scan of all locks. A search without an index reads at most two.
func (r *spilledRange) holdIndexScan() *faultkv.Hold {
	return r.faults.HoldRead(func(queries []kv.Query) bool {
		return mvcc.GetTableClass(queries[0].Begin) == mvcc.LockClass && queries[0].Limit > 2*maxSkippedLockCount
	}, faultkv.AfterStore)
}

func TestSearchOfSpilledLocksCostsTheTransactionsOwn(t *testing.T) {
	const transactionCount, lockCount = 200, 4000
	for name, getIndex := range map[string]func(index int) int{
		"adjacent keys":    func(index int) int { return index / (lockCount / transactionCount) },
		"alternating keys": func(index int) int { return index % transactionCount },
	} {
		t.Run(name, func(t *testing.T) {
			r := startSpilledRange(t)
			r.addLocks("a", 5000, func(int) int { return 1000 })
			r.addLocks("m", lockCount, func(index int) int { return 1 + getIndex(index) })
			require.Less(t, r.countSearchedLocks(1, transactionCount), 11*lockCount)

			r.addLocks("b", lockCount, func(index int) int { return 2001 + getIndex(index) })
			require.Equal(t, lockCount, r.countSearchedLocks(2001, 2000+transactionCount))

			// This transaction is too large for the index, so one more scan follows.
			r.addLocks("z", 5000, func(int) int { return 3000 })
			require.Less(t, r.countSearchedLocks(3000, 3000), 25_000)
			require.Less(t, r.countSearchedLocks(3000, 3000), 5100)
			require.Less(t, r.countSearchedLocks(1000, 1000), 5100)
			require.Zero(t, r.countSearchedLocks(4000, 4000))
		})
	}
}

// Many readers meet each expired transaction, and each of them sends a resolution.
func TestRepeatedSearchOfAResolvedTransactionReadsNothing(t *testing.T) {
	r := startSpilledRange(t)
	r.addLocks("m", 4000, func(index int) int { return 1 + index%40 })
	r.countSearchedLocks(1, 2)
	r.changeKeys(mvcc.Transactional, slices.Concat(r.keys[1], r.keys[2][1:]), mvcc.Writer.DeleteLock)
	r.keys[1], r.keys[2] = nil, r.keys[2][:1]

	readCount := r.countReads()
	r.countSearchedLocks(1, 1)
	require.Zero(t, *readCount)
	require.Equal(t, 1, r.countSearchedLocks(2, 2))
	r.addLocks("z", 2, func(index int) int { return 1 + index })
	require.Equal(t, 3, r.countSearchedLocks(1, 2))
}

func TestLargeIndexIsBuiltByConcurrentScans(t *testing.T) {
	r := startSpilledRange(t)
	keys := makeKeys(3000)
	r.changeKeys(mvcc.Transactional, keys, func(w mvcc.Writer, key []byte) {
		startTS := uint64(1 + key[len(key)-1] - '0')
		r.keys[startTS] = append(r.keys[startTS], key)
		w.PutLock(key, &mvcc.Lock{StartTS: startTS, Primary: make([]byte, 4000)})
	})
	require.NoError(t, r.Checkpoint(t.Context()))
	spanCount := len(r.divideLocks())
	require.True(t, spanCount > 1 && spanCount <= maxLockScanCount, "%d spans", spanCount)
	r.countSearchedLocks(1, 10)
}

func TestSearchOfPackedLocksReadsItsOwnBlocks(t *testing.T) {
	const transactionCount, lockCount = 200, 40_000
	config := newTestConfig()
	config.CacheBytes, config.Packing.SegmentBytes = 0, 128<<10
	r := startSpilledRangeWith(t, config)
	r.addLocks("m", lockCount, func(index int) int { return 1 + index*transactionCount/lockCount })
	require.Empty(t, r.listStoredKeys('l'))
	spanCount := len(r.divideLocks())
	require.True(t, spanCount > 1 && spanCount <= maxLockScanCount, "%d spans", spanCount)
	r.countSearchedLocks(transactionCount, transactionCount)
	readCount := r.countReads()
	r.countSearchedLocks(1, transactionCount)
	require.Less(t, *readCount, 3*transactionCount)
}

func TestSearchesShareAScanThatOutlastsItsRequestAndMissesNoNewLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transactionCount, lockCount = 20, 4000
		r := startSpilledRange(t)
		r.addLocks("m", lockCount, func(index int) int { return 1 + index*transactionCount/lockCount })
		hold := r.holdIndexScan()
		ctx, cancel := context.WithCancel(t.Context())
		first := startAsync(func() error { _, err := r.findKeys(ctx, transactionCount); return err })
		receive(t, hold.Reached())
		cancel()
		require.ErrorIs(t, receive(t, first), context.Canceled)

		// The scan has passed these keys.
		r.addLocks("a", 3, func(int) int { return transactionCount + 1 })
		initialCount := r.counter.lockCount.Load()
		results := map[uint64]<-chan [][]byte{}
		for startTS := range r.keys {
			results[startTS] = startAsync(func() [][]byte { keys, _ := r.findKeys(t.Context(), startTS); return keys })
		}
		synctest.Wait()
		hold.Release()
		for startTS, result := range results {
			require.Equal(t, r.keys[startTS], receive(t, result))
		}
		require.Less(t, int(r.counter.lockCount.Load()-initialCount), 2*lockCount)
	})
}

func TestScanOfPackedLocksMissesNoLockThatIsPackedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transactionCount, lockCount = 20, 4000
		config := newTestConfig()
		config.CacheBytes = 0
		r := startSpilledRangeWith(t, config)
		r.addLocks("m", lockCount, func(index int) int { return 1 + index%transactionCount })
		require.Empty(t, r.listStoredKeys('l'))
		hold := r.faults.HoldRead(func(queries []kv.Query) bool { return queries[0].Begin[0] == 'r' }, faultkv.AfterStore)
		index, err := r.ensureLockIndex([]uint64{1})
		require.NoError(t, err)
		receive(t, hold.Reached())

		// These keys lie before the segment and in it.
		r.addLocks("a", lockCount, func(index int) int { return 101 + index%transactionCount })
		r.addLocks("m001000-", lockCount, func(index int) int { return 201 + index%transactionCount })
		r.changeKeys(mvcc.Transactional, r.keys[1], mvcc.Writer.DeleteLock)
		r.keys[1] = nil
		require.NoError(t, r.Checkpoint(t.Context()))
		require.Empty(t, r.listStoredKeys('l'))
		require.False(t, index.Built.IsResolved())
		hold.Release()
		for startTS := range r.keys {
			r.countSearchedLocks(startTS, startTS)
		}
		require.Same(t, index, r.locks.Index)
	})
}

func TestLockIndexIsFreedAfterFailureIdlenessAndRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startSpilledRange(t)
		r.addLocks("m", 2000, func(index int) int { return 1 + index%50 })
		budget := &r.engine.lockBudget

		r.faults.FailRead(func(queries []kv.Query) bool {
			return bytes.Compare(queries[0].Begin, mvcc.LockKey([]byte("m000700"))) > 0 && queries[0].Limit > 2*maxSkippedLockCount
		}, mvcc.ErrCorrupt)
		_, err := r.findKeys(t.Context(), 1)
		require.ErrorIs(t, err, mvcc.ErrCorrupt)
		require.Zero(t, budget.GetIndexBytes())

		for _, idleTime := range []time.Duration{lockIndexIdleTimeout / 2, lockIndexIdleTimeout} {
			r.countSearchedLocks(1, 1)
			time.Sleep(idleTime)
			require.NoError(t, r.RestoreLockTable(t.Context()))
			require.Equal(t, idleTime == lockIndexIdleTimeout, budget.GetIndexBytes() == 0)
		}

		hold := r.holdIndexScan()
		result := startAsync(func() error { _, err := r.findKeys(t.Context(), 1); return err })
		receive(t, hold.Reached())
		require.NoError(t, r.Close(t.Context()))
		r.Release()
		hold.Release()
		require.ErrorIs(t, receive(t, result), ErrRangeClosed)
		require.Zero(t, budget.GetIndexBytes())
	})
}

func TestSpilledLockTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "index misses a lock that is written during its scan", File: "writebatch.go",
			Test:     "TestSearchesShareAScanThatOutlastsItsRequestAndMissesNoNewLock",
			Original: "index != nil {", Replacement: "index != nil && index.Built.IsResolved() {",
		},
		{
			Name: "index misses a lock that is packed during its scan", File: "writebatch.go",
			Test:     "TestScanOfPackedLocksMissesNoLockThatIsPackedMeanwhile",
			Original: "index != nil {", Replacement: "index != nil && index.Built.IsResolved() {",
		},
		{
			Name: "index is used for a transaction that it lacks", File: "locktable/index.go", Test: "TestSearchOfSpilledLocksCostsTheTransactionsOwn",
			Original: "return transaction.isIncomplete", Replacement: "return false",
		},
		{
			Name: "each search reads all locks", File: "spilledlocks.go", Test: "TestSearchOfSpilledLocksCostsTheTransactionsOwn",
			Original: "canUseIndex := len(transactions) > 0", Replacement: "canUseIndex := false",
		},
	})
}
