package txn

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// Blocker is the lock that stops a pessimistic lock request.
type Blocker struct {
	Mutation *kvrpcpb.Mutation
	Lock     *kvrpcpb.LockInfo
}

// lockAttempt is the state of a pessimistic lock request on one key.
type lockAttempt struct {
	*Batch
	request  *kvrpcpb.PessimisticLockRequest
	key      []byte
	isFair   bool
	isShared bool
	// mustNotExist is the NotExist assertion. The Exist assertion has no effect.
	mustNotExist bool
}

// lockResult describes a locked key.
type lockResult struct {
	exists bool
	value  []byte
	// conflictTS is the for_update_ts that a fair request got in place of its own.
	conflictTS uint64
}

// IsFair reports whether request takes a lock despite a newer record.
func IsFair(request *kvrpcpb.PessimisticLockRequest) bool {
	return request.WakeUpMode == kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock
}

// ValidateLockMutations refuses the mutations that PessimisticLock cannot run.
func ValidateLockMutations(mutations []*kvrpcpb.Mutation) error {
	for index, mutation := range mutations {
		if op := mutation.GetOp(); op != kvrpcpb.Op_PessimisticLock && op != kvrpcpb.Op_SharedPessimisticLock {
			return NewInvalidRequestError("mutation %d has op %s, which is not a pessimistic lock", index, op)
		}
	}
	return nil
}

// PessimisticLock locks all keys of the request or none. It returns a response,
// or the first blocked key if the request may wait for it.
func PessimisticLock(b *Batch, request *kvrpcpb.PessimisticLockRequest) (*kvrpcpb.PessimisticLockResponse, *Blocker, error) {
	isFair := IsFair(request)
	if isFair && len(request.Mutations) > 1 {
		return nil, nil, newLocatedError("commands/acquire_pessimistic_lock.rs:85",
			"multiple keys in a single request with allowed_lock_with_conflict set is not allowed")
	}
	response := &kvrpcpb.PessimisticLockResponse{}
	for _, mutation := range request.Mutations {
		attempt := newLockAttempt(b, request, mutation)
		result, blocking, err := attempt.run()
		switch {
		case err != nil:
			return nil, nil, err
		case blocking != nil:
			b.discardWrites()
			return attempt.reportBlocked(mutation, blocking)
		case isFair:
			response.Results = append(response.Results, attempt.buildKeyResult(result))
		case request.ReturnValues:
			response.Values = append(response.Values, result.value)
			fallthrough
		case request.CheckExistence:
			response.NotFounds = append(response.NotFounds, !result.exists)
		}
	}
	return response, nil, nil
}

// ResumePessimisticLock runs a fair request again after a wake-up. It returns
// the key's result, or the exclusive lock to keep waiting for.
func ResumePessimisticLock(b *Batch, request *kvrpcpb.PessimisticLockRequest) (*kvrpcpb.PessimisticLockKeyResult, *Blocker, error) {
	mutation := request.Mutations[0]
	attempt := newLockAttempt(b, request, mutation)
	// TiKV resumes every request as an exclusive one.
	attempt.isShared = false
	result, blocking, err := attempt.run()
	switch {
	case err != nil:
		return nil, nil, err
	case isShared(blocking):
		return nil, nil, NewLockedError(BuildLockInfo(mutation.Key, blocking))
	case blocking != nil:
		return nil, &Blocker{Mutation: mutation, Lock: BuildLockInfo(mutation.Key, blocking)}, nil
	}
	return attempt.buildKeyResult(result), nil, nil
}

func newLockAttempt(b *Batch, request *kvrpcpb.PessimisticLockRequest, mutation *kvrpcpb.Mutation) lockAttempt {
	return lockAttempt{
		Batch: b, request: request, key: mutation.Key, isFair: IsFair(request),
		isShared:     mutation.Op == kvrpcpb.Op_SharedPessimisticLock,
		mustNotExist: mutation.Assertion == kvrpcpb.Assertion_NotExist,
	}
}

