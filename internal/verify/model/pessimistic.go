package model

import (
	"cmp"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func isForced(request *kvrpcpb.PessimisticLockRequest) bool {
	return request.WakeUpMode == kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock
}

func isSharedOp(m *kvrpcpb.Mutation) bool { return m.Op == kvrpcpb.Op_SharedPessimisticLock }

func (e *execution) pessimisticLock(request *kvrpcpb.PessimisticLockRequest, response *kvrpcpb.PessimisticLockResponse) *failure {
	for _, m := range request.Mutations {
		if m.Op != kvrpcpb.Op_PessimisticLock && !isSharedOp(m) {
			return newPanic("a mutation's op does not fit the command")
		}
	}
	if err := e.beginLocking(request.Mutations); err != nil {
		return err
	}
	if isForced(request) && len(request.Mutations) > 1 {
		return newOtherAbort(txnLayer, "multiple keys in a single request with allowed_lock_with_conflict set is not allowed")
	}
	for _, m := range request.Mutations {
		result, err := e.lockKey(request, m)
		switch {
		case err != nil && err.keyError.GetLocked() != nil:
			e.batch = batch{}
			return e.handleBlockedKey(request, m, response)
		case err != nil:
			return err
		case isForced(request):
			response.Results = append(response.Results, result)
		case request.ReturnValues:
			response.Values, response.NotFounds = append(response.Values, result.Value), append(response.NotFounds, !result.Existence)
		case request.CheckExistence:
			response.NotFounds = append(response.NotFounds, !result.Existence)
		}
	}
	e.keepLocksInMemory(request)
	return e.apply()
}

func (e *execution) handleBlockedKey(request *kvrpcpb.PessimisticLockRequest, m *kvrpcpb.Mutation, response *kvrpcpb.PessimisticLockResponse) *failure {
	key := string(m.Key)
	locks := e.keys[key].locks
	if locks.isShared && !locks.isShrinkOnly {
		// The first exclusive request closes the set to newcomers and does not wait.
		locks.isShrinkOnly = true
		e.putLocks(key, locks)
		return cmp.Or(e.apply(), newLocked(locks.toInfo(key)))
	}
	w := waiter{id: e.call.WaiterID, storeID: e.call.StoreID, request: request, mutation: m, holder: locks.toInfo(key)}
	err := newLocked(w.holder)
	if request.WaitTimeout >= 0 {
		if deadlock := e.addEdge(&w); deadlock != nil {
			err = deadlock
		} else if w.id != 0 {
			e.enqueueWaiter(w)
			return nil
		}
	}
	*response = *w.newFailedResponse(err)
	return nil
}

// lockKey returns the key's result in the shape of WakeUpModeForceLock.
func (e *execution) lockKey(request *kvrpcpb.PessimisticLockRequest, m *kvrpcpb.Mutation) (*kvrpcpb.PessimisticLockKeyResult, *failure) {
	if request.LockOnlyIfExists && !request.ReturnValues {
		return nil, newKeyAbort("LockIfExistsFailed", request.StartVersion, string(m.Key), "")
	}
	if m.Assertion == kvrpcpb.Assertion_NotExist || request.ReturnValues || request.CheckExistence {
		if err := e.updateMaxTS(request.ForUpdateTs, false); err != nil {
			return nil, err
		}
	}
	key := string(m.Key)
	state, err := e.load(key)
	if err != nil {
		return nil, err
	}
	requested := lock{
		kind: kvrpcpb.Op_PessimisticLock, primary: string(request.PrimaryLock), startTS: request.StartVersion,
		forUpdateTS: request.ForUpdateTs, minCommitTS: request.MinCommitTs, ttl: request.LockTtl,
	}
	own, hasOwn := state.locks.findMember(requested.startTS)
	canJoin := state.locks.isShared && !state.locks.isShrinkOnly
	switch {
	case !state.locks.isEmpty() && (state.locks.isShared != isSharedOp(m) || (!hasOwn && !canJoin)):
		return nil, newLocked(state.locks.toInfo(key))
	case !hasOwn:
		return e.acquireLock(request, m, requested)
	case !state.locks.isShared && !own.isPessimistic():
		return nil, newKeyAbort("LockTypeNotMatch", own.startTS, key, ", pessimistic: false")
	}
	if err := e.renewLock(request, m, requested, own); err != nil {
		return nil, err
	}
	if state.locks.isShared {
		// A member that locks again is always told that the key does not exist.
		return &kvrpcpb.PessimisticLockKeyResult{}, nil
	}
	return e.readUnderOwnLock(request, m, own)
}

// renewLock handles a request for a key on which its transaction has the lock own.
func (e *execution) renewLock(request *kvrpcpb.PessimisticLockRequest, m *kvrpcpb.Mutation, requested, own lock) *failure {
	key := string(m.Key)
	state := e.keys[key]
	if own.conflict == unconfirmedConflict {
		switch {
		case requested.forUpdateTS >= own.forUpdateTS:
			own.conflict = confirmedConflict
			// TiKV writes nothing for an equal for_update_ts, so this is no part of its Raft entry.
			state.locks = state.locks.replaceMember(own)
			e.setPending(key, state)
		case !isForced(request) && len(state.records) > 0 && state.records[0].commitTS > requested.forUpdateTS:
			e.result.UnsafeReason = "a lock request misses a conflict beneath the lock of a delayed request"
			return newRetryConflict(request, m, state.records[0])
		}
	}
	if requested.forUpdateTS > own.forUpdateTS {
		requested.conflict, requested.lastChange = own.conflict, own.lastChange
		e.putLocks(key, state.locks.replaceMember(requested))
	}
	return nil
}

func (e *execution) readUnderOwnLock(request *kvrpcpb.PessimisticLockRequest, m *kvrpcpb.Mutation, own lock) (*kvrpcpb.PessimisticLockKeyResult, *failure) {
	readTS, conflictTS := request.ForUpdateTs, uint64(0)
	if isForced(request) && readTS < own.forUpdateTS {
		readTS, conflictTS = own.forUpdateTS, own.forUpdateTS
	}
	put, exists := e.keys[string(m.Key)].records.sliceAt(readTS).findValue()
	if exists && m.Assertion == kvrpcpb.Assertion_NotExist {
		if newest, _ := e.keys[string(m.Key)].records.findChange(); put.hasOverlappedRollback && newest != put {
			e.result.UnsafeReason = "a repeated lock request reads an older Put, which TiKV takes for absent if it has a GC fence"
		}
		if put.commitTS > request.ForUpdateTs {
			return nil, newRetryConflict(request, m, put)
		}
		return nil, newAlreadyExist(string(m.Key))
	}
	return newLockResult(request, put, exists, conflictTS), nil
}

func (e *execution) acquireLock(request *kvrpcpb.PessimisticLockRequest, m *kvrpcpb.Mutation, l lock) (*kvrpcpb.PessimisticLockKeyResult, *failure) {
	key := string(m.Key)
	state := e.keys[key]
	var conflict *failure
	conflictTS := uint64(0)
	if len(state.records) > 0 && state.records[0].commitTS > l.forUpdateTS {
		conflict, conflictTS = newRetryConflict(request, m, state.records[0]), state.records[0].commitTS
		l.forUpdateTS, l.conflict = conflictTS, unconfirmedConflict
	}
	atStart := state.records.sliceAt(l.startTS)
	put, exists := state.records.findValue()
	violatesAssertion := exists && m.Assertion == kvrpcpb.Assertion_NotExist
	skipsLock := request.LockOnlyIfExists && !exists && !isSharedOp(m)
	switch {
	case conflict != nil && !isForced(request):
		return nil, conflict
	case len(atStart) > 0 && atStart[0].rollsBack(l.startTS):
		return nil, newKeyAbort("PessimisticLockRolledBack", l.startTS, key, "")
	case conflict != nil && (violatesAssertion || skipsLock):
		return nil, conflict
	case violatesAssertion:
		return nil, newAlreadyExist(key)
	case !skipsLock:
		state.locks.isShared, l.lastChange = isSharedOp(m), state.records.computeLastChange()
		if state.locks.isEmpty() {
			e.putNewLocks(key, state.locks.replaceMember(l))
		} else {
			e.putLocks(key, state.locks.replaceMember(l))
		}
	}
	return newLockResult(request, put, exists, conflictTS), nil
}

func newRetryConflict(request *kvrpcpb.PessimisticLockRequest, m *kvrpcpb.Mutation, other record) *failure {
	return newConflict(kvrpcpb.WriteConflict_PessimisticRetry, request.StartVersion, string(m.Key), string(request.PrimaryLock), other)
}

// newLockResult reports the value of a forced lock even if nobody asked for it.
func newLockResult(request *kvrpcpb.PessimisticLockRequest, put record, exists bool, conflictTS uint64) *kvrpcpb.PessimisticLockKeyResult {
	result := &kvrpcpb.PessimisticLockKeyResult{LockedWithConflictTs: conflictTS}
	if conflictTS != 0 {
		result.Type = kvrpcpb.PessimisticLockKeyResultType_LockResultLockedWithConflict
	}
	if conflictTS != 0 || request.ReturnValues {
		result.Value, result.Existence = []byte(put.value), exists
	} else if request.CheckExistence {
		result.Existence = exists
	}
	return result
}

func (e *execution) pessimisticRollback(request *kvrpcpb.PessimisticRollbackRequest, _ *kvrpcpb.PessimisticRollbackResponse) *failure {
	if err := e.checkRegion(access{}); err != nil {
		return err
	}
	if len(request.Keys) > 0 {
		return e.rollBackPessimisticKeys(request, toStrings(request.Keys))
	}
	// TiKV writes one Raft entry for each maxStepLockCount matching keys, and keeps the entries before a refused one.
	keys := slices.DeleteFunc(slices.Clone(e.listRegionKeys("", "")), func(key string) bool { return !matchesRollback(e.keys[key].locks, request) })
	for stepKeys := range slices.Chunk(keys, maxStepLockCount) {
		if err := e.rollBackPessimisticKeys(request, stepKeys); err != nil {
			return err
		}
	}
	return nil
}

func matchesRollback(locks lockSet, request *kvrpcpb.PessimisticRollbackRequest) bool {
	own, hasOwn := locks.findMember(request.StartVersion)
	return hasOwn && own.isPessimistic() && own.forUpdateTS <= request.ForUpdateTs
}

func (e *execution) rollBackPessimisticKeys(request *kvrpcpb.PessimisticRollbackRequest, keys []string) *failure {
	for _, key := range keys {
		state, err := e.load(key)
		if err != nil {
			return err
		}
		if matchesRollback(state.locks, request) {
			e.unlock(key, state.locks, request.StartVersion, 0)
		}
	}
	return e.apply()
}
