package command

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// runAfterOutage locks a key, cuts the store off for longer than the lock's TTL
// and calls test once the adapter serves again, all in simulated time.
func runAfterOutage(t *testing.T, test func(*testing.T, *fixture, *kvrpcpb.PessimisticLockRequest)) {
	const outage = 25 * time.Second
	synctest.Test(t, func(t *testing.T) {
		store, startTime := faultkv.Wrap(memkv.New()), time.Now()
		f := newFixtureWithOwnership(t, ownership.Config{DB: store, ReadClock: func() time.Duration { return time.Since(startTime) }}).startClock()
		lock := f.buildLockRequest([]byte("key"), fairMode)
		_, err := f.lockKey(lock)
		require.NoError(t, err)
		store.CutOff()
		time.Sleep(outage)
		store.Reconnect()
		time.Sleep(time.Second)
		test(t, f, lock)
	})
}

func (f *fixture) checkLockStatus(lock *kvrpcpb.PessimisticLockRequest) *kvrpcpb.CheckTxnStatusResponse {
	response, err := f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{
		Context: f.context, PrimaryKey: lock.PrimaryLock, LockTs: lock.StartVersion, CurrentTs: f.allocateTS(), ResolvingPessimisticLock: true})
	require.NoError(f.t, err)
	return response
}

func TestLiveTransactionSurvivesStoreOutage(t *testing.T) {
	runAfterOutage(t, func(t *testing.T, f *fixture, lock *kvrpcpb.PessimisticLockRequest) {
		time.AfterFunc(11*time.Second, func() {
			_, err := f.KvTxnHeartBeat(f.ctx, &kvrpcpb.TxnHeartBeatRequest{
				Context: f.context, PrimaryLock: lock.PrimaryLock, StartVersion: lock.StartVersion, AdviseLockTtl: 50_000})
			assert.NoError(t, err)
		})
		require.EqualValues(t, 50_000, f.checkLockStatus(lock).LockTtl)
	})
}

func TestAsyncCommitSurvivesStoreOutage(t *testing.T) {
	runAfterOutage(t, func(t *testing.T, f *fixture, lock *kvrpcpb.PessimisticLockRequest) {
		time.AfterFunc(5*time.Second, func() {
			prewrite := f.buildOnePhaseCommit(lock, []byte("value"))
			prewrite.TryOnePc, prewrite.UseAsyncCommit = false, true
			_, err := f.KvPrewrite(f.ctx, prewrite)
			assert.NoError(t, err)
		})
		response, err := f.KvCheckSecondaryLocks(f.ctx, &kvrpcpb.CheckSecondaryLocksRequest{
			Context: f.context, Keys: [][]byte{lock.PrimaryLock}, StartVersion: lock.StartVersion})
		require.NoError(t, err)
		require.Len(t, response.Locks, 1)
	})
}

func TestCrashedTransactionExpiresAfterGracePeriod(t *testing.T) {
	runAfterOutage(t, func(t *testing.T, f *fixture, lock *kvrpcpb.PessimisticLockRequest) {
		startTime := time.Now()
		require.Equal(t, kvrpcpb.Action_TTLExpirePessimisticRollback, f.checkLockStatus(lock).Action)
		require.LessOrEqual(t, time.Since(startTime), 20*time.Second)
	})
}

func TestOnlyStatusChecksThatMayWriteWaitForTheLatch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		committedTS := f.prewriteKeys("first", key)
		commitTS := f.commitKeys(committedTS, key)
		rolledBackTS := f.prewriteKeys("second", key)
		_, err := f.KvBatchRollback(f.ctx, &kvrpcpb.BatchRollbackRequest{Context: f.context, StartVersion: rolledBackTS, Keys: [][]byte{key}})
		require.NoError(t, err)
		f.putKeys("third", key)
		unknownTS, liveTS, gate := f.allocateTS(), f.prewriteKeys("fourth", key), make(chan struct{})
		f.store.gate.Store(&gate)
		go f.commitKeys(liveTS, key)
		synctest.Wait()

		startCheck := func(lockTS uint64) <-chan *kvrpcpb.CheckTxnStatusResponse {
			responses := make(chan *kvrpcpb.CheckTxnStatusResponse, 1)
			go func() {
				response, _ := f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{
					Context: f.context, PrimaryKey: key, LockTs: lockTS, CurrentTs: f.allocateTS(), RollbackIfNotExist: true})
				responses <- response
			}()
			synctest.Wait()
			return responses
		}
		committed, rolledBack, live, unknown := startCheck(committedTS), startCheck(rolledBackTS), startCheck(liveTS), startCheck(unknownTS)
		assert.Equal(t, []int{1, 1, 1, 0}, []int{len(committed), len(rolledBack), len(live), len(unknown)})
		close(gate)
		require.Equal(t, &kvrpcpb.CheckTxnStatusResponse{CommitVersion: commitTS}, <-committed)
		require.Equal(t, &kvrpcpb.CheckTxnStatusResponse{}, <-rolledBack)
		require.Equal(t, liveTS, (<-live).LockInfo.GetLockVersion(), "a commit that is not durable must stay invisible")
		require.Equal(t, kvrpcpb.Action_LockNotExistRollback, (<-unknown).Action)
	})
}
