package scheduler

import (
	"context"
	"sync/atomic"
)

// Event is something that happens once, and for which commands can wait on their loops. The zero value is unset.
type Event struct {
	// waiters is the latest suspended task, nil, or eventSet.
	waiters atomic.Pointer[task]
}

var eventSet = new(task)

// IsSet reports whether Set has been called.
func (e *Event) IsSet() bool { return e.waiters.Load() == eventSet }

// Set resumes the waiters in order of arrival. Any goroutine may call it, once.
func (e *Event) Set() {
	var first *task
	for t := e.waiters.Swap(eventSet); t != nil; {
		t.next, first, t = first, t, t.next
	}
	for t := first; t != nil; {
		l := t.loop
		l.mutex.Lock()
		for ; t != nil && t.loop == l; t = t.next {
			l.inbox.woken = append(l.inbox.woken, t)
		}
		l.mutex.Unlock()
		l.Events.Wake()
	}
}

// Suspend waits for the event while the command of ctx is on its loop, and reports whether the event
// is set. After false the command is on a goroutine, where it must wait by other means.
func (e *Event) Suspend(ctx context.Context) bool { return e.suspend(ctx, true) }

// SuspendWithoutLimit is Suspend for an event that the caller's own timer sets. Only the end of its queue's context detaches the command.
func (e *Event) SuspendWithoutLimit(ctx context.Context) bool { return e.suspend(ctx, false) }

func (e *Event) suspend(ctx context.Context, isLimited bool) bool {
	if e.IsSet() {
		return true
	}
	t := findTask(ctx)
	if t == nil {
		return false
	} else if t.Err() != nil {
		t.detach()
		return false
	}
	for t.isLimited = isLimited; ; {
		if t.next = e.waiters.Load(); t.next == eventSet {
			return true
		} else if e.waiters.CompareAndSwap(t.next, t) {
			t.coroutine.yield(suspended)
			return e.IsSet()
		}
	}
}
