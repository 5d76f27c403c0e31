package engine

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func (o *owner) putOnePhase(key, value string) error {
	return o.write(key, func(w mvcc.Writer, key []byte) { w.PutRecord(key, makePut(w.MarkPending(key)+1, value)) })
}

func TestReadsWaitForPendingWrite(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	require.Equal(t, "absent", o.getAt("key", 100))
	hold := o.faults.HoldCommit(nil, faultkv.BeforeStore)
	written := startAsync(func() error { return o.putOnePhase("key", "new") })
	receive(t, hold.Reached())

	require.Equal(t, "absent", o.getAt("key", 100), "the write commits at 101")
	value := startAsync(func() string { return o.getAt("key", 101) })
	var scans []<-chan []string
	for _, isReverse := range []bool{false, true} {
		scans = append(scans, startAsync(func() []string {
			keys, _ := o.scanKeys(mvcc.ScanOptions{Timestamp: 101, Reverse: isReverse}, func() {})
			return keys
		}))
	}
	requireBlocked(t, value)
	hold.Release()

	require.NoError(t, receive(t, written))
	require.Equal(t, "new", receive(t, value))
	for _, scanned := range scans {
		require.Equal(t, []string{"key"}, receive(t, scanned))
	}
}

func TestLateCommitCannotOverwriteNewerWrite(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	late := o.faults.TimeOutCommit(nil)
	require.NoError(t, o.put("key", 10, "old"))
	require.NoError(t, o.put("key", 20, "new"))

	require.ErrorIs(t, late.ReleaseCommit(), kv.ErrConflict)
	require.Equal(t, "new", o.failOver().getAt("key", 30))
}

func TestLostReplyIsSettledWithoutSecondCommit(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	o.faults.LoseCommitReply(nil)
	require.NoError(t, o.put("key", 10, "value"))
	require.Equal(t, 1, o.countCommits())
	require.Equal(t, "value", o.getAt("key", 10))
}

func TestUnsettledCommitIsUnknownAndHoldsLatchesAndDrain(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	hold := o.faults.HoldCommit(nil, faultkv.AfterStore)
	written := startAsync(func() error { return o.put("key", 10, "value") })
	receive(t, hold.Reached())
	o.lease.cancel()

	require.ErrorIs(t, receive(t, written), ErrUnknownOutcome)
	require.ErrorIs(t, o.put("key", 20, "overtaking"), ErrNotOwner)
	require.Error(t, o.Close(t.Context()), "the region must not change hands")
	hold.Release()
}

func TestAppliedCommitOfRevokedOwnerIsNotReportedAsFailed(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	o.faults.LoseCommitReply(nil)
	o.faults.CutOffAfterCommits(1)
	written := startAsync(func() error { return o.put("key", 10, "value") })
	require.Eventually(t, o.faults.IsCutOff, testTimeout, blockedPeriod/50)
	o.revoke()
	successor := startOwner(t, o.store, newTestConfig())
	_, err := successor.engine.CollectRevokedLogs() // A log keeps its markers.
	require.NoError(t, err)
	require.NoError(t, successor.engine.CollectAbandoned(t.Context(), func(id uint64) bool { return id == o.lease.incarnation }))
	o.faults.Reconnect()

	require.ErrorIs(t, receive(t, written), ErrUnknownOutcome, "the marker was collected")
	require.Equal(t, "value", successor.getAt("key", 10))
}

func TestRevokedOwnerCannotCommit(t *testing.T) {
	for name, expireVersion := range map[string]bool{"reused version": false, "fresh version": true} {
		t.Run(name, func(t *testing.T) {
			store := memkv.New()
			o := startOwner(t, store, newTestConfig())
			require.Equal(t, "absent", o.getAt("key", 5))
			o.revoke()
			if expireVersion {
				store.ForceRecovery()
			}
			require.ErrorIs(t, o.put("key", 10, "value"), ErrNotOwner)
			require.Equal(t, "absent", startOwner(t, store, newTestConfig()).getAt("key", 10))
		})
	}
}

