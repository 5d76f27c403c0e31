package model

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

const (
	skipPessimisticCheck = kvrpcpb.PrewriteRequest_SKIP_PESSIMISTIC_CHECK
	doPessimisticCheck   = kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK
	doConstraintCheck    = kvrpcpb.PrewriteRequest_DO_CONSTRAINT_CHECK
)

func (m mutation) requiresAbsence() bool {
	return m.Op == kvrpcpb.Op_Insert || m.Op == kvrpcpb.Op_CheckNotExists
}

// prewriteKey returns the key's lower bound for the commit timestamp, which is
// 0 if the key has or gets a plain lock. isTooLate says that the bound would
// have exceeded max_commit_ts.
func (p *prewriter) prewriteKey(m mutation) (minCommitTS uint64, isTooLate bool, err *failure) {
	if m.Op == kvrpcpb.Op_CheckNotExists && p.isPessimistic() {
		return 0, false, newOtherAbort(mvccLayer, "cannot handle checkNotExists in pessimistic prewrite")
	}
	if m.requiresAbsence() {
		if err := p.updateMaxTS(p.template.startTS, false); err != nil {
			return 0, false, err
		}
	}
	state, err := p.load(string(m.Key))
	if err == nil {
		err = p.checkOwnership(m, state.locks)
	}
	if err != nil {
		return 0, false, err
	}
	own, hasOwn := state.locks.findMember(p.template.startTS)
	isRepeated := hasOwn && !own.isPessimistic()
	switch {
	case isRepeated && p.template.generation > 0 && own.generation >= p.template.generation:
		return 0, false, nil
	case isRepeated && own.generation > 0 && own.kind == kvrpcpb.Op_Put && m.requiresAbsence():
		return 0, false, newAlreadyExist(string(m.Key))
	case isRepeated && p.template.generation == 0 && own.usesAsyncCommit:
		return own.minCommitTS, false, nil
	case isRepeated && p.template.generation == 0:
		return 0, false, nil
	}
	if err := p.checkRecords(m, state.records, hasOwn, isRepeated); err != nil {
		return 0, false, err
	}
	if p.isPessimistic() && m.action == skipPessimisticCheck && !hasOwn {
		if err := p.checkProtectedRollback(string(m.Key), state.records); err != nil {
			return 0, false, err
		}
	}
	if m.Op == kvrpcpb.Op_CheckNotExists {
		return max(p.template.minCommitTS, p.template.startTS+1), false, nil
	}
	return p.writeLock(m, state.locks)
}

// checkProtectedRollback refuses a key on which a status check has rolled the
// transaction back. TiKV reads no record there, and so can commit a part of it.
func (p *prewriter) checkProtectedRollback(key string, records history) *failure {
	startTS := p.template.startTS
	older := records.sliceAt(startTS)
	if len(older) == 0 || !older[0].rollsBack(startTS) || (!older[0].isProtected && !older[0].hasOverlappedRollback) {
		return nil
	}
	p.result.UnsafeReason = "a prewrite of a key without a pessimistic lock follows the protected rollback of its transaction"
	return newConflict(kvrpcpb.WriteConflict_SelfRolledBack, startTS, key, p.template.primary, older[0])
}

