package txn

import (
	"bytes"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// A flashback runs while its region refuses all other writes. Preparation rolls
// back the locks in the range and locks the first changed key, the marker. The
// second phase restores the other changed keys in steps and commits the marker
// last. Every step can be repeated: a restored key has its newest version at the
// flashback's commit timestamp and is not selected again.

// FindFlashbackLocks returns the next keys, from start on, with locks to roll back.
func FindFlashbackLocks(r *Reader, request *kvrpcpb.PrepareFlashbackToVersionRequest, start []byte) (keys [][]byte, hasMore bool, err error) {
	if err := r.Region.checkSeek(request.StartKey); err != nil {
		return nil, false, err
	}
	return FindLockedKeys(r, mvcc.ScanLocksOptions{Start: start, End: request.EndKey}, func(lock *mvcc.Lock) bool {
		return isShared(lock) || lock.StartTS != request.StartTs
	})
}

// HasFlashbackPrewrite reports whether one of those locks has a Put or a Delete, whose transaction may have committed.
func HasFlashbackPrewrite(r *Reader, request *kvrpcpb.PrepareFlashbackToVersionRequest) (bool, error) {
	if err := r.Region.checkSeek(request.StartKey); err != nil {
		return false, err
	}
	keys, _, err := FindLockedKeys(r, mvcc.ScanLocksOptions{Start: request.StartKey, End: request.EndKey}, func(lock *mvcc.Lock) bool {
		return (lock.Type == mvcc.LockPut || lock.Type == mvcc.LockDelete) && lock.StartTS != request.StartTs
	})
	return len(keys) > 0, err
}

// RollBackFlashbackLocks rolls back all locks except the flashback's own on a
// prefix of keys, and returns the length of that prefix.
func RollBackFlashbackLocks(b *Batch, flashbackStartTS uint64, keys [][]byte) (keyCount int, err error) {
	return b.releaseInSteps(keys, lockRelease{
		isSelected: func(startTS uint64) bool { return startTS != flashbackStartTS },
		release: func(key []byte, lock *mvcc.Lock, startTS uint64) error {
			if findOwnLock(lock, startTS).Type == mvcc.LockPessimistic && b.findTxnState(key, startTS).isCommitted {
				// A delayed request has taken this lock after the commit. TiKV panics here.
				b.releaseLock(key, lock, startTS, 0)
				return nil
			}
			return b.rollBackLock(key, lock, startTS, collapsing).toError()
		},
	})
}

// FindFlashbackMarker returns the first key in [start, end) that changed after version.
func FindFlashbackMarker(r *Reader, start, end []byte, version uint64) (marker []byte, found bool, err error) {
	if err := r.Region.checkSeek(start); err != nil {
		return nil, false, err
	}
	err = r.visitChangedKeys(start, end, version, func(row *mvcc.Row) bool {
		marker, found = row.Key, true
		return false
	})
	return marker, found, err
}

// visitChangedKeys calls visit, until it returns false, for each key whose latest
// Put or Delete is newer than version.
func (r *Reader) visitChangedKeys(start, end []byte, version uint64, visit func(*mvcc.Row) bool) error {
	rows := scanRows(r.snapshot, ScanOptions{Start: start, End: end, KeyOnly: true}, mvcc.MaxTimestamp)
	for {
		row, err := rows.Next()
		if row == nil || err != nil || (row.Version != nil && row.Version.CommitTS > version && !visit(row)) {
			return err
		}
	}
}

// LockFlashbackMarker prewrites the marker's old value, unless it is locked already.
func LockFlashbackMarker(b *Batch, request *kvrpcpb.PrepareFlashbackToVersionRequest, marker []byte) {
	if b.getLock(marker) != nil {
		return
	}
	lock := &mvcc.Lock{Type: mvcc.LockDelete, Primary: EncodeKey(marker), StartTS: request.StartTs, TxnSize: 1}
	if old := b.getLiveVersion(marker, request.Version); old != nil {
		lock.Type, lock.Value = mvcc.LockPut, mvcc.NewValue(b.loadValue(marker, old.Value))
	}
	b.locks = append(b.locks, LockChange{Key: marker, Lock: lock, writesValue: true})
}

// FindPendingFlashbackMarker returns the marker of a prepared flashback, or false
// if there is nothing left to do.
func FindPendingFlashbackMarker(r *Reader, request *kvrpcpb.FlashbackToVersionRequest) (marker []byte, isPending bool, err error) {
	if request.CommitTs <= request.StartTs {
		return nil, false, newInvalidTxnTSOError(request.StartTs, request.CommitTs)
	}
	marker, found, err := FindFlashbackMarker(r, request.StartKey, request.EndKey, request.Version)
	if err != nil || !found {
		return nil, false, err
	}
	isCommitted, err := r.isFlashbackCommitted(request, marker)
	return marker, !isCommitted, err
}

// isFlashbackCommitted reports whether the marker is committed. It fails if the
// marker is neither committed nor locked by this flashback.
func (r *Reader) isFlashbackCommitted(request *kvrpcpb.FlashbackToVersionRequest, marker []byte) (bool, error) {
	lock, err := r.snapshot.GetLock(marker)
	if err != nil || (lock != nil && !isShared(lock) && lock.StartTS == request.StartTs) {
		return false, err
	}
	if lock == nil {
		record, err := r.snapshot.SeekRecord(marker, request.CommitTs, request.CommitTs)
		if err != nil || (record != nil && record.StartTS == request.StartTs) {
			return err == nil, err
		}
	}
	return false, regionerror.NewFlashbackNotPrepared(r.Region.Record.ID)
}

// FindFlashbackKeys returns the next keys, from start on, that are not restored yet.
func FindFlashbackKeys(r *Reader, request *kvrpcpb.FlashbackToVersionRequest, marker, start []byte) (keys [][]byte, hasMore bool, err error) {
	var newerTS uint64
	err = r.visitChangedKeys(start, request.EndKey, request.Version, func(row *mvcc.Row) bool {
		if row.Version.CommitTS > request.CommitTs {
			newerTS = row.Version.CommitTS
		} else if row.Version.CommitTS < request.CommitTs && !bytes.Equal(row.Key, marker) {
			keys = append(keys, row.Key)
		}
		return newerTS == 0 && len(keys) < StepKeyCount
	})
	if err == nil && newerTS != 0 {
		return nil, false, NewInvalidRequestError("flashback commit_ts %d is below the commit at %d", request.CommitTs, newerTS)
	}
	return keys, len(keys) == StepKeyCount, err
}

// RestoreKeys writes the state at the request's version as the newest version of
// a prefix of keys, and returns the length of that prefix.
func RestoreKeys(b *Batch, request *kvrpcpb.FlashbackToVersionRequest, keys [][]byte) (count int) {
	b.spansEntries = true
	if !b.prefetch(mvcc.PrefetchRecords) {
		return 0
	}
	records := make([]mvcc.Record, len(keys))
	b.err = b.reader.InterleaveTasks(len(keys), func(index int) error {
		records[index] = mvcc.Record{Type: mvcc.RecordDelete, StartTS: request.StartTs, CommitTS: request.CommitTs}
		old, err := b.reader.GetVersion(keys[index], request.Version)
		if old != nil && old.Type == mvcc.RecordPut {
			records[index].Type, records[index].Value = mvcc.RecordPut, old.Value
		}
		return err
	})
	if b.err != nil {
		return 0
	}
	for valueBytes := 0; count < len(keys) && valueBytes < sweepBatchBytes; count++ {
		valueBytes += records[count].Value.Len()
	}
	b.err = b.reader.InterleaveTasks(count, func(index int) error {
		data, err := b.reader.LoadValue(keys[index], records[index].Value)
		records[index].Value = mvcc.NewValue(data)
		return err
	})
	for index, key := range keys[:count] {
		b.putRecord(key, &records[index])
	}
	return count
}

// CommitFlashbackMarker ends the flashback.
func CommitFlashbackMarker(b *Batch, request *kvrpcpb.FlashbackToVersionRequest, marker []byte) error {
	return b.commitKey(marker, request.StartTs, request.CommitTs)
}
