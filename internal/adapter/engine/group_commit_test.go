package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestOnlyBackgroundCommitsWaitForAnotherWrite(t *testing.T) {
	for name, test := range map[string]struct {
		lock       mvcc.Lock
		isDeferred bool
	}{
		"primary":                 {lock: mvcc.Lock{Primary: []byte("key")}},
		"secondary":               {lock: mvcc.Lock{Primary: []byte("primary")}, isDeferred: true},
		"primary of async commit": {lock: mvcc.Lock{Primary: []byte("key"), UseAsyncCommit: true}, isDeferred: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := newTestConfig()
				config.CommitInterval = time.Hour
				o := startOwner(t, memkv.New(), config)
				test.lock.Type, test.lock.StartTS = mvcc.LockLock, 5
				require.NoError(t, o.write("key", func(w mvcc.Writer, key []byte) { w.PutLock(key, &test.lock) }))
				startTime, keys := time.Now(), [][]byte{[]byte("key")}
				committed := startAsync(func() error {
					return o.Write(t.Context(), WriteOptions{Keys: keys, CommitsTransaction: true}, func(w mvcc.Writer) error {
						w.DeleteLock(keys[0])
						return nil
					})
				})
				synctest.Wait()
				require.Equal(t, test.isDeferred, o.countCommits() == 1)
				require.NoError(t, o.put("key", 20, "value"))
				require.NoError(t, receive(t, committed))
				require.Zero(t, time.Since(startTime), "a write that waits for the latch ends the deferral")
			})
		})
	}
}

// startSettlement holds the read that settles the next unknown result, and returns once it is reached.
func (o *owner) startSettlement(loseResult func()) *faultkv.Hold {
	hold := o.faults.HoldRead(func(queries []kv.Query) bool { return len(queries) == 2 }, faultkv.BeforeStore)
	loseResult()
	receive(o.t, hold.Reached())
	return hold
}

func TestLaterGroupsPassOneWithAnUnknownResult(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			o := startOwner(t, memkv.New(), newTestConfig())
			if isApplied {
				o.faults.LoseCommitReply(nil)
			} else {
				o.faults.FailCommit(nil, kv.ErrUnknownResult)
			}
			var unknown <-chan error
			settlement := o.startSettlement(func() { unknown = startAsync(func() error { return o.put("key", 10, "old") }) })
			sameKey := startAsync(func() error { return o.put("key", 20, "new") })
			require.NoError(t, o.put("other", 10, "value"))
			requireBlocked(t, unknown)
			requireBlocked(t, sameKey)
			require.Equal(t, "absent", o.getAt("key", 30))

			settlement.Release()
			require.NoError(t, receive(t, unknown))
			require.NoError(t, receive(t, sameKey))
			o = o.failOver()
			require.Equal(t, []string{"old", "new", "value"}, []string{o.getAt("key", 15), o.getAt("key", 30), o.getAt("other", 30)})
			require.Equal(t, 3, o.checkStore().RecordCount)
		})
	}
}

func TestHolderCommitsWhileItsLockGrantHasAnUnknownResult(t *testing.T) {
	t.Run("settled", func(t *testing.T) { testHolderCommitsAfterUnknownResult(t, true) })
	t.Run("restored", func(t *testing.T) { testHolderCommitsAfterUnknownResult(t, false) })
}

func testHolderCommitsAfterUnknownResult(t *testing.T, isSettled bool) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		completion, keys := newRecordingCompletion(), [][]byte{[]byte("row"), []byte("secondary")}
		var released <-chan error
		late := c.faults.TimeOutCommit(nil)
		t.Cleanup(late.Release)
		settlement := c.startSettlement(func() {
			released = startAsync(func() error {
				return c.writeWithCompletion(keys, completion, true, func(w mvcc.Writer) error {
					w.PutRecord(keys[0], makePut(25, "new"))
					w.PutRecord(keys[1], makePut(25, "new"))
					w.PutLock(keys[0], makePessimisticLock(30))
					return nil
				})
			})
		})
		require.NoError(t, receive(t, completion.outcomes))
		require.NoError(t, c.write("row", func(w mvcc.Writer, key []byte) {
			w.DeleteLock(key)
			w.PutRecord(key, makePut(35, "newer"))
		}))
		requireBlocked(t, released)
		var successor *owner
		if isSettled {
			require.NoError(t, late.ReleaseCommit())
			settlement.Release()
			require.NoError(t, receive(t, released))
			successor = c.crash()
		} else {
			successor = c.restore()
			require.ErrorIs(t, receive(t, released), ErrUnknownOutcome)
		}
		require.Equal(t, "new", successor.getAt("secondary", 40))
		require.Equal(t, "newer", successor.getAt("row", 40))
		require.Zero(t, successor.getLockStartTS("row"))
	})
}
