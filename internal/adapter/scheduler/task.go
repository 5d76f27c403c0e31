package scheduler

import (
	"context"
	"iter"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// maxIdleCoroutines bounds the stacks that a loop keeps. A new stack grows several times in the course of a command.
	maxIdleCoroutines = 1024
	// maxTaskCost is the work, in rows, after which a command is detached.
	maxTaskCost = 1024
)

var detachedCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "kvbridge_scheduler_detached_commands_total", Help: "Commands that left an event loop for a goroutine, because they were large or waited long.",
})

// task is a running job, and its context. Only a task that was never detached is reused,
// because no other goroutine has seen it.
type task struct {
	context.Context
	loop      *Loop
	coroutine *coroutine
	queue     *Queue
	job       Job
	// isDetached is never cleared. It is set on the loop, before the task runs elsewhere.
	isDetached bool
	// isReady is set while a suspended task is in Loop.ready.
	isReady bool
	// isLimited means that the present suspension ends after MaxSuspension.
	isLimited bool
	cost      int
	// index is the task's index in Loop.suspended, and sweepCount that of the loop at its suspension.
	index, sweepCount int
	// next links the waiters of an Event.
	next          *task
	withoutCancel uncanceledContext
	waits         WaitTimes
}

// transition is the reason for which a coroutine returns to its caller.
type transition uint8

const (
	finished transition = iota
	suspended
	detached
)

// coroutine runs one task after another.
type coroutine struct {
	task  *task
	next  func() (transition, bool)
	yield func(transition) bool
	stop  func()
}

func newCoroutine() *coroutine {
	c := &coroutine{}
	c.next, c.stop = iter.Pull(func(yield func(transition) bool) {
		for c.yield = yield; ; {
			if c.task.job.Run(c.task); !yield(finished) {
				return
			}
		}
	})
	return c
}

func (l *Loop) newTask(q *Queue, job Job) *task {
	var c *coroutine
	if last := len(l.idle) - 1; last >= 0 {
		c, l.idle = l.idle[last], l.idle[:last]
	} else {
		c = newCoroutine()
	}
	if c.task == nil {
		c.task = &task{loop: l, coroutine: c}
		c.task.withoutCancel.Context = c.task
	}
	c.task.Context, c.task.queue, c.task.job, c.task.cost, c.task.waits = q.ctx, q, job, 0, WaitTimes{}
	return c.task
}

// resume runs t until it waits or ends.
func (l *Loop) resume(t *task) {
	l.cost += commandCost
	switch reason, _ := t.coroutine.next(); reason {
	case suspended:
		t.index, t.sweepCount, l.suspended = len(l.suspended), l.sweepCount, append(l.suspended, t)
	case detached:
		go t.runDetached()
	case finished:
		job := t.job
		t.Context, t.queue, t.job = nil, nil, nil
		l.releaseCoroutine(t.coroutine)
		job.Finish()
	}
}

func (l *Loop) releaseCoroutine(c *coroutine) {
	if len(l.idle) < l.maxIdleCount {
		l.idle = append(l.idle, c)
	} else {
		c.stop()
	}
}

func (t *task) runDetached() {
	detachedCounter.Inc()
	c, job := t.coroutine, t.job
	c.next()
	c.task, t.job = nil, nil
	t.loop.Events.Post(func() {
		t.loop.releaseCoroutine(c)
		job.Finish()
	})
}

func (l *Loop) removeSuspended(t *task) {
	last := len(l.suspended) - 1
	l.suspended[t.index], l.suspended[last].index = l.suspended[last], t.index
	l.suspended[last], l.suspended = nil, l.suspended[:last]
}

// detachWaiting leaves each selected task in the list of its Event, whose wake-up the loop then ignores.
func (l *Loop) detachWaiting(isSelected func(*task) bool) {
	for index := len(l.suspended) - 1; index >= 0; index-- {
		if t := l.suspended[index]; !t.isReady && isSelected(t) {
			l.removeSuspended(t)
			t.isDetached = true
			go t.runDetached()
		}
	}
}

func (l *Loop) armSweep() {
	if l.isSweepArmed || len(l.suspended) == 0 {
		return
	} else if l.isSweepArmed = true; l.sweepTimer == nil {
		l.sweepTimer = time.AfterFunc(sweepInterval, func() { l.Events.Post(l.sweep) })
	} else {
		l.sweepTimer.Reset(sweepInterval)
	}
}

// sweep detaches the tasks that were suspended before the previous sweep and still wait.
func (l *Loop) sweep() {
	l.detachWaiting(func(t *task) bool { return t.isLimited && t.sweepCount < l.sweepCount })
	l.sweepCount++
	l.isSweepArmed = false
}

func (t *task) detach() {
	if !t.isDetached {
		t.isDetached = true
		t.coroutine.yield(detached)
	}
}

// findTask returns nil unless ctx belongs to a task that is on its loop.
func findTask(ctx context.Context) *task {
	if t, isTask := ctx.Value(taskKey{}).(*task); isTask && !t.isDetached {
		return t
	}
	return nil
}

// GetLoop returns the loop on which the command of ctx runs, or nil.
func GetLoop(ctx context.Context) *Loop {
	if t := findTask(ctx); t != nil {
		return t.loop
	}
	return nil
}

// Detach continues the command of ctx on its own goroutine, if it is on a loop.
func Detach(ctx context.Context) {
	if t := findTask(ctx); t != nil {
		t.detach()
	}
}

// AddRows precedes the work on rowCount rows. It counts them toward the iteration's budget, or detaches a command that has had too many.
func AddRows(ctx context.Context, rowCount int) {
	if t := findTask(ctx); t == nil {
		return
	} else if t.cost += rowCount; t.cost > maxTaskCost {
		t.detach()
	} else {
		t.loop.cost += rowCount
	}
}
