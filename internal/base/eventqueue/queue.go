// Package eventqueue connects an event loop to the work that completes outside it.
//
// One goroutine at a time, the driver, repeats Poll, Flush and optionally Park. Other
// goroutines wake it only while it is parked, so a busy loop causes no thread wake-up.
// See journal/asynchronous-store-calls.md.
package eventqueue

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Source is work that the driver advances in each iteration. Its methods must not block.
type Source interface {
	// Poll runs the completions that have arrived.
	Poll()
	// Flush starts the work that is due at now. It returns when more will be due, or the zero time.
	Flush(now time.Time) (deadline time.Time)
	// Park returns false if work has arrived since Poll or Flush handled it. Otherwise
	// the source must call Queue.Wake when work arrives.
	Park() bool
}

// The states of the driver.
const (
	parked int32 = iota
	running
	// notified is running with another iteration requested.
	notified
)

// Queue is driven by the loop that has called Attach. Without one it drives itself, on a
// goroutine that ends whenever it would park, so a Queue needs no Close.
type Queue struct {
	state atomic.Int32
	// wakeLoop is the argument of Attach.
	wakeLoop atomic.Pointer[func()]
	// sources is in the order of Flush, and is replaced under mutex.
	sources atomic.Pointer[[]keyedSource]

	mutex sync.Mutex
	tasks []func()
	// spareTasks belongs to the driver.
	spareTasks []func()

	// selfDriveMutex guards the timer, which expires at timerDeadline.
	selfDriveMutex sync.Mutex
	timer          *time.Timer
	timerDeadline  time.Time
}

type keyedSource struct {
	Source
	key any
}

// New returns a queue that drives itself.
func New() *Queue {
	q := &Queue{}
	q.sources.Store(&[]keyedSource{})
	return q
}

// Post makes a later Poll run task, which must not block. Tasks run in order.
func (q *Queue) Post(task func()) {
	q.mutex.Lock()
	q.tasks = append(q.tasks, task)
	q.mutex.Unlock()
	q.Notify()
}

// Notify makes the driver begin another iteration.
func (q *Queue) Notify() {
	if q.state.Load() != notified && q.state.Swap(notified) == parked {
		q.wakeDriver()
	}
}

// Wake is Notify for work that Source.Park reports. It does nothing unless the driver
// is parked, so work that the driver starts itself costs no further iteration.
func (q *Queue) Wake() {
	if q.state.Load() == parked && q.state.CompareAndSwap(parked, notified) {
		q.wakeDriver()
	}
}

func (q *Queue) wakeDriver() {
	if wakeLoop := q.wakeLoop.Load(); wakeLoop != nil {
		(*wakeLoop)()
	} else {
		go q.driveUntilParked()
	}
}

// AddSource makes Flush visit source before the sources that were added earlier.
func (q *Queue) AddSource(source Source) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sources.Store(new(slices.Concat([]keyedSource{{Source: source}}, *q.sources.Load())))
}

// GetBackEnd returns the source that the first call with key has created. Flush visits
// it after those of AddSource, so it can send in one batch what they have started.
func (q *Queue) GetBackEnd(key any, create func(*Queue) Source) Source {
	if source := q.findSource(key); source != nil {
		return source
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.findSource(key) == nil {
		q.sources.Store(new(append(slices.Clip(*q.sources.Load()), keyedSource{create(q), key})))
	}
	return q.findSource(key)
}

func (q *Queue) findSource(key any) Source {
	for _, source := range slices.Backward(*q.sources.Load()) {
		if source.key == key {
			return source.Source
		}
	}
	return nil
}

// Attach makes the caller the driver, which must begin with Poll. wakeLoop ends the wait that
// follows a successful Park. Any goroutine can call it, also before that wait has begun.
func (q *Queue) Attach(wakeLoop func()) {
	q.wakeLoop.Store(&wakeLoop)
	q.selfDriveMutex.Lock()
	defer q.selfDriveMutex.Unlock()
	q.setTimer(time.Time{})
}

// Detach is the driver's last call. The queue then drives itself.
func (q *Queue) Detach() {
	q.wakeLoop.Store(nil)
	go q.driveUntilParked()
}

// Poll begins an iteration. It runs the posted tasks and the sources' completions.
func (q *Queue) Poll(time.Time) {
	q.state.Store(running)
	q.mutex.Lock()
	tasks := q.tasks
	q.tasks = q.spareTasks
	q.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
	clear(tasks)
	q.spareTasks = tasks[:0]
	for _, source := range *q.sources.Load() {
		source.Poll()
	}
}

// Flush ends an iteration. It returns the latest time for the next one, or the zero time.
func (q *Queue) Flush(now time.Time) (deadline time.Time) {
	for _, source := range *q.sources.Load() {
		if next := source.Flush(now); !next.IsZero() && (deadline.IsZero() || next.Before(deadline)) {
			deadline = next
		}
	}
	return deadline
}

// Park follows Flush. It reports whether the driver may wait for a wake-up or for the deadline.
func (q *Queue) Park() bool {
	if !q.state.CompareAndSwap(running, parked) {
		return false
	}
	for _, source := range *q.sources.Load() {
		if !source.Park() {
			// If the state has changed, a wake-up is already on its way.
			return !q.state.CompareAndSwap(parked, running)
		}
	}
	return true
}

func (q *Queue) driveUntilParked() {
	q.selfDriveMutex.Lock()
	defer q.selfDriveMutex.Unlock()
	for q.wakeLoop.Load() == nil {
		q.Poll(time.Time{})
		if q.setTimer(q.Flush(time.Now())); q.Park() {
			return
		}
	}
}

// setTimer requires selfDriveMutex.
func (q *Queue) setTimer(deadline time.Time) {
	switch delay := time.Until(deadline); {
	case deadline.IsZero():
		if !q.timerDeadline.IsZero() {
			q.timer.Stop()
		}
	case delay <= 0:
		q.Notify()
		return
	case q.timer == nil:
		q.timer = time.AfterFunc(delay, q.Notify)
	case !deadline.Equal(q.timerDeadline):
		q.timer.Reset(delay)
	}
	q.timerDeadline = deadline
}
