package engine

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

// splitInThree divides the first owner's range at "m" and "t". Each part has a logged row.
func (c *witnessedCluster) splitInThree() (left, middle, right *owner) {
	require.NoError(c.t, errors.Join(c.Close(c.t.Context()), c.CutForSplit([][]byte{[]byte("m"), []byte("t")})))
	left, middle, right = c.reopen("", "m", false), c.openRange("m", "t", nil), c.openRange("t", "", nil)
	require.NoError(c.t, errors.Join(left.put("a", 10, "value"), middle.put("n", 10, "value"), right.put("z", 10, "value")))
	time.Sleep(settlePeriod)
	return left, middle, right
}

func TestOnlyRegionsOfCrashedOwnerWaitForItsWitnesses(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		_, checkpointed, moved := c.splitInThree()
		require.NoError(t, errors.Join(checkpointed.Checkpoint(t.Context()), moved.Close(t.Context())))
		moved.Release()
		time.Sleep(settlePeriod)
		// The stored log has no live entry of this region.
		c.faults.CutOff()
		require.NoError(t, receive(t, checkpointed.startLock("n", 20)))
		successor := c.crash()
		c.KillAll()

		require.Equal(t, "value", successor.openRange("t", "", nil).getAt("z", 10))
		left, middle := successor.openRange("", "m", nil), successor.openRange("m", "t", nil)
		require.ErrorIs(t, left.Load(t.Context()), ErrUnavailable)
		require.ErrorIs(t, middle.Load(t.Context()), ErrUnavailable)
		c.restartWitnesses()
		require.EqualValues(t, 20, middle.getLockStartTS("n"))
		require.Equal(t, "value", left.getAt("a", 10))

		_, err := successor.engine.CollectRevokedLogs()
		require.NoError(t, err)
		require.Len(t, successor.listStoredKeys('y'), 2, "the successor has two streams")
	})
}

func TestFirstLockOfRegionWaitsForItsRegistration(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		c.splitInThree()
		unregistered := c.openRange("m", "t", nil)
		require.NoError(t, unregistered.Load(t.Context()))
		c.faults.CutOff()
		requireBlocked(t, unregistered.startLock("o", 20))
		requireBlocked(t, unregistered.startLock("p", 20))
	})
}

// An incarnation that is ending releases its ranges without a drain.
func TestReleasedRangeStaysRegisteredWhileOnlyWitnessesHaveItsLock(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		_, middle, _ := c.splitInThree()
		require.NoError(t, middle.Checkpoint(t.Context()))
		t.Cleanup(c.faults.HoldCommit(nil, faultkv.BeforeStore).Release)
		require.NoError(t, receive(t, middle.startLock("n", 20)))
		synctest.Wait()
		middle.Release()
		time.Sleep(blockedPeriod)
		require.EqualValues(t, 20, c.crash().openRange("m", "t", nil).getLockStartTS("n"))
	})
}

func TestLogIsCollectedWhileAnotherWaitsForWitnesses(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		other := startUnloadedOwner(t, c.store, newTestConfig())
		other.stop()
		other.revoke()
		successor := c.crash()
		c.KillAll()
		_, err := successor.engine.CollectRevokedLogs()
		require.ErrorIs(t, err, ErrUnavailable)
		require.Len(t, successor.listStoredKeys('g'), 2, "the logs of the first owner and its successor")
	})
}

func TestAdoptionWaitsForLogSpace(t *testing.T) {
	runWithOwner(t, newSmallStore, func(t *testing.T, o *owner) {
		keys, value := fillLogAndRevoke(t, o)
		config := newTestConfig()
		config.LogBytes, config.CheckpointDelay = 10_000, 20*time.Second
		successor := startUnloadedOwner(t, o.store, config)
		checkpoint := successor.faults.HoldCommit(matchTableWrite(segment.ManifestTable), faultkv.BeforeStore)
		t.Cleanup(checkpoint.Release)
		require.ErrorIs(t, successor.Load(t.Context()), ErrUnavailable)
		require.Less(t, int(successor.GetLoggedBytes()), maxLogOverrun*config.LogBytes+successor.engine.log.GetStepBytes())
		checkpoint.Release()
		for _, key := range keys {
			require.Equal(t, value, successor.getAt(string(key), 10))
		}
	})
}

