package engine

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/engine/writelog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// This file decides which writes may be published before the store has them, and makes the
// commands that have seen such a write wait for it or depend on it. See writelog.LockGrant.

// chooseAcknowledgement returns the earliest point at which the write may be published.
// hasDependencies means that it has read a lock grant that the store may lack.
func (b *writeBatch) chooseAcknowledgement(hasDependencies, grantsLock bool) writelog.Acknowledgement {
	if hasDependencies && len(b.encoded.Updates) < len(b.states) {
		// The answer can reveal a lock grant of an unchanged key, on which no later prewrite depends.
		return writelog.AfterStore
	}
	// After the end of a lock, no prewrite of its transaction follows either.
	switch isLockOnly := b.changesOnlyPessimisticLocks() && (!hasDependencies || !b.endsLock()); {
	case isLockOnly && b.region.engine.config.KeepPessimisticLocksInMemory && !b.removesLock():
		return writelog.Immediately
	case isLockOnly:
		return writelog.AfterWitnesses
	case grantsLock:
		return writelog.AsLockGrant
	default:
		return writelog.AfterStore
	}
}

func (b *writeBatch) changesOnlyPessimisticLocks() bool {
	isOtherLock := func(lock *mvcc.Lock) bool { return lock != nil && lock.Type != mvcc.LockPessimistic }
	return !slices.ContainsFunc(b.encoded.Updates, func(update mvcc.KeyUpdate) bool {
		return update.HasRecordChange || isOtherLock(update.Lock) || isOtherLock(b.findState(update.Key).GetStoredLock())
	})
}

// commitsPrimary reports whether a commit command decides its transaction. Clients send every other one in the background.
func (b *writeBatch) commitsPrimary() bool {
	return slices.ContainsFunc(b.encoded.Updates, func(update mvcc.KeyUpdate) bool {
		stored := b.findState(update.Key).GetStoredLock()
		return stored == nil || !stored.UseAsyncCommit && bytes.Equal(stored.Primary, update.Key)
	})
}

// removesLock reports whether the loss of the write would revive a lock. Its transaction
// could then prewrite over a later commit without a conflict check.
func (b *writeBatch) removesLock() bool {
	return slices.ContainsFunc(b.encoded.Updates, func(update mvcc.KeyUpdate) bool { return update.HasLockChange && update.Lock == nil })
}

// endsLock reports whether the write removes a transaction's lock or replaces it with another's.
func (b *writeBatch) endsLock() bool {
	return slices.ContainsFunc(b.encoded.Updates, func(update mvcc.KeyUpdate) bool {
		stored := b.findState(update.Key).GetStoredLock()
		return stored != nil && (update.Lock == nil || update.Lock.StartTS != stored.StartTS)
	})
}

func (k *keyReader) hasState(key []byte) bool {
	return k.findState(key) != nil
}

// waitForStore must be followed by a check of the lease or by a commit, which fail if one of grants did.
func (k *keyReader) waitForStore(grants writelog.LockGrants) error {
	for _, grant := range grants {
		if err := k.store.WaitFor(&grant.Outcome); err != nil {
			return err
		}
	}
	return nil
}

// waitForLockGrants follows a read. A scan or a list of locks does not record the keys that it has seen.
func (s *snapshot) waitForLockGrants() error {
	seen := s.region.log.ListLockGrants()
	if !s.hasScanned && len(s.states) > 0 {
		seen = seen.SelectByKey(s.hasState)
	}
	return s.waitForStore(seen)
}

// Prefetch implements mvcc.KeyReader. It waits for the lock grants of s.states, which keyReader.Prefetch drops.
func (s *snapshot) Prefetch(keys [][]byte, depth mvcc.PrefetchDepth) error {
	if err := s.waitForStore(s.region.log.ListLockGrants().SelectByKey(s.hasState)); err != nil {
		return err
	}
	for _, state := range s.states {
		s.earlierKeys = append(s.earlierKeys, state.Key)
	}
	return s.keyReader.Prefetch(keys, depth)
}

// orderAfterLockGrants follows the rule. It returns ruleErr or the error of a wait.
func (w *PendingWrite) orderAfterLockGrants(ruleErr error) error {
	unsettled := w.batch.region.log.ListLockGrants()
	seen := unsettled.SelectByKey(w.batch.hasState)
	if len(seen) == 0 {
		return ruleErr
	}
	if latest := seen[len(seen)-1]; ruleErr == nil && w.canOverlap(latest) {
		w.dependencies = unsettled.SelectWithDependencies(latest)
		seen = slices.DeleteFunc(seen, func(grant *writelog.LockGrant) bool { return slices.Contains(w.dependencies, grant) })
	}
	return cmp.Or(w.batch.waitForStore(seen), ruleErr)
}

// canOverlap reports whether the write can continue without holding its latches until the store has latest.
func (w *PendingWrite) canOverlap(latest *writelog.LockGrant) bool {
	if !w.batch.hasUpdates() {
		return true
	}
	return !w.isBulk && latest.CanBeDependencyOf(&w.batch.plan)
}
