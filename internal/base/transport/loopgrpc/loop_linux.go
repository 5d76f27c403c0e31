package loopgrpc

import (
	"sync"
	"sync/atomic"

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

	mutex  sync.Mutex
	posted []func()
	// isSleeping is set while the loop may wait for events and no wake-up is pending.
	isSleeping, isStopped bool
	wakeUpCount           int64

	connections map[int32]*connection
	// scheduled holds the connections that the current iteration must resume and write.
	scheduled, flushing         []*connection
	running                     []func()
	readBuffer, plaintextBuffer []byte
	counters                    Counters
	isStopRequested             bool
}

func newLoop() (*Loop, error) {
	l := &Loop{connections: map[int32]*connection{}, readBuffer: make([]byte, readBufferBytes), plaintextBuffer: make([]byte, maxRecordBytes)}
	l.post = func(function func()) { l.Post(function) }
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
	if l.posted = append(l.posted, function); l.isSleeping {
		l.isSleeping = false
		l.wakeUpCount++
		l.poller.wake()
	}
	return true
}

// GetCounters may be called only on the loop.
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

func (l *Loop) waitForEvents() []unix.EpollEvent {
	l.mutex.Lock()
	canSleep := len(l.posted) == 0 && len(l.scheduled) == 0
	l.isSleeping = canSleep
	l.mutex.Unlock()
	l.counters.Iterations++
	events := l.poller.getEvents(canSleep)
	l.mutex.Lock()
	l.isSleeping = false
	l.mutex.Unlock()
	return events
}

func (l *Loop) runPosted() {
	l.mutex.Lock()
	l.posted, l.running = l.running[:0], l.posted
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
	for _, c := range l.connections {
		c.session.startDrain()
		c.schedule()
	}
}
