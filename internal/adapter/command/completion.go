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
	// Signal, of capacity 1, gets an element when the Completion has its outcome.
	Signal chan struct{}
}

var errDiscarded = errors.New("the write was discarded")

// Completion is a write whose rule has run. It applies the rule's effects as the
// engine reports the write's progress through engine.WriteObserver.
type Completion struct {
	service *Service
	write   engine.PendingWrite
	// permit is released by OnSettled if ownsPermit is set. Wait would release it
	// late, or never, for a client that does not read its responses.
	permit     admission.Permit
	ownsPermit bool
	// group is ended together with permit. It is nil for a bulk command.
	group *writeGroup

	// committed is txn.Effects.Committed. It is valid until OnPrepared.
	committed []uint64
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
		c.revertWaits(err) // After a lost lease, OnSettled comes late.
	} else {
		c.notifyWaiters(nil) // A write without a commit has no OnCompleted.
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

// OnPrepared notes the committed transactions. An earlier note would make the
// second run of a one-phase prewrite pass for a retry.
func (c *Completion) OnPrepared() {
	for _, startTS := range c.committed {
		c.service.statusCache.add(startTS, true)
	}
}

// OnDiscarded implements engine.WriteObserver.
func (c *Completion) OnDiscarded() {
	c.revertWaits(errDiscarded)
}

// GrantsLock implements engine.WriteObserver. Any other answer to a waiter must wait for the store.
func (c *Completion) GrantsLock() bool {
	return len(c.wakeUps) > 0 && !slices.ContainsFunc(c.wakeUps, func(wakeUp *lockwait.WakeUp) bool {
		// LockOnlyIfExists can succeed without a lock, and no prewrite of the key then carries the release.
		return !wakeUp.IsGrant() || wakeUp.GetFairWaiter().Request.LockOnlyIfExists
	})
}

// OnSettled implements engine.WriteObserver.
func (c *Completion) OnSettled(err error) {
	if c.ownsPermit {
		c.permit.Release()
		c.group.endWrite()
	}
	if err != nil {
		c.revertWaits(err)
	}
}

// OnCompleted implements engine.WriteObserver.
func (c *Completion) OnCompleted(err error) {
	c.notifyWaiters(err)
}
