package history

import (
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"
)

// An adapter checks a pessimistic primary lock itself once that has failed minBlockedCount attempts of a
// request, or is minStaleLockAge old. The check removes it if it is a delayed request's, or long expired.
const (
	minBlockedCount = 4
	minStaleLockAge = time.Minute
	minExpiredTime  = 4 * time.Second
)

// listStaleLockChecks returns those checks of the locks on key as unanswered commands, since no client sees them.
func listStaleLockChecks(r *round, key string) (checks []*command) {
	if r.isTiKV || len(r.transactions) == 0 {
		return nil
	}
	// The round's last transaction started after every check.
	lastTime := oracle.GetTimeFromTS(slices.Max(slices.Collect(maps.Keys(r.transactions))))
	addCheck := func(lockTS uint64, callTime int64) {
		checks = append(checks, &command{callTime: callTime, address: "the adapter itself", request: &kvrpcpb.CheckTxnStatusRequest{
			PrimaryKey: []byte(key), LockTs: lockTS, CurrentTs: oracle.GoTimeToTS(lastTime.Add(-minExpiredTime)), ResolvingPessimisticLock: true,
		}})
	}
	blockedCounts := map[uint64]int{}
	for _, c := range r.commands {
		if request, isLock := c.request.(*kvrpcpb.PessimisticLockRequest); isLock && string(request.PrimaryLock) == key &&
			lastTime.Sub(oracle.GetTimeFromTS(request.StartVersion)) >= minStaleLockAge {
			addCheck(request.StartVersion, c.callTime)
		}
		for _, keyError := range listKeyErrors(c.response) {
			lock := keyError.GetLocked()
			if lock.GetLockType() != kvrpcpb.Op_PessimisticLock || string(lock.Key) != key || string(lock.PrimaryLock) != key {
				continue
			}
			// The attempt that causes the check need not report the lock.
			if blockedCounts[lock.LockVersion]++; blockedCounts[lock.LockVersion] >= minBlockedCount-1 {
				addCheck(lock.LockVersion, c.callTime)
			}
		}
	}
	return checks
}