// checkOwnership returns nil if the key is free or the transaction may use its lock.
func (p *prewriter) checkOwnership(m mutation, locks lockSet) *failure {
	key, isSharedOp := string(m.Key), m.Op == kvrpcpb.Op_SharedLock
	own, hasOwn := locks.findMember(p.template.startTS)
	switch {
	case isSharedOp && !hasOwn && (locks.isShared || (locks.isEmpty() && m.action == doPessimisticCheck)):
		return p.newLockNotFound(m, "LockMissingAmendFail")
	case locks.isEmpty():
		return nil
	case locks.isShared && hasOwn && !isSharedOp:
		return newOtherAbort(mvccLayer, "use Op::SharedLock to prewrite on a shared lock")
	case locks.isShared != isSharedOp:
		return newLocked(locks.toInfo(key))
	case !hasOwn && m.action == doPessimisticCheck:
		return p.newLockNotFound(m, "LockTsMismatch")
	case !hasOwn:
		info := locks.toInfo(key)
		if p.isPessimistic() {
			// The transaction holds the row's lock, so this one is a leftover.
			info.LockTtl = 0
		}
		return newLocked(info)
	case own.isPessimistic() && !p.isPessimistic():
		return newKeyAbort("LockTypeNotMatch", own.startTS, key, ", pessimistic: true")
	case own.isPessimistic() && m.expectedForUpdateTS != nil && *m.expectedForUpdateTS != own.forUpdateTS:
		return p.newLockNotFound(m, "LockForUpdateTsMismatch")
	case own.conflict == unconfirmedConflict && m.expectedForUpdateTS == nil && m.action == doPessimisticCheck:
		p.result.UnsafeReason = "a prewrite without a for_update_ts constraint trusts the lock of a delayed request"
		return p.newLockNotFound(m, "LockForUpdateTsMismatch")
	}
	return nil
}

func (p *prewriter) newLockNotFound(m mutation, reason string) *failure {
	if p.template.generation > 0 {
		p.result.UnsafeReason = "a flush has a shared-lock mutation without its lock"
	}
	return newKeyAbort(pessimisticLockNotFound, p.template.startTS, string(m.Key), ", reason: "+reason)
}

func (p *prewriter) checksConstraints(m mutation) bool {
	if p.isPessimistic() {
		return m.action == doConstraintCheck || (m.action == skipPessimisticCheck && p.isRetry)
	}
	return !p.skipsConstraintCheck
}

// checkRecords replaces a lost pessimistic lock if that is safe, and runs the
// constraint check and the assertion where they apply.
func (p *prewriter) checkRecords(m mutation, records history, hasOwnLock, isRepeatedFlush bool) *failure {
	isAmended := !hasOwnLock && m.action == doPessimisticCheck
	if isAmended && len(records) > 0 && records[0].commitTS >= p.template.startTS {
		return p.newLockNotFound(m, "LockMissingAmendFail")
	}
	checksConstraints := p.checksConstraints(m)
	remaining, constraintErr := p.checkConstraints(m, records)
	if checksConstraints && constraintErr != nil {
		return constraintErr
	}
	if checksConstraints {
		records = remaining
	}
	hasLoadedRecord := checksConstraints || isAmended
	if isRepeatedFlush || p.assertionLevel == kvrpcpb.AssertionLevel_Off ||
		(p.assertionLevel != kvrpcpb.AssertionLevel_Strict && !hasLoadedRecord) {
		return nil
	}
	// A Del is reported only if it is the record that was already loaded.
	existing, exists := records.findValue()
	if hasLoadedRecord && len(records) > 0 && records[0].kind == kvrpcpb.Op_Del {
		existing = records[0]
	}
	if m.Assertion == kvrpcpb.Assertion_None || (m.Assertion == kvrpcpb.Assertion_Exist) == exists {
		return nil
	}
	if constraintErr != nil {
		return constraintErr
	}
	return &failure{keyError: &kvrpcpb.KeyError{AssertionFailed: &kvrpcpb.AssertionFailed{
		StartTs: p.template.startTS, Key: m.Key, Assertion: m.Assertion,
		ExistingStartTs: existing.startTS, ExistingCommitTs: existing.commitTS,
	}}}
}

// checkConstraints returns the records from the one that it stopped at.
func (p *prewriter) checkConstraints(m mutation, records history) (history, *failure) {
	key, startTS := string(m.Key), p.template.startTS
	for ; len(records) > 0; records = records[1:] {
		newest := records[0]
		isNewer := newest.commitTS > startTS
		switch {
		case newest.rollsBack(startTS):
			return nil, newConflict(kvrpcpb.WriteConflict_SelfRolledBack, startTS, key, p.template.primary, newest)
		case isNewer && !p.isPessimistic():
			return nil, newConflict(kvrpcpb.WriteConflict_Optimistic, startTS, key, p.template.primary, newest)
		case isNewer && m.action == doConstraintCheck:
			return nil, newConflict(kvrpcpb.WriteConflict_LazyUniquenessCheck, startTS, key, p.template.primary, newest)
		case p.isPessimistic() && newest.commitTS > p.template.forUpdateTS:
			if newest.kind == kvrpcpb.Op_Rollback {
				continue
			}
			return nil, p.newLockNotFound(m, "NonLockKeyConflict")
		}
		break
	}
	if _, exists := records.findValue(); exists && m.requiresAbsence() {
		return nil, newAlreadyExist(key)
	}
	return records, nil
}

