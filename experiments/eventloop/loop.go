package main

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The ways in which a loop waits.
const (
	// waitNetpoller parks the goroutine in Go's netpoller, on the epoll descriptor.
	waitNetpoller = "netpoller"
	// waitGated is waitNetpoller with the epoll descriptor nested in a second one, and disarmed there
	// while the loop runs or sleeps. Otherwise each packet wakes the thread that waits in the netpoller.
	waitGated = "gated"
	// waitBlocking calls epoll_wait on a locked thread, as a system call that Go's scheduler knows of.
	waitBlocking = "blocking"
	// waitRaw is waitBlocking without notice to the scheduler, so the loop keeps its processor.
	waitRaw = "raw"
)

const (
	readEvents = unix.EPOLLIN | unix.EPOLLRDHUP
	// A loop paces itself if the last rateWindow had at least minCommandsPerTick commands for each tick.
	rateWindow         = 10 * time.Millisecond
	minCommandsPerTick = 2
)

// loop owns connections, and in one model also shards.
type loop struct {
	server                    *server
	index                     int
	epollFD, eventFD, timerFD int
	// callTimerFD expires at callTime, as the callback of the first of calls would wake the loop.
	callTimerFD int
	callTime    time.Time
	calls       polledCalls
	events      [256]unix.EpollEvent
	// isParked is set while a post needs a wake-up.
	isParked atomic.Bool

	mutex       sync.Mutex
	inbox       []*command
	connections map[int32]*connection
}

func newLoop(s *server, index int) (*loop, error) {
	l := &loop{server: s, index: index, connections: map[int32]*connection{}}
	var epollErr, eventErr, timerErr, callTimerErr error
	l.epollFD, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.eventFD, eventErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	l.timerFD, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	l.callTimerFD, callTimerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	// These descriptors are edge-triggered, so they are never read.
	return l, errors.Join(epollErr, eventErr, timerErr, callTimerErr, l.watchDescriptor(unix.EPOLL_CTL_ADD, l.eventFD, unix.EPOLLIN|unix.EPOLLET),
		l.watchDescriptor(unix.EPOLL_CTL_ADD, l.callTimerFD, unix.EPOLLIN|unix.EPOLLET))
}

func (l *loop) watchDescriptor(operation, fd int, events uint32) error {
	return unix.EpollCtl(l.epollFD, operation, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// transferBytes calls read or write on a descriptor that does not block.
func transferBytes(call uintptr, fd int, data []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	return max(int(count), 0), errno
}

// adoptConnection moves a socket from Go's netpoller to the loop. Its descriptor is never
// closed, so that a late reply cannot reach another connection.
func (l *loop) adoptConnection(socket *net.TCPConn) error {
	defer socket.Close()
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var fd int
	if controlErr := raw.Control(func(original uintptr) { fd, err = unix.Dup(int(original)) }); controlErr != nil || err != nil {
		return errors.Join(controlErr, err)
	}
	isFull := false
	c := newConnection(l, func(data []byte) int {
		count, errno := transferBytes(unix.SYS_WRITE, fd, data)
		if errno != 0 && errno != unix.EAGAIN {
			return len(data)
		} else if isFull != (count < len(data)) {
			events := uint32(readEvents)
			if isFull = !isFull; isFull {
				events |= unix.EPOLLOUT
			}
			_ = l.watchDescriptor(unix.EPOLL_CTL_MOD, fd, events) // It fails only after the connection has ended.
		}
		return count
	}, func() { _ = unix.Shutdown(fd, unix.SHUT_RDWR) })
	l.mutex.Lock()
	l.connections[int32(fd)] = c
	l.mutex.Unlock()
	return l.watchDescriptor(unix.EPOLL_CTL_ADD, fd, readEvents)
}

var eventIncrement = []byte{1, 0, 0, 0, 0, 0, 0, 0}

func (l *loop) postCommands(commands []*command) {
	l.mutex.Lock()
	l.inbox = append(l.inbox, commands...)
	l.mutex.Unlock()
	if l.isParked.CompareAndSwap(true, false) {
		_, _ = transferBytes(unix.SYS_WRITE, l.eventFD, eventIncrement)
	}
}

func (l *loop) hasPostedCommands() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.inbox) > 0
}

// pollEvents returns the count of l.events, which is 0 after a signal.
func (l *loop) pollEvents(timeoutMilliseconds int) int {
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epollFD), uintptr(unsafe.Pointer(&l.events[0])), uintptr(len(l.events)), uintptr(timeoutMilliseconds), 0, 0)
	return max(int(count), 0)
}

// waiter blocks a loop.
type waiter struct {
	waitForEvents func() (eventCount int)
	sleep         func(time.Duration)
}

func (l *loop) newWaiter() (waiter, error) {
	switch l.server.config.waitMode {
	case waitBlocking:
		runtime.LockOSThread()
		return waiter{
			waitForEvents: func() int {
				count, _ := unix.EpollWait(l.epollFD, l.events[:], -1)
				return max(count, 0)
			},
			sleep: func(duration time.Duration) { _ = unix.Nanosleep(&unix.Timespec{Nsec: int64(duration)}, nil) },
		}, nil
	case waitRaw:
		runtime.LockOSThread()
		return waiter{
			waitForEvents: func() int { return l.pollEvents(-1) },
			sleep: func(duration time.Duration) {
				_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&unix.Timespec{Nsec: int64(duration)})), 0, 0)
			},
		}, nil
	}
	return l.newNetpollerWaiter()
}

