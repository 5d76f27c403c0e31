package engine

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func (o *owner) lockPessimistically(key string) error {
	return o.write(key, func(w mvcc.Writer, key []byte) { w.PutLock(key, &mvcc.Lock{Type: mvcc.LockPessimistic, StartTS: 7}) })
}

func TestInMemoryPessimisticLockIsLostOnlyInCrash(t *testing.T) {
	config := newTestConfig()
	config.KeepPessimisticLocksInMemory = true
	o := startOwner(t, memkv.New(), config)
	require.NoError(t, o.lockPessimistically("a"))
	o = o.reopen("", "", false)
	require.Equal(t, 1, o.countLocks(), "after a merge or move")

	require.NoError(t, o.lockPessimistically("b"))
	o.mutex.Lock()
	o.locks.Spill()
	o.mutex.Unlock()
	require.NoError(t, o.write("b", func(w mvcc.Writer, key []byte) {
		lock, err := w.GetLock(key)
		require.NoError(t, err)
		require.NotNil(t, lock, "after a spill")
	}))

	o = o.reopen("", "", false)
	hold := o.faults.HoldCommit(nil, faultkv.BeforeStore)
	defer hold.Release()
	require.NoError(t, o.lockPessimistically("c"))
	receive(t, hold.Reached())
	require.Equal(t, 2, o.failOver().countLocks())
}

func TestWriteLeavesOneIntervalAfterStalledCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.CommitInterval = 2 * time.Millisecond
		o := startOwner(t, memkv.New(), config)
		hold := o.faults.HoldCommit(nil, faultkv.AfterStore)
		stalled := startAsync(func() error { return o.put("first", 10, "value") })
		receive(t, hold.Reached())
		time.AfterFunc(3*time.Second, hold.Release)
		start := time.Now()
		require.NoError(t, o.put("second", 10, "value"))
		require.Equal(t, config.CommitInterval, time.Since(start))
		require.NoError(t, receive(t, stalled))
	})
}

func TestRollbackOfOversizedKeyReleasesOtherKeys(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	require.NoError(t, o.lockPessimistically("r"))
	keys := [][]byte{[]byte("r"), make([]byte, 14_000)}
	require.NoError(t, o.Write(t.Context(), WriteOptions{Keys: keys}, func(w mvcc.Writer) error {
		for _, key := range keys {
			w.DeleteLock(key)
			w.PutRecord(key, &mvcc.Record{Type: mvcc.RecordRollback, StartTS: 7, CommitTS: 7})
		}
		return nil
	}))
	o = o.failOver()
	require.Zero(t, o.countLocks())
	for key, expected := range map[string]bool{string(keys[1]): true, string(keys[1]) + "x": false} {
		require.NoError(t, o.write(key, func(w mvcc.Writer, key []byte) {
			hasRollback, err := w.HasRollback(key, 7)
			require.NoError(t, err)
			require.Equal(t, expected, hasRollback)
		}))
	}
	require.ErrorIs(t, o.put(string(keys[1]), 10, "value"), mvcc.ErrKeyTooLarge)
}

func TestOversizedStepFailsOnlyItsCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.CommitInterval = time.Hour
		// A head of this store exceeds its value limit once it refers to chunks.
		o := startOwner(t, memkv.NewWithOptions(memkv.Options{Limits: kv.Limits{ValueBytes: 12}}), config)
		hold := o.faults.HoldCommit(nil, faultkv.BeforeStore)
		var results []<-chan error
		for index, value := range []string{"", "", "chunked"} {
			results = append(results, startAsync(func() error { return o.put(fmt.Sprint(index), 10, value) }))
			synctest.Wait()
		}
		hold.Release()
		require.NoError(t, errors.Join(receive(t, results[0]), receive(t, results[1])))
		require.ErrorIs(t, receive(t, results[2]), mvcc.ErrKeyTooLarge)
	})
}

// Every lookup and the encoding scan a key's buffered changes, so their count must not follow the request.
func TestRepeatedKeyBuffersOneChange(t *testing.T) {
	state, record := mvcc.KeyState{}, makePut(10, "value")
	for range 1000 {
		state.PushChange(mvcc.Change{CommitTS: 10, Record: record})
	}
	expected := mvcc.KeyState{}
	expected.PushChange(mvcc.Change{CommitTS: 10, Record: record})
	require.Equal(t, expected, state)
}

// The digest that replaces the key's tail sorts below the region's start.
func TestRollbackOfOversizedKeyAtRegionBoundSucceeds(t *testing.T) {
	key := strings.Repeat("\xff", 14_000)
	o := startOwner(t, memkv.New(), newTestConfig()).reopen(key, "", true)
	require.NoError(t, o.putEmptyRecord(key, mvcc.RecordRollback, 10))
	require.ErrorIs(t, o.put(key, 20, "value"), mvcc.ErrKeyTooLarge)
	require.ErrorIs(t, o.lockPessimistically(key), mvcc.ErrKeyTooLarge)
	require.Zero(t, o.checkStore().RecordCount)
}