func TestStaleCacheFillIsDiscarded(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	hold := o.faults.HoldRead(faultkv.MatchReadKey([]byte("key")), faultkv.AfterStore)
	slowRead := startAsync(func() string { return o.getAt("key", 5) })
	receive(t, hold.Reached())
	require.NoError(t, o.put("key", 10, "value"))
	hold.Release()

	require.Equal(t, "absent", receive(t, slowRead))
	require.Equal(t, "value", o.getAt("key", 10))
}

func TestAnswerWithoutCommitRechecksLease(t *testing.T) {
	operations := map[string]func(*owner) string{
		"read": func(o *owner) string { return o.getAt("key", 5) },
		"write that changes nothing": func(o *owner) string {
			return fmt.Sprint(o.write("key", func(w mvcc.Writer, key []byte) { _, _ = w.GetVersion(key, 5) }))
		},
	}
	for name, operation := range operations {
		t.Run(name, func(t *testing.T) {
			o := startOwner(t, memkv.New(), newTestConfig())
			hold := o.faults.HoldRead(faultkv.MatchReadKey([]byte("key")), faultkv.AfterStore)
			answer := startAsync(func() string { return operation(o) })
			receive(t, hold.Reached())
			o.lease.isLapsed.Store(true)
			hold.Release()
			require.Equal(t, ErrNotOwner.Error(), receive(t, answer))
		})
	}
}

func TestReadPausedAcrossRegionTransferIsRefused(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	require.Equal(t, "absent", o.getAt("key", 5))
	err := o.Read(t.Context(), ReadOptions{Timestamp: 20}, func(s mvcc.Snapshot) error {
		require.NoError(t, o.Close(context.Background()))
		require.NoError(t, startOwner(t, o.store, newTestConfig()).put("key", 10, "value"))
		_, err := s.GetVersion([]byte("key"), 20)
		return err
	})
	require.ErrorIs(t, err, ErrRangeClosed)
}

func TestVerifiedReadDetectsRevocationWithoutLease(t *testing.T) {
	config := newTestConfig()
	config.OwnershipCheck = CheckShared
	o := startOwner(t, memkv.New(), config)
	require.Equal(t, "absent", o.getAt("key", 5))
	o.revoke()
	require.Equal(t, ErrNotOwner.Error(), o.getAt("key", 5))
}

func TestReturningRegionSeesOtherOwnersWrites(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	require.NoError(t, o.put("key", 10, "old"))
	require.NoError(t, o.Close(t.Context()))
	other := startOwner(t, o.store, newTestConfig())
	require.NoError(t, other.put("key", 20, "new"))
	require.NoError(t, other.write("locked", func(w mvcc.Writer, key []byte) { w.PutLock(key, &mvcc.Lock{StartTS: 25}) }))
	require.NoError(t, other.Close(t.Context()))

	o = o.reopen("", "", false)
	require.Equal(t, "new", o.getAt("key", 30))
	keys, err := o.scanKeys(mvcc.ScanOptions{Timestamp: 30}, func() {})
	require.NoError(t, err)
	require.Equal(t, []string{"key", "locked"}, keys)
}

func TestAtomicReadDoesNotReturnBeforeWriteIsPublished(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	hold := o.faults.HoldCommit(nil, faultkv.AfterStore)
	written := startAsync(func() error { return o.putInBulk("key", 10, "value") })
	receive(t, hold.Reached())
	require.NoError(t, o.putInBulk("other", 10, "raises the read version"))

	value := startAsync(func() string { return o.get("key", ReadOptions{Timestamp: 10, Atomic: true}) })
	requireBlocked(t, value)
	hold.Release()
	require.NoError(t, receive(t, written))
	require.Equal(t, "value", receive(t, value))
}

