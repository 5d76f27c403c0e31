package engine

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// A discarded release returns its waiters to their queue. A release that ran before that would miss them.
func TestFailedRuleKeepsItsLatchesUntilDiscard(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	write, err := o.BeginWrite(t.Context(), WriteOptions{Keys: [][]byte{[]byte("key")}})
	require.NoError(t, err)
	require.ErrorIs(t, write.Prepare(func(mvcc.Writer) error { return io.EOF }), io.EOF)
	next := startAsync(func() error { return o.put("key", 10, "value") })
	requireBlocked(t, next)
	write.Discard()
	require.NoError(t, receive(t, next))
}

func TestWriteDiscardedDuringItsLatchWaitKeepsTheOrder(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		options := WriteOptions{Keys: [][]byte{[]byte("key")}}
		holder, err := o.BeginWrite(t.Context(), options)
		require.NoError(t, err)
		waiter, err := o.BeginWrite(t.Context(), options)
		require.NoError(t, err)
		waiter.Discard()
		next := startAsync(func() error { return o.put("key", 10, "value") })
		requireBlocked(t, next)
		holder.Discard()
		require.NoError(t, receive(t, next))
	})
}

// completionFunc implements Completion.
type completionFunc func(error)

func (f completionFunc) OnOutcome(err error) { f(err) }

func (o *owner) preparePut(key string) *PendingWrite {
	write, err := o.BeginWrite(o.t.Context(), WriteOptions{Keys: [][]byte{[]byte(key)}})
	require.NoError(o.t, err)
	require.NoError(o.t, write.Prepare(func(w mvcc.Writer) error {
		w.PutRecord([]byte(key), makePut(10, "value"))
		return nil
	}))
	return write
}

func TestFailureIsReportedUnderTheLatchesAndSuccessAfterThem(t *testing.T) {
	for _, commitErr := range []error{nil, kv.ErrTransactionTooLarge} {
		runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
			if commitErr != nil {
				o.faults.FailCommit(faultkv.MatchWrittenData([]byte("key")), commitErr)
			}
			var events []string
			o.preparePut("key").Commit(completionFunc(func(err error) {
				events = append(events, fmt.Sprint("failed=", err != nil, " latched=", len(o.listWrites(false)) > 0))
			}), false)
			synctest.Wait()
			require.Equal(t, []string{fmt.Sprint("failed=", commitErr != nil, " latched=", commitErr != nil)}, events)
		})
	}
}

func TestWitnessedLockCompletesOnceAndBeforeItsStoreCommit(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		hold, completion, key := c.faults.HoldCommit(nil, faultkv.BeforeStore), newRecordingCompletion(), []byte("row")
		defer hold.Release()
		require.NoError(t, c.writeWithCompletion([][]byte{key}, completion, false, func(w mvcc.Writer) error {
			w.PutLock(key, makePessimisticLock(20))
			return nil
		}))
		for range 2 {
			synctest.Wait()
			require.Len(t, completion.outcomes, 1)
			hold.Release()
		}
	})
}

func TestLockGrantFinishesOnceWithItsStoreCommit(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		hold, completion := c.faults.HoldCommit(nil, faultkv.BeforeStore), newRecordingCompletion()
		defer hold.Release()
		write := c.preparePut("row")
		write.Commit(completion, true)
		require.NoError(t, receive(t, completion.outcomes))
		answered := startAsync(write.Wait)
		requireBlocked(t, answered)
		hold.Release()
		synctest.Wait()
		require.Empty(t, completion.outcomes)
		require.NoError(t, receive(t, answered))
	})
}
