package command

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"
)

// These thresholds leave the first status checks to the clients, as on TiKV. They apply
// to the fields of requests and not to a clock, so the requests alone determine when a check runs.
const (
	// staleLockCheckWait is the sum of the wait timeouts of one request's attempts that causes a check.
	staleLockCheckWait = 4 * time.Second
	// minCountedWait is what an attempt with a shorter wait timeout, or none, adds to that sum.
	minCountedWait = staleLockCheckWait / 32
	// staleLockCheckAge is the age of an expired lock, at a request's start_ts, that causes a check at once.
	staleLockCheckAge = time.Minute
)

const maxBlockedRequestCount = 1 << 16

// blockedRequest identifies the attempts of one write that the transaction lockTS blocks.
type blockedRequest struct{ startTS, forUpdateTS, lockTS uint64 }

// blockedRequests sums the wait timeouts of each request since its last status check.
type blockedRequests struct {
	mutex sync.Mutex
	// waits replaces previousWaits when it has maxBlockedRequestCount entries.
	waits, previousWaits map[blockedRequest]time.Duration
}

// addWait reports whether the caller must check the status of the transaction request.lockTS.
func (b *blockedRequests) addWait(request blockedRequest, waitTimeout time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	total, isKnown := b.waits[request]
	if !isKnown {
		total = b.previousWaits[request]
		if b.waits == nil || len(b.waits) >= maxBlockedRequestCount {
			b.waits, b.previousWaits = map[blockedRequest]time.Duration{}, b.waits
		}
	}
	total += max(waitTimeout, minCountedWait)
	b.waits[request] = total % staleLockCheckWait
	return total >= staleLockCheckWait
}

// hasReachedAge reports whether lock is at least as old as its TTL and minAge at ts.
func hasReachedAge(lock *kvrpcpb.LockInfo, ts uint64, minAge time.Duration) bool {
	ageMillis := oracle.ExtractPhysical(ts) - oracle.ExtractPhysical(lock.LockVersion)
	return ageMillis >= minAge.Milliseconds() && uint64(ageMillis) >= lock.LockTtl
}

// getStaleLockCurrentTS returns the current_ts of the check of lock, or 0 if the lock must not expire.
// Only the TTL can remove a lock whose key has no record of the transaction's end: a former primary
// key never gets one, and garbage collection removes it.
func (s *Service) getStaleLockCurrentTS(lock *kvrpcpb.LockInfo, hasReachedCheckWait bool) uint64 {
	latestTS := s.timestamps.latest.Load()
	if incarnation := s.config.Regions.Engine(); incarnation != nil && lock.LockVersion <= incarnation.GetMaxCollectedTS() {
		return latestTS
	}
	if !hasReachedCheckWait {
		return 0
	}
	// A client that sends its own status checks removes an expired lock before this one does.
	return latestTS - min(latestTS, addDuration(0, staleLockCheckWait))
}

// listPessimisticLocks returns the pessimistic locks in keyErrors, including the members of shared locks.
func listPessimisticLocks(keyErrors []*kvrpcpb.KeyError) (locks []*kvrpcpb.LockInfo) {
	for _, keyError := range keyErrors {
		locks = append(append(locks, keyError.Locked), keyError.Locked.GetSharedLockInfos()...)
	}
	return slices.DeleteFunc(locks, func(lock *kvrpcpb.LockInfo) bool { return lock.GetLockType() != kvrpcpb.Op_PessimisticLock })
}

// removeStaleLocks removes each pessimistic lock in keyErrors that keeps blocking request although
// its transaction has ended or its TTL has passed. A delayed request can leave such a lock. client-go sends no
// status check for a transaction whose outcome it has cached, and no pessimistic rollback for a primary key.
// It calls no other adapter: a lock whose primary key is another key is checked in the background, and is not in the result.
func (s *Service) removeStaleLocks(
	ctx context.Context, routing *kvrpcpb.Context, request blockedRequest, waitTimeout time.Duration, keyErrors []*kvrpcpb.KeyError,
) (hasRemovedLock bool) {
	for _, lock := range listPessimisticLocks(keyErrors) {
		request.lockTS = lock.LockVersion
		hasReachedCheckWait := s.blockedRequests.addWait(request, waitTimeout)
		if !bytes.Equal(lock.Key, lock.PrimaryLock) {
			if hasReachedCheckWait {
				s.scheduleStaleLockCheck(lock)
			}
		} else if hasReachedCheckWait || hasReachedAge(lock, request.startTS, staleLockCheckAge) {
			// Without caller_start_ts, the check changes no unexpired lock of an undecided transaction. Later attempts repeat a failed check.
			status, err := s.KvCheckTxnStatus(ctx, &kvrpcpb.CheckTxnStatusRequest{
				Context: routing, PrimaryKey: lock.Key, LockTs: lock.LockVersion, CurrentTs: s.getStaleLockCurrentTS(lock, hasReachedCheckWait),
				ResolvingPessimisticLock: true, VerifyIsPrimary: true})
			hasRemovedLock = hasRemovedLock || err == nil && status.RegionError == nil && status.Error == nil && status.LockInfo == nil
		}
	}
	return hasRemovedLock
}
