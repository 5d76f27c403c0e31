package scheduler

import (
	"context"
	"sync/atomic"
)

// Job is one command.
type Job interface {
	// Run starts on the loop, and ends there unless it is detached. It must recover its panics.
	Run(ctx context.Context)
	// Finish follows Run on the loop. It must not block.
	Finish()
}

// Queue holds the jobs of one client. A loop starts them in order, and serves its queues in round-robin order.
type Queue struct {
	loop     *Loop
	ctx      context.Context
	isClosed atomic.Bool
	// jobs belongs to the loop.
	jobs fifo[Job]
}

type submission struct {
	queue *Queue
	job   Job
}

// NewQueue returns a queue whose jobs run with the values and the cancellation of ctx. It is referenced until ctx ends.
func (l *Loop) NewQueue(ctx context.Context) *Queue {
	q := &Queue{loop: l, ctx: ctx}
	context.AfterFunc(ctx, func() {
		l.Events.Post(func() { l.detachWaiting(func(t *task) bool { return t.queue == q }) })
	})
	return q
}

// Submit does not block, so the caller must bound its unfinished jobs. Any goroutine may call it.
func (q *Queue) Submit(job Job) {
	l := q.loop
	l.mutex.Lock()
	l.inbox.jobs = append(l.inbox.jobs, submission{q, job})
	l.mutex.Unlock()
	l.Events.Wake()
}

// Close drops the jobs that have not started, without a call of Run or Finish. Any goroutine may call it.
func (q *Queue) Close() { q.isClosed.Store(true) }

// Do runs a command on the loop and waits for it.
func (l *Loop) Do(ctx context.Context, run func(ctx context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	job := &blockingJob{run: run, done: make(chan struct{})}
	l.NewQueue(ctx).Submit(job)
	<-job.done
}

type blockingJob struct {
	run  func(ctx context.Context)
	done chan struct{}
}

func (j *blockingJob) Run(ctx context.Context) { j.run(ctx) }
func (j *blockingJob) Finish()                 { close(j.done) }

// fifo is a queue that reuses its array.
type fifo[T any] struct {
	elements []T
	start    int
}

func (f *fifo[T]) getLength() int { return len(f.elements) - f.start }

func (f *fifo[T]) push(element T) {
	if len(f.elements) == cap(f.elements) && f.start >= f.getLength() {
		length := copy(f.elements, f.elements[f.start:])
		clear(f.elements[length:])
		f.elements, f.start = f.elements[:length], 0
	}
	f.elements = append(f.elements, element)
}

func (f *fifo[T]) pop() (element T) {
	element, f.elements[f.start] = f.elements[f.start], element
	if f.start++; f.getLength() == 0 {
		f.elements, f.start = f.elements[:0], 0
	}
	return element
}
