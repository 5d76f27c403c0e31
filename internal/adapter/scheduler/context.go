package scheduler

import (
	"context"
	"sync/atomic"
	"time"
)

type taskKey struct{}

// Value implements context.Context.
func (t *task) Value(key any) any {
	if key == (taskKey{}) {
		return t
	}
	return t.Context.Value(key)
}

// Done implements context.Context. A caller of Done is about to wait, so it must leave the loop.
func (t *task) Done() <-chan struct{} {
	t.detach()
	return t.Context.Done()
}

// WithoutCancel is context.WithoutCancel, except that its Done still detaches a command.
func WithoutCancel(ctx context.Context) context.Context {
	if t, isTask := ctx.(*task); isTask {
		return &t.withoutCancel
	} else if _, isUncanceled := ctx.(*uncanceledContext); isUncanceled {
		return ctx
	}
	return &uncanceledContext{ctx}
}

type uncanceledContext struct{ context.Context }

func (*uncanceledContext) Deadline() (time.Time, bool) { return time.Time{}, false }
func (*uncanceledContext) Err() error                  { return nil }

func (c *uncanceledContext) Done() <-chan struct{} {
	Detach(c.Context)
	return nil
}

func (c *uncanceledContext) Value(key any) any {
	if key == (taskKey{}) {
		return c.Context.Value(key)
	}
	// This hides the parent's cause from context.Cause.
	return context.WithoutCancel(c.Context).Value(key)
}

// Timeout is a context with a deadline that starts its timer only in Done, so that a command with it
// stays on its loop. It must not be copied after Start.
type Timeout struct {
	context.Context
	deadline time.Time
	// timed is set by the first Done.
	timed atomic.Pointer[timedContext]
}

type timedContext struct {
	context.Context
	cancel context.CancelFunc
}

// Start makes c a child of parent that ends after duration. The caller must call Stop.
func (c *Timeout) Start(parent context.Context, duration time.Duration) {
	if c.Context, c.deadline = parent, time.Now().Add(duration); duration <= MaxSuspension {
		Detach(parent)
	}
}

// Stop releases the timer.
func (c *Timeout) Stop() {
	if timed := c.timed.Load(); timed != nil {
		timed.cancel()
	}
}

// HasExpired reports whether the deadline has passed.
func (c *Timeout) HasExpired() bool { return time.Until(c.deadline) <= 0 }

// Deadline implements context.Context.
func (c *Timeout) Deadline() (time.Time, bool) {
	if deadline, isSet := c.Context.Deadline(); isSet && deadline.Before(c.deadline) {
		return deadline, true
	}
	return c.deadline, true
}

// Done implements context.Context.
func (c *Timeout) Done() <-chan struct{} {
	if Detach(c.Context); c.timed.Load() == nil {
		timed, cancel := context.WithDeadline(c.Context, c.deadline)
		if !c.timed.CompareAndSwap(nil, &timedContext{timed, cancel}) {
			cancel()
		}
	}
	return c.timed.Load().Done()
}

// Err implements context.Context.
func (c *Timeout) Err() error {
	if timed := c.timed.Load(); timed != nil {
		return timed.Err()
	} else if err := c.Context.Err(); err != nil || !c.HasExpired() {
		return err
	}
	return context.DeadlineExceeded
}

// Value implements context.Context. Through it, a child finds the timer's context and needs no goroutine.
func (c *Timeout) Value(key any) any {
	if key != (taskKey{}) {
		if timed := c.timed.Load(); timed != nil {
			return timed.Value(key)
		}
	}
	return c.Context.Value(key)
}
