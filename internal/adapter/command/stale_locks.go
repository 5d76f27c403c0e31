package command

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

const (
	// staleLockCheckInterval leaves the first status checks to the clients, as on TiKV.
	staleLockCheckInterval = 3 * time.Second
	maxReportedLockCount   = 1 << 16
)

// reportedLocks tracks the pessimistic primary locks that writes have failed on.
type reportedLocks struct {
	mutex sync.Mutex
	// checkTimes maps a lock's start timestamp to the earliest time of its next status check.
	checkTimes map[uint64]time.Time
}

// recordReport reports whether the caller must check the status of the transaction startTS.
func (r *reportedLocks) recordReport(startTS uint64, interval time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	checkTime, isKnown := r.checkTimes[startTS]
	if isKnown && time.Now().Before(checkTime) {
		return false
	}
	if r.checkTimes == nil || len(r.checkTimes) >= maxReportedLockCount {
		r.checkTimes = map[uint64]time.Time{}
	}
	r.checkTimes[startTS] = time.Now().Add(interval)
	return isKnown
}

// removeStaleLocks is removeStaleLock for each of a write's keyErrors.
func (s *Service) removeStaleLocks(ctx context.Context, options Options, request *kvrpcpb.Context, keyErrors []*kvrpcpb.KeyError) {
	if options.NoWait {
		return
	}
	for _, keyError := range keyErrors {
		s.removeStaleLock(ctx, request, keyError.Locked)
	}
}

// removeStaleLock removes lock, which may be nil, if it keeps blocking requests although its transaction
// has ended. A delayed fair request can leave such a lock. client-go sends no status check for
// a transaction whose outcome it has cached, and no pessimistic rollback for a primary key.
func (s *Service) removeStaleLock(ctx context.Context, request *kvrpcpb.Context, lock *kvrpcpb.LockInfo) {
	if lock.GetLockType() != kvrpcpb.Op_PessimisticLock || !bytes.Equal(lock.Key, lock.PrimaryLock) ||
		!s.reportedLocks.recordReport(lock.LockVersion, cmp.Or(s.config.StaleLockCheckInterval, staleLockCheckInterval)) {
		return
	}
	// Without current_ts and caller_start_ts, the check changes no undecided transaction. A later report repeats a failed check.
	_, _ = s.KvCheckTxnStatus(ctx, &kvrpcpb.CheckTxnStatusRequest{
		Context: request, PrimaryKey: lock.Key, LockTs: lock.LockVersion, ResolvingPessimisticLock: true, VerifyIsPrimary: true})
}
