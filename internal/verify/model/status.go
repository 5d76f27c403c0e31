package model

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// beginStatusCheck raises max_ts to ts, so that no later commit timestamp can
// collide with a rollback that the check writes, and loads the key.
func (e *execution) beginStatusCheck(key string, ts uint64) (keyState, *failure) {
	if err := e.checkRegion(access{}); err != nil {
		return keyState{}, err
	}
	if err := e.updateMaxTS(ts, true); err != nil {
		return keyState{}, err
	}
	return e.load(key)
}

func (e *execution) checkTxnStatus(request *kvrpcpb.CheckTxnStatusRequest, response *kvrpcpb.CheckTxnStatusResponse) *failure {
	key, highestTS := string(request.PrimaryKey), request.LockTs
	for _, ts := range []uint64{request.CurrentTs, request.CallerStartTs} {
		if ts != MaxTimestamp {
			highestTS = max(highestTS, ts)
		}
	}
	state, err := e.beginStatusCheck(key, highestTS)
	if err != nil {
		return err
	}
	own, hasOwn := state.locks.findMember(request.LockTs)
	isMisdirected := hasOwn && request.VerifyIsPrimary && own.primary != key
	switch {
	case state.locks.isShared && !hasOwn:
		e.result.UnsafeReason = "the shared lock of another transaction hides the state of a primary key"
		err = e.checkMissingLock(request, state.locks, response)
	case state.locks.isShared, isMisdirected && (!own.isPessimistic() || request.ResolvingPessimisticLock):
		err = newPrimaryMismatch(state.locks.toInfo(key))
	case isMisdirected:
		// The lock is a stale request's, from before the primary key changed.
		err = e.checkMissingLock(request, lockSet{}, response)
		e.unlock(key, state.locks, own.startTS, 0)
	case hasOwn:
		err = e.checkOwnLock(request, own, response)
	default:
		err = e.checkMissingLock(request, state.locks, response)
	}
	if err != nil {
		return err
	}
	if response.CommitVersion != 0 {
		e.cacheStatus(request.LockTs, true)
	}
	return e.apply()
}

func (e *execution) checkMissingLock(request *kvrpcpb.CheckTxnStatusRequest, locks lockSet, response *kvrpcpb.CheckTxnStatusResponse) *failure {
	key := string(request.PrimaryKey)
	found := e.keys[key].records.findOutcome(request.LockTs)
	switch {
	case found.isDecided:
		response.CommitVersion = found.commitTS
	case !request.RollbackIfNotExist:
		return newTxnNotFound(request.LockTs, key)
	case request.ResolvingPessimisticLock:
		response.Action = kvrpcpb.Action_LockNotExistDoNothing
	default:
		response.Action = kvrpcpb.Action_LockNotExistRollback
		e.protectMissingLock(key, locks, request.LockTs, found)
	}
	return nil
}

func (e *execution) checkOwnLock(request *kvrpcpb.CheckTxnStatusRequest, own lock, response *kvrpcpb.CheckTxnStatusResponse) *failure {
	key, callerTS := string(request.PrimaryKey), request.CallerStartTs
	found := e.keys[key].records.findOutcome(own.startTS)
	if own.conflict == confirmedConflict && found.isDecided {
		e.result.UnsafeReason = "a transaction has locked a key above its own record, which TiKV takes for a delayed request"
	}
	switch {
	case own.usesAsyncCommit && !request.ForceSyncCommit:
		// Only the secondary locks can decide an async commit.
	case own.conflict == unconfirmedConflict && found.isDecided:
		// A stale request forced this lock after the transaction had ended.
		response.CommitVersion = found.commitTS
		e.unlock(key, lockSet{}, own.startTS, 0)
		return nil
	case own.isExpired(request.CurrentTs) && own.isPessimistic() && request.ResolvingPessimisticLock:
		response.Action = kvrpcpb.Action_TTLExpirePessimisticRollback
		e.unlock(key, lockSet{}, own.startTS, 0)
		return nil
	case own.isExpired(request.CurrentTs):
		response.Action = kvrpcpb.Action_TTLExpireRollback
		return e.rollBackLock(key, lockSet{}, own, true)
	default:
		if own.minCommitTS != 0 && own.minCommitTS <= callerTS && callerTS != MaxTimestamp {
			own.minCommitTS = max(callerTS+1, request.CurrentTs)
			e.putLocks(key, newExclusiveSet(own))
		}
		if callerTS == MaxTimestamp || (callerTS != 0 && callerTS < own.minCommitTS) {
			response.Action = kvrpcpb.Action_MinCommitTSPushed
		}
	}
	// The reply names the lock's primary as its key, whichever key was asked for.
	response.LockTtl, response.LockInfo = own.ttl, own.toInfo(own.primary)
	return nil
}

// checkListedLocks is TiKV's CheckSecondaryLocks.
func (e *execution) checkListedLocks(request *kvrpcpb.CheckSecondaryLocksRequest, response *kvrpcpb.CheckSecondaryLocksResponse) *failure {
	if err := e.beginWrite(len(request.Keys)); err != nil {
		return err
	}
	if err := e.updateMaxTS(request.StartVersion, true); err != nil {
		return err
	}
	for _, key := range toStrings(request.Keys) {
		state, err := e.load(key)
		if err != nil {
			return err
		}
		l, isLocked := state.locks.getExclusive()
		if !isLocked || l.startTS != request.StartVersion || l.isPessimistic() {
			response.Locks = nil
			return e.decideSecondary(key, request.StartVersion, response)
		}
		response.Locks = append(response.Locks, l.toInfo(key))
	}
	return nil
}

// decideSecondary settles a transaction by a key that it has not prewritten.
func (e *execution) decideSecondary(key string, startTS uint64, response *kvrpcpb.CheckSecondaryLocksResponse) *failure {
	state := e.keys[key]
	found := state.records.findOutcome(startTS)
	if l, isLocked := state.locks.getExclusive(); isLocked && l.startTS == startTS {
		if found.isDecided && l.conflict != unconfirmedConflict {
			return newPanic("a pessimistic lock without a conflict lies beside its own record")
		}
		e.unlock(key, state.locks, startTS, 0)
	} else if !found.isDecided {
		e.markRollbackOnLock(key, state.locks, startTS)
	}
	if !found.isDecided {
		e.putRollback(key, startTS, true, found)
		e.collapseRollback(key, startTS)
	}
	if response.CommitTs = found.commitTS; found.commitTS != 0 {
		e.cacheStatus(startTS, true)
	}
	return e.apply()
}

func (e *execution) txnHeartBeat(request *kvrpcpb.TxnHeartBeatRequest, response *kvrpcpb.TxnHeartBeatResponse) *failure {
	if err := e.checkRegion(access{}); err != nil {
		return err
	}
	key := string(request.PrimaryLock)
	state, err := e.load(key)
	if err != nil {
		return err
	}
	own, hasOwn := state.locks.findMember(request.StartVersion)
	if !hasOwn {
		return newTxnNotFound(request.StartVersion, key)
	} else if state.locks.isShared {
		return newPrimaryMismatch(state.locks.toInfo(key))
	}
	own.ttl = max(own.ttl, request.AdviseLockTtl)
	if own.generation > 0 {
		own.minCommitTS = max(own.minCommitTS, request.MinCommitTs)
	}
	response.LockTtl = own.ttl
	if !own.equal(state.locks.members[0]) {
		e.putLocks(key, newExclusiveSet(own))
	}
	return e.apply()
}
