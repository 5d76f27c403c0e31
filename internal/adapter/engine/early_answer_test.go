package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestReadWithSeveralPrefetchesWaitsForLockGrantOfEarlierKey(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		_, hold := c.startLockGrant(25)
		var version *mvcc.Record
		finished := startAsync(func() error {
			return c.Read(t.Context(), ReadOptions{Timestamp: 40}, func(s mvcc.Snapshot) (err error) {
				if version, err = s.GetVersion([]byte("row"), 40); err != nil {
					return err
				}
				version = new(*version)
				return s.Prefetch([][]byte{[]byte("other")}, mvcc.PrefetchValues)
			})
		})
		requireBlocked(t, finished)
		hold.Release()
		require.NoError(t, receive(t, finished))
		require.EqualValues(t, 25, version.CommitTS)
	})
}

// No later prewrite of "secondary" would carry the lock grant that the answer reveals.
func TestLockWriteWaitsForLockGrantOfKeyThatItOnlyReads(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.startLockGrant(25, "secondary")
		hold := c.faults.HoldCommit(nil, faultkv.BeforeStore)
		t.Cleanup(hold.Release)
		keys := [][]byte{[]byte("other"), []byte("secondary")}
		locked := startAsync(func() error {
			return c.Write(t.Context(), WriteOptions{Keys: keys}, func(w mvcc.Writer) error {
				w.PutLock(keys[0], makePessimisticLock(40))
				_, err := w.GetVersion(keys[1], 40)
				return err
			})
		})
		requireBlocked(t, locked)
		hold.Release()
		require.NoError(t, receive(t, locked))
	})
}

// A status check that removes a stale lock answers with the commit timestamp that it has read.
func TestEndOfLockWaitsForLockGrantThatItHasRead(t *testing.T) {
	for _, nextLock := range []*mvcc.Lock{nil, makePessimisticLock(40)} {
		runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
			c.startLockGrant(25)
			hold := c.faults.HoldCommit(nil, faultkv.BeforeStore)
			t.Cleanup(hold.Release)
			completion, keys := newRecordingCompletion(), [][]byte{[]byte("row")}
			ended := startAsync(func() error {
				return c.writeWithCompletion(keys, completion, nextLock != nil, func(w mvcc.Writer) error {
					w.PutLock(keys[0], nextLock)
					_, err := w.GetVersion(keys[0], 40)
					return err
				})
			})
			if requireBlocked(t, ended); nextLock != nil {
				require.NoError(t, receive(t, completion.outcomes))
			}
			hold.Release()
			require.NoError(t, receive(t, ended))
		})
	}
}

// A revived lock would let its transaction prewrite without a conflict check, over the later commit.
func TestCrashRevivesNoInMemoryLockBelowLaterCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Virtual time stops when the test returns.
		config := newTestConfig()
		config.KeepPessimisticLocksInMemory = true
		o := startOwner(t, memkv.New(), config)
		require.NoError(t, receive(t, o.startLock("row", 20)))
		synctest.Wait()

		hold := o.faults.HoldCommit(nil, faultkv.BeforeStore)
		defer hold.Release()
		startAsync(func() error { return o.write("row", func(w mvcc.Writer, key []byte) { w.DeleteLock(key) }) })
		receive(t, hold.Reached())
		startAsync(func() error { return o.put("row", 30, "new") })
		time.Sleep(blockedPeriod)

		successor := o.failOver()
		require.EqualValues(t, 20, successor.getLockStartTS("row"))
		require.Equal(t, "absent", successor.getAt("row", 40))
	})
}
