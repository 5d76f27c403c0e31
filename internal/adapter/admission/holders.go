package admission

import (
	"maps"
	"time"
)

// maxHolderDuration is the longest time for which a transaction's locks occupy a slot. After it, the client
// is probably idle, or the locks have moved to another adapter with their region.
const maxHolderDuration = time.Second

// An idle holder's reads pass the limiter for maxIdleDuration, after which its age lets them pass.
const maxIdleDuration, maxIdleHolderCount = time.Minute, 1 << 14

// AddLockHolder reports that the transaction startTS has acquired a lock. In overload it then occupies a slot of the limiter
// until RemoveLockHolder. A delay anywhere on its path thus holds new work back at once, even one on another machine.
func (c *Controller) AddLockHolder(startTS uint64) {
	if l := c.limiter; l.isCountingHolders.Load() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if _, isKnown := l.holderDeadlines[startTS]; !isKnown {
			l.holderDeadlines[startTS] = time.Now().Add(maxHolderDuration)
		}
	}
}

// RemoveLockHolder reports that the transaction startTS has released a lock. Its other locks are about to follow.
func (c *Controller) RemoveLockHolder(startTS uint64) {
	if l := c.limiter; l.isCountingHolders.Load() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.holderDeadlines, startTS)
		delete(l.idleHolders, startTS)
	}
}

// isLockHolder reports whether there is a limit, and the transaction startTS holds a lock on this adapter.
// It misses a lock from before the overload, whose transaction is older than all that wait.
func (l *concurrencyLimiter) isLockHolder(startTS uint64) bool {
	if !l.isLimited.Load() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isActive := l.holderDeadlines[startTS]
	_, isIdle := l.idleHolders[startTS]
	return isActive || isIdle
}

// updateHolders starts or stops the counting of lock holders, and drops those whose deadline has passed. It returns the count of the others.
func (l *concurrencyLimiter) updateHolders(now time.Time, isCounting bool) (holderCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isCountingHolders.Store(isCounting)
	maps.DeleteFunc(l.holderDeadlines, func(startTS uint64, deadline time.Time) bool {
		isIdle := !now.Before(deadline)
		if isIdle && len(l.idleHolders) < maxIdleHolderCount {
			l.idleHolders[startTS] = deadline
		}
		return !isCounting || isIdle
	})
	maps.DeleteFunc(l.idleHolders, func(_ uint64, deadline time.Time) bool { return !isCounting || now.Sub(deadline) >= maxIdleDuration })
	return len(l.holderDeadlines)
}

// GetLockHolderCount returns the transactions that occupy a slot, which is 0 without a queue.
func (c *Controller) GetLockHolderCount() int {
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	return len(c.limiter.holderDeadlines)
}
