package command

import (
	"errors"
	"slices"
	"sync"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/lockwait"
)

var errDiscarded = errors.New("the write was discarded")

// completion applies a write's effects on lock waits. It implements engine.Completion. A nil completion has no effect.
type completion struct {
	waits *lockwait.Manager
	// waiter is the command's own entry in a lock wait queue, or nil.
	waiter *lockwait.Waiter
	// wakeUps and acquisitions concern other commands' waiters. notifyWaiters ends them.
	wakeUps      []*lockwait.WakeUp
	acquisitions []*lockwait.Acquisition
	notifyOnce   sync.Once
}

func (c *completion) hasWaiter() bool { return c != nil && c.waiter != nil }

// notifyWaiters tells the lock waiters the outcome of the write. Only the first
// call counts. It is independent of the command's own reply.
func (c *completion) notifyWaiters(err error) {
	if len(c.wakeUps)+len(c.acquisitions) == 0 {
		return
	}
	c.notifyOnce.Do(func() {
		for _, wakeUp := range c.wakeUps {
			switch {
			case err == nil:
				wakeUp.Complete()
			case errors.Is(err, engine.ErrUnknownOutcome):
				wakeUp.Fail(err)
			default:
				wakeUp.Abort()
			}
		}
		if err == nil {
			for _, acquisition := range c.acquisitions {
				acquisition.Complete()
			}
		}
	})
}

// grantsLock reports whether every waiter that the write answers gets a lock. Any other answer to a waiter must wait for the store.
func (c *completion) grantsLock() bool {
	return c != nil && len(c.wakeUps) > 0 && !slices.ContainsFunc(c.wakeUps, func(wakeUp *lockwait.WakeUp) bool {
		// LockOnlyIfExists can succeed without a lock, and no prewrite of the key then carries the release.
		return !wakeUp.IsGrant() || wakeUp.GetFairWaiter().Request.LockOnlyIfExists
	})
}

// OnOutcome implements engine.Completion. The command calls it too, because the engine's call is
// missing for a write without a commit, and late after a lost lease.
//
// After an error it must first run under the latches. Otherwise the next release could miss
// the waiters that this write took, or grant the lock to this failed command.
func (c *completion) OnOutcome(err error) {
	if c == nil {
		return
	}
	if c.notifyWaiters(err); err != nil && c.waiter != nil {
		c.waits.Cancel(c.waiter)
	}
}
