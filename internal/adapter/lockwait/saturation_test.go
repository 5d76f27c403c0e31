package lockwait

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// This models the cause of TestShortFaultSuite's failure on one core: transactions
// arrive at a fixed rate, and each holds one row for longer than their interval.
func TestWaitersForASaturatedRowDoNotTimeOut(t *testing.T) {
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
	var violation error
	if count := timeoutCount.Load(); count > 0 {
		violation = fmt.Errorf("%d of %d waiters reached the lock wait timeout of %v", count, arrivalCount, lockWaitTimeout)
	}
	knownbug.Expect(t, "a saturated row times out", violation)
}
