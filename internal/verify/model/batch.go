package model

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

const (
	// MaxEntryBytes bounds what one command may write.
	MaxEntryBytes = 8 << 20
	// maxShortValueBytes is the longest value that TiKV stores inside a record.
	maxShortValueBytes = 255
	maxEncodedKeyBytes = 8192
	// entryOverheadBytes bounds the framing of one write in a Raft entry.
	entryOverheadBytes = 128
)

// batch holds a command's writes until apply.
type batch struct {
	changes map[string]keyState
	// entryBytes is a lower bound of the size of the Raft entry.
	entryBytes, writeCount int
	releases               []release
	newlyLockedKeys        []string
}

// release says which transaction freed a key; commitTS is 0 without a commit.
type release struct {
	key               string
	startTS, commitTS uint64
}

// load reads a key from the snapshot, which does not show the batch.
func (e *execution) load(key string) (keyState, *failure) {
	if !e.region.contains(encodeKey(key)) {
		return keyState{}, newAbort("key is outside the region")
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

func (e *execution) setPending(key string, state keyState, valueBytes int) {
	if e.changes == nil {
		e.changes = map[string]keyState{}
	}
	e.changes[key] = state
	e.entryBytes += len(key) + valueBytes
	e.writeCount++
}

func (e *execution) putLocks(key string, locks lockSet) {
	valueBytes := 0
	for _, member := range locks.members {
		valueBytes += len(member.primary)
		for _, secondary := range member.secondaries {
			valueBytes += len(secondary)
		}
	}
	if locks.isEmpty() {
		locks = lockSet{}
	}
	e.setPending(key, keyState{locks, e.getPending(key).records}, valueBytes)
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
	e.setPending(key, state, 0)
}

// putRecord replaces any record at the same commit timestamp.
func (e *execution) putRecord(key string, r record) {
	state := e.getPending(key)
	state.records = slices.Concat(
		state.records[:len(state.records)-len(state.records.sliceAt(r.commitTS))],
		history{r},
		slices.DeleteFunc(slices.Clone(state.records), func(old record) bool { return old.commitTS >= r.commitTS }))
	e.setPending(key, state, 0)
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
		kind: l.kind, startTS: l.startTS, commitTS: commitTS, value: l.value,
		hasOverlappedRollback: slices.Contains(l.rollbackTimestamps, commitTS),
	})
}

// checkEntrySize refuses a batch that exceeds the size of one Raft entry.
func (e *execution) checkEntrySize() *failure {
	if e.entryBytes > MaxEntryBytes {
		return &failure{regionError: &errorpb.Error{
			Message:           "raft entry is too large",
			RaftEntryTooLarge: &errorpb.RaftEntryTooLarge{RegionId: e.region.Meta.GetId(), EntrySize: uint64(e.entryBytes)},
		}}
	}
	if e.entryBytes+e.entryBytes/1024+(e.writeCount+1)*entryOverheadBytes > MaxEntryBytes {
		e.result.Unspecified = "the write is within the framing overhead of the entry size limit"
	}
	return nil
}

// apply publishes the batch and then serves the waiters that it affects.
func (e *execution) apply() *failure {
	if err := e.checkEntrySize(); err != nil {
		return err
	}
	applied := e.batch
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
