package scheduler

import (
	"context"
	"sync/atomic"
	"time"
)

// WaitKind is what a command waits for.
type WaitKind uint8

// The kinds of waits. The slow-request log reports the time of each.
const (
	// WaitAdmission is overload control, the window of bulk work, or a query's slot or memory.
	WaitAdmission WaitKind = iota
	// WaitRegion is a region that is changing, loading or ingesting, or a lapsed lease.
	WaitRegion
	// WaitLatch is an unfinished command on the same key or transaction.
	WaitLatch
	// WaitLock is another transaction's lock.
	WaitLock
	// WaitStoreRead is a read of the store, with its budget and retries.
	WaitStoreRead
	// WaitCommit is the durability of the command's own write, or space in the commit log.
	WaitCommit
	// WaitPlacement is a timestamp or an ownership confirmation.
	WaitPlacement
	// WaitPeer is a call to another adapter.
	WaitPeer
	// WaitKindCount is the number of kinds.
	WaitKindCount
)

// WaitTimes sums the waits of one command by kind. A wait that begins during another, nested or on
// another goroutine, is not counted, so the sum never exceeds the command's duration.
type WaitTimes struct {
	isWaiting   atomic.Bool
	nanoseconds [WaitKindCount]atomic.Int64
}

// Get returns the duration of the ended waits of kind.
func (w *WaitTimes) Get(kind WaitKind) time.Duration {
	return time.Duration(w.nanoseconds[kind].Load())
}

// TimedContext records the waits of a command that is no Job.
type TimedContext struct {
	context.Context
	waits WaitTimes
}

// Value implements context.Context.
func (c *TimedContext) Value(key any) any {
	if key == (taskKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// GetWaitTimes returns the waits of the command of ctx, or nil if ctx has no command. They are valid until the command ends.
func GetWaitTimes(ctx context.Context) *WaitTimes {
	switch command := ctx.Value(taskKey{}).(type) {
	case *task:
		return &command.waits
	case *TimedContext:
		return &command.waits
	}
	return nil
}

// clockOrigin lets a wait read the monotonic clock alone, which costs half of time.Now.
var clockOrigin = time.Now()

// Wait is a wait in progress.
type Wait struct {
	// times is nil if the wait is not counted.
	times *WaitTimes
	kind  WaitKind
	start time.Duration
}

// BeginWait precedes a wait of the command of ctx. It reads the clock, so a path
// that does not wait should not call it. The caller must call End.
func BeginWait(ctx context.Context, kind WaitKind) Wait {
	if times := GetWaitTimes(ctx); times != nil && times.isWaiting.CompareAndSwap(false, true) {
		return Wait{times: times, kind: kind, start: time.Since(clockOrigin)}
	}
	return Wait{}
}

// End adds the time since BeginWait to the command's WaitTimes.
func (w Wait) End() {
	if w.times != nil {
		w.times.nanoseconds[w.kind].Add(int64(time.Since(clockOrigin) - w.start))
		w.times.isWaiting.Store(false)
	}
}
