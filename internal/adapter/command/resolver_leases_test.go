package command

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
)

// startBatchGet returns once the request waits or has its response.
func (f *fixture) startBatchGet(ts uint64, keys [][]byte) <-chan *kvrpcpb.BatchGetResponse {
	responses := make(chan *kvrpcpb.BatchGetResponse, 1)
	go func() {
		response, _ := f.KvBatchGet(f.ctx, &kvrpcpb.BatchGetRequest{Context: f.context, Version: ts, Keys: keys})
		responses <- response
	}()
	synctest.Wait()
	return responses
}

// abandonTransactions leaves one lock with a TTL of 3 s for each of count transactions.
func (f *fixture) abandonTransactions(prefix string, count int, txnSize uint64) (keys [][]byte, startTimestamps []uint64) {
	for index := range count {
		key := fmt.Append(nil, prefix, index)
		request := f.buildPrewrite(f.allocateTS(), []byte("value"), key)
		request.TxnSize = txnSize
		_, err := f.KvPrewrite(f.ctx, request)
		require.NoError(f.t, err)
		keys, startTimestamps = append(keys, key), append(startTimestamps, request.StartVersion)
	}
	return keys, startTimestamps
}

func (f *fixture) advanceTS(duration time.Duration) uint64 {
	return f.lastTS.Add(oracle.ComposeTS(duration.Milliseconds(), 0))
}

func (f *fixture) rollBackTransactions(startTimestamps ...uint64) {
	for _, startTS := range startTimestamps {
		response, err := f.KvResolveLock(f.ctx, &kvrpcpb.ResolveLockRequest{Context: f.context, StartVersion: startTS})
		require.NoError(f.t, err)
		require.Zero(f.t, response.Size())
	}
	synctest.Wait()
}

func (f *fixture) requireNoLeases() {
	synctest.Wait()
	require.Empty(f.t, f.resolverLeases.leases)
	require.Empty(f.t, f.resolverLeases.waiting)
	require.Zero(f.t, f.resolverLeases.activeCount)
}

func TestOnlyTheFirstReaderIsToldOfExpiredLocks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys, transactions := f.abandonTransactions("key", minLeaseTransactionCount, regionWideTxnSize)
		ts := f.advanceTS(4 * time.Second)
		require.Len(t, (<-f.startBatchGet(ts, keys)).Pairs, len(keys))
		follower := f.startBatchGet(ts, keys[:1])
		for _, startTS := range transactions {
			time.Sleep(resolverIdleTimeout / 2)
			require.Empty(t, follower, "each resolution renews the lease")
			f.rollBackTransactions(startTS)
		}
		require.Len(t, follower, 1)
		require.Empty(t, (<-follower).Pairs)
		f.requireNoLeases()
	})
}

func TestSecondaryLocksOfSmallTransactionsAreLeased(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys, transactions := buildKeys(minLeaseTransactionCount), []uint64{}
		for _, key := range keys {
			transactions = append(transactions, f.prewriteKeys("value", fmt.Append(nil, "primary", key), key))
		}
		ts := f.advanceTS(4 * time.Second)
		require.Len(t, f.startBatchGet(ts, keys), 1)
		follower := f.startBatchGet(ts, keys)
		for index, startTS := range transactions {
			require.Empty(t, follower)
			_, err := f.KvResolveLock(f.ctx, &kvrpcpb.ResolveLockRequest{Context: f.context, StartVersion: startTS, Keys: keys[index : index+1]})
			require.NoError(t, err)
			synctest.Wait()
		}
		require.Len(t, follower, 1)
		require.Empty(t, (<-follower).Pairs)
	})
}

func TestReadersAreNotDelayedByLocksThatMayBeAlive(t *testing.T) {
	for name, test := range map[string]struct {
		count   int
		txnSize uint64
		age     time.Duration
	}{
		"unexpired":           {minLeaseTransactionCount, regionWideTxnSize, 2 * time.Second},
		"few transactions":    {minLeaseTransactionCount - 1, regionWideTxnSize, 4 * time.Second},
		"small primary locks": {minLeaseTransactionCount, regionWideTxnSize - 1, 4 * time.Second},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			keys, _ := f.abandonTransactions("key", test.count, test.txnSize)
			ts := f.advanceTS(test.age)
			for range 2 {
				require.Len(t, f.startBatchGet(ts, keys), 1, name)
			}
		})
	}
}

func TestLeaseWithoutProgressReleasesAllReaders(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys, _ := f.abandonTransactions("key", minLeaseTransactionCount, regionWideTxnSize)
		ts, startTime := f.advanceTS(4*time.Second), time.Now()
		for _, reader := range []<-chan *kvrpcpb.BatchGetResponse{f.startBatchGet(ts, keys), f.startBatchGet(ts, keys), f.startBatchGet(ts, keys)} {
			require.NotNil(t, (<-reader).Pairs[0].Error.Locked)
		}
		require.Equal(t, resolverIdleTimeout, time.Since(startTime))
		f.requireNoLeases()
	})
}

func TestInterruptedLeasePassesToOneReader(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys, transactions := f.abandonTransactions("key", minLeaseTransactionCount+1, regionWideTxnSize)
		ts := f.advanceTS(4 * time.Second)
		<-f.startBatchGet(ts, keys)
		first, second := f.startBatchGet(ts, keys), f.startBatchGet(ts, keys)
		f.rollBackTransactions(transactions[0])
		time.Sleep(resolverIdleTimeout * 3 / 2)
		require.Equal(t, 1, len(first)+len(second))
		f.rollBackTransactions(transactions[1:]...)
		require.Equal(t, 2, len(first)+len(second))
		f.requireNoLeases()
	})
}

func TestLeasesBeyondTheLimitWaitForASlotOrTheClientsTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys, transactions := f.abandonTransactions("key", (maxActiveResolverCount+2)*minLeaseTransactionCount, regionWideTxnSize)
		groups, ts := slices.Collect(slices.Chunk(keys, minLeaseTransactionCount)), f.advanceTS(4*time.Second)
		for _, group := range groups[:maxActiveResolverCount] {
			require.Len(t, f.startBatchGet(ts, group), 1)
		}
		waiting := f.startBatchGet(ts, groups[maxActiveResolverCount])
		require.Empty(t, waiting)

		requestContext, startTime := *f.context, time.Now()
		requestContext.MaxExecutionDurationMs = 100
		response, err := f.KvBatchGet(f.ctx, &kvrpcpb.BatchGetRequest{Context: &requestContext, Version: ts, Keys: groups[maxActiveResolverCount+1]})
		require.NoError(t, err)
		require.Len(t, response.Pairs, minLeaseTransactionCount)
		require.Equal(t, 50*time.Millisecond, time.Since(startTime))

		f.rollBackTransactions(transactions[:minLeaseTransactionCount]...)
		require.Len(t, waiting, 1)
		time.Sleep(2 * resolverIdleTimeout)
		f.requireNoLeases()
	})
}
