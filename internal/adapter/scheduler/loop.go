// Package scheduler runs small commands in batches on an event loop.
//
// A command is ordinary blocking code on a pooled coroutine. Where it waits for an Event it
// switches back to its loop, which costs no thread wake-up. Before any other wait, and before long
// work, it is detached: it continues on a goroutine of its own. Its context detaches it in Done, so
// only a wait that ignores the context needs a call of Detach. A command must also be detached before
// it passes its context to another goroutine, and must hold no mutex while it is suspended.
//
// See journal/command-scheduler.md.
package scheduler

import (
	"slices"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/eventqueue"
)

const (
	// maxIterationCost bounds the work of an iteration, in rows. A command costs commandCost each time that it runs.
	maxIterationCost = 256 * commandCost
	commandCost      = 8
	// A task that has been suspended for one to two sweepIntervals is detached.
	// Only then does its wait observe contexts and timers.
	sweepInterval = 100 * time.Millisecond
)

// MaxSuspension is how late a suspended command can observe a timeout, or the end of a context other than its queue's.
const MaxSuspension = 2 * sweepInterval

// Loop runs commands in the Flush of an event queue.
type Loop struct {
	Events *eventqueue.Queue

	mutex sync.Mutex
	inbox inbox

	// The remaining fields belong to the driver of Events.
	taken        inbox
	drivenQueues []*eventqueue.Queue
	// ready holds the tasks that can continue, and queues those that have jobs, in round-robin order.
	ready    fifo[*task]
	queues   fifo[*Queue]
	deferred []func()
	cost     int
	// idle holds up to maxIdleCount coroutines.
	idle         []*coroutine
	maxIdleCount int
	// suspended holds the tasks that wait for an Event, and sweepCount counts the runs of sweepTimer.
	suspended    []*task
	sweepCount   int
	sweepTimer   *time.Timer
	isSweepArmed bool
}

// inbox is what any goroutine can pass to a loop.
type inbox struct {
	woken []*task
	jobs  []submission
}

// NewLoop returns a loop whose Events drives itself until a transport attaches to it.
func NewLoop() *Loop {
	l := &Loop{Events: eventqueue.New(), maxIdleCount: maxIdleCoroutines}
	l.Events.AddSource((*source)(l))
	return l
}

// Close frees the idle coroutines. Commands still run and finish afterwards.
func (l *Loop) Close() {
	l.Events.Post(func() {
		for _, c := range l.idle {
			c.stop()
		}
		l.idle, l.maxIdleCount = nil, 0
	})
}

// DriveQueue makes the loop the driver of q until stop is called. Each iteration polls q
// before the commands and flushes it after them. Neither call blocks.
func (l *Loop) DriveQueue(q *eventqueue.Queue) (stop func()) {
	q.Attach(l.Events.Notify)
	l.Events.Post(func() { l.drivenQueues = append(l.drivenQueues, q) })
	return func() {
		l.Events.Post(func() {
			l.drivenQueues = slices.DeleteFunc(l.drivenQueues, func(other *eventqueue.Queue) bool { return other == q })
			q.Detach()
		})
	}
}

// Defer calls run after the commands of the present iteration. The caller must be on the loop.
func (l *Loop) Defer(run func()) {
	l.deferred = append(l.deferred, run)
}

// HasBacklog reports whether the last iteration ended at its budget. The caller must be on the loop.
func (l *Loop) HasBacklog() bool { return l.ready.getLength()+l.queues.getLength() > 0 }

// source is the side of a Loop that its driver calls. It implements eventqueue.Source.
type source Loop

// Poll implements eventqueue.Source.
func (s *source) Poll() {
	for _, q := range s.drivenQueues {
		q.Poll(time.Now())
	}
}

// Flush implements eventqueue.Source. It runs the commands that can continue, and then new ones, up to a budget.
func (s *source) Flush(time.Time) (deadline time.Time) {
	l := (*Loop)(s)
	// A command can wake another one, which then shares this iteration's store calls.
	for l.cost = 0; l.takeInbox() && l.cost < maxIterationCost; {
		l.runTasks()
	}
	for index := 0; index < len(l.deferred); index++ {
		l.deferred[index]()
	}
	clear(l.deferred)
	l.deferred = l.deferred[:0]
	l.armSweep()
	for _, q := range l.drivenQueues {
		if next := q.Flush(time.Now()); !next.IsZero() && (deadline.IsZero() || next.Before(deadline)) {
			deadline = next
		}
	}
	return deadline
}

// Park implements eventqueue.Source.
func (s *source) Park() bool {
	if slices.ContainsFunc(s.drivenQueues, func(q *eventqueue.Queue) bool { return !q.Park() }) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.inbox.woken)+len(s.inbox.jobs)+len(s.deferred) == 0 && !(*Loop)(s).HasBacklog()
}

// takeInbox reports whether a command can run.
func (l *Loop) takeInbox() bool {
	taken := &l.taken
	l.mutex.Lock()
	l.inbox, *taken = *taken, l.inbox
	l.mutex.Unlock()
	for _, t := range taken.woken {
		if !t.isDetached {
			t.isReady = true
			l.ready.push(t)
		}
	}
	for _, s := range taken.jobs {
		if s.queue.jobs.push(s.job); s.queue.jobs.getLength() == 1 {
			l.queues.push(s.queue)
		}
	}
	clear(taken.woken)
	clear(taken.jobs)
	*taken = inbox{taken.woken[:0], taken.jobs[:0]}
	return l.HasBacklog()
}

func (l *Loop) runTasks() {
	for l.cost < maxIterationCost && l.ready.getLength() > 0 {
		t := l.ready.pop()
		t.isReady = false
		l.removeSuspended(t)
		l.resume(t)
	}
	for l.cost < maxIterationCost && l.queues.getLength() > 0 {
		q := l.queues.pop()
		if q.isClosed.Load() {
			q.jobs = fifo[Job]{}
			continue
		}
		job := q.jobs.pop()
		if q.jobs.getLength() > 0 {
			l.queues.push(q)
		}
		l.resume(l.newTask(q, job))
	}
}
