package command

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestBulkWritesBeyondTheWindowWaitWithoutLatches(t *testing.T) {
	for _, isBusy := range []bool{true, false} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			if isBusy {
				require.NoError(t, f.admission.acquire(classRead, busyForegroundBytes))
			}
			const commandCount = 4
			keyCount := int(classes[classBulk].windowSize / keyCost / 3)
			keys, gate := buildKeys(commandCount*keyCount), make(chan struct{})
			f.store.gate.Store(&gate)
			var group errgroup.Group
			for index := range commandCount {
				group.Go(func() error {
					f.prewriteKeys("value", keys[index*keyCount:][:keyCount]...)
					return nil
				})
				synctest.Wait()
			}
			// A command that finds no lock writes nothing, so it returns unless the key is latched.
			lastKey, isAnswered := keys[len(keys)-1], make(chan struct{})
			go func() {
				_, _ = f.KvTxnHeartBeat(f.ctx, &kvrpcpb.TxnHeartBeatRequest{Context: f.context, PrimaryLock: lastKey, StartVersion: 1})
				close(isAnswered)
			}()
			synctest.Wait()
			require.Equal(t, isBusy, isClosed(isAnswered), "only a busy foreground keeps the last command from running")

			close(gate)
			require.NoError(t, group.Wait())
			require.Equal(t, map[string]int{"locked": len(keys)}, f.countValues(f.allocateTS()))
			require.Zero(t, f.admission.usedBytes[classBulk].Load())
			require.True(t, f.admission.windows[classBulk].capacity.TryAcquire(classes[classBulk].windowSize))
		})
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func TestOnlyLargeBatchGetsWaitForTheReadWindow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(bulkKeyCount)
		f.putKeys("value", keys...)
		require.True(t, f.admission.windows[classBulkRead].capacity.TryAcquire(classes[classBulkRead].windowSize))
		small, large := f.startBatchGet(f.allocateTS(), keys[1:]), f.startBatchGet(f.allocateTS(), keys)
		require.Len(t, small, 1)
		require.Empty(t, large)
		require.Zero(t, f.admission.getForegroundBytes(), "a waiting bulk read must not use the budget of small reads")
		f.admission.windows[classBulkRead].release(classes[classBulkRead].windowSize)
		require.Len(t, (<-large).Pairs, len(keys))
	})
}

func TestRetriedSmallPrewriteIsNotBulkWork(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.True(t, f.admission.windows[classBulk].capacity.TryAcquire(classes[classBulk].windowSize))
		for index, test := range []struct {
			txnSize    uint64
			valueBytes int
			isBulk     bool
		}{{math.MaxUint64, 100, false}, {math.MaxUint64, clientBatchBytes / 2, true}, {bulkTxnSize, 100, true}} {
			request := f.buildPrewrite(f.allocateTS(), make([]byte, test.valueBytes), fmt.Append(nil, "a", index), fmt.Append(nil, "b", index))
			request.TxnSize = test.txnSize
			isAnswered := make(chan struct{})
			go func() {
				_, _ = f.KvPrewrite(f.ctx, request)
				close(isAnswered)
			}()
			time.Sleep(time.Second)
			require.Equal(t, test.isBulk, !isClosed(isAnswered), "%+v", test)
		}
	})
}
