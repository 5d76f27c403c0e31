package engine

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// The parts of a split share the cache with the closed range, but not its overlay.
func TestReadPausedAcrossSplitDoesNotUseSharedCache(t *testing.T) {
	for name, options := range map[string]WriteOptions{"lookup": {}, "fill": {BypassesCache: true}} {
		t.Run(name, func(t *testing.T) {
			o, key := startOwner(t, memkv.New(), newTestConfig()), []byte("key")
			require.NoError(t, o.put("key", 10, "old"))
			var part *owner
			var version *mvcc.Record
			require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: 15}, func(s mvcc.Snapshot) error {
				_, err := s.GetLock(key)
				part = o.reopen("", "m", true)
				require.NoError(t, errors.Join(err, part.putWithOptions(options, "key", 20, "new")))
				version, err = s.GetVersion(key, 15)
				return err
			}))
			require.NotNil(t, version, "the read found a head without its history")
			require.Equal(t, "new", part.getAt("key", 20))
		})
	}
}

// The rows of writeDeletedRow are absent from timestamp 20 until reinsertTS.
const (
	deletedRowSafePoint = 4 * testTSStep
	reinsertTS          = 2 * deletedRowSafePoint
)

func (o *owner) putEmptyRecord(key string, recordType mvcc.RecordType, commitTS uint64) error {
	return o.write(key, func(w mvcc.Writer, key []byte) {
		w.PutRecord(key, &mvcc.Record{Type: recordType, StartTS: commitTS - 1, CommitTS: commitTS})
	})
}

func (o *owner) writeDeletedRow(key string) {
	require.NoError(o.t, errors.Join(o.put(key, 10, "deleted"), o.putEmptyRecord(key, mvcc.RecordDelete, 20),
		o.putEmptyRecord(key, mvcc.RecordLock, 30), o.put(key, reinsertTS, "new")))
}

func TestDeletedRowStaysAbsentAtEveryGarbageCollectionStep(t *testing.T) {
	for commitCount, isComplete := 1, false; !isComplete && !t.Failed(); commitCount++ {
		runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
			o.writeDeletedRow("key")
			o.faults.CutOffAfterCommits(commitCount)
			collected := startAsync(func() error { return o.CollectGarbage(t.Context(), deletedRowSafePoint) })
			synctest.Wait()
			isComplete = len(collected) > 0
			require.Equal(t, "absent", o.failOver().getAt("key", deletedRowSafePoint), "after %d commits", commitCount)
			require.True(t, !isComplete || o.checkStore().RecordCount == 1)
		})
	}
}

func writeDeletedRowBelowLockRecords(t *testing.T, o *owner) {
	o.writeDeletedRow("key")
	for commitTS := uint64(32); commitTS < 40; commitTS += 2 {
		require.NoError(t, o.putEmptyRecord("key", mvcc.RecordLock, commitTS))
	}
	require.NoError(t, o.Checkpoint(t.Context()))
}

func TestDeletedRowStaysAbsentForReadDuringGarbageCollection(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		writeDeletedRowBelowLockRecords(t, o)
		require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: deletedRowSafePoint}, func(s mvcc.Snapshot) error {
			// The first read returns Lock records and the archived Put, but not the Delete.
			hold := o.faults.HoldRead(func(queries []kv.Query) bool {
				return slices.ContainsFunc(queries, func(query kv.Query) bool { return segment.IsArchiveKey(query.Begin) })
			}, faultkv.AfterStore)
			prefetched := startAsync(func() error { return s.Prefetch([][]byte{[]byte("key")}, mvcc.PrefetchValues) })
			receive(t, hold.Reached())
			require.NoError(t, o.CollectGarbage(t.Context(), deletedRowSafePoint))
			hold.Release()
			require.NoError(t, receive(t, prefetched))
			version, err := s.GetVersion([]byte("key"), deletedRowSafePoint)
			require.Nil(t, version)
			return err
		}))
	})
}

func TestDeletedRowStaysAbsentAfterCollectionOfItsPrefetchedHistory(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		writeDeletedRowBelowLockRecords(t, o)
		require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: deletedRowSafePoint}, func(s mvcc.Snapshot) error {
			// PrefetchHistory loads Lock records and the archived Put, but not the Delete.
			require.NoError(t, errors.Join(s.Prefetch([][]byte{[]byte("key")}, mvcc.PrefetchRecords), s.PrefetchHistory(deletedRowSafePoint)))
			require.NoError(t, o.CollectGarbage(t.Context(), deletedRowSafePoint))
			version, err := s.GetVersion([]byte("key"), deletedRowSafePoint)
			require.Nil(t, version)
			return err
		}))
	})
}

func TestDeletedRowStaysAbsentInTablesAtEveryCheckpointStep(t *testing.T) {
	for stepCount, isComplete := 1, false; !isComplete && !t.Failed(); stepCount++ {
		runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
			// The steps are committed as plain keys. Packed history has its own test.
			o.setFormat2()
			o.closeArchive()
			o.writeDeletedRow("key")
			require.NoError(t, o.put("first", 10, "value"))
			scanned, err := o.scanKeys(mvcc.ScanOptions{Timestamp: deletedRowSafePoint, ExpectedRowCount: 1}, sync.OnceFunc(func() {
				successor := o.reopen("", "", false)
				successor.closeArchive()
				// A logged history record makes the collection use the log too.
				require.NoError(t, errors.Join(successor.put("key", 5, "deleted"), successor.CollectGarbage(t.Context(), deletedRowSafePoint)))
				mutations := successor.log.GetOverlay().ListFrom(0)
				require.GreaterOrEqual(t, len(mutations), 4)
				require.NoError(t, o.engine.log.CommitUnlogged(mutations[:stepCount]))
				isComplete = stepCount == len(mutations)
			}))
			require.NoError(t, err)
			require.Equal(t, []string{"first"}, scanned, "after %d mutations", stepCount)
		})
	}
}