// reportBlocked closes an open shared set to new members, so that the exclusive
// request cannot starve, and fails at once in that case.
func (a *lockAttempt) reportBlocked(mutation *kvrpcpb.Mutation, lock *mvcc.Lock) (*kvrpcpb.PessimisticLockResponse, *Blocker, error) {
	info := BuildLockInfo(a.key, lock)
	if isShared(lock) && !lock.IsShrinkOnly {
		closed := *lock
		closed.IsShrinkOnly = true
		a.updateLock(a.key, &closed)
		return &kvrpcpb.PessimisticLockResponse{Errors: []*kvrpcpb.KeyError{{Locked: info}}}, nil, nil
	}
	return nil, &Blocker{Mutation: mutation, Lock: info}, nil
}

func (a *lockAttempt) buildKeyResult(result lockResult) *kvrpcpb.PessimisticLockKeyResult {
	wire := &kvrpcpb.PessimisticLockKeyResult{Value: result.value, Existence: result.exists, LockedWithConflictTs: result.conflictTS}
	if result.conflictTS != 0 {
		wire.Type = kvrpcpb.PessimisticLockKeyResultType_LockResultLockedWithConflict
	}
	return wire
}

// readsVersion reports whether the answer depends on the key's version at for_update_ts.
func (a *lockAttempt) readsVersion() bool {
	return a.mustNotExist || a.request.ReturnValues || a.request.CheckExistence
}

// run returns the result, or the lock that blocks the key.
func (a *lockAttempt) run() (result lockResult, blocking *mvcc.Lock, err error) {
	request := a.request
	if request.LockOnlyIfExists && !request.ReturnValues {
		return result, nil, newKeyAbortError("LockIfExistsFailed", a.key, request.StartVersion, "")
	}
	if a.readsVersion() {
		// The request reads at for_update_ts, so no commit may fall below it later.
		a.raiseMaxTS(request.ForUpdateTs)
	}
	lock := a.getLock(a.key)
	own := findOwnLock(lock, request.StartVersion)
	switch {
	case lock == nil:
		result, err = a.acquire(nil)
	case a.isShared != isShared(lock):
		return result, lock, nil
	case a.conflictsUnderOwnLock(own):
		err = a.newConflictError(a.seekRecord(a.key, mvcc.MaxTimestamp))
	case own != nil && a.isShared:
		// TiKV reads nothing for a member, which is told that the key is absent.
		if renewed := a.renewLock(own); renewed != nil {
			a.updateLock(a.key, a.setMember(lock, renewed))
		}
	case own != nil:
		result, err = a.reacquire(own)
	case a.isShared && !lock.IsShrinkOnly:
		result, err = a.acquire(lock)
	default:
		return result, lock, nil
	}
	return result, nil, err
}

// acquire locks a key that is free or has the open shared set.
func (a *lockAttempt) acquire(set *mvcc.Lock) (lockResult, error) {
	request := a.request
	if request.ReturnValues {
		a.prefetch(mvcc.PrefetchValues)
	}
	var result lockResult
	newest := a.seekRecord(a.key, mvcc.MaxTimestamp)
	if newest != nil && newest.CommitTS > request.ForUpdateTs {
		if !a.isFair {
			return result, a.newConflictError(newest)
		}
		result.conflictTS = newest.CommitTS
	}
	if newest != nil && newest.CommitTS >= request.StartVersion && a.hasRollback(a.key, request.StartVersion) {
		return result, newKeyAbortError("PessimisticLockRolledBack", a.key, request.StartVersion, "")
	}
	if a.isBelowSafePoint(request.StartVersion) {
		// A prewrite takes its pessimistic lock as proof that the transaction has not ended.
		return result, newBelowSafePointError(a.key, request.StartVersion)
	}
	version := a.readVersion(mvcc.MaxTimestamp, &result)
	violatesAssertion := a.mustNotExist && version != nil
	isSkipped := request.LockOnlyIfExists && version == nil && !a.isShared
	switch {
	case (violatesAssertion || isSkipped) && result.conflictTS != 0:
		// The statement must run again before it may see the newer state.
		return result, a.newConflictError(newest)
	case violatesAssertion:
		return result, newAlreadyExistError(a.key)
	case isSkipped:
		return result, nil
	}
	lock := a.buildLock(max(request.ForUpdateTs, result.conflictTS), result.conflictTS != 0, a.findLastChange(a.key))
	if a.isShared {
		lock = a.setMember(set, lock)
	}
	a.locks = append(a.locks, LockChange{Key: a.key, Lock: lock, IsAcquisition: set == nil})
	return result, nil
}

