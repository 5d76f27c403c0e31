package model

import (
	"cmp"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// lock is one transaction's lock on a key.
type lock struct {
	// kind is Put, Del, Lock or PessimisticLock.
	kind                              kvrpcpb.Op
	primary, value                    string
	startTS, forUpdateTS, minCommitTS uint64
	ttl, txnSize, generation          uint64
	usesAsyncCommit                   bool
	conflict                          conflictState
	txnSource                         uint64
	lastChange                        lastChange
	// secondaries and rollbackTimestamps are never modified in place.
	secondaries        []string
	rollbackTimestamps []uint64
}

// conflictState says whether a pessimistic lock was granted above a record newer than its request's for_update_ts.
type conflictState uint8

const (
	// With unconfirmedConflict the request may have been a delayed one, whose client has not seen that record.
	unconfirmedConflict conflictState = iota + 1
	// confirmedConflict follows a request at or above the lock's for_update_ts. kvbridge takes it for
	// the zero value, no conflict, and TiKV for unconfirmedConflict.
	confirmedConflict
)

func (l lock) isPessimistic() bool { return l.kind == kvrpcpb.Op_PessimisticLock }

func (l lock) changesValue() bool { return l.kind == kvrpcpb.Op_Put || l.kind == kvrpcpb.Op_Del }

func (l lock) isExpired(currentTS uint64) bool {
	return l.startTS>>logicalBits+l.ttl < currentTS>>logicalBits
}

func (l lock) toInfo(key string) *kvrpcpb.LockInfo {
	info := &kvrpcpb.LockInfo{
		Key: []byte(key), PrimaryLock: []byte(l.primary), LockType: l.kind, LockVersion: l.startTS,
		LockTtl: l.ttl, TxnSize: l.txnSize, LockForUpdateTs: l.forUpdateTS,
		UseAsyncCommit: l.usesAsyncCommit, MinCommitTs: l.minCommitTS,
	}
	for _, secondary := range l.secondaries {
		info.Secondaries = append(info.Secondaries, []byte(secondary))
	}
	return info
}

func (l lock) equal(other lock) bool {
	return l.kind == other.kind && l.primary == other.primary && l.value == other.value &&
		l.startTS == other.startTS && l.forUpdateTS == other.forUpdateTS && l.minCommitTS == other.minCommitTS &&
		l.ttl == other.ttl && l.txnSize == other.txnSize && l.generation == other.generation &&
		l.usesAsyncCommit == other.usesAsyncCommit && l.conflict == other.conflict && l.txnSource == other.txnSource && l.lastChange == other.lastChange &&
		slices.Equal(l.secondaries, other.secondaries) && slices.Equal(l.rollbackTimestamps, other.rollbackTimestamps)
}

// lockSet is what holds a key: nothing, one exclusive lock, or shared locks.
type lockSet struct {
	// members is ordered by startTS. It has at most one entry unless isShared.
	members                []lock
	isShared, isShrinkOnly bool
	// stored is set if members may be in memory only, and is what lies beneath them on disk.
	stored *lockSet
}

func newExclusiveSet(l lock) lockSet { return lockSet{members: []lock{l}} }

func (s lockSet) isEmpty() bool { return len(s.members) == 0 }

func (s lockSet) getExclusive() (lock, bool) {
	if s.isEmpty() || s.isShared {
		return lock{}, false
	}
	return s.members[0], true
}

func (s lockSet) findMember(startTS uint64) (lock, bool) {
	for _, member := range s.members {
		if member.startTS == startTS {
			return member, true
		}
	}
	return lock{}, false
}

func (s lockSet) filterMembers(keep func(lock) bool) lockSet {
	s.members = slices.DeleteFunc(slices.Clone(s.members), func(l lock) bool { return !keep(l) })
	return s
}

func (s lockSet) replaceMember(member lock) lockSet {
	s = s.filterMembers(func(l lock) bool { return l.startTS != member.startTS })
	s.members = append(s.members, member)
	slices.SortFunc(s.members, func(a, b lock) int { return cmp.Compare(a.startTS, b.startTS) })
	return s
}

func (s lockSet) toInfo(key string) *kvrpcpb.LockInfo {
	if !s.isShared {
		return s.members[0].toInfo(key)
	}
	info := &kvrpcpb.LockInfo{Key: []byte(key), LockType: kvrpcpb.Op_SharedLock}
	for _, member := range s.members {
		info.SharedLockInfos = append(info.SharedLockInfos, member.toInfo(key))
	}
	return info
}

// record is a key's entry at one commit timestamp.
type record struct {
	// kind is Put, Del, Lock or Rollback. A Rollback has commitTS == startTS.
	kind              kvrpcpb.Op
	startTS, commitTS uint64
	value             string
	txnSource         uint64
	lastChange        lastChange
	// isProtected keeps a Rollback from being collapsed.
	isProtected bool
	// hasOverlappedRollback makes a commit record also stand for the rollback of
	// the transaction that started at commitTS.
	hasOverlappedRollback bool
}

func (r record) changesValue() bool { return r.kind == kvrpcpb.Op_Put || r.kind == kvrpcpb.Op_Del }

func (r record) rollsBack(startTS uint64) bool {
	return r.commitTS == startTS && (r.kind == kvrpcpb.Op_Rollback || r.hasOverlappedRollback)
}

// history holds the records of a key, newest first.
type history []record

// sliceAt drops the records newer than ts.
func (h history) sliceAt(ts uint64) history {
	for len(h) > 0 && h[0].commitTS > ts {
		h = h[1:]
	}
	return h
}

// findChange returns the newest Put or Del.
func (h history) findChange() (record, bool) {
	if index := slices.IndexFunc(h, record.changesValue); index >= 0 {
		return h[index], true
	}
	return record{}, false
}

// findValue returns the newest Put, unless a Del is newer.
func (h history) findValue() (record, bool) {
	if change, isFound := h.findChange(); isFound && change.kind == kvrpcpb.Op_Put {
		return change, true
	}
	return record{}, false
}

// outcome is what a key's records say about one transaction.
type outcome struct {
	isDecided bool
	// commitTS is 0 unless the transaction has committed.
	commitTS uint64
	// overlapping is another transaction's commit at the undecided start_ts.
	overlapping *record
}

func (h history) findOutcome(startTS uint64) outcome {
	for _, r := range h {
		switch {
		case r.startTS == startTS && r.kind != kvrpcpb.Op_Rollback:
			return outcome{isDecided: true, commitTS: r.commitTS}
		case r.rollsBack(startTS):
			return outcome{isDecided: true}
		case r.commitTS == startTS:
			return outcome{overlapping: &r}
		case r.commitTS < startTS:
			return outcome{}
		}
	}
	return outcome{}
}

// keyState is all that is stored for one key. Its slices are copied on write.
type keyState struct {
	locks   lockSet
	records history
	// longValues is TiKV's default column family, newest first. Only MvccGetByKey
	// reads it, because locks and records hold their values too.
	longValues []longValue
}

type longValue struct {
	startTS uint64
	value   string
}

func isShortPut(kind kvrpcpb.Op, value string) bool {
	return kind == kvrpcpb.Op_Put && len(value) <= maxShortValueBytes
}

// replaceLongValue deletes the value of startTS if value is empty.
func (s keyState) replaceLongValue(startTS uint64, value string) keyState {
	s.longValues = slices.DeleteFunc(slices.Clone(s.longValues), func(v longValue) bool { return v.startTS == startTS })
	if value != "" {
		s.longValues = append(s.longValues, longValue{startTS, value})
		slices.SortFunc(s.longValues, func(a, b longValue) int { return cmp.Compare(b.startTS, a.startTS) })
	}
	return s
}

func (s keyState) equal(other keyState) bool {
	return s.locks.isShared == other.locks.isShared && s.locks.isShrinkOnly == other.locks.isShrinkOnly &&
		slices.EqualFunc(s.locks.members, other.locks.members, lock.equal) && slices.Equal(s.records, other.records)
}

func (m *Model) storeKey(key string, state keyState) {
	if state.locks.isEmpty() && len(state.records) == 0 && len(state.longValues) == 0 {
		delete(m.keys, key)
	} else {
		m.keys[key] = state
	}
}

// listKeys returns the stored keys in [start, end) in order; "" ends nowhere.
func (m *Model) listKeys(start, end string) []string {
	var keys []string
	for key := range m.keys {
		if key >= start && (end == "" || key < end) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// ListLocks returns every lock in key order, a shared set as its members.
func (m *Model) ListLocks() []*kvrpcpb.LockInfo {
	var locks []*kvrpcpb.LockInfo
	for _, key := range m.listKeys("", "") {
		for _, member := range m.keys[key].locks.members {
			locks = append(locks, member.toInfo(key))
		}
	}
	return locks
}

// CollectGarbage completes a garbage collection: at or below safePoint a key
// keeps only its newest Put or Del, and only if that is a Put.
func (m *Model) CollectGarbage(safePoint uint64) {
	for key, state := range m.keys {
		old := state.records.sliceAt(safePoint)
		state.records = slices.Clone(state.records[:len(state.records)-len(old)])
		if put, isFound := old.findValue(); isFound {
			state.records = append(state.records, put)
		}
		m.storeKey(key, state)
	}
}
