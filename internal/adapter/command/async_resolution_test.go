package command

import (
	"testing"
	"testing/synctest"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

func makePessimistic(request *kvrpcpb.PrewriteRequest) {
	request.ForUpdateTs = request.StartVersion
	for range request.Mutations {
		request.PessimisticActions = append(request.PessimisticActions, kvrpcpb.PrewriteRequest_DO_CONSTRAINT_CHECK)
	}
}

// asyncTransaction is a pessimistic async commit of three keys, each in its own region. The first is its primary key.
type asyncTransaction struct {
	*fixture
	keys    [][]byte
	startTS uint64
}

func runWithAsyncTransaction(t *testing.T, test func(*testing.T, asyncTransaction)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(3)
		f.splitAt(keys[1])
		f.splitAt(keys[2])
		test(t, asyncTransaction{fixture: f, keys: keys, startTS: f.allocateTS()})
	})
}

// prewriteKey returns a greater min_commit_ts in each call.
func (a asyncTransaction) prewriteKey(index int, usesAsyncCommit bool) (minCommitTS uint64) {
	request := a.buildAsyncPrewrite(a.startTS, a.keys[0], a.keys[index])
	request.Context, request.Secondaries, request.MinCommitTs = a.buildContext(a.keys[index]), a.keys[1:], a.allocateTS()
	request.UseAsyncCommit = usesAsyncCommit
	makePessimistic(request)
	return a.requirePrewrite(request).MinCommitTs
}

func (a asyncTransaction) prewriteAllKeys() (commitTS uint64) {
	for index := range a.keys {
		commitTS = a.prewriteKey(index, true)
	}
	return commitTS
}

func (a asyncTransaction) checkKey(index int) *kvrpcpb.CheckSecondaryLocksResponse {
	response, err := a.KvCheckSecondaryLocks(a.ctx, &kvrpcpb.CheckSecondaryLocksRequest{
		Context: a.buildContext(a.keys[index]), Keys: [][]byte{a.keys[index]}, StartVersion: a.startTS})
	require.NoError(a.t, err)
	return response
}

func (a asyncTransaction) rollBackKey(index int) *kvrpcpb.KeyError {
	response, err := a.KvBatchRollback(a.ctx, &kvrpcpb.BatchRollbackRequest{
		Context: a.buildContext(a.keys[index]), Keys: [][]byte{a.keys[index]}, StartVersion: a.startTS})
	require.NoError(a.t, err)
	require.Nil(a.t, response.RegionError)
	return response.Error
}

func TestSecondaryCheckCommitsPrimaryKeyBeforeItReportsLocks(t *testing.T) {
	runWithAsyncTransaction(t, func(t *testing.T, a asyncTransaction) {
		commitTS := a.prewriteAllKeys()

		require.Len(t, a.checkKey(1).Locks, 1)
		require.NotNil(t, a.rollBackKey(0))
		require.Equal(t, commitTS, a.checkKey(0).CommitTs)
		require.Len(t, a.checkKey(2).Locks, 1)
	})
}

func TestSecondaryCheckReportsRollbackOfAnyOtherKey(t *testing.T) {
	for _, index := range []int{0, 2} {
		runWithAsyncTransaction(t, func(t *testing.T, a asyncTransaction) {
			a.prewriteAllKeys()
			require.Nil(t, a.rollBackKey(index))

			require.Equal(t, &kvrpcpb.CheckSecondaryLocksResponse{}, a.checkKey(1))
			require.Nil(t, a.rollBackKey(0))
		})
	}
}

func TestSecondaryCheckCommitsNoTransactionThatHasFallenBack(t *testing.T) {
	for _, twoPhaseIndex := range []int{0, 2} {
		runWithAsyncTransaction(t, func(t *testing.T, a asyncTransaction) {
			for index := range a.keys {
				a.prewriteKey(index, index != twoPhaseIndex)
			}

			require.Len(t, a.checkKey(1).Locks, 1)
			require.Nil(t, a.rollBackKey(0))
		})
	}
}

func TestSecondaryCheckReportsNoLockAfterRollbackOvertakesItsCommit(t *testing.T) {
	runWithAsyncTransaction(t, func(t *testing.T, a asyncTransaction) {
		a.prewriteAllKeys()
		gate, checkResult := make(chan struct{}), make(chan *kvrpcpb.CheckSecondaryLocksResponse, 1)
		a.store.gate.Store(&gate)
		// This write holds the last key's latch, so the check waits after it has found the primary lock.
		go func() {
			_, _ = a.KvTxnHeartBeat(a.ctx, &kvrpcpb.TxnHeartBeatRequest{
				Context: a.buildContext(a.keys[2]), PrimaryLock: a.keys[2], StartVersion: a.startTS, AdviseLockTtl: 5000})
		}()
		synctest.Wait()
		go func() { checkResult <- a.checkKey(1) }()
		synctest.Wait()
		go a.rollBackKey(0)
		synctest.Wait()
		close(gate)

		response := <-checkResult
		require.Empty(t, response.Locks)
		require.Contains(t, response.RegionError.String(), "cannot decide the async commit: key error")
		require.Equal(t, &kvrpcpb.CheckSecondaryLocksResponse{}, a.checkKey(1))
	})
}

func TestSecondaryCheckOfAnotherAdapterStartsNoFurtherCheck(t *testing.T) {
	runWithAsyncTransaction(t, func(t *testing.T, a asyncTransaction) {
		a.prewriteAllKeys()
		owner, _ := a.config.Regions.GetOwnerByKey(a.keys[1])

		response, err := a.KvCheckSecondaryLocks(a.ctx, &kvrpcpb.CheckSecondaryLocksRequest{
			Context: buildOwnerContext(owner), Keys: a.keys[1:2], StartVersion: a.startTS})
		require.NoError(t, err)
		require.Len(t, response.Locks, 1)
		require.Nil(t, a.rollBackKey(0))
	})
}