// reacquire handles a key on which the transaction has an exclusive lock.
func (a *lockAttempt) reacquire(own *mvcc.Lock) (lockResult, error) {
	request := a.request
	var result lockResult
	if own.Type != mvcc.LockPessimistic {
		return result, newLockTypeNotMatchError(a.key, request.StartVersion, false)
	}
	if a.isFair && request.ForUpdateTs < own.ForUpdateTS {
		result.conflictTS = own.ForUpdateTS
	} else if request.ForUpdateTs < own.ForUpdateTS && a.readsVersion() {
		// The request's retry has overtaken it, so the versions at its for_update_ts can be old ones.
		a.prefetchVersions(request.ForUpdateTs)
	}
	version := a.readVersion(max(request.ForUpdateTs, result.conflictTS), &result)
	if a.mustNotExist && version != nil {
		if version.CommitTS > request.ForUpdateTs {
			return result, a.newConflictError(version)
		}
		return result, newAlreadyExistError(a.key)
	}
	if renewed := a.renewLock(own); renewed != nil {
		a.updateLock(a.key, renewed)
	}
	return result, nil
}

// conflictsUnderOwnLock reports whether a normal request meets a record above its for_update_ts that a
// fair request passed when it took own, which may be nil. A normal response cannot report that conflict
// together with a success.
func (a *lockAttempt) conflictsUnderOwnLock(own *mvcc.Lock) bool {
	if own == nil || !own.IsLockedWithConflict || a.isFair || a.request.ForUpdateTs >= own.ForUpdateTS {
		return false
	}
	newest := a.seekRecord(a.key, mvcc.MaxTimestamp)
	return newest != nil && newest.CommitTS > a.request.ForUpdateTs
}

// renewLock returns the replacement of own, or nil if it stays. A request at or above the lock's
// for_update_ts sees the record that the lock conflicted with, so it clears IsLockedWithConflict.
// A request that was delayed past that record's commit is below it. See journal/delayed-lock-requests.md.
func (a *lockAttempt) renewLock(own *mvcc.Lock) *mvcc.Lock {
	switch forUpdateTS := a.request.ForUpdateTs; {
	case forUpdateTS > own.ForUpdateTS:
		return a.buildLock(forUpdateTS, false, own.LastChange)
	case forUpdateTS == own.ForUpdateTS && own.IsLockedWithConflict:
		confirmed := *own
		confirmed.IsLockedWithConflict = false
		return &confirmed
	}
	return nil
}

// readVersion fills in what the request asked for, and the value in any case
// after a conflict. It returns the Put visible at ts if the request depends on it.
func (a *lockAttempt) readVersion(ts uint64, result *lockResult) *mvcc.Record {
	needsValue := a.request.ReturnValues || result.conflictTS != 0
	needsExistence := needsValue || a.request.CheckExistence
	if !needsExistence && !a.mustNotExist {
		return nil
	}
	version := a.getLiveVersion(a.key, ts)
	result.exists = needsExistence && version != nil
	if needsValue && version != nil {
		result.value = a.loadReplyValue(a.key, version.Value)
	}
	return version
}

func (a *lockAttempt) buildLock(forUpdateTS uint64, isLockedWithConflict bool, lastChange mvcc.LastChange) *mvcc.Lock {
	return &mvcc.Lock{
		Type: mvcc.LockPessimistic, Primary: a.request.PrimaryLock, StartTS: a.request.StartVersion,
		TTL: a.request.LockTtl, ForUpdateTS: forUpdateTS, MinCommitTS: a.request.MinCommitTs,
		IsLockedWithConflict: isLockedWithConflict, LastChange: lastChange,
	}
}

func (a *lockAttempt) newConflictError(record *mvcc.Record) error {
	return NewPessimisticRetryError(a.request, a.key, record.StartTS, record.CommitTS)
}

// NewPessimisticRetryError tells the client to repeat its statement at a newer
// for_update_ts, because of the transaction with the given timestamps.
func NewPessimisticRetryError(request *kvrpcpb.PessimisticLockRequest, key []byte, startTS, commitTS uint64) *KeyError {
	return NewConflictError(&kvrpcpb.WriteConflict{
		StartTs: request.StartVersion, ConflictTs: startTS, ConflictCommitTs: commitTS,
		Key: key, Primary: request.PrimaryLock, Reason: kvrpcpb.WriteConflict_PessimisticRetry,
	})
}
