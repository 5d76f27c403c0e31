package txn

import (
	"bytes"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// GetStatusCheckTS returns the timestamp to which a status check raises max_ts.
func GetStatusCheckTS(request *kvrpcpb.CheckTxnStatusRequest) uint64 {
	ts := request.LockTs
	for _, other := range [...]uint64{request.CurrentTs, request.CallerStartTs} {
		if other != mvcc.MaxTimestamp {
			ts = max(ts, other)
		}
	}
	return ts
}

// statusCheck is one CheckTxnStatus command.
type statusCheck struct {
	*Batch
	request  *kvrpcpb.CheckTxnStatusRequest
	response *kvrpcpb.CheckTxnStatusResponse
}

// CheckTxnStatus reports the state of a transaction from its primary key. It
// rolls back one that has expired and pushes a live one past the caller. The
// caller has raised max_ts to GetStatusCheckTS.
func CheckTxnStatus(b *Batch, request *kvrpcpb.CheckTxnStatusRequest) (*kvrpcpb.CheckTxnStatusResponse, error) {
	check := statusCheck{Batch: b, request: request, response: &kvrpcpb.CheckTxnStatusResponse{}}
	var err error
	switch lock := b.getLock(request.PrimaryKey); {
	case findOwnLock(lock, request.LockTs) == nil:
		// TiKV refuses any shared lock, so one of another transaction hides a commit there.
		err = check.checkRecords(lock)
	case isShared(lock):
		err = newPrimaryMismatchError(BuildLockInfo(request.PrimaryKey, lock))
	case request.VerifyIsPrimary && !bytes.Equal(lock.Primary, request.PrimaryKey):
		err = check.checkSecondaryLock(lock)
	default:
		err = check.checkPrimaryLock(lock)
	}
	if err == nil && check.response.CommitVersion != 0 {
		b.noteCommitted(request.LockTs)
	}
	return check.response, err
}

// ReadTxnStatus is CheckTxnStatus without the latch. It returns nil unless the
// check writes nothing and finds either the transaction's lock or its final record.
// The first answer holds at the instant at which the lock was read, and the second
// from the record's commit on. See journal/lock-waits.md.
func ReadTxnStatus(r *Reader, inputs Inputs, request *kvrpcpb.CheckTxnStatusRequest) (*kvrpcpb.CheckTxnStatusResponse, error) {
	b := Batch{reader: r.snapshot, inputs: inputs, region: &r.Region, keys: r.Region.SelectKeys([][]byte{request.PrimaryKey})}
	response, err := CheckTxnStatus(&b, request)
	if b.err != nil || err != nil || len(b.locks)+len(b.records) > 0 {
		return nil, b.err
	}
	// These actions can write nothing, but they rest on the absence of a record.
	if response.Action == kvrpcpb.Action_LockNotExistDoNothing || response.Action == kvrpcpb.Action_LockNotExistRollback {
		return nil, nil
	}
	return response, nil
}

// checkRecords answers for a transaction that holds no lock on its primary key.
func (c statusCheck) checkRecords(foreignLock *mvcc.Lock) error {
	key, startTS := c.request.PrimaryKey, c.request.LockTs
	switch state := c.findTxnState(key, startTS); {
	case state.isDecided():
		c.response.CommitVersion = state.commitTS
	case !c.request.RollbackIfNotExist:
		return newTxnNotFoundError(key, startTS)
	case c.request.ResolvingPessimisticLock:
		c.response.Action = kvrpcpb.Action_LockNotExistDoNothing
	default:
		c.rollBackMissingLock(key, foreignLock, startTS, state, protecting)
		c.response.Action = kvrpcpb.Action_LockNotExistRollback
	}
	return nil
}

// checkSecondaryLock handles an own lock that names another primary key. A
// pessimistic one is stale when the caller met a prewrite lock that names this
// key, because the primary key cannot change after the first prewrite.
func (c statusCheck) checkSecondaryLock(lock *mvcc.Lock) error {
	if lock.Type != mvcc.LockPessimistic || c.request.ResolvingPessimisticLock {
		return newPrimaryMismatchError(BuildLockInfo(c.request.PrimaryKey, lock))
	}
	c.releaseLock(c.request.PrimaryKey, lock, lock.StartTS, 0)
	return c.checkRecords(nil)
}

func (c statusCheck) checkPrimaryLock(lock *mvcc.Lock) error {
	key := c.request.PrimaryKey
	if lock.UseAsyncCommit && !c.request.ForceSyncCommit {
		// The secondary locks decide an async commit, so it never expires here.
		c.reportLiveLock(lock)
		return nil
	}
	isPessimistic := lock.Type == mvcc.LockPessimistic
	if isPessimistic && lock.IsLockedWithConflict && !c.inputs.UndecidedLocks.hasLock(lock) {
		// A delayed fair request can lock the key after its transaction ended.
		if state := c.findTxnState(key, lock.StartTS); state.isDecided() {
			c.releaseLock(key, lock, lock.StartTS, 0)
			c.response.CommitVersion = state.commitTS
			return nil
		} else if c.err == nil {
			c.inputs.UndecidedLocks.addLock(lock)
		}
	}
	switch {
	case !isExpired(lock, c.request.CurrentTs):
		c.reportLiveLock(c.pushMinCommitTS(lock))
	case isPessimistic && c.request.ResolvingPessimisticLock:
		c.releaseLock(key, lock, lock.StartTS, 0)
		c.response.Action = kvrpcpb.Action_TTLExpirePessimisticRollback
	default:
		if err := c.rollBackLock(key, lock, lock.StartTS, collapsing); err != nil {
			return err
		}
		c.response.Action = kvrpcpb.Action_TTLExpireRollback
	}
	return nil
}

// pushMinCommitTS makes the transaction commit after the caller's snapshot, so
// that the caller can ignore its locks. A lock without min_commit_ts comes from
// a client that cannot retry its commit.
func (c statusCheck) pushMinCommitTS(lock *mvcc.Lock) *mvcc.Lock {
	callerTS := c.request.CallerStartTs
	if lock.MinCommitTS != 0 && lock.MinCommitTS <= callerTS && callerTS != mvcc.MaxTimestamp {
		pushed := *lock
		pushed.MinCommitTS = max(callerTS+1, c.request.CurrentTs)
		lock = &pushed
		c.updateLock(c.request.PrimaryKey, lock)
	}
	if callerTS == mvcc.MaxTimestamp || (callerTS != 0 && callerTS < lock.MinCommitTS) {
		c.response.Action = kvrpcpb.Action_MinCommitTSPushed
	}
	return lock
}

func (c statusCheck) reportLiveLock(lock *mvcc.Lock) {
	c.response.LockTtl = lock.TTL
	c.response.LockInfo = BuildLockInfo(lock.Primary, lock)
}