func (p *prewriter) buildLock(m mutation, locks lockSet) (l lock, hadPessimisticLock bool) {
	l = p.template
	switch m.Op {
	case kvrpcpb.Op_Put, kvrpcpb.Op_Insert:
		l.kind, l.value = kvrpcpb.Op_Put, string(m.Value)
	case kvrpcpb.Op_Del:
		l.kind = kvrpcpb.Op_Del
	default:
		l.kind = kvrpcpb.Op_Lock
	}
	own, hasOwn := locks.findMember(l.startTS)
	if hadPessimisticLock = hasOwn && own.isPessimistic(); hadPessimisticLock {
		l.ttl, l.minCommitTS, l.forUpdateTS = max(l.ttl, own.ttl), max(l.minCommitTS, own.minCommitTS), max(l.forUpdateTS, own.forUpdateTS)
	} else if hasOwn && own.ttl > l.ttl && l.primary == string(m.Key) {
		p.result.UnsafeReason = "a flush lowers the TTL of its primary lock"
		l.ttl = own.ttl
	}
	if l.kind == kvrpcpb.Op_Lock {
		// A prewrite that reads no record keeps the pointer of its previous lock, if any.
		if l.lastChange = own.lastChange; p.checksConstraints(m) || (!hasOwn && m.action == doPessimisticCheck) {
			l.lastChange = p.keys[string(m.Key)].records.computeLastChange()
		}
	}
	return l, hadPessimisticLock
}

func (p *prewriter) writeLock(m mutation, locks lockSet) (minCommitTS uint64, isTooLate bool, err *failure) {
	key := string(m.Key)
	l, hadPessimisticLock := p.buildLock(m, locks)
	p.putLongValue(key, l, false)
	if p.computesCommitTS() {
		if p.guardedKeys[key] {
			p.result.UnsafeReason = "an async-commit or 1PC prewrite repeats a key, and waits forever for its own in-memory lock"
		}
		p.guardedKeys[key] = true
		minCommitTS = max(l.minCommitTS, max(p.maxTimestamps[p.call.StoreID], l.startTS, p.template.forUpdateTS)+1)
		if raise := p.call.Variation.RaiseMinCommitTS; raise != nil {
			p.raisedTS = max(p.raisedTS, raise(key))
			minCommitTS = max(minCommitTS, p.raisedTS)
		}
		if isTooLate = p.maxCommitTS != 0 && minCommitTS > p.maxCommitTS; isTooLate {
			minCommitTS = 0
		} else {
			l.minCommitTS, l.usesAsyncCommit = minCommitTS, p.usesAsyncCommit
		}
	}
	if l.usesAsyncCommit && key == l.primary {
		l.secondaries = p.secondaries
	}
	switch {
	case locks.isShared && l.generation > 0:
		return 0, false, newOtherAbort(mvccLayer, "shared lock prewrite does not support non-zero generation, generation: %d", l.generation)
	case locks.isShared && minCommitTS != 0 && p.usesOnePhase:
		return 0, false, newOtherAbort(mvccLayer, "shared lock prewrite is incompatible with one-phase commit")
	case locks.isShared && minCommitTS != 0:
		return 0, false, newOtherAbort(mvccLayer, "shared lock prewrite cannot use async-commit, falling back to 2PC")
	case locks.isShared:
		p.putLocks(key, locks.replaceMember(l))
	case p.usesOnePhase && !isTooLate:
		p.onePhaseLocks = append(p.onePhaseLocks, onePhaseLock{key, l, hadPessimisticLock})
	default:
		p.putPrewriteLock(key, l, m.action != doPessimisticCheck || locks.isEmpty())
	}
	return minCommitTS, isTooLate, nil
}
