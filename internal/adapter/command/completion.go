package command

import (
	"errors"
	"slices"
	"sync"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/lockwait"
)

// Options says how a Start method runs its command. With the zero value it waits
// for everything and returns no Completion.
type Options struct {
	// NoWait ends the command with engine.ErrWouldBlock, with nothing applied or
	// counted, where it would wait. A write does not wait for its commit either, but
	// returns a Completion. That saves two goroutine switches; see journal/inline-execution.md.
	NoWait bool
	// Signal is sent when the Completion has its outcome.
	Signal Signal
}

// Signal is a channel of capacity 1, or nil.
type Signal chan struct{}

// Send adds an element unless the channel has one.
func (s Signal) Send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

var errDiscarded = errors.New("the write was discarded")

// Completion is a write whose rule has run. It implements engine.Completion, and
// applies the rule's effects on other commands.
type Completion struct {
	service *Service
	write   *engine.PendingWrite
	signal  Signal
	// permit is released by OnOutcome if ownsPermit is set. Wait would release it
	// late, or never, for a client that does not read its responses.
	permit     admission.Permit
	ownsPermit bool
	// group is ended together with permit. It is nil for a bulk command.
	group *writeGroup

	// waiter is the command's own entry in a lock wait queue, or nil.
	waiter *lockwait.Waiter
	// wakeUps and acquisitions concern other commands' waiters. notifyWaiters ends them.
	wakeUps      []*lockwait.WakeUp
	acquisitions []*lockwait.Acquisition
	notifyOnce   sync.Once
}

// HasOutcome reports whether Wait would return without blocking.
func (c *Completion) HasOutcome() bool {
	return c.write.HasOutcome()
}

// Wait returns nil once the write is durable, and the command's response then
// holds. Every error but engine.ErrUnknownOutcome means that nothing was applied.
func (c *Completion) Wait() error {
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
func (c *Completion) notifyWaiters(err error) {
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
func (c *Completion) revertWaits(err error) {
	c.notifyWaiters(err)
	if c.waiter != nil {
		c.service.waits.Cancel(c.waiter)
	}
}

// grantsLock reports whether every waiter that the write answers gets a lock. Any other answer to a waiter must wait for the store.
func (c *Completion) grantsLock() bool {
	return len(c.wakeUps) > 0 && !slices.ContainsFunc(c.wakeUps, func(wakeUp *lockwait.WakeUp) bool {
		// LockOnlyIfExists can succeed without a lock, and no prewrite of the key then carries the release.
		return !wakeUp.IsGrant() || wakeUp.GetFairWaiter().Request.LockOnlyIfExists
	})
}

// OnOutcome implements engine.Completion.
func (c *Completion) OnOutcome(err error) {
	if err != nil {
		c.revertWaits(err)
	} else {
		c.notifyWaiters(nil)
	}
	if c.ownsPermit {
		c.permit.Release()
		c.group.endWrite()
	}
}

// OnFinished implements engine.Completion.
func (c *Completion) OnFinished() {
	c.signal.Send()
}
