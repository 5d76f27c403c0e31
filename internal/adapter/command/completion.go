package command

import (
	"errors"
	"slices"
	"sync"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/lockwait"
)

var errDiscarded = errors.New("the write was discarded")

// completion is a write whose rule has run. It implements engine.Completion, and
// applies the rule's effects on other commands.
type completion struct {
	service *Service
	write   *engine.PendingWrite

	// waiter is the command's own entry in a lock wait queue, or nil.
	waiter *lockwait.Waiter
	// wakeUps and acquisitions concern other commands' waiters. notifyWaiters ends them.
	wakeUps      []*lockwait.WakeUp
	acquisitions []*lockwait.Acquisition
	notifyOnce   sync.Once
}

// Wait returns nil once the write is durable, and the command's response then
// holds. Every error but engine.ErrUnknownOutcome means that nothing was applied.
func (c *completion) Wait() error {
	err := c.write.Wait()
	if err != nil {
		c.revertWaits(err) // After a lost lease, OnOutcome comes late.
	} else {
		c.notifyWaiters(nil) // A write without a commit has no OnOutcome.
	}
	return err
}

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

// revertWaits must run under the latches. Otherwise the next release could miss
// the waiters that this write took, or grant the lock to this failed command.
func (c *completion) revertWaits(err error) {
	c.notifyWaiters(err)
	if c.waiter != nil {
		c.service.waits.Cancel(c.waiter)
	}
}

// grantsLock reports whether every waiter that the write answers gets a lock. Any other answer to a waiter must wait for the store.
func (c *completion) grantsLock() bool {
	return len(c.wakeUps) > 0 && !slices.ContainsFunc(c.wakeUps, func(wakeUp *lockwait.WakeUp) bool {
		// LockOnlyIfExists can succeed without a lock, and no prewrite of the key then carries the release.
		return !wakeUp.IsGrant() || wakeUp.GetFairWaiter().Request.LockOnlyIfExists
	})
}

// OnOutcome implements engine.Completion.
func (c *completion) OnOutcome(err error) {
	if err != nil {
		c.revertWaits(err)
	} else {
		c.notifyWaiters(nil)
	}
}
