package txn

import (
	"bytes"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// Pair is a visible row. CommitTS is 0 if the row was read from a lock.
type Pair struct {
	Key, Value []byte
	CommitTS   uint64
	// OmittedBytes is the length of the row beyond Value, which is then the row of an excerpt.
	OmittedBytes int
}

// clone returns a pair that does not keep its page of the store in memory.
func (p Pair) clone() Pair {
	return Pair{Key: bytes.Clone(p.Key), Value: bytes.Clone(p.Value), CommitTS: p.CommitTS, OmittedBytes: p.OmittedBytes}
}

// Reader reads one region at a timestamp under the lock rules of a request's
// isolation level. It is not safe for concurrent use.
type Reader struct {
	Region   Region
	snapshot mvcc.Snapshot
	ts       uint64
	context  *kvrpcpb.Context

	resolvedLocks, committedLocks timestampSet
	usesExcerpt                   mvcc.ExcerptFilter
	// ReadBytes and ReadKeyCount describe the rows returned so far.
	ReadBytes, ReadKeyCount int
	// HasSeenNewerData is set by a lock, or a record above the timestamp. A later read can then differ without a further write.
	HasSeenNewerData bool
	// GetStatistics describes the point reads so far.
	GetStatistics GetStatistics
}

// GetStatistics holds the counts that TiKV reports for point reads.
type GetStatistics struct {
	// SeekCount counts the searches in a key's records, and TiKV's steps over Lock and Rollback records.
	SeekCount uint64
	// VersionCount counts the rows that were read from a record and not from a lock.
	VersionCount uint64
	// RowBytes is the size of all rows, with their keys in encoded form.
	RowBytes uint64
}

// NewReader returns a Reader of snapshot at ts.
func NewReader(snapshot mvcc.Snapshot, region Region, context *kvrpcpb.Context, ts uint64) Reader {
	if timestamps := context.GetCommittedLocks(); len(timestamps) > 0 {
		committed := timestampSet{timestamps: timestamps}
		snapshot.AnnounceLockValues(func(lock *mvcc.Lock) bool { return committed.contains(lock.StartTS) })
	}
	return Reader{
		Region: region, snapshot: snapshot, ts: ts, context: context,
		resolvedLocks: timestampSet{timestamps: context.GetResolvedLocks()}, committedLocks: timestampSet{timestamps: context.GetCommittedLocks()},
	}
}

// timestampSet is a list from a request. Its first lookup replaces it with a sorted copy.
type timestampSet struct {
	timestamps []uint64
	isSorted   bool
}

func (s *timestampSet) contains(ts uint64) bool {
	if !s.isSorted && !slices.IsSorted(s.timestamps) {
		s.timestamps = slices.Sorted(slices.Values(s.timestamps))
	}
	s.isSorted = true
	_, found := slices.BinarySearch(s.timestamps, ts)
	return found
}

// Prefetch loads keys and their values for later calls of Get.
func (r *Reader) Prefetch(keys [][]byte) error {
	return r.snapshot.Prefetch(r.Region.SelectKeys(keys), mvcc.PrefetchValues)
}

// UseExcerpts makes later reads return the excerpts that isUsable accepts in place of their rows.
func (r *Reader) UseExcerpts(isUsable mvcc.ExcerptFilter) {
	r.usesExcerpt = isUsable
	r.snapshot.AnnounceExcerpts(isUsable)
}

// ReserveReply accounts for an element of the reply with byteCount bytes of
// content. An error must fail the whole command.
func (r *Reader) ReserveReply(byteCount int) error {
	return r.snapshot.ReserveReply(replyElementBytes + byteCount)
}

// GetWaitTime returns how long the snapshot has been blocked so far, or 0 if it does not measure that.
func (r *Reader) GetWaitTime() time.Duration {
	if timed, isTimed := r.snapshot.(interface{ GetWaitTime() time.Duration }); isTimed {
		return timed.GetWaitTime()
	}
	return 0
}

// GetDataVersion returns a number that changes with every write of the region, or 0 if there is none now.
func (r *Reader) GetDataVersion() uint64 {
	if versioned, isVersioned := r.snapshot.(interface{ GetDataVersion() uint64 }); isVersioned {
		return versioned.GetDataVersion()
	}
	return 0
}

func (r *Reader) noteNewerData(lock *mvcc.Lock, newest *mvcc.Record) {
	r.HasSeenNewerData = r.HasSeenNewerData || lock != nil || newest != nil && newest.CommitTS > r.ts
}

// Get returns the row of key, if it has one.
func (r *Reader) Get(key []byte) (Pair, bool, error) {
	return r.get(key, false)
}

// get does not read through a committed lock if needsCommitTS is set.
func (r *Reader) get(key []byte, needsCommitTS bool) (Pair, bool, error) {
	pair, found, err := r.findRow(key, needsCommitTS)
	if found {
		r.GetStatistics.RowBytes += uint64(GetEncodedKeyLength(key) + len(pair.Value) + pair.OmittedBytes)
	}
	return pair, found, err
}

func (r *Reader) findRow(key []byte, needsCommitTS bool) (Pair, bool, error) {
	level := r.context.GetIsolationLevel()
	if !r.Region.Contains(key) {
		if level == kvrpcpb.IsolationLevel_RC {
			return Pair{}, false, r.Region.NewKeyNotInRegionError(encodeKeyAt(key, r.ts))
		}
		return Pair{}, false, r.Region.newKeyOutsideRegionError(key)
	}
	lock, err := r.snapshot.GetLock(key)
	if err != nil {
		return Pair{}, false, err
	}
	if r.noteNewerData(lock, nil); r.isBlockedBy(key, lock) {
		if needsCommitTS || !r.committedLocks.contains(lock.StartTS) {
			return Pair{}, false, r.newBlockedError(key, lock)
		}
		version, err := r.snapshot.GetVersion(key, r.ts)
		if err != nil {
			return Pair{}, false, err
		}
		return r.readLock(key, lock, version, false)
	}
	if r.GetStatistics.SeekCount++; level == kvrpcpb.IsolationLevel_RCCheckTS {
		newest, err := r.snapshot.SeekRecord(key, r.ts, mvcc.MaxTimestamp)
		if err != nil {
			return Pair{}, false, err
		} else if newest != nil && newest.CommitTS > r.ts {
			return Pair{}, false, r.newNewerRecordError(key, newest)
		}
	}
	version, err := r.snapshot.GetVersion(key, r.ts)
	if err != nil {
		return Pair{}, false, err
	} else if version != nil && version.Type == mvcc.RecordPut {
		r.GetStatistics.VersionCount++
	}
	// GetVersion has loaded the head, so this call needs no store read.
	newest, err := r.snapshot.SeekRecord(key, 0, mvcc.MaxTimestamp)
	if err != nil {
		return Pair{}, false, err
	}
	r.noteNewerData(nil, newest)
	r.GetStatistics.SeekCount += countStepsToVersion(newest, r.ts)
	return r.readVersion(key, version, false)
}

// isBlockedBy reports whether lock may hide a version that the read must see.
func (r *Reader) isBlockedBy(key []byte, lock *mvcc.Lock) bool {
	if lock == nil || (lock.Type != mvcc.LockPut && lock.Type != mvcc.LockDelete) {
		return false
	}
	level := r.context.GetIsolationLevel()
	switch {
	case level == kvrpcpb.IsolationLevel_RC || r.resolvedLocks.contains(lock.StartTS):
		return false
	case level == kvrpcpb.IsolationLevel_RCCheckTS:
		return true
	case lock.StartTS > r.ts || lock.MinCommitTS > r.ts:
		return false
	}
	// A two-phase transaction whose primary key is locked has not committed, so a
	// read of the latest version is ordered before it.
	return r.ts != mvcc.MaxTimestamp || lock.UseAsyncCommit || !bytes.Equal(key, lock.Primary)
}

// readLock reads through a blocking lock that the client knows to be committed, and reports any other.
// version is the key's newest at the read's timestamp. An ingest can write one that the lock's transaction
// has not seen. The request lacks the lock's commit timestamp, so only its resolution can order the two.
// The lock is read before the version, so the version can also be the lock's own commit record.
func (r *Reader) readLock(key []byte, lock *mvcc.Lock, version *mvcc.Record, isKeyOnly bool) (Pair, bool, error) {
	mayHideVersion := version != nil && version.StartTS != lock.StartTS && version.CommitTS > max(lock.StartTS, lock.ForUpdateTS)
	if !r.committedLocks.contains(lock.StartTS) || mayHideVersion {
		return Pair{}, false, r.newBlockedError(key, lock)
	}
	return r.readVersion(key, buildCommitRecord(lock, 0), isKeyOnly)
}

func (r *Reader) newBlockedError(key []byte, lock *mvcc.Lock) error {
	if r.context.GetIsolationLevel() == kvrpcpb.IsolationLevel_RCCheckTS {
		return NewConflictError(&kvrpcpb.WriteConflict{
			StartTs: r.ts, ConflictTs: lock.StartTS, Key: key, Primary: lock.Primary, Reason: kvrpcpb.WriteConflict_RcCheckTs})
	}
	return NewLockedError(BuildLockInfo(key, lock))
}

func (r *Reader) readVersion(key []byte, version *mvcc.Record, isKeyOnly bool) (Pair, bool, error) {
	if version == nil || version.Type != mvcc.RecordPut {
		return Pair{}, false, nil
	}
	pair := Pair{Key: key, CommitTS: version.CommitTS}
	var err error
	if !isKeyOnly {
		if pair.Value = version.Value.GetExcerptRow(key, r.usesExcerpt); pair.Value != nil {
			pair.OmittedBytes = version.Value.Len() - len(pair.Value)
		} else {
			pair.Value, err = r.snapshot.LoadValue(key, version.Value)
		}
	}
	r.ReadBytes += len(key) + len(pair.Value) + pair.OmittedBytes
	r.ReadKeyCount++
	return pair, err == nil, err
}

// newNewerRecordError carries TiKV's storage key, not the raw key.
func (r *Reader) newNewerRecordError(key []byte, record *mvcc.Record) error {
	return NewConflictError(&kvrpcpb.WriteConflict{
		StartTs: r.ts, ConflictCommitTs: record.CommitTS,
		Key: encodeKeyAt(key, record.CommitTS), Reason: kvrpcpb.WriteConflict_RcCheckTs,
	})
}
