package command

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/lockwait"
)

func TestFairWaiterThatEndsWithoutLockWakesTheNext(t *testing.T) {
	key := []byte("key")
	for name, test := range map[string]struct {
		hasRow    bool
		configure func(*kvrpcpb.PessimisticLockRequest)
	}{
		"insert of an existing row": {true, func(request *kvrpcpb.PessimisticLockRequest) {
			request.Mutations[0].Assertion = kvrpcpb.Assertion_NotExist
		}},
		"lock of a missing row if it exists": {false, func(request *kvrpcpb.PessimisticLockRequest) { request.LockOnlyIfExists = true }},
	} {
		for _, waiterCount := range []int{1, 3 * maxGrantCount} {
			t.Run(fmt.Sprintf("%s, %d times", name, waiterCount), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					if test.hasRow {
						f.putKeys("value", key)
					}
					holder := f.buildLockRequest(key, fairMode)
					require.Zero(t, f.sendLockRequest(holder))
					for range waiterCount {
						request := f.buildLockRequest(key, fairMode)
						test.configure(request)
						f.startLockRequest(request)
					}
					next, last := f.buildLockRequest(key, fairMode), f.buildLockRequest(key, fairMode)
					responses, startTime := f.startLockRequest(next), time.Now()
					f.startLockRequest(last)
					f.releaseLock(holder)

					require.Empty(t, (<-responses).Errors)
					require.Less(t, time.Since(startTime), lockwait.MaxWaitDuration)
					synctest.Wait()
					waits := f.waits.ListWaits()
					require.Len(t, waits, 1)
					require.Equal(t, []uint64{last.StartVersion, next.StartVersion}, []uint64{waits[0].Txn, waits[0].WaitForTxn})
				})
			})
		}
	}
}

// A normal waiter has 20 ms to take the key before the next one is woken. That one waits for no transaction meanwhile.
func TestWaiterOfFreeKeyClosesNoCycle(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(2)
		holder, woken, waiter := f.buildLockRequest(keys[0], normalMode), f.buildLockRequest(keys[0], normalMode), f.buildLockRequest(keys[1], normalMode)
		buildSecondRequest := func(request kvrpcpb.PessimisticLockRequest, key []byte) *kvrpcpb.PessimisticLockRequest {
			request.Mutations = []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: key}}
			return &request
		}
		require.Zero(t, f.sendLockRequest(holder))
		require.Zero(t, f.sendLockRequest(waiter))
		time.Sleep(time.Second) // The detector starts.
		f.startLockRequest(woken)
		f.startLockRequest(buildSecondRequest(*waiter, keys[0]))
		f.releaseLock(holder)

		response := <-f.startLockRequest(buildSecondRequest(*holder, keys[1]))
		require.Nil(t, response.Errors[0].Deadlock)
		require.NotNil(t, response.Errors[0].Locked)
	})
}
