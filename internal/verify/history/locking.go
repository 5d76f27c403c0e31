package history

import (
	"context"
	"fmt"
	"slices"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/kv"
)

// lockWaitMilliseconds is short, since a transaction that gives up is as useful as one that waits.
const lockWaitMilliseconds = 300

// newKeySelector returns a function that gives keys for a statement's first attempt. A later
// attempt reads a newer snapshot, and so may select other or further rows.
func (s *session) newKeySelector(keys []string) func() []string {
	return func() []string {
		selected := keys
		// client-go leaves fair mode for several keys, even for equal ones, as a join can select.
		other := choose(s.random, keys[0], choose(s.random, s.round.listRows()...))
		keys = choose(s.random, keys, []string{other}, append(slices.Clip(keys), other), append(slices.Clip(keys), other))
		return selected
	}
}

// lockKeys is SELECT FOR UPDATE, and returns the keys of its last attempt. As in TiDB, a conflict
// reruns the statement at a new timestamp. In fair mode a later part of the statement may do so too.
func (s *session) lockKeys(selectKeys func() []string) (keys []string, err error) {
	const maxAttemptCount, minRetryPercent = 3, 20
	ctx := context.Background()
	if s.record.mode == fair {
		s.txn.StartAggressiveLocking()
	}
	var lockContext *kv.LockCtx
	for attempt := 1; ; attempt++ {
		keys = selectKeys()
		var hasConflict bool
		lockContext, hasConflict, err = s.tryLockKeys(ctx, keys)
		hasLaterConflict := err == nil && s.txn.IsInAggressiveLockingMode() && s.random.IntN(100) < max(minRetryPercent, s.record.delayPercent)
		if !hasConflict && !hasLaterConflict || attempt == maxAttemptCount {
			break
		}
		if s.txn.IsInAggressiveLockingMode() {
			s.txn.RetryAggressiveLocking(ctx)
		}
	}
	if err != nil {
		if s.txn.IsInAggressiveLockingMode() {
			s.txn.CancelAggressiveLocking(ctx)
		}
		return nil, err
	}
	if s.txn.IsInAggressiveLockingMode() {
		s.txn.DoneAggressiveLocking(ctx)
	}
	for _, key := range keys {
		if _, isHeld := s.record.lockTimestamps[key]; !isHeld {
			s.record.lockTimestamps[key] = lockContext.ForUpdateTS
			s.record.lockedValues = append(s.record.lockedValues, read{key, string(abbreviate(lockContext.Values[key].Value)), lockContext.ForUpdateTS})
		}
	}
	return keys, nil
}

func (s *session) tryLockKeys(ctx context.Context, keys []string) (lockContext *kv.LockCtx, hasConflict bool, err error) {
	forUpdateTS, err := s.checker.getTimestamp(ctx, s.store)
	if err != nil {
		return nil, false, err
	}
	lockContext = kv.NewLockCtx(forUpdateTS, lockWaitMilliseconds, time.Now())
	lockContext.InitReturnValues(len(keys))
	if err := s.txn.LockKeys(ctx, lockContext, toBytes(keys)...); err != nil {
		return nil, tikverr.IsErrWriteConflict(err), err
	}
	if lockContext.MaxLockedWithConflictTS != 0 {
		return nil, true, fmt.Errorf("locked with a conflict at %d", lockContext.MaxLockedWithConflictTS)
	}
	return lockContext, false, nil
}