func TestCollectionSparesValuePublishedJustBeforeRevocation(t *testing.T) {
	o := startOwner(t, newSmallStore(), newTestConfig())
	collector := startOwner(t, o.store, newTestConfig())
	value := strings.Repeat("v", 10_000)
	publication := o.faults.HoldCommit(matchLoggedHead("key"), faultkv.BeforeStore)
	written := startAsync(func() error { return o.put("key", 10, value) })
	receive(t, publication.Reached())
	require.Positive(t, o.checkStore().StagedChunkCount)

	isRevoked := false
	require.NoError(t, collector.engine.CollectAbandoned(t.Context(), func(incarnation uint64) bool {
		// The collector has read the staging record by now.
		if !isRevoked {
			publication.Release()
			require.NoError(t, receive(t, written))
			o.revoke()
			isRevoked = true
		}
		return incarnation == o.lease.incarnation
	}))
	require.Equal(t, value, o.failOver().getAt("key", 10))
}

func TestCollectingAbandonedAttemptSparesCommittedValue(t *testing.T) {
	o := startOwner(t, newSmallStore(), newTestConfig())
	value := strings.Repeat("v", 10_000)
	o.faults.CutOffAfterCommits(2)
	crashed := startAsync(func() error { return o.put("key", 10, value) })
	require.Eventually(t, o.faults.IsCutOff, testTimeout, blockedPeriod/50)
	successor := o.failOver()
	require.Error(t, receive(t, crashed))
	require.NoError(t, successor.put("key", 10, value))

	require.NoError(t, successor.engine.CollectAbandoned(t.Context(), func(id uint64) bool { return id == o.lease.incarnation }))
	require.Zero(t, successor.checkStore().StagedChunkCount)
	require.Equal(t, value, successor.getAt("key", 10))
}

func TestReadRepeatsWhenValueIsReplaced(t *testing.T) {
	o := startOwner(t, newSmallStore(), newTestConfig())
	require.NoError(t, o.put("key", 10, strings.Repeat("a", 500)))
	var value []byte
	attemptCount := 0
	require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: 10}, func(s mvcc.Snapshot) error {
		version, err := s.GetVersion([]byte("key"), 10)
		require.NoError(t, err)
		if attemptCount++; attemptCount == 1 {
			require.NoError(t, o.put("key", 10, strings.Repeat("b", 500)))
		}
		value, err = s.LoadValue([]byte("key"), version.Value)
		return err
	}))
	require.Equal(t, strings.Repeat("b", 500), string(value))
}

func TestGarbageCollectionRereadsHistoryThatChangedAfterItsSearch(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	o.closeArchive()
	require.NoError(t, o.put("key", 10, "first"))
	require.NoError(t, o.put("key", 20, "second"))
	require.NoError(t, o.write("key", func(w mvcc.Writer, key []byte) {
		w.PutRecord(key, &mvcc.Record{Type: mvcc.RecordDelete, StartTS: 29, CommitTS: 30})
	}))
	hold := o.faults.HoldRead(func(queries []kv.Query) bool { return queries[0].Begin[0] == 'v' }, faultkv.AfterStore)
	result := startAsync(func() error { return o.CollectGarbage(t.Context(), 40) })
	receive(t, hold.Reached())
	// This changes the history and not the head.
	require.NoError(t, o.put("key", 15, "late"))
	hold.Release()

	require.NoError(t, receive(t, result))
	require.Zero(t, o.checkStore().RecordCount)
}

func TestThrottledBulkWriteIsRetriedAtDefaultPriority(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	var priorities []kv.Priority
	o.faults.FailCommit(func(commit *kv.Commit) bool { return commit.Priority == kv.PriorityBatch }, kv.ErrThrottled)
	o.faults.FailCommit(func(commit *kv.Commit) bool {
		priorities = append(priorities, commit.Priority)
		return false
	}, nil)
	key := []byte("key")
	for commitTS := uint64(10); commitTS <= 20; commitTS += 10 {
		require.NoError(t, o.Write(t.Context(), WriteOptions{Keys: [][]byte{key}, IsBulk: true}, func(w mvcc.Writer) error {
			w.PutRecord(key, makePut(commitTS, "value"))
			return nil
		}))
	}
	require.Equal(t, []kv.Priority{kv.PriorityDefault, kv.PriorityBatch}, priorities[len(priorities)-2:], "the retry and the next write")
}
