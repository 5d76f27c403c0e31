package lockwait

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestDeadlockThroughASharedLockHasAVictim(t *testing.T) {
	// hasVictim lets transaction 1 wait for 2, and then 2 for lock, which 1 holds.
	hasVictim := func(lock *kvrpcpb.LockInfo) (isFound bool) {
		synctest.Test(t, func(t *testing.T) {
			m := NewManager()
			startDetectorClient(t, m, localConfig)
			synctest.Wait()
			first := enqueueWaiter(t, m, "child", 1, 2, normalMode)
			second := &Waiter{Request: &kvrpcpb.PessimisticLockRequest{StartVersion: 2}, Deadline: time.Now().Add(30 * time.Second),
				Mutation: &kvrpcpb.Mutation{Op: kvrpcpb.Op_PessimisticLock, Key: lock.Key}}
			require.NoError(t, m.Enqueue(second, lock))
			isFound = m.Wait(t.Context(), second).Deadlock != nil || m.Wait(t.Context(), first).Deadlock != nil
		})
		return isFound
	}
	member := buildLock("parent", 1)
	require.True(t, hasVictim(member))
	var violation error
	if !hasVictim(&kvrpcpb.LockInfo{Key: member.Key, LockType: kvrpcpb.Op_SharedLock, SharedLockInfos: []*kvrpcpb.LockInfo{member}}) {
		violation = errors.New("both transactions reached their lock wait timeout")
	}
	knownbug.Expect(t, "a deadlock through a shared lock has no victim", violation)
}
