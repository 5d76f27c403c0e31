package txn

import (
	"bytes"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// keyPrewrite is the prewrite of one mutation.
type keyPrewrite struct {
	*prewriter
	index    int
	mutation *kvrpcpb.Mutation
	key      []byte
	action   kvrpcpb.PrewriteRequest_PessimisticAction
	// lock is the key's lock and own is the transaction's part of it.
	lock, own *mvcc.Lock
}

// prewriteKey returns the key's computed minimum commit timestamp, or 0 if it has
// none. isTooLarge means that the timestamp would have exceeded max_commit_ts.
func (p *prewriter) prewriteKey(index int) (minCommitTS uint64, isTooLarge bool, err *KeyError) {
	k := keyPrewrite{prewriter: p, index: index, mutation: p.mutations[index], key: p.mutations[index].Key}
	isCheckOnly := k.mutation.Op == kvrpcpb.Op_CheckNotExists
	if p.isPessimistic() {
		if isCheckOnly {
			return 0, false, newInvalidMutationError("actions/prewrite.rs:390", "cannot handle checkNotExists in pessimistic prewrite")
		}
		k.action = p.request.PessimisticActions[index]
	}
	if k.mustNotExist() {
		// The check is a read at the start timestamp.
		p.raiseMaxTS(p.request.StartVersion)
	}
	k.lock = p.getLock(k.key)
	k.own = findOwnLock(k.lock, p.request.StartVersion)
	if err := k.checkLock(); err != nil {
		return 0, false, err
	}
	isPrewritten := k.own != nil && k.own.Type != mvcc.LockPessimistic
	if isPrewritten {
		if isDuplicate, err := k.checkPrewriteLock(); err != nil || isDuplicate {
			if k.own.UseAsyncCommit {
				minCommitTS = k.own.MinCommitTS
			}
			return minCommitTS, false, err
		}
	}
	if err := k.checkRecords(isPrewritten); err != nil || p.err != nil {
		return 0, false, err
	}
	if isCheckOnly {
		return max(p.request.MinCommitTs, p.request.StartVersion+1), false, nil
	}
	return k.writeLock()
}

func (k *keyPrewrite) mustNotExist() bool {
	return k.mutation.Op == kvrpcpb.Op_Insert || k.mutation.Op == kvrpcpb.Op_CheckNotExists
}

func (k *keyPrewrite) expectsPessimisticLock() bool {
	return k.action == kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK
}

func (k *keyPrewrite) newLockNotFoundError(reason string) *KeyError {
	return newPessimisticLockNotFoundError(k.key, k.request.StartVersion, reason)
}

// checkLock refuses a foreign lock and an own pessimistic lock that does not fit.
func (k *keyPrewrite) checkLock() *KeyError {
	if k.mutation.Op == kvrpcpb.Op_SharedLock || isShared(k.lock) {
		if err := k.checkSharedLock(); err != nil {
			return err
		}
	}
	switch {
	case k.lock == nil:
		return nil
	case k.own == nil && k.expectsPessimisticLock():
		return k.newLockNotFoundError(reasonLockTSMismatch)
	case k.own == nil:
		info := BuildLockInfo(k.key, k.lock)
		if k.isPessimistic() {
			// The client then resolves the lock at once, instead of waiting for it
			// outside deadlock detection.
			info.LockTtl = 0
		}
		return NewLockedError(info)
	case k.own.Type != mvcc.LockPessimistic:
		return nil
	case !k.isPessimistic():
		return newLockTypeNotMatchError(k.key, k.request.StartVersion, true)
	case k.isLockUnknownToClient():
		return k.newLockNotFoundError(reasonLockForUpdateTSMismatch)
	}
	return nil
}

// isLockUnknownToClient reports whether a delayed fair request may have taken the own pessimistic lock
// after a commit that the client has not seen. A client sends a constraint for each key that it locked
// fairly, so a key without one must not rest on a lock with a conflict, which TiKV accepts.
func (k *keyPrewrite) isLockUnknownToClient() bool {
	if expected, found := k.expectedForUpdateTS[uint32(k.index)]; found {
		return expected != k.own.ForUpdateTS
	}
	return k.own.IsLockedWithConflict && k.expectsPessimisticLock()
}

// checkSharedLock applies when the mutation or the key's lock is shared.
func (k *keyPrewrite) checkSharedLock() *KeyError {
	switch isSharedMutation := k.mutation.Op == kvrpcpb.Op_SharedLock; {
	case k.lock == nil && !k.expectsPessimisticLock():
		return nil
	case k.lock != nil && !isShared(k.lock), !isSharedMutation && k.own == nil:
		return NewLockedError(BuildLockInfo(k.key, k.lock))
	case !isSharedMutation:
		return newInvalidMutationError("actions/prewrite.rs:120", "use Op::SharedLock to prewrite on a shared lock")
	case k.own == nil:
		return k.newLockNotFoundError(reasonLockMissingAmendFail)
	}
	return nil
}

// checkPrewriteLock handles an own prewrite lock, which only a Flush of a newer
// generation replaces.
func (k *keyPrewrite) checkPrewriteLock() (isDuplicate bool, err *KeyError) {
	if k.generation > 0 && k.own.Generation >= k.generation {
		return true, nil
	}
	if k.own.Generation > 0 && k.own.Type == mvcc.LockPut && k.mustNotExist() {
		return false, newAlreadyExistError(k.key)
	}
	return k.generation == 0, nil
}

// skipsConstraintCheck reports whether the key is trusted to have no conflict.
func (k *keyPrewrite) skipsConstraintCheck() bool {
	switch {
	case !k.isPessimistic():
		return k.request.SkipConstraintCheck
	case k.expectsPessimisticLock():
		return true
	}
	return k.action != kvrpcpb.PrewriteRequest_DO_CONSTRAINT_CHECK && !k.isRetry
}

// checkRecords runs the conflict, existence and assertion checks.
func (k *keyPrewrite) checkRecords(isPrewritten bool) (err *KeyError) {
	var newest *mvcc.Record
	isLoaded := true
	switch {
	case k.lock == nil && k.expectsPessimisticLock():
		// The lost lock can be amended if nothing happened on the key meanwhile.
		newest = k.seekRecord(k.key, mvcc.MaxTimestamp)
		if newest != nil && newest.CommitTS >= k.request.StartVersion {
			return k.newLockNotFoundError(reasonLockMissingAmendFail)
		}
	case k.skipsConstraintCheck():
		isLoaded = false
	default:
		if newest, err = k.checkConstraints(); err != nil {
			return err
		}
	}
	if isPrewritten {
		// An assertion describes the state before the transaction's first write.
		return nil
	}
	if err := k.checkSafePoint(); err != nil {
		return err
	}
	if err := k.checkAssertion(newest, isLoaded); err != nil {
		return err
	}
	return k.checkDecidingRollback()
}

// checkDecidingRollback refuses a key without a pessimistic lock on which a status check has
// rolled the transaction back. TiKV accepts it, and its client then commits a part of the transaction.
func (k *keyPrewrite) checkDecidingRollback() *KeyError {
	isUnlocked := k.isPessimistic() && k.action == kvrpcpb.PrewriteRequest_SKIP_PESSIMISTIC_CHECK && k.own == nil
	if !isUnlocked || !k.mayHaveOwnRecord(k.key) || !k.hasRollback(k.key, k.request.StartVersion) {
		return nil
	}
	if record := k.seekRecord(k.key, k.request.StartVersion); record != nil && (record.IsProtected || record.HasOverlappedRollback) {
		return k.newConflictError(record, kvrpcpb.WriteConflict_SelfRolledBack)
	}
	return nil
}

// checkConstraints looks for a write conflict and enforces mustNotExist. It
// returns the newest record that is not a newer foreign Rollback.
func (k *keyPrewrite) checkConstraints() (*mvcc.Record, *KeyError) {
	startTS := k.request.StartVersion
	// A pessimistic transaction ignores the Rollback records above its timestamps.
	ignoredAboveTS := mvcc.MaxTimestamp
	if k.isPessimistic() && k.action != kvrpcpb.PrewriteRequest_DO_CONSTRAINT_CHECK {
		ignoredAboveTS = max(startTS, k.request.ForUpdateTs)
	}
	for record := k.searchRecords(k.key, searchPastRollbacks, ignoredAboveTS); record != nil; record = k.seekRecord(k.key, record.CommitTS-1) {
		switch {
		case record.CommitTS == startTS && record.IsRollback():
			return nil, k.newConflictError(record, kvrpcpb.WriteConflict_SelfRolledBack)
		case record.CommitTS > startTS && !k.isPessimistic():
			return nil, k.newConflictError(record, kvrpcpb.WriteConflict_Optimistic)
		case record.CommitTS > startTS && k.action == kvrpcpb.PrewriteRequest_DO_CONSTRAINT_CHECK:
			return nil, k.newConflictError(record, kvrpcpb.WriteConflict_LazyUniquenessCheck)
		case k.isPessimistic() && record.CommitTS > k.request.ForUpdateTs:
			if record.Type == mvcc.RecordRollback {
				continue
			}
			return nil, k.newLockNotFoundError(reasonNonLockKeyConflict)
		case k.mustNotExist() && k.getLiveVersion(k.key, record.CommitTS) != nil:
			return nil, newAlreadyExistError(k.key)
		}
		return record, nil
	}
	return nil, nil
}

func (k *keyPrewrite) newConflictError(record *mvcc.Record, reason kvrpcpb.WriteConflict_Reason) *KeyError {
	return NewConflictError(&kvrpcpb.WriteConflict{
		StartTs: k.request.StartVersion, ConflictTs: record.StartTS, ConflictCommitTs: record.CommitTS,
		Key: k.key, Primary: k.request.PrimaryLock, Reason: reason,
	})
}

// checkAssertion tests the latest version. At level Fast it does so only if an
// earlier check loaded newest.
func (k *keyPrewrite) checkAssertion(newest *mvcc.Record, isLoaded bool) *KeyError {
	assertion, level := k.mutation.Assertion, k.request.AssertionLevel
	isEnabled := level == kvrpcpb.AssertionLevel_Strict || (level == kvrpcpb.AssertionLevel_Fast && isLoaded)
	if !isEnabled || (assertion != kvrpcpb.Assertion_Exist && assertion != kvrpcpb.Assertion_NotExist) {
		return nil
	}
	version := newest
	if !isLoaded || (newest != nil && !newest.IsVersion()) {
		version = k.getLiveVersion(k.key, mvcc.MaxTimestamp)
	}
	exists := version != nil && version.Type == mvcc.RecordPut
	if exists == (assertion == kvrpcpb.Assertion_Exist) {
		return nil
	}
	if level == kvrpcpb.AssertionLevel_Fast && k.isBulkLoad && k.checkSpanIsEmpty() {
		return nil
	}
	if k.skipsConstraintCheck() {
		// A conflict explains the failure and is retryable, so it takes precedence.
		if _, err := k.checkConstraints(); err != nil {
			return err
		}
	}
	failure := &kvrpcpb.AssertionFailed{StartTs: k.request.StartVersion, Key: k.key, Assertion: assertion}
	if version != nil {
		failure.ExistingStartTs, failure.ExistingCommitTs = version.StartTS, version.CommitTS
	}
	return newAssertionError(failure)
}

// checkSpanIsEmpty reports whether the key span of a bulk load has no record. An
// empty span changes only a Fast assertion and a lock's LastChange, so nothing else
// needs this scan.
func (p *prewriter) checkSpanIsEmpty() bool {
	if p.err == nil && !p.inputs.IsSpanKnown {
		p.err = &SpanUnknownError{Start: p.mutations[0].Key, End: kv.KeyAfter(p.mutations[len(p.mutations)-1].Key), regionID: p.region.Record.ID}
	} else if p.err == nil && !p.isSpanChecked {
		// One of the request's own keys may have been written since the scan.
		hasRecord := func(key []byte) bool { return p.seekRecord(key, mvcc.MaxTimestamp) != nil }
		p.isSpanChecked, p.isSpanEmpty = true, p.inputs.IsSpanEmpty && !slices.ContainsFunc(p.keys, hasRecord)
	}
	return p.isSpanEmpty
}

func (k *keyPrewrite) writeLock() (minCommitTS uint64, isTooLarge bool, err *KeyError) {
	request := k.request
	lock := k.buildLock()
	if k.useAsyncCommit || k.tryOnePC {
		// Every read so far is at or below maxTS, and later reads wait for this command.
		maxTS := k.writer.MarkPending(k.key)
		minCommitTS = max(lock.MinCommitTS, max(maxTS, request.StartVersion, request.ForUpdateTs)+1)
		if isTooLarge = request.MaxCommitTs != 0 && minCommitTS > request.MaxCommitTs; isTooLarge {
			minCommitTS = 0
		} else {
			lock.MinCommitTS, lock.UseAsyncCommit = minCommitTS, k.useAsyncCommit
		}
		if lock.UseAsyncCommit && bytes.Equal(k.key, request.PrimaryLock) {
			lock.Secondaries = request.Secondaries
		}
	}
	if !isShared(k.lock) {
		k.locks = append(k.locks, LockChange{
			Key: k.key, Lock: lock, IsAcquisition: k.lock == nil || !k.expectsPessimisticLock(),
			writesValue: true, replacesOwnLock: k.own != nil,
		})
		return minCommitTS, isTooLarge, nil
	}
	switch {
	case k.generation > 0:
		return 0, false, newInvalidMutationError("actions/prewrite.rs:731", "shared lock prewrite does not support non-zero generation, generation: %d", k.generation)
	case minCommitTS != 0 && k.tryOnePC:
		return 0, false, newInvalidMutationError("actions/prewrite.rs:738", "shared lock prewrite is incompatible with one-phase commit")
	case minCommitTS != 0:
		return 0, false, newInvalidMutationError("actions/prewrite.rs:744", "shared lock prewrite cannot use async-commit, falling back to 2PC")
	}
	k.updateLock(k.key, k.setMember(k.lock, lock))
	return 0, isTooLarge, nil
}

func (k *keyPrewrite) buildLock() *mvcc.Lock {
	request := k.request
	lock := &mvcc.Lock{
		Type: mvcc.LockLock, Primary: request.PrimaryLock, StartTS: request.StartVersion, TTL: request.LockTtl,
		ForUpdateTS: request.ForUpdateTs, TxnSize: request.TxnSize, MinCommitTS: request.MinCommitTs,
		Generation: k.generation, TxnSource: request.Context.GetTxnSource(),
	}
	switch k.mutation.Op {
	case kvrpcpb.Op_Put, kvrpcpb.Op_Insert:
		lock.Type, lock.Value = mvcc.LockPut, mvcc.NewValue(k.mutation.Value)
	case kvrpcpb.Op_Del:
		lock.Type = mvcc.LockDelete
	default:
		lock.LastChange = k.selectLastChange()
	}
	if k.own != nil && k.own.Type == mvcc.LockPessimistic {
		// Heartbeats and readers may have raised these on the pessimistic lock.
		lock.TTL = max(lock.TTL, k.own.TTL)
		lock.MinCommitTS = max(lock.MinCommitTS, k.own.MinCommitTS)
		lock.ForUpdateTS = max(lock.ForUpdateTS, k.own.ForUpdateTS)
	} else if k.own != nil && k.generation > 0 && bytes.Equal(k.key, request.PrimaryLock) {
		// client-go sends a constant TTL in each flush, which would undo its heartbeats.
		lock.TTL = max(lock.TTL, k.own.TTL)
	}
	return lock
}

// selectLastChange computes a new reference only where TiKV reads the key's newest record.
func (k *keyPrewrite) selectLastChange() mvcc.LastChange {
	isAmended := k.lock == nil && k.expectsPessimisticLock()
	if isAmended || !k.skipsConstraintCheck() {
		if lastChange := k.findLastChange(k.key); lastChange != noLastChange || !k.isBulkLoad || !k.checkSpanIsEmpty() {
			return lastChange
		}
	}
	if k.own != nil {
		return k.own.LastChange
	}
	return mvcc.LastChange{}
}
