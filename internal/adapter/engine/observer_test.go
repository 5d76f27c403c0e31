package engine

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/mutation"
)

// channelObserver sends "KEY@COMMIT_TS<PREVIOUS_COMMIT_TS" for each version, with "?" for an unknown predecessor.
type channelObserver chan string

func (c channelObserver) OnVersion(version Version) {
	text := fmt.Sprintf("%s@%d<", version.Key, version.Record.CommitTS)
	if version.IsPreviousUnknown {
		text += "?"
	} else if version.Previous != nil {
		text += fmt.Sprint(version.Previous.CommitTS)
	}
	c <- text
}

func (channelObserver) OnRangeDeletion(context.Context, *Range, mvcc.Span, bool) error { return nil }

func (channelObserver) PreloadValues(context.Context, *Range, mvcc.Span) error { return nil }

func (channelObserver) OnIngest(mvcc.Span) {}

func (c channelObserver) takeVersions() (versions []string) {
	for len(c) > 0 {
		versions = append(versions, <-c)
	}
	return versions
}

func TestObserverReceivesEachCommittedVersionOnce(t *testing.T) {
	o := startOwner(t, memkv.New(), newIngestConfig())
	require.NoError(t, o.put("a", 10, "before"))
	observer := make(channelObserver, 100)
	remove := o.AddObserver(observer)
	flagged := makePut(20, "flagged")
	flagged.HasOverlappedRollback = true
	for _, rule := range []func(mvcc.Writer, []byte){
		func(w mvcc.Writer, key []byte) { w.PutLock(key, &mvcc.Lock{StartTS: flagged.StartTS}) },
		func(w mvcc.Writer, key []byte) { w.DeleteLock(key); w.PutRecord(key, flagged) },
		func(w mvcc.Writer, key []byte) { w.PutRecord(key, flagged) },
		func(w mvcc.Writer, key []byte) {
			w.PutRecord(key, &mvcc.Record{Type: mvcc.RecordLock, StartTS: 21, CommitTS: 22})
		},
		func(w mvcc.Writer, key []byte) {
			w.PutRecord(key, &mvcc.Record{Type: mvcc.RecordDelete, StartTS: 29, CommitTS: 30})
		},
		func(w mvcc.Writer, key []byte) { w.PutRecord(key, makePut(15, "below the head")) },
	} {
		require.NoError(t, o.write("a", rule))
	}
	require.NoError(t, o.putWithOptions(WriteOptions{Keyspace: mvcc.Raw}, "raw", mvcc.RawTimestamp, "value"))
	require.NoError(t, o.ingest(o.stageFile(makeIngestRows(0, 8, "ingested"))))
	require.NoError(t, o.CollectGarbage(t.Context(), 40))
	require.Equal(t, []string{"a@20<10", "a@30<20", "a@15<?"}, observer.takeVersions())

	remove()
	require.NoError(t, o.put("a", 50, "after"))
	require.Empty(t, observer.takeVersions())
	require.Nil(t, o.observers.list.Load())
}

func TestOnlyAnUnchangedRangeKeepsItsObservers(t *testing.T) {
	first := startOwner(t, memkv.New(), newTestConfig())
	observer := make(channelObserver, 100)
	first.AddObserver(observer)
	second := first.reopen("", "", true)
	require.True(t, second.Continues(first.Range))
	require.NoError(t, second.put("a", 10, "value"))
	require.Equal(t, []string{"a@10<"}, observer.takeVersions())
	require.ErrorIs(t, first.WaitUntilStored(t.Context()), ErrRangeClosed)

	half := second.reopen("", "m", true)
	require.False(t, half.Continues(second.Range))
	require.False(t, half.reopen("", "m", false).Continues(half.Range))
}

func TestVersionIsObservedBeforeItsLockIsReleased(t *testing.T) {
	for _, isSpilled := range []bool{false, true} {
		config := newTestConfig()
		if isSpilled {
			config.LockTableBytes = 0
		}
		o := startOwner(t, memkv.New(), config)
		require.NoError(t, o.write("key", func(w mvcc.Writer, key []byte) { w.PutLock(key, &mvcc.Lock{StartTS: 15}) }))
		observer := make(channelObserver)
		o.AddObserver(observer)
		written := startAsync(func() error {
			return o.write("key", func(w mvcc.Writer, key []byte) {
				w.DeleteLock(key)
				w.PutRecord(key, makePut(20, "new"))
			})
		})
		// A scan that starts after AddObserver finds each version that the observer is called for.
		require.Eventually(t, func() bool { return o.getAt("key", 20) == "new" }, testTimeout, blockedPeriod/10)
		requireBlocked(t, written)
		released := startAsync(func() error { return o.WaitForReleasedLocks(t.Context()) })
		if isSpilled {
			requireBlocked(t, released)
		} else {
			o.mutex.Lock()
			require.NotNil(t, o.locks.Get([]byte("key")))
			o.mutex.Unlock()
		}
		require.Equal(t, "key@20<", receive(t, observer))
		require.NoError(t, receive(t, written))
		require.NoError(t, receive(t, released))
	}
}

func TestObservedLockGrantIsNotStoredBeforeItsCommit(t *testing.T) {
	runWitnessed(t, func(t *testing.T, c *witnessedCluster) {
		observer := make(channelObserver, 1)
		c.AddObserver(observer)
		released, hold := c.startLockGrant(25)
		require.Equal(t, "row@25<10", receive(t, observer))
		stored := startAsync(func() error { return c.WaitUntilStored(t.Context()) })
		requireBlocked(t, stored)
		hold.Release()
		require.NoError(t, receive(t, released))
		require.NoError(t, receive(t, stored))
	})
}

func TestObserverTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "ingest is observed", File: "observer.go", Test: "TestObserverReceivesEachCommittedVersionOnce",
			Original: " || b.isIngest", Replacement: "",
		},
		{
			Name: "spilled range does not wait for its observers", File: "observer.go", Test: "TestVersionIsObservedBeforeItsLockIsReleased",
			Original: "return r.WaitForAdmittedWrites(ctx)", Replacement: "return nil",
		},
		{
			Name: "lock grant counts as stored", File: "observer.go", Test: "TestObservedLockGrantIsNotStoredBeforeItsCommit",
			Original: "range r.log.ListLockGrants()", Replacement: "range r.log.ListLockGrants()[:0]",
		},
	})
}
