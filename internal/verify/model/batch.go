package model

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// batch holds a command's writes until apply.
type batch struct {
	changes map[string]keyState
	// entryBytes is the size of the Raft entry without its header.
	entryBytes int
	// stepBytes counts toward maxStepBytes.
	stepBytes int
	// writtenKeys holds the keys with a written lock or a put record.
	writtenKeys                  map[rawKey]bool
	isOnePhase, hasRepeatedWrite bool
	releases                     []release
	newlyLockedKeys              []string
}

// release says which transaction freed a key; commitTS is 0 without a commit.
type release struct {
	key               string
	startTS, commitTS uint64
}

// load reads a key from the snapshot, which does not show the batch.
func (e *execution) load(key string) (keyState, *failure) {
	if !e.region.contains(encodeKey(key)) {
		return keyState{}, e.region.newOutsideAbort(encodeKey(key))
	}
	return e.keys[key], nil
}

// getPending returns a key as it will be after the writes so far.
func (e *execution) getPending(key string) keyState {
	if state, isChanged := e.changes[key]; isChanged {
		return state
	}
	return e.keys[key]
}

func (e *execution) setPending(key string, state keyState) {
	if e.changes == nil {
		e.changes = map[string]keyState{}
	}
	e.changes[key] = state
}

func (b *batch) trackWrite(columnFamily, key string, isPut bool) {
	if b.writtenKeys == nil {
		b.writtenKeys = map[rawKey]bool{}
	}
	b.hasRepeatedWrite = b.hasRepeatedWrite || (isPut && b.writtenKeys[rawKey{columnFamily, key}])
	b.writtenKeys[rawKey{columnFamily, key}] = true
}

func (e *execution) putLocks(key string, locks lockSet) {
	if locks.stored = nil; locks.isEmpty() {
		locks = lockSet{}
	}
	e.trackWrite(lockFamily, key, !locks.isEmpty())
	e.stepBytes += countIf(!locks.isShared, e.countWrite(lockFamily, measureKey(key), locks.measure()))
	state := e.getPending(key)
	state.locks = locks
	e.setPending(key, state)
}

// putLongValue writes, or with isDeleted removes, the value of l if TiKV stores it apart.
func (e *execution) putLongValue(key string, l lock, isDeleted bool) {
	if len(l.value) <= maxShortValueBytes {
		return
	}
	if slices.ContainsFunc(e.keys[key].records, func(r record) bool {
		return r.startTS == l.startTS && len(r.value) > maxShortValueBytes && r.value != l.value
	}) {
		e.result.UnsafeReason = "a prewrite replaces the long value that its transaction has already committed"
	}
	if isDeleted {
		l.value = ""
	}
	e.stepBytes += e.countWrite(defaultFamily, measureKey(key)+timestampBytes, len(l.value))
	e.setPending(key, e.getPending(key).replaceLongValue(l.startTS, l.value))
}

// putNewLocks is putLocks for a key that changes hands, which waiters notice.
func (e *execution) putNewLocks(key string, locks lockSet) {
	e.putLocks(key, locks)
	e.newlyLockedKeys = append(e.newlyLockedKeys, key)
}

// unlock removes one transaction from locks. Only the last one wakes waiters.
func (e *execution) unlock(key string, locks lockSet, startTS, commitTS uint64) {
	locks = locks.filterMembers(func(l lock) bool { return l.startTS != startTS })
	e.putLocks(key, locks)
	if locks.isEmpty() {
		e.releases = append(e.releases, release{key, startTS, commitTS})
	}
}

func (e *execution) deleteRecord(key string, commitTS uint64) {
	state := e.getPending(key)
	state.records = slices.DeleteFunc(slices.Clone(state.records), func(r record) bool { return r.commitTS == commitTS })
	e.stepBytes += e.countWrite(writeFamily, measureKey(key)+timestampBytes, 0)
	e.setPending(key, state)
}

// putRecord replaces any record at the same commit timestamp.
func (e *execution) putRecord(key string, r record) {
	state := e.getPending(key)
	state.records = slices.Concat(
		state.records[:len(state.records)-len(state.records.sliceAt(r.commitTS))],
		history{r},
		slices.DeleteFunc(slices.Clone(state.records), func(old record) bool { return old.commitTS >= r.commitTS }))
	e.trackWrite(writeFamily, key, true)
	// TiKV adds a GC fence when it flags a record that already exists.
	isRewrite := slices.ContainsFunc(e.keys[key].records, func(old record) bool { return old.commitTS == r.commitTS && old.startTS == r.startTS })
	fenceBytes := countIf(r.hasOverlappedRollback && isRewrite, taggedNumberBytes)
	e.stepBytes += e.countWrite(writeFamily, measureKey(key)+timestampBytes, r.measure()+fenceBytes)
	e.setPending(key, state)
}

// putCommit turns a lock into its commit record.
func (e *execution) putCommit(key string, l lock, commitTS uint64) {
	// TiKV's last_change pointers and GC fences assume that commits are never
	// replaced and that none lands beneath a Lock record.
	for _, r := range e.keys[key].records {
		replacesCommit := r.commitTS == commitTS && r.kind != kvrpcpb.Op_Rollback && (l.changesValue() || r.changesValue())
		isBeneathLock := r.commitTS > commitTS && r.kind == kvrpcpb.Op_Lock && l.changesValue()
		replacesValue := r.startTS == l.startTS && r.kind == kvrpcpb.Op_Put && r.value != l.value && len(r.value) > maxShortValueBytes
		if replacesCommit || isBeneathLock || replacesValue {
			e.result.Unspecified = "a commit replaces a committed version or lands beneath a Lock record"
		}
	}
	if commitTS <= l.startTS {
		e.result.Unspecified = "a commit timestamp does not exceed its start timestamp"
	}
	e.putRecord(key, record{
		kind: l.kind, startTS: l.startTS, commitTS: commitTS, value: l.value, txnSource: l.txnSource, lastChange: l.lastChange,
		hasOverlappedRollback: slices.Contains(l.rollbackTimestamps, commitTS),
	})
}

// apply publishes the batch and then serves the waiters that it affects.
func (e *execution) apply() *failure {
	if err := e.checkEntrySize(true); err != nil {
		for key := range e.changes {
			if e.hasInMemoryLock(key) {
				e.result.Unspecified = "a refused write leaves an in-memory lock marked as deleted, so a leader move loses it"
			}
		}
		return err
	}
	applied := e.batch
	e.result.HasRepeatedWrite = e.result.HasRepeatedWrite || applied.hasRepeatedWrite
	e.batch = batch{}
	for key, state := range applied.changes {
		e.storeKey(key, state)
	}
	for _, key := range applied.newlyLockedKeys {
		e.updateWaiters(key)
	}
	for _, released := range applied.releases {
		e.wakeWaiters(released)
	}
	return nil
}

// applyInSteps is apply for the writes that TiKV divides into small Raft entries.
func (e *execution) applyInSteps() *failure {
	e.entryBytes = 0
	return e.apply()
}
