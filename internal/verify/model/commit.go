package model

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func (e *execution) commit(request *kvrpcpb.CommitRequest, response *kvrpcpb.CommitResponse) *failure {
	if err := e.beginWrite(len(request.Keys)); err != nil {
		return err
	}
	if request.CommitVersion <= request.StartVersion {
		return newInvalidTxnTSO(request.StartVersion, request.CommitVersion)
	}
	response.CommitVersion = request.CommitVersion
	return e.finishKeys(request.Keys, request.StartVersion, request.CommitVersion)
}

func (e *execution) batchRollback(request *kvrpcpb.BatchRollbackRequest, _ *kvrpcpb.BatchRollbackResponse) *failure {
	if err := e.beginWrite(len(request.Keys)); err != nil {
		return err
	}
	return e.finishKeys(request.Keys, request.StartVersion, 0)
}

// finishKeys commits all keys, or rolls all back if commitTS is 0.
func (e *execution) finishKeys(keys [][]byte, startTS, commitTS uint64) *failure {
	for _, key := range keys {
		if err := e.finishKey(string(key), startTS, commitTS); err != nil {
			return err
		}
	}
	err := e.apply()
	if err == nil && commitTS != 0 {
		e.cacheStatus(startTS, true)
	}
	return err
}

// finishKey sees the locks that the same command has already removed, but not
// the records that it wrote, so a key that a commit repeats is not found.
func (e *execution) finishKey(key string, startTS, commitTS uint64) *failure {
	state, err := e.load(key)
	if err != nil {
		return err
	}
	if commitTS == 0 {
		return e.rollBackKey(key, startTS, false)
	}
	locks := e.getPending(key).locks
	own, hasOwn := locks.findMember(startTS)
	switch {
	case !hasOwn && state.records.findOutcome(startTS).commitTS == 0:
		return &failure{keyError: &kvrpcpb.KeyError{Retryable: formatOutcomeError("TxnLockNotFound", startTS, commitTS, key)}}
	case !hasOwn:
	case commitTS < own.minCommitTS:
		return &failure{keyError: &kvrpcpb.KeyError{CommitTsExpired: &kvrpcpb.CommitTsExpired{
			StartTs: startTS, AttemptedCommitTs: commitTS, Key: []byte(key), MinCommitTs: own.minCommitTS,
		}}}
	case own.isPessimistic():
		e.unlock(key, locks, startTS, 0)
	default:
		e.putCommit(key, own, commitTS)
		e.unlock(key, locks, startTS, commitTS)
	}
	return nil
}

func (e *execution) cleanup(request *kvrpcpb.CleanupRequest, response *kvrpcpb.CleanupResponse) *failure {
	key, startTS := string(request.Key), request.StartVersion
	state, err := e.beginStatusCheck(key, startTS)
	if err != nil {
		return err
	}
	own, hasOwn := state.locks.findMember(startTS)
	if hasOwn && request.CurrentTs != 0 && !own.isExpired(request.CurrentTs) {
		return newLocked(state.locks.toInfo(key))
	}
	if commitTS := state.records.findOutcome(startTS).commitTS; commitTS != 0 && !hasOwn {
		response.CommitVersion = commitTS
		return nil
	}
	if err := e.rollBackKey(key, startTS, true); err != nil {
		return err
	}
	return e.apply()
}

// rollBackKey protects the rollback of a missing lock if isProtective, and
// collapses the previous rollback otherwise.
func (e *execution) rollBackKey(key string, startTS uint64, isProtective bool) *failure {
	locks := e.getPending(key).locks
	if own, hasOwn := locks.findMember(startTS); hasOwn {
		return e.rollBackLock(key, locks, own, !isProtective)
	}
	found := e.keys[key].records.findOutcome(startTS)
	switch {
	case found.commitTS != 0:
		return &failure{keyError: &kvrpcpb.KeyError{Abort: formatOutcomeError("Committed", startTS, found.commitTS, key)}}
	case found.isDecided:
	case isProtective:
		e.protectMissingLock(key, locks, startTS, found)
	default:
		e.collapseRollback(key, startTS)
		e.putRollback(key, startTS, false, found)
	}
	return nil
}

func (e *execution) rollBackLock(key string, locks lockSet, own lock, collapses bool) *failure {
	found := e.keys[key].records.findOutcome(own.startTS)
	if found.commitTS != 0 {
		return newPanic("a lock is rolled back beside its own commit record")
	}
	if !found.isDecided {
		if locks.isShared && key == own.primary {
			return newPanic("a shared lock on its own primary key is rolled back")
		}
		e.putLongValue(key, own, true)
		e.putRollback(key, own.startTS, key == own.primary || own.generation > 0, found)
		if collapses {
			e.collapseRollback(key, own.startTS)
		}
	}
	e.unlock(key, locks, own.startTS, 0)
	return nil
}

// putRollback never replaces another transaction's commit at startTS.
func (e *execution) putRollback(key string, startTS uint64, isProtected bool, found outcome) {
	if found.overlapping == nil {
		e.putRecord(key, record{kind: kvrpcpb.Op_Rollback, startTS: startTS, commitTS: startTS, isProtected: isProtected})
	} else if isProtected {
		flagged := *found.overlapping
		flagged.hasOverlappedRollback = true
		e.putRecord(key, flagged)
	}
}

func (e *execution) collapseRollback(key string, startTS uint64) {
	older := e.keys[key].records.sliceAt(startTS)
	if len(older) > 0 && older[0].kind == kvrpcpb.Op_Rollback && !older[0].isProtected {
		e.deleteRecord(key, older[0].commitTS)
	}
}

// protectMissingLock writes the protected rollback of a transaction that has
// neither a lock nor a record on the key.
func (e *execution) protectMissingLock(key string, locks lockSet, startTS uint64, found outcome) {
	if found.overlapping == nil {
		e.markRollbackOnLock(key, locks, startTS)
	}
	e.putRollback(key, startTS, true, found)
}

// markRollbackOnLock tells another transaction's async-commit lock about a
// rollback that its commit record could replace.
func (e *execution) markRollbackOnLock(key string, locks lockSet, startTS uint64) {
	if l, isLocked := locks.getExclusive(); isLocked && l.usesAsyncCommit && l.minCommitTS <= startTS {
		l.rollbackTimestamps = append(slices.Clip(l.rollbackTimestamps), startTS)
		e.putLocks(key, newExclusiveSet(l))
	}
}
