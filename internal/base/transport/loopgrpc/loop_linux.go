package loopgrpc

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// readBufferBytes bounds what one connection contributes to an iteration.
const readBufferBytes = 128 << 10

// Counters are the totals of a Loop.
type Counters struct {
	// Iterations counts the passes of the loop, and WakeUps the writes to the eventfd.
	Iterations, WakeUps int64
	// Reads and Writes count the system calls on sockets.
	Reads, Writes int64
}

// Loop is one goroutine that serves a set of connections.
type Loop struct {
	environment
	poller          *poller
	connectionCount atomic.Int64
	// busyTime is the duration of the iterations since the balancer has taken it.
	busyTime       atomic.Int64
	recordBusyTime func(time.Duration)

	mutex  sync.Mutex
	posted []func()
	// isSleeping is set while the loop may wait for events and no wake-up is pending.
	isSleeping, isStopped bool
	// isWoken means that Wake was called since the last runPosted.
	isWoken     bool
	wakeUpCount int64

	connections map[int32]*connection
	// scheduled holds the connections that the current iteration must resume and write.
	scheduled, flushing         []*connection
	running                     []func()
	readBuffer, plaintextBuffer []byte
	counters                    Counters
	isDraining, isStopRequested bool

	// balancer is set on the first loop. moveTarget and movePart are its order for this loop.
	balancer   *balancer
	moveTarget *Loop
	movePart   float64

	pacer pacer
	// startTime is that of the current iteration, and inputTime the earliest arrival of what it reads.
	startTime, inputTime time.Time
	deadline             time.Time
	// hasBacklog starts the next iteration without a wait.
	hasBacklog bool
}

func newLoop() (*Loop, error) {
	l := &Loop{startTime: time.Now(), hasBacklog: true, connections: map[int32]*connection{}, readBuffer: make([]byte, readBufferBytes), plaintextBuffer: make([]byte, maxRecordBytes)}
	var err error
	l.poller, err = newPoller()
	return l, err
}

// Post runs function on the loop, before an OnBatchEnd and in the order of the calls. Any
// goroutine may call it, and all calls during one sleep of the loop share one wake-up. The
// caller bounds its own number of pending calls. After Shutdown, Post returns false.
func (l *Loop) Post(function func()) (isQueued bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		return false
	}
	l.posted = append(l.posted, function)
	l.endSleep()
	return true
}

// Wake is Post without a function.
func (l *Loop) Wake() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isWoken = true
	l.endSleep()
}

// endSleep requires l.mutex.
func (l *Loop) endSleep() {
	if l.isSleeping {
		l.isSleeping = false
		l.wakeUpCount++
		l.poller.wake()
	}
}

// The remaining methods may be called only on the loop.

// SetDeadline makes the next iteration begin by deadline, also in a paced loop. Zero means no deadline.
func (l *Loop) SetDeadline(deadline time.Time) { l.deadline = deadline }

// ReportBacklog makes the next iteration begin at once.
func (l *Loop) ReportBacklog() { l.hasBacklog = true }

// RecordLatency reports the time from a request to its reply. A loop on which many requests wait paces its iterations.
func (l *Loop) RecordLatency(latency time.Duration) { l.pacer.recordLatency(latency) }

// GetInputTime returns a time before which nothing that the current iteration reads had arrived,
// unless back-pressure has held it.
func (l *Loop) GetInputTime() time.Time { return l.inputTime }

// GetCounters returns the totals so far.
func (l *Loop) GetCounters() Counters {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.counters.WakeUps = l.wakeUpCount
	return l.counters
}

func (l *Loop) runIterations() {
	for !l.isStopRequested {
		for _, event := range l.waitForEvents() {
			if c := l.connections[event.Fd]; c != nil {
				c.handleEvents(event.Events)
			}
		}
		l.runPosted()
		for index := 0; index < len(l.scheduled); index++ { // A handler can schedule further ones.
			l.scheduled[index].session.resumeInput()
		}
		l.service.OnBatchEnd()
		l.scheduled, l.flushing = l.flushing[:0], l.scheduled
		for _, c := range l.flushing {
			c.flushOutput()
		}
		clear(l.flushing)
		l.endIteration()
	}
	l.mutex.Lock()
	l.isStopped = true
	l.mutex.Unlock()
	l.runPosted()
	for _, c := range l.connections {
		c.close()
	}
	l.poller.close()
}

func (l *Loop) endIteration() {
	now := time.Now()
	if l.recordBusyTime != nil {
		l.recordBusyTime(now.Sub(l.startTime))
	}
	if l.busyTime.Add(int64(now.Sub(l.startTime))); l.balancer != nil {
		l.balancer.balanceLoops(now)
	}
	if l.moveTarget != nil {
		l.moveConnections(l.moveTarget, l.movePart)
		l.moveTarget = nil
	}
}

func (l *Loop) waitForEvents() (events []unix.EpollEvent) {
	l.counters.Iterations++
	hasWaited := false
	switch {
	case l.hasBacklog || len(l.scheduled) > 0:
		events = l.poller.pollEvents()
	case l.pacer.interval > 0:
		if next := l.startTime.Add(l.pacer.interval); l.deadline.IsZero() || next.Before(l.deadline) {
			l.deadline = next
		}
		l.poller.sleepUntil(l.deadline)
		events = l.poller.pollEvents()
	case l.beginSleep():
		events, hasWaited = l.poller.waitForEvents(l.deadline)
		l.mutex.Lock()
		l.isSleeping = false
		l.mutex.Unlock()
	default:
		events = l.poller.pollEvents()
	}
	now := time.Now()
	if l.inputTime = l.startTime; hasWaited {
		l.inputTime = now
	}
	l.startTime, l.deadline, l.hasBacklog = now, time.Time{}, false
	l.pacer.updateInterval(now)
	return events
}

func (l *Loop) beginSleep() (canSleep bool) {
	if sleeper, isSleeper := l.service.(Sleeper); isSleeper && !sleeper.PrepareSleep() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSleeping = len(l.posted) == 0 && !l.isWoken
	return l.isSleeping
}

func (l *Loop) runPosted() {
	l.mutex.Lock()
	l.posted, l.running, l.isWoken = l.running[:0], l.posted, false
	l.mutex.Unlock()
	for _, function := range l.running {
		function()
	}
	clear(l.running)
}

func (l *Loop) advanceTick() {
	for _, c := range l.connections {
		c.advanceTick()
	}
}

func (l *Loop) startDrain() {
	l.isDraining = true
	for _, c := range l.connections {
		c.session.startDrain()
		c.schedule()
	}
}
