package command

import (
	"context"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// These sizes fill any window, and any budget.
const (
	windowFillingBytes = 32 << 20
	budgetFillingBytes = 256 << 20
)

func (f *fixture) holdPermit(class admission.Class, byteCount int) admission.Permit {
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	permit, err := f.admission.Admit(ctx, admission.Command{Class: class, ValueBytes: byteCount})
	require.NoError(f.t, err)
	return permit
}

func TestBulkWritesBeyondTheWindowWaitWithoutLatches(t *testing.T) {
	for _, isBusy := range []bool{true, false} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			if isBusy {
				f.holdPermit(admission.Read, 1<<20)
			}
			const commandCount = 4
			const keyCount = 341 // a third of the window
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
			require.Zero(t, f.admission.GetUsedBytes(admission.Bulk))
			f.holdPermit(admission.Bulk, windowFillingBytes)
		})
	}
}

func TestBulkLoadDoesNotShrinkItsOwnWindow(t *testing.T) {
	const keyCount = bulkKeyCount - 1
	keys := buildKeys(keyCount)
	describePrewrite := func(txnSize uint64) admission.Command {
		request := &kvrpcpb.PrewriteRequest{Context: &kvrpcpb.Context{}, TxnSize: txnSize}
		for _, key := range keys {
			request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Key: key, Value: []byte("value")})
		}
		command, err := newPrewriteCommand(request)
		require.NoError(t, err)
		return command.describe()
	}
	commit := newFinishCommand(nil, keys...)
	for name, test := range map[string]struct {
		command      admission.Command
		commandCount int
		isBusy       bool
	}{
		"prewrites of bulk transactions":  {describePrewrite(bulkKeyCount), 50, false},
		"prewrite of a small transaction": {describePrewrite(keyCount), 1, true},
		"prewrite after a region error":   {describePrewrite(math.MaxUint64), 1, true},
		"three last batches of commits":   {commit.describe(), 3, false},
		"four commits":                    {commit.describe(), 4, true},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			isWindowSmall := func() bool {
				defer f.holdPermit(admission.Bulk, 1<<20).Release()
				ctx, cancel := context.WithTimeout(f.ctx, time.Second)
				defer cancel()
				permit, err := f.admission.Admit(ctx, admission.Command{Class: admission.Bulk, ValueBytes: 1 << 20})
				if err == nil {
					permit.Release()
				}
				return err != nil
			}
			var permits []admission.Permit
			for range test.commandCount {
				permit, err := f.admission.Admit(f.ctx, test.command)
				require.NoError(t, err)
				permits = append(permits, permit)
			}
			require.Equal(t, test.isBusy, isWindowSmall(), name)
			for _, permit := range permits {
				permit.Release()
			}
			defer f.holdPermit(admission.Read, 32<<10).Release()
			require.True(t, isWindowSmall(), "%s: the released permits hide a later load", name)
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

func TestBulkWindowGrowsWithTheBaseLatencyOfTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &meteredStore{DB: memkv.New()}
		f := newFixtureWithOwnership(t, ownership.Config{DB: store, LeaseDuration: time.Hour})
		defer f.holdPermit(admission.Read, 1<<20).Release()
		countAdmitted := func() (count int) {
			ctx, cancel := context.WithTimeout(f.ctx, time.Millisecond)
			defer cancel()
			for ; ; count++ {
				permit, err := f.admission.Admit(ctx, admission.Command{Class: admission.Bulk, ValueBytes: 1 << 19})
				if err != nil {
					return count
				}
				defer permit.Release()
			}
		}
		f.putKeys("value", []byte("a"))
		store.peakQueryCount.Store(new(atomicmax.Value[int64]))
		store.isMetering.Store(true)
		// A latency that has just risen can be a queue, which more bulk work would lengthen.
		for _, expectedCount := range []int{2, 2, 2 * 5} {
			f.putKeys("value", []byte("a"))
			require.Equal(t, expectedCount, countAdmitted())
			f.advanceTime(61 * time.Second)
		}
		store.isMetering.Store(false)
		time.Sleep(roundTripTime)
	})
}

func TestOnlyLargeBatchGetsWaitForTheReadWindow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(bulkKeyCount)
		f.putKeys("value", keys...)
		permit := f.holdPermit(admission.BulkRead, windowFillingBytes)
		small, large := f.startBatchGet(f.allocateTS(), keys[1:]), f.startBatchGet(f.allocateTS(), keys)
		require.Len(t, small, 1)
		require.Empty(t, large)
		require.Zero(t, f.admission.GetUsedBytes(admission.Read), "a waiting bulk read must not use the budget of small reads")
		permit.Release()
		require.Len(t, (<-large).Pairs, len(keys))
	})
}

func TestRetriedSmallPrewriteIsNotBulkWork(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		defer f.holdPermit(admission.Bulk, windowFillingBytes).Release()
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
