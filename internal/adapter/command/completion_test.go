package command

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/lockwait"
)

func TestWaiterThatSkipsAbsentKeyIsNotAnsweredAsGrant(t *testing.T) {
	for _, lockOnlyIfExists := range []bool{false, true} {
		waits, key := lockwait.NewManager(), []byte("row")
		require.NoError(t, waits.Enqueue(&lockwait.Waiter{
			Request: &kvrpcpb.PessimisticLockRequest{
				StartVersion: 10, WakeUpMode: kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock, LockOnlyIfExists: lockOnlyIfExists},
			Mutation: &kvrpcpb.Mutation{Op: kvrpcpb.Op_PessimisticLock, Key: key},
		}, &kvrpcpb.LockInfo{Key: key, LockVersion: 1}))
		wakeUp := waits.BeginWakeUp(key, lockwait.Release{StartTS: 1, CommitTS: 2})
		wakeUp.SetResult(&kvrpcpb.PessimisticLockKeyResult{Existence: false}, nil)
		completion := completion{wakeUps: []*lockwait.WakeUp{wakeUp}}
		require.Equal(t, !lockOnlyIfExists, completion.grantsLock(), "lock_only_if_exists is %v", lockOnlyIfExists)
	}
}
