package command

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/adapter/engine"
)

var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// InlineContext runs commands, one at a time, on a goroutine that must not block.
// That saves two goroutine switches a command; see journal/inline-execution.md.
//
// To a command it is a cancelled context, so the command gives up, with nothing
// applied, at its first wait. A write does not wait for its commit either: it
// returns the response that holds if the commit succeeds. Only KvGet, KvBatchGet,
// KvPessimisticLock, KvPrewrite and KvCommit may use it, because each makes at
// most one write, as its last step.
type InlineContext struct {
	context.Context
	signal     chan struct{}
	wouldBlock atomic.Bool
	pending    *PendingWrite
}

// NewInlineContext returns a context with the values of parent.
func NewInlineContext(parent context.Context) *InlineContext {
	return &InlineContext{Context: context.WithoutCancel(parent), signal: make(chan struct{}, 1)}
}

// Done implements context.Context.
func (c *InlineContext) Done() <-chan struct{} {
	c.wouldBlock.Store(true)
	return closedChannel
}

// Err implements context.Context.
func (c *InlineContext) Err() error {
	c.wouldBlock.Store(true)
	return context.Canceled
}

// TakeOutcome must follow each command. With a pending write, the response holds
// once that has finished. If the command would block, the response is void and
// the command must run again with an ordinary context.
func (c *InlineContext) TakeOutcome() (pending *PendingWrite, wouldBlock bool) {
	pending, c.pending = c.pending, nil
	return pending, c.wouldBlock.Swap(false) && pending == nil
}

// WaitForProgress blocks until a pending write of c may have become finishable.
// oldest is one of them. Only one goroutine may wait at a time.
func (c *InlineContext) WaitForProgress(oldest *PendingWrite) {
	oldest.write.WaitForSignal(c.signal)
}

// Signal ends the current or the next WaitForProgress.
func (c *InlineContext) Signal() {
	engine.SendSignal(c.signal)
}

// PendingWrite is an inline write whose commit has begun.
type PendingWrite execution

// CanFinish reports whether Finish would return without blocking.
func (p *PendingWrite) CanFinish() bool {
	return p.write.HasOutcome()
}

// NotifiesWaiters reports whether lock waiters depend on the call of Finish.
func (p *PendingWrite) NotifiesWaiters() bool {
	return len(p.wakeUps)+len(p.acquisitions) > 0
}

// Finish waits for the commit, and must be called exactly once. An error means
// that the outcome is unknown. If isApplied is false without one, the response is
// void and the command must run again with an ordinary context.
func (p *PendingWrite) Finish() (isApplied bool, err error) {
	if err = (*execution)(p).finish(nil); errors.Is(err, engine.ErrUnknownOutcome) {
		return false, err
	}
	return err == nil, nil
}
