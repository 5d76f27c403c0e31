// Package future holds the outcome of an operation that other goroutines can wait for.
package future

import (
	"context"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// Future is resolved once. The zero value is unresolved, and allocates only if a goroutine waits for it.
type Future struct {
	// channel is nil, the waiters' chan struct{}, or closedChannel.
	channel atomic.Value
	err     error
	event   scheduler.Event
}

var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// Resolve sets the outcome and wakes the waiters. It must be called at most once.
func (f *Future) Resolve(err error) {
	f.err = err
	if waiters := f.channel.Swap(closedChannel); waiters != nil {
		close(waiters.(chan struct{}))
	}
	f.event.Set()
}

// Suspend is scheduler.Event.Suspend. After false, the caller may wait for Done.
func (f *Future) Suspend(ctx context.Context) (isResolved bool) {
	return f.event.Suspend(ctx) || f.IsResolved()
}

// IsResolved reports whether Resolve has been called.
func (f *Future) IsResolved() bool {
	channel, _ := f.channel.Load().(chan struct{})
	return channel == closedChannel
}

// Done returns a channel that is closed once the future is resolved.
func (f *Future) Done() <-chan struct{} {
	if f.channel.Load() == nil {
		f.channel.CompareAndSwap(nil, make(chan struct{}))
	}
	return f.channel.Load().(chan struct{})
}

// Err returns the argument of Resolve. The future must be resolved.
func (f *Future) Err() error {
	return f.err
}
