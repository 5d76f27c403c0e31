package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// A reader that holds the range's mutex finds no mark, so the write must see the max_ts that it raised.
func TestMarkPendingReadsMaxTSUnderRangeMutex(t *testing.T) {
	const readTS = 200
	o := startOwner(t, memkv.New(), newTestConfig())
	require.NoError(t, o.write("key", func(w mvcc.Writer, key []byte) {
		var maxTS <-chan uint64
		func() {
			o.mutex.Lock()
			defer o.mutex.Unlock()
			maxTS = startAsync(func() uint64 { return w.MarkPending(key) })
			requireBlocked(t, maxTS)
			o.engine.RaiseMaxTS(readTS)
		}()
		require.EqualValues(t, readTS, receive(t, maxTS))
	}))
}

// A reader that found neither the lock nor the new head would return the old value.
func TestLockIsRemovedAfterCachePublication(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	require.NoError(t, o.put("key", 10, "old"))
	require.NoError(t, o.write("key", func(w mvcc.Writer, key []byte) { w.PutLock(key, &mvcc.Lock{StartTS: 15}) }))
	hold := o.faults.HoldCommit(nil, faultkv.BeforeStore)
	written := startAsync(func() error {
		return o.write("key", func(w mvcc.Writer, key []byte) {
			w.DeleteLock(key)
			w.PutRecord(key, makePut(20, "new"))
		})
	})
	receive(t, hold.Reached())

	// The stripe's mutex stops the write at its publication to the cache.
	o.tables.RunIfUnchanged([]byte("key"), o.tables.GetPosition(), func() {
		hold.Release()
		requireBlocked(t, written)
		o.mutex.Lock()
		defer o.mutex.Unlock()
		require.NotNil(t, o.locks.Get([]byte("key")), "the lock was removed before the cache had the new head")
	})

	require.NoError(t, receive(t, written))
	require.Equal(t, "new", o.getAt("key", 20))
}
