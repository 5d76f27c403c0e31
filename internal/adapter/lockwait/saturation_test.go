package lockwait

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

// This models the cause of TestShortFaultSuite's failure on one core: transactions
// arrive at a fixed rate, and each holds one row for longer than their interval.
// No order serves them all, so the queue must serve one for each release until the last deadline.
func TestSaturatedRowTimesOutNoMoreWaitersThanItMust(t *testing.T) {
	const arrivalInterval, arrivalsPerRelease, arrivalCount, lockWaitTimeout = 300 * time.Millisecond, 2, 400, 50 * time.Second
	var timeoutCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		m := NewManager()
		var sessions sync.WaitGroup
		defer sessions.Wait()
		for index := uint64(1); index <= arrivalCount || m.HasWaiters(); index++ {
			if index <= arrivalCount {
				waiter := &Waiter{
					Request:  &kvrpcpb.PessimisticLockRequest{StartVersion: 1 + index, WakeUpMode: fairMode},
					Mutation: &kvrpcpb.Mutation{Op: kvrpcpb.Op_PessimisticLock, Key: []byte("k")},
					Deadline: time.Now().Add(lockWaitTimeout),
				}
				require.NoError(t, m.Enqueue(waiter, buildLock("k", 1)))
				sessions.Go(func() {
					if m.Wait(t.Context(), waiter).Kind == TimedOut {
						timeoutCount.Add(1)
					}
				})
			}
			if index%arrivalsPerRelease == 0 {
				wakeUp := m.BeginWakeUp([]byte("k"), Release{})
				require.NotNil(t, wakeUp.GetFairWaiter(), "every release must grant the lock")
				wakeUp.SetResult(&kvrpcpb.PessimisticLockKeyResult{}, nil)
				wakeUp.Complete()
			}
			time.Sleep(arrivalInterval)
		}
	})
	lastDeadline := (arrivalCount-1)*arrivalInterval + lockWaitTimeout
	releaseCount := int64((lastDeadline + arrivalInterval) / (arrivalsPerRelease * arrivalInterval))
	require.Equal(t, arrivalCount-releaseCount, timeoutCount.Load())
}

func TestKeyIsHotOnlyWhileALongQueueIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewManager()
		for index := range uint64(minHotWaiterCount + 1) {
			enqueueWaiter(t, m, "k", 2+index, 1, fairMode)
		}
		require.False(t, m.HasHotKey(time.Now()), "a holder that keeps its lock gains nothing from a faster loop")
		m.BeginWakeUp([]byte("k"), Release{}).Complete()
		require.True(t, m.HasHotKey(time.Now()))
		time.Sleep(hotKeyDuration)
		m.BeginWakeUp([]byte("k"), Release{}).Complete()
		require.False(t, m.HasHotKey(time.Now()))
	})
}
