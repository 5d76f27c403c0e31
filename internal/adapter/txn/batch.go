// Package txn implements the rules of TiKV's transactional commands, one file a
// command. A rule reads locks and records through an mvcc reader and adds writes
// to a Batch. It does no I/O of its own and knows no latches, queues or clocks.
package txn

import (
	"bytes"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// LockChange is the write or the removal of one key's lock.
type LockChange struct {
	Key []byte
	// Lock is nil for a removal.
	Lock *mvcc.Lock
	// IsAcquisition is set when the key gains a holder.
	IsAcquisition bool
	// StartTS and CommitTS identify the releaser. CommitTS is 0 for a rollback.
	StartTS, CommitTS uint64

	// writesValue is set when the lock's value comes from this request.
	writesValue bool
	// removesValue is set when a rollback removes a value that TiKV stores outside the lock.
	removesValue bool
	// replacesOwnLock is set when a prewrite found its pessimistic lock.
	replacesOwnLock bool
}

// recordChange writes record, or removes the record at commitTS if it is nil.
type recordChange struct {
	key      []byte
	record   *mvcc.Record
	commitTS uint64
	// writesValue is set when the record's value comes from this request.
	writesValue bool
}

// Batch collects the writes of one command. As in TiKV, a rule does not read its
// own writes, which decides the answer to a request that repeats a key. Commit
// and rollback rules are the exception and see their own lock changes.
//
// The first failed read is kept and later reads find nothing, so rules need no
// error check on each read. Apply must be called with the rule's result.
type Batch struct {
	reader mvcc.KeyReader
	// writer is the same object as reader, or nil in a batch that is never applied.
	writer mvcc.Writer
	inputs Inputs
	region *Region
	// keys are the latched keys.
	keys [][]byte

	err error
	// prefetchLimit is one more than the depth to which keys were prefetched.
	prefetchLimit mvcc.PrefetchDepth
	locks         []LockChange
	// appliedLockCount is the number of locks already passed to writer.
	appliedLockCount int
	records          []recordChange
	// committed holds the start timestamps of the transactions found committed.
	committed []uint64
	// maxTS is Effects.MaxTS.
	maxTS uint64
	// spansEntries is set when TiKV divides the writes among several small log entries.
	spansEntries bool
	entryFlags   uint64

	// A request can repeat a key any number of times. These maps keep the results
	// whose cost depends on the stored state, so that a repeat costs constant time.
	searches   map[recordSearch]searchResult
	editedSets map[*mvcc.Lock]*mvcc.Lock
	// serialSearchCounts counts the calls of searchKey that have read the store.
	serialSearchCounts [searchKindCount]int
	// boundedSearchCount replaces it for searches with a minTS, whose results answer no other search.
	boundedSearchCount int
	// isSwept is set in a region-wide command, and reports whether it ends the locks of startTS.
	isSwept func(startTS uint64) bool
	// hasPrefetchedVersions is set by prefetchVersions.
	hasPrefetchedVersions bool
}

// position is the length of each list of a Batch at one time.
type position struct {
	lockCount, recordCount, committedCount int
}

func (b *Batch) getPosition() position {
	return position{len(b.locks), len(b.records), len(b.committed)}
}

// truncate discards the writes after end. It is not for rules that call getCurrentLock.
func (b *Batch) truncate(end position) {
	clear(b.locks[end.lockCount:])
	clear(b.records[end.recordCount:])
	b.locks, b.records, b.committed = b.locks[:end.lockCount], b.records[:end.recordCount], b.committed[:end.committedCount]
}

// Reset prepares b for a command on the latched keys. It keeps b's buffers.
func (b *Batch) Reset(writer mvcc.Writer, inputs Inputs, region *Region, keys [][]byte) {
	b.discardWrites()
	*b = Batch{
		reader: writer, writer: writer, inputs: inputs, region: region, keys: keys,
		locks: b.locks, records: b.records, committed: b.committed,
	}
}

// Apply passes the writes to the writer, unless a read failed, ruleErr is set or
// TiKV's log entry for them would exceed maxEntryBytes. After an error the caller
// must discard the writer's buffer.
func (b *Batch) Apply(ruleErr error, context *kvrpcpb.Context, maxEntryBytes int) error {
	if b.err != nil {
		return b.err
	} else if ruleErr != nil {
		return ruleErr
	}
	if !b.spansEntries {
		header := entryHeader{term: b.region.Record.Term, flags: b.entryFlags}
		if err := checkEntrySize(b.measureWrites(position{}, computeRequestBytes), context, header, maxEntryBytes); err != nil {
			return err
		}
	}
	for _, change := range b.records {
		if change.record != nil {
			b.writer.PutRecord(change.key, mvcc.AttachKey(change.key, change.record))
		} else {
			b.writer.DeleteRecord(change.key, change.commitTS)
		}
	}
	b.applyLocks()
	return nil
}

// HasRecordOrRelease reports whether the batch changes a record or releases a lock.
func (b *Batch) HasRecordOrRelease() bool {
	return len(b.records) > 0 || slices.ContainsFunc(b.locks, func(change LockChange) bool { return change.Lock == nil })
}

// GetPrimaryLockTTL returns the TTL of the transaction startTS if key has its primary lock.
func (b *Batch) GetPrimaryLockTTL(key []byte, startTS uint64) (ttlMillis uint64, isPrimary bool) {
	lock := b.getLock(key)
	if lock == nil || lock.StartTS != startTS || !bytes.Equal(lock.Primary, key) {
		return 0, false
	}
	return lock.TTL, true
}

func (b *Batch) applyLocks() {
	for _, change := range b.locks[b.appliedLockCount:] {
		if change.Lock != nil {
			b.writer.PutLock(change.Key, change.Lock)
		} else {
			b.writer.DeleteLock(change.Key)
		}
	}
	b.appliedLockCount = len(b.locks)
}

func (b *Batch) discardWrites() {
	b.truncate(position{})
}

// prefetch loads all keys of the command at the first read that needs depth.
func (b *Batch) prefetch(depth mvcc.PrefetchDepth) bool {
	if b.err == nil && b.prefetchLimit <= depth {
		b.prefetchLimit = depth + 1
		b.err = b.reader.Prefetch(b.keys, depth)
	}
	return b.err == nil
}

// prefetchHistory prepares reads at or below ts on all keys of the command.
func (b *Batch) prefetchHistory(ts uint64) {
	if b.prefetch(mvcc.PrefetchRecords) {
		b.err = b.reader.PrefetchHistory(ts)
	}
}

// prefetchVersions prepares getLiveVersion at ts on all keys of the command. Only its first call has an effect.
func (b *Batch) prefetchVersions(ts uint64) {
	if !b.hasPrefetchedVersions && b.prefetch(mvcc.PrefetchRecords) {
		b.hasPrefetchedVersions, b.err = true, b.reader.PrefetchVersions(ts)
	}
}

func (b *Batch) raiseMaxTS(ts uint64) {
	if b.err == nil {
		b.maxTS = max(b.maxTS, ts)
	}
}

// getLock is every rule's first read of key, and so checks the region.
func (b *Batch) getLock(key []byte) (lock *mvcc.Lock) {
	if b.err == nil && !b.region.Contains(key) {
		b.err = b.region.newKeyOutsideRegionError(key)
	}
	if b.prefetch(mvcc.PrefetchLocks) {
		lock, b.err = b.reader.GetLock(key)
	}
	return lock
}

// getCurrentLock is getLock with the batch's own lock changes applied.
func (b *Batch) getCurrentLock(key []byte) *mvcc.Lock {
	b.applyLocks()
	return b.getLock(key)
}

// seekRecord returns the newest record of any type at or before ts, or nil.
func (b *Batch) seekRecord(key []byte, ts uint64) (record *mvcc.Record) {
	if b.prefetch(mvcc.PrefetchRecords) {
		record, b.err = b.reader.SeekRecord(key, 0, ts)
	}
	return record
}

// getLiveVersion returns the Put that is visible at ts, or nil.
func (b *Batch) getLiveVersion(key []byte, ts uint64) (version *mvcc.Record) {
	if b.prefetch(mvcc.PrefetchRecords) {
		version, b.err = b.reader.GetVersion(key, ts)
	}
	if version == nil || version.Type != mvcc.RecordPut {
		return nil
	}
	return version
}

func (b *Batch) hasRollback(key []byte, startTS uint64) bool {
	return b.searchKey(key, searchRollback, startTS).hasRollback
}

// loadReplyValue is loadValue for a value that the reply returns.
func (b *Batch) loadReplyValue(key []byte, value mvcc.Value) []byte {
	b.reserveReply(value.Len())
	return b.loadValue(key, value)
}

func (b *Batch) reserveReply(byteCount int) {
	if b.err == nil {
		b.err = b.reader.ReserveReply(byteCount)
	}
}

func (b *Batch) loadValue(key []byte, value mvcc.Value) (data []byte) {
	if b.err == nil {
		data, b.err = b.reader.LoadValue(key, value)
	}
	return data
}

// updateLock rewrites a lock without changing its holder.
func (b *Batch) updateLock(key []byte, lock *mvcc.Lock) {
	b.locks = append(b.locks, LockChange{Key: key, Lock: lock})
}

// setMember returns a copy of set, which may be nil, with member added or replaced.
// All calls of one command are for the same transaction.
func (b *Batch) setMember(set, member *mvcc.Lock) *mvcc.Lock {
	if set == nil {
		return &mvcc.Lock{Type: mvcc.LockShared, Members: []*mvcc.Lock{member}}
	}
	edited := b.editedSets[set]
	if edited == nil {
		edited = &mvcc.Lock{Type: mvcc.LockShared, IsShrinkOnly: set.IsShrinkOnly, Members: slices.Clone(set.Members)}
		setLazily(&b.editedSets, set, edited)
	}
	if index, found := findMember(edited, member.StartTS); found {
		edited.Members[index] = member
	} else {
		edited.Members = slices.Insert(edited.Members, index, member)
	}
	return edited
}

// releaseLock removes the transaction startTS from lock, which it must hold. A
// shared set is released when its last member leaves.
func (b *Batch) releaseLock(key []byte, lock *mvcc.Lock, startTS, commitTS uint64) {
	if isShared(lock) && len(lock.Members) > 1 {
		index, _ := findMember(lock, startTS)
		remaining := *lock
		remaining.Members = slices.Concat(lock.Members[:index], lock.Members[index+1:])
		b.updateLock(key, &remaining)
		return
	}
	b.locks = append(b.locks, LockChange{Key: key, StartTS: startTS, CommitTS: commitTS})
}

func (b *Batch) putRecord(key []byte, record *mvcc.Record) {
	b.records = append(b.records, recordChange{key: key, record: record})
}

// setLazily sets a key of a map that is allocated at its first use.
func setLazily[K comparable, V any](entries *map[K]V, key K, value V) {
	if *entries == nil {
		*entries = make(map[K]V)
	}
	(*entries)[key] = value
}
