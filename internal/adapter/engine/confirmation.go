package engine

import (
	"cmp"
	"context"
	"sync"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// confirmations lets the commands of one iteration share a call of Config.StartConfirmation.
type confirmations struct {
	mutex sync.Mutex
	// next has not started, so it follows the arrival of each command that joins it.
	next *future.Future
}

// ConfirmFence returns nil if no other incarnation had served a region of this one when the call began.
// Unlike the lease, it does not depend on the clock.
func (e *Engine) ConfirmFence(ctx context.Context) error {
	if e.config.OwnershipCheck != CheckLease {
		return nil // Each read and write has checked the fence.
	} else if e.config.StartConfirmation == nil {
		return e.ReadFence(ctx)
	}
	defer scheduler.BeginWait(ctx, scheduler.WaitPlacement).End()
	return e.store.WaitForResult(ctx, e.joinConfirmation(ctx))
}

// RunDuringConfirmation is ConfirmFence followed by read, but the store round trip of read can overlap the
// confirmation's. So read must send nothing to a client, and its results are void after an error.
func (e *Engine) RunDuringConfirmation(ctx context.Context, read func() error) error {
	if e.config.OwnershipCheck != CheckLease || e.config.StartConfirmation == nil {
		if err := e.ConfirmFence(ctx); err != nil {
			return err
		}
		return read()
	}
	outcome := e.joinConfirmation(ctx)
	err := read()
	defer scheduler.BeginWait(ctx, scheduler.WaitPlacement).End()
	return cmp.Or(e.store.WaitForResult(ctx, outcome), err)
}

func (e *Engine) joinConfirmation(ctx context.Context) *future.Future {
	c := &e.confirmations
	c.mutex.Lock()
	isFirst := c.next == nil
	if isFirst {
		c.next = &future.Future{}
	}
	outcome := c.next
	c.mutex.Unlock()
	if loop := scheduler.GetLoop(ctx); isFirst && loop != nil {
		loop.Defer(e.startConfirmation)
	} else if isFirst {
		e.startConfirmation()
	}
	return outcome
}

func (e *Engine) startConfirmation() {
	c := &e.confirmations
	c.mutex.Lock()
	outcome := c.next
	c.next = nil
	c.mutex.Unlock()
	e.config.StartConfirmation(outcome.Resolve)
}

// ReadFence returns nil if the store had not revoked the fence when the call began. Concurrent calls share one store read.
func (e *Engine) ReadFence(ctx context.Context) error {
	defer scheduler.BeginWait(ctx, scheduler.WaitStoreRead).End()
	return e.store.RefreshVersion(ctx)
}