func TestDeletedRowStaysAbsentInTablesAfterSeveralCollectionPasses(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		o.closeArchive()
		for commitTS := uint64(10); commitTS < 1200; commitTS += 2 {
			require.NoError(t, o.put("key", commitTS, "deleted"))
		}
		require.NoError(t, errors.Join(o.putEmptyRecord("key", mvcc.RecordDelete, 1300), o.put("key", reinsertTS, "new"), o.Checkpoint(t.Context())))
		// The first pass removes this logged record, and so uses the log.
		require.NoError(t, errors.Join(o.putEmptyRecord("key", mvcc.RecordLock, 1250), o.CollectGarbage(t.Context(), deletedRowSafePoint)))
		tablesOnly := o.openRange("", "", nil)
		require.Equal(t, "absent", tablesOnly.getAt("key", deletedRowSafePoint))
	})
}

func TestDeletedRowStaysAbsentInTablesAfterCollectionOfItsHeadDelete(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		o.closeArchive()
		for commitTS := uint64(10); commitTS < 1200; commitTS += 2 {
			require.NoError(t, o.put("key", commitTS, "deleted"))
		}
		require.NoError(t, errors.Join(o.putEmptyRecord("key", mvcc.RecordDelete, 1300),
			o.putEmptyRecord("key", mvcc.RecordLock, reinsertTS-2), o.Checkpoint(t.Context())))
		// The first pass removes this logged record, and so uses the log. It leaves the head unchanged.
		require.NoError(t, errors.Join(o.putEmptyRecord("key", mvcc.RecordLock, 1191), o.CollectGarbage(t.Context(), deletedRowSafePoint)))
		require.NoError(t, o.putInBulk("key", reinsertTS, "new"))
		tablesOnly := o.openRange("", "", nil)
		require.Equal(t, "absent", tablesOnly.getAt("key", deletedRowSafePoint))
	})
}

func TestLockScanThatRequiresOpenRangeFailsAfterRegionTransfer(t *testing.T) {
	o, keys := startOwner(t, memkv.New(), newTestConfig()), makeKeys(tables.DefaultPageRows+1)
	for _, key := range keys {
		require.NoError(t, o.lockPessimistically(string(key)))
	}
	lockCount := 0
	err := o.Read(t.Context(), ReadOptions{Timestamp: 20, RequiresOpenRange: true}, func(s mvcc.Snapshot) error {
		return s.ScanLocks(mvcc.ScanLocksOptions{}, func([]byte, *mvcc.Lock) bool {
			if lockCount++; lockCount == 1 {
				successor := o.reopen("", "", true)
				require.NoError(t, errors.Join(successor.write(string(keys[tables.DefaultPageRows]), mvcc.Writer.DeleteLock), successor.Checkpoint(t.Context())))
			}
			return true
		})
	})
	require.ErrorIs(t, err, ErrRangeClosed, "the scan saw %d of %d locks", lockCount, len(keys))
}

// flagOverlappedRollback is the rollback of a transaction whose start timestamp equals commitTS.
func (o *owner) flagOverlappedRollback(key string, commitTS uint64) error {
	return o.write(key, func(w mvcc.Writer, key []byte) {
		record, err := w.SeekRecord(key, commitTS, commitTS)
		require.NoError(o.t, err)
		flagged := *record
		flagged.HasOverlappedRollback = true
		w.PutRecord(key, &flagged)
	})
}

func TestReadFindsArchivedVersionThatRollbackRewrites(t *testing.T) {
	for _, inlineValueBytes := range []int{DefaultConfig().InlineValueBytes, 0} {
		o, key := startOwner(t, memkv.New(), newTestConfig()), []byte("key")
		require.NoError(t, errors.Join(o.put("key", 10, "old"), o.put("key", 20, "new")))
		o.engine.config.InlineValueBytes = inlineValueBytes
		o = o.failOver()
		var version *mvcc.Record
		require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: 15}, func(s mvcc.Snapshot) (err error) {
			require.NoError(t, errors.Join(s.Prefetch([][]byte{key}, mvcc.PrefetchRecords), o.flagOverlappedRollback("key", 10)))
			version, err = s.GetVersion(key, 15)
			return err
		}))
		require.NotNil(t, version, "the row was absent with inline values of up to %d bytes", inlineValueBytes)
		require.True(t, version.HasOverlappedRollback)
		require.Equal(t, 2, o.checkStore().RecordCount)
	}
}

func TestReadThatOverlapsRangeDeletionReturnsNoSupersededVersion(t *testing.T) {
	o, key := startOwner(t, memkv.New(), newTestConfig()), []byte("key")
	// A chunked version goes to the history table.
	chunkedValue := strings.Repeat("v", 2*DefaultConfig().InlineValueBytes)
	require.NoError(t, errors.Join(o.put("key", 10, "archived"), o.put("key", 20, chunkedValue), o.put("key", 30, "newest")))
	deleteKey := sync.OnceValue(func() error { return o.DeleteRange(t.Context(), mvcc.Transactional, nil, nil) })
	var version *mvcc.Record
	require.NoError(t, o.Read(t.Context(), ReadOptions{Timestamp: 25}, func(s mvcc.Snapshot) (err error) {
		require.NoError(t, errors.Join(s.Prefetch([][]byte{key}, mvcc.PrefetchRecords), deleteKey()))
		version, err = s.GetVersion(key, 25)
		return err
	}))
	require.Nil(t, version)
}
