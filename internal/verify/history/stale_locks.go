package history

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"
)

// An adapter resolves a pessimistic lock itself once the waits of one request's attempts add up to
// staleLockWait, or if it is a primary lock of staleLockAge. Expiry counts staleLockWait late.
const (
	staleLockWait  = 4 * time.Second
	minCountedWait = staleLockWait / 32
	defaultWait    = time.Second
	staleLockAge   = time.Minute
)

// listStaleLockResolutions returns what adapters may have done to such locks as unanswered commands, since no client sees them.
func listStaleLockResolutions(r *round) (resolutions []*command) {
	if len(r.transactions) == 0 {
		return nil
	}
	// The round's last transaction started after every resolution.
	lastTime := oracle.GetTimeFromTS(slices.Max(slices.Collect(maps.Keys(r.transactions))))
	add := func(cause *command, request proto.Message) {
		resolutions = append(resolutions, newInternalCommand(cause, request))
	}
	maxCurrentTS := oracle.GoTimeToTS(lastTime.Add(-staleLockWait))
	addCheck := func(cause *command, primaryKey []byte, lockTS, ttlMillis uint64) {
		// A check raises max_ts to its current_ts, which the latest one would put above earlier commits of the round.
		expiryTS := oracle.ComposeTS(oracle.ExtractPhysical(lockTS)+int64(ttlMillis)+1, 0)
		for _, currentTS := range slices.Compact([]uint64{min(expiryTS, maxCurrentTS), maxCurrentTS}) {
			add(cause, &kvrpcpb.CheckTxnStatusRequest{
				PrimaryKey: primaryKey, LockTs: lockTS, CurrentTs: currentTS, ResolvingPessimisticLock: true, VerifyIsPrimary: true})
		}
	}
	waits := map[[3]uint64]time.Duration{}
	for _, c := range r.commands {
		wait, forUpdateTS := minCountedWait, uint64(0)
		if request, isLock := c.request.(*kvrpcpb.PessimisticLockRequest); isLock {
			if wait, forUpdateTS = max(wait, time.Duration(request.WaitTimeout)*time.Millisecond), request.ForUpdateTs; request.WaitTimeout == 0 {
				wait = defaultWait
			}
			if lastTime.Sub(oracle.GetTimeFromTS(request.StartVersion)) >= staleLockAge {
				addCheck(c, request.PrimaryLock, request.StartVersion, request.LockTtl)
			}
		}
		_, startTS, _ := describeRequest(c.request)
		for _, keyError := range listKeyErrors(c.response) {
			lock := keyError.GetLocked()
			if lock.GetLockType() != kvrpcpb.Op_PessimisticLock || isRead(c.request) {
				continue
			}
			// Half of the sum suffices, because the adapter also counts the attempts that have no response.
			attempts := [3]uint64{startTS, forUpdateTS, lock.LockVersion}
			if waits[attempts] += wait; waits[attempts] < staleLockWait/2 {
				continue
			}
			if addCheck(c, lock.PrimaryLock, lock.LockVersion, lock.LockTtl); !bytes.Equal(lock.Key, lock.PrimaryLock) {
				add(c, &kvrpcpb.PessimisticRollbackRequest{StartVersion: lock.LockVersion, ForUpdateTs: lock.LockForUpdateTs, Keys: [][]byte{lock.Key}})
			}
		}
	}
	return resolutions
}
