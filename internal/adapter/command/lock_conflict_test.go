package command

import (
	"fmt"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

// buildFairConstraint returns what client-go adds to the prewrite of a key that request has locked fairly.
func buildFairConstraint(
	request *kvrpcpb.PessimisticLockRequest, response *kvrpcpb.PessimisticLockResponse,
) []*kvrpcpb.PrewriteRequest_ForUpdateTSConstraint {
	return []*kvrpcpb.PrewriteRequest_ForUpdateTSConstraint{{ExpectedForUpdateTs: max(request.ForUpdateTs, response.Results[0].LockedWithConflictTs)}}
}

// conflictedLock is an exclusive or shared lock that a fair request took below the commit at conflictTS.
type conflictedLock struct {
	*fixture
	request    *kvrpcpb.PessimisticLockRequest
	conflictTS uint64
}

func runWithConflictedLock(t *testing.T, test func(*testing.T, conflictedLock)) {
	for _, op := range []kvrpcpb.Op{kvrpcpb.Op_PessimisticLock, kvrpcpb.Op_SharedPessimisticLock} {
		t.Run(op.String(), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				key := []byte("key")
				lock := conflictedLock{fixture: f, request: f.buildLockRequest(key, fairMode)}
				lock.request.Mutations[0].Op, lock.request.PrimaryLock = op, []byte("primary")
				lock.conflictTS = f.putKeys("unseen", key)
				require.Zero(t, f.sendLockRequest(lock.request))
				test(t, lock)
			})
		})
	}
}

func (l conflictedLock) lockAgain(mode kvrpcpb.PessimisticLockWakeUpMode, forUpdateTS uint64) []*kvrpcpb.KeyError {
	request := *l.request
	request.WakeUpMode, request.ForUpdateTs = mode, forUpdateTS
	response, err := l.KvPessimisticLock(l.ctx, &request)
	require.NoError(l.t, err)
	require.Nil(l.t, response.RegionError)
	return response.Errors
}

// prewriteWithoutConstraint has a for_update_ts above the conflict, as after a later statement on another row.
func (l conflictedLock) prewriteWithoutConstraint(action kvrpcpb.PrewriteRequest_PessimisticAction) []*kvrpcpb.KeyError {
	request := l.buildOnePhaseCommit(l.request, nil)
	request.TryOnePc, request.PessimisticActions[0] = false, action
	if request.Mutations[0].Key = l.request.Mutations[0].Key; l.request.Mutations[0].Op == kvrpcpb.Op_SharedPessimisticLock {
		request.Mutations[0].Op = kvrpcpb.Op_SharedLock
	}
	response, err := l.KvPrewrite(l.ctx, request)
	require.NoError(l.t, err)
	require.Nil(l.t, response.RegionError)
	return response.Errors
}

func (l conflictedLock) requirePrewriteFailure() {
	keyErrors := l.prewriteWithoutConstraint(kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK)
	require.Len(l.t, keyErrors, 1)
	require.Regexp(l.t, "PessimisticLockNotFound.*LockForUpdateTsMismatch", keyErrors[0].Abort)
}

func TestLockWithConflictProtectsNoPrewriteWithoutConstraint(t *testing.T) {
	runWithConflictedLock(t, func(t *testing.T, lock conflictedLock) {
		require.Empty(t, lock.lockAgain(fairMode, lock.conflictTS-1))
		lock.requirePrewriteFailure()
	})
}

func TestLockWithConflictFailsNoKeyThatNeedsNoLock(t *testing.T) {
	runWithConflictedLock(t, func(t *testing.T, lock conflictedLock) {
		require.Empty(t, lock.prewriteWithoutConstraint(kvrpcpb.PrewriteRequest_SKIP_PESSIMISTIC_CHECK))
	})
}

func TestRequestThatSeesConflictConfirmsLock(t *testing.T) {
	for _, mode := range []kvrpcpb.PessimisticLockWakeUpMode{normalMode, fairMode} {
		// A timestamp from placement can equal an async commit's.
		for distance := range uint64(2) {
			t.Run(fmt.Sprintf("%v/%d", mode, distance), func(t *testing.T) {
				runWithConflictedLock(t, func(t *testing.T, lock conflictedLock) {
					require.Empty(t, lock.lockAgain(mode, lock.conflictTS+distance))
					require.Empty(t, lock.prewriteWithoutConstraint(kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK))
				})
			})
		}
	}
}

func TestNormalRequestBelowLockWithConflictFails(t *testing.T) {
	runWithConflictedLock(t, func(t *testing.T, lock conflictedLock) {
		keyErrors := lock.lockAgain(normalMode, lock.conflictTS-1)
		require.Len(t, keyErrors, 1)
		require.Equal(t, kvrpcpb.WriteConflict_PessimisticRetry, keyErrors[0].Conflict.GetReason())
		require.Equal(t, lock.conflictTS, keyErrors[0].Conflict.ConflictCommitTs)
		lock.requirePrewriteFailure()
	})
}

func TestDelayedFairWaiterProtectsNoPrewrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		lock := conflictedLock{fixture: f, request: f.buildLockRequest(key, fairMode)}
		holderTS := f.prewriteKeys("unseen", key)
		responses := f.startLockRequest(lock.request)
		commitTS := f.commitKeys(holderTS, key)
		require.Equal(t, commitTS, (<-responses).Results[0].LockedWithConflictTs)
		lock.requirePrewriteFailure()
	})
}