func TestRangeDeletionCoversWitnessedLock(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		hold := c.faults.HoldCommit(nil, faultkv.BeforeStore)
		require.NoError(t, receive(t, c.startLock("row", 20)))
		receive(t, hold.Reached())
		time.AfterFunc(time.Second, hold.Release)
		require.NoError(t, c.DeleteRange(t.Context(), mvcc.Transactional, nil, nil))
		time.Sleep(settlePeriod)
		require.Zero(t, c.crash().getLockStartTS("row"))
	})
}

// splitRecordStore ends a page of log records after its first part, and then calls afterPage.
type splitRecordStore struct {
	kv.DB
	afterPage func()
}

func (s *splitRecordStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	results, err := s.DB.Read(ctx, version, queries)
	if err == nil && len(queries) == 1 && queries[0].Begin[0] == 'w' && len(results[0].Pairs) > 1 {
		results[0] = kv.Result{Pairs: results[0].Pairs[:1], More: true}
		s.afterPage()
	}
	return results, err
}

func TestPartialRecordIsCorruptOnlyIfItsLogStillExists(t *testing.T) {
	for keepsHeader, expected := range map[bool]error{false: nil, true: commitlog.ErrCorrupt} {
		runWithOwner(t, newSmallStore, func(t *testing.T, o *owner) {
			keys := makeKeys(15)
			require.NoError(t, o.Write(t.Context(), WriteOptions{Keys: keys}, func(w mvcc.Writer) error {
				for _, key := range keys {
					w.PutRecord(key, makePut(10, "value"))
				}
				return nil
			}))
			o.stop()
			o.revoke()
			store := &splitRecordStore{DB: o.store}
			reader := startUnloadedOwner(t, store, newTestConfig())
			store.afterPage = func() {
				o.changeFence(func(tx *kv.Transaction) {
					if tx.ClearRange(kv.PrefixRange([]byte{'w'})); !keepsHeader {
						tx.Clear(commitlog.HeaderKey(o.lease.incarnation))
						tx.Clear(sentinel.MakeKey(commitlog.HeaderKey(o.lease.incarnation)))
					}
				})
				reader.engine.store.Versions.Latest.Raise(o.getReadVersion())
			}
			_, err := reader.engine.CollectRevokedLogs()
			require.ErrorIs(t, err, expected)
			require.Empty(t, reader.listStoredKeys('w'))
		})
	}
}

// fullStore accepts only immediate commits, like a store whose disk is below its reserve.
type fullStore struct{ kv.DB }

func (db fullStore) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if commit.Priority != kv.PriorityImmediate {
		return 0, kv.ErrThrottled
	}
	return db.DB.Commit(ctx, commit)
}

func TestSuccessorServesLoggedRowsWhileStoreRefusesWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := startOwner(t, newSmallStore(), newTestConfig())
		require.NoError(t, first.put("a", 10, "value"))
		first.stop()
		first.revoke()
		successor := newOwner(t, first.store)
		successor.startEngine(fullStore{first.store}, newTestConfig())

		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		require.NoError(t, successor.Load(ctx))
		require.Equal(t, "value", successor.getAt("a", 10))
	})
}

// fillingStore becomes a fullStore once isFull is set.
type fillingStore struct {
	kv.DB
	isFull atomic.Bool
}

func (db *fillingStore) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if db.isFull.Load() {
		return fullStore{db.DB}.Commit(ctx, commit)
	}
	return db.DB.Commit(ctx, commit)
}

func TestAdoptionNeedsNoLogSpaceWhileStoreRefusesWrites(t *testing.T) {
	runWithOwner(t, newSmallStore, func(t *testing.T, first *owner) {
		keys, value := fillLogAndRevoke(t, first)
		config, store := newTestConfig(), &fillingStore{DB: first.store}
		config.LogBytes, config.CheckpointDelay = 10_000, 20*time.Second
		successor := startUnloadedOwner(t, store, config)
		store.isFull.Store(true)
		defer store.isFull.Store(false)
		require.NoError(t, successor.Load(t.Context()))
		for _, key := range keys {
			require.Equal(t, value, successor.getAt(string(key), 10))
		}
	})
}

func fillLogAndRevoke(t *testing.T, o *owner) (keys [][]byte, value string) {
	keys, value = makeKeys(1000), strings.Repeat("v", 40)
	for _, key := range keys {
		require.NoError(t, o.put(string(key), 10, value))
	}
	o.stop()
	o.revoke()
	return keys, value
}
