package loopgrpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// readBufferBytes bounds what one connection contributes to an iteration.
	readBufferBytes = 128 << 10
	maxEventCount   = 256
)

// Counters are the totals of a Loop.
type Counters struct {
	// Iterations counts the calls of epoll_wait, and WakeUps the writes to the eventfd.
	Iterations, WakeUps int64
	// Reads and Writes count the system calls on sockets.
	Reads, Writes int64
}

// Loop is one goroutine that serves a set of connections.
//
// Its epoll instance is level-triggered, so that one read for each event is enough
// and no read is needed to see EAGAIN.
type Loop struct {
	environment
	epollDescriptor, wakeDescriptor int
	connectionCount                 atomic.Int64

	mutex  sync.Mutex
	posted []func()
	// isSleeping is set while the loop may be in epoll_wait and no wake-up is pending.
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
	if l.epollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, fmt.Errorf("epoll_create1: %w", err)
	}
	if l.wakeDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		// Each write is an edge, so the counter need not be read.
		err = l.setInterest(unix.EPOLL_CTL_ADD, l.wakeDescriptor, unix.EPOLLIN|unix.EPOLLET)
	}
	if err != nil {
		l.closeDescriptors()
		return nil, fmt.Errorf("create the loop's eventfd: %w", err)
	}
	return l, nil
}

func (l *Loop) setInterest(operation, descriptor int, events uint32) error {
	return unix.EpollCtl(l.epollDescriptor, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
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
		var increment [8]byte
		binary.NativeEndian.PutUint64(increment[:], 1)
		_, _ = writeDescriptor(l.wakeDescriptor, increment[:]) // It fails only after 2^64 writes.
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
	events := make([]unix.EpollEvent, maxEventCount)
	for !l.isStopRequested {
		for _, event := range l.waitForEvents(events) {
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
	l.closeDescriptors()
}

func (l *Loop) waitForEvents(events []unix.EpollEvent) []unix.EpollEvent {
	timeout := 0
	l.mutex.Lock()
	if l.isSleeping = len(l.posted) == 0 && len(l.scheduled) == 0; l.isSleeping {
		timeout = -1
	}
	l.mutex.Unlock()
	l.counters.Iterations++
	count, err := unix.EpollWait(l.epollDescriptor, events, timeout)
	if err != nil && !errors.Is(err, unix.EINTR) {
		panic(fmt.Sprintf("epoll_wait on descriptor %d: %v", l.epollDescriptor, err))
	}
	l.mutex.Lock()
	l.isSleeping = false
	l.mutex.Unlock()
	return events[:max(count, 0)]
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

func (l *Loop) closeDescriptors() {
	_ = unix.Close(l.wakeDescriptor)
	_ = unix.Close(l.epollDescriptor)
}