// newGate returns an epoll descriptor for the netpoller, and the function that polls l.events through it.
func (l *loop) newGate() (gateFD int, poll func() int, err error) {
	if gateFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return 0, nil, err
	}
	arming, isArmed := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}, true
	var event unix.EpollEvent
	return gateFD, func() int {
		if isArmed {
			// This call consumes the event, which disarms the descriptor.
			_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(gateFD), uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
		}
		eventCount := l.pollEvents(0)
		if isArmed = eventCount == 0; isArmed {
			_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(gateFD), unix.EPOLL_CTL_MOD, uintptr(l.epollFD), uintptr(unsafe.Pointer(arming)), 0, 0)
		}
		return eventCount
	}, unix.EpollCtl(gateFD, unix.EPOLL_CTL_ADD, l.epollFD, arming)
}

// newNetpollerWaiter sleeps on a timer descriptor, because time.Sleep lasts at least 1 ms in an idle process.
func (l *loop) newNetpollerWaiter() (_ waiter, err error) {
	fd, poll := l.epollFD, func() int { return l.pollEvents(0) }
	if l.server.config.waitMode == waitGated {
		fd, poll, err = l.newGate()
	}
	err = errors.Join(err, unix.SetNonblock(fd, true))
	events, eventsErr := os.NewFile(uintptr(fd), "epoll").SyscallConn()
	timer, timerErr := os.NewFile(uintptr(l.timerFD), "timer").SyscallConn()
	var eventCount int
	var deadline time.Time
	pollEvents := func(uintptr) bool {
		eventCount = poll()
		return eventCount > 0
	}
	pollTimer := func(uintptr) bool {
		remaining := time.Until(deadline)
		if remaining > 0 {
			setTimer(l.timerFD, remaining)
		}
		return remaining <= 0
	}
	// Read fails only on a closed file.
	return waiter{
		waitForEvents: func() int {
			_ = events.Read(pollEvents)
			return eventCount
		},
		sleep: func(duration time.Duration) {
			deadline = time.Now().Add(duration)
			_ = timer.Read(pollTimer)
		},
	}, errors.Join(err, eventsErr, timerErr)
}

// setTimer makes a raw call, because any other wakes the runtime's monitor thread in an idle process.
func setTimer(fd int, delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(fd), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// pacer decides from the recent command rate whether a loop polls on a tick or waits for each event.
type pacer struct {
	tick        time.Duration
	windowStart time.Time
	isPacing    bool
}

// getDelay returns how long the loop sleeps after the iteration of w that began at startTime.
func (p *pacer) getDelay(w *worker, startTime time.Time) time.Duration {
	if p.tick == 0 {
		return 0
	}
	if elapsed := startTime.Sub(p.windowStart); elapsed >= rateWindow {
		p.isPacing = w.commandCount >= minCommandsPerTick*int(elapsed/p.tick)
		p.windowStart, w.commandCount = startTime, 0
	}
	if !p.isPacing {
		return 0
	}
	return p.tick - time.Since(startTime)
}

func (l *loop) run() error {
	waiter, err := l.newWaiter()
	if err != nil {
		return err
	}
	w, pacer := l.server.newWorker(l), pacer{tick: l.server.config.tick}
	var posted []*command
	var ready []*connection
	for {
		var eventCount int
		if l.isParked.Store(!pacer.isPacing); pacer.isPacing || l.hasPostedCommands() {
			eventCount = l.pollEvents(0)
		} else {
			if len(l.calls) > 0 && l.calls[0].dueTime != l.callTime {
				l.callTime = l.calls[0].dueTime
				setTimer(l.callTimerFD, time.Until(l.callTime))
			}
			eventCount = waiter.waitForEvents()
		}
		l.isParked.Store(false)
		startTime := time.Now()
		w.now, ready = startTime, ready[:0]
		l.mutex.Lock()
		posted, l.inbox = l.inbox, posted[:0]
		for _, event := range l.events[:eventCount] {
			ready = append(ready, l.connections[event.Fd])
		}
		l.mutex.Unlock()
		l.calls.completeDueCalls(w)
		for _, c := range posted {
			if c.stage == stageRun && !c.hasRun {
				w.commandCount++
			}
			w.dispatch(c)
		}
		for index, c := range ready {
			if c != nil {
				l.serveConnection(w, c, l.events[index])
			}
		}
		w.finishIteration()
		counters.iterations.Add(1)
		if delay := pacer.getDelay(w, startTime); delay > 0 {
			waiter.sleep(delay)
		}
	}
}

func (l *loop) serveConnection(w *worker, c *connection, event unix.EpollEvent) {
	if event.Events&unix.EPOLLOUT != 0 {
		c.mutex.Lock()
		c.flushOutput()
		c.mutex.Unlock()
	}
	count, errno := transferBytes(unix.SYS_READ, int(event.Fd), c.getReadBuffer())
	if errno == unix.EAGAIN {
		return
	}
	err := io.EOF
	if count > 0 {
		err = c.consumeInput(w, count)
	}
	if err != nil {
		logConnectionError(err)
		_ = l.watchDescriptor(unix.EPOLL_CTL_DEL, int(event.Fd), 0)
		c.fail()
	}
}

func logConnectionError(err error) {
	if !errors.Is(err, io.EOF) && !errors.Is(err, unix.ECONNRESET) {
		slog.Error("connection failed", "error", err)
	}
}
