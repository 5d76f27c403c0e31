package command

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const (
	storeReadLatency, storeCommitLatency = 500 * time.Microsecond, 5 * time.Millisecond
	// The sum is fitted to a prewrite on FoundationDB, which takes about 40 µs for each key, with
	// one query and one mutation. The split between the two is an estimate.
	queryServiceTime, mutationServiceTime = 30 * time.Microsecond, 10 * time.Microsecond
)

// queueingStore models FoundationDB with one storage process, which serves requests in order of arrival.
// It delays nothing until isEnabled is set.
type queueingStore struct {
	kv.DB
	isEnabled atomic.Bool

	mutex sync.Mutex
	// idleTime is when the queued requests will have been served.
	idleTime time.Time
}

func (s *queueingStore) waitForService(serviceTime, latency time.Duration) {
	if !s.isEnabled.Load() {
		return
	}
	s.mutex.Lock()
	delay := max(time.Until(s.idleTime), 0) + serviceTime
	s.idleTime = time.Now().Add(delay)
	s.mutex.Unlock()
	time.Sleep(delay + latency)
}

func (s *queueingStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	s.waitForService(time.Duration(len(queries))*queryServiceTime, storeReadLatency)
	return s.DB.Read(ctx, version, queries)
}

func (s *queueingStore) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	s.waitForService(time.Duration(len(commit.Mutations))*mutationServiceTime, storeCommitLatency)
	return s.DB.Commit(ctx, commit)
}

func runWithQueueingStore(t *testing.T, run func(*testing.T, *fixture, *queueingStore)) {
	synctest.Test(t, func(t *testing.T) {
		store := &queueingStore{DB: memkv.New()}
		run(t, newFixtureWithOwnership(t, ownership.Config{DB: store, LeaseDuration: time.Hour}), store)
		store.isEnabled.Store(false)
		time.Sleep(time.Second) // Delayed background calls must return before the test does.
	})
}

func TestPrewriteWithinRaisedEntryLimitEndsBeforeClientTimeout(t *testing.T) {
	// The duration is linear in keyCount. Without scaleDivisor, the test would need over 2 GB.
	const scaleDivisor = 16
	const keyCount, clientTimeout = 1_000_000 / scaleDivisor, 30 * time.Second / scaleDivisor
	runWithQueueingStore(t, func(t *testing.T, f *fixture, store *queueingStore) {
		f.config.MaxEntryBytes = LargestMaxEntryBytes / scaleDivisor
		// Existing rows among the keys keep one read from proving that all are absent.
		f.putKeys("old", buildKeys(1000)...)
		// The adapter's maintenance does this within a second of a region's load.
		_, err := f.config.Regions.ListOpenRegions()[0].Range.PackPlainHeads(f.ctx)
		require.NoError(t, err)
		store.isEnabled.Store(true)
		startTime := time.Now()
		f.prewriteKeys("value", buildKeys(keyCount)...)
		require.Less(t, time.Since(startTime), clientTimeout)
	})
}

// readAndResolve follows client-go's batch get: it checks each transaction in turn, resolves it in the background, and reads again.
// The transactions must roll back, and leave keys without values.
func (f *fixture) readAndResolve(keys [][]byte) error {
	for ts := f.allocateTS(); ; {
		response, err := f.KvBatchGet(f.ctx, &kvrpcpb.BatchGetRequest{Context: f.context, Version: ts, Keys: keys})
		if err != nil || len(response.Pairs) == 0 {
			return err
		}
		var resolutions errgroup.Group
		for _, pair := range response.Pairs {
			lock := pair.Error.GetLocked()
			if _, err := f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{
				Context: f.context, PrimaryKey: lock.PrimaryLock, LockTs: lock.LockVersion, CallerStartTs: ts, CurrentTs: ts}); err != nil {
				return err
			}
			resolutions.Go(func() error {
				_, err := f.KvResolveLock(f.ctx, &kvrpcpb.ResolveLockRequest{Context: f.context, StartVersion: lock.LockVersion})
				return err
			})
		}
		if err := resolutions.Wait(); err != nil {
			return err
		}
	}
}

func TestManyExpiredLocksDoNotStallReaderOfOtherKeys(t *testing.T) {
	const readerCount, transactionsPerReader = 64, 100
	runWithQueueingStore(t, func(t *testing.T, f *fixture, store *queueingStore) {
		keys, _ := f.abandonTransactions("key", readerCount*transactionsPerReader, regionWideTxnSize)
		controlKeys, _ := f.abandonTransactions("control", minLeaseTransactionCount, regionWideTxnSize)
		otherKeys, _ := f.abandonTransactions("other", minLeaseTransactionCount, regionWideTxnSize)
		f.advanceTime(4 * time.Second)
		store.isEnabled.Store(true)
		measureRead := func(keys [][]byte) time.Duration {
			startTime := time.Now()
			require.NoError(t, f.readAndResolve(keys))
			return time.Since(startTime)
		}
		require.Less(t, measureRead(controlKeys), 100*time.Millisecond)
		var readers errgroup.Group
		for index := range readerCount {
			readers.Go(func() error { return f.readAndResolve(keys[index*transactionsPerReader:][:transactionsPerReader]) })
		}
		time.Sleep(200 * time.Millisecond)
		require.Less(t, measureRead([][]byte{[]byte("unlocked")}), 100*time.Millisecond)
		require.LessOrEqual(t, measureRead(otherKeys), time.Second)
		require.NoError(t, readers.Wait())
		require.Empty(t, f.countValues(f.allocateTS()))
	})
}
