package loopgrpc

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxEventCount = 256

// poller is a level-triggered epoll instance, so one read for each event is enough and
// no read is needed to see EAGAIN.
//
// It waits in Go's own poller. A goroutine that the loop has woken then runs at once
// on the same thread; behind a blocking epoll_wait it would wait for another thread.
// What Go's poller watches is a second epoll instance, the gate. That holds a timer and the first
// instance, whose events it reports only while it is armed. So a packet wakes no thread unless the loop waits for it.
type poller struct {
	epollDescriptor, wakeDescriptor, timerDescriptor int
	gate                                             *os.File
	rawGate                                          syscall.RawConn
	isArmed                                          bool
	// timerDeadline is the timer's setting. Go's timers last at least 1 ms in an idle process.
	timerDeadline time.Time

	// tryWait is continueWait as a value, which is allocated once. The other fields describe its wait.
	tryWait                func(uintptr) bool
	deadline               time.Time
	endsAtEvent, hasParked bool
	eventCount             int
	events                 [maxEventCount]unix.EpollEvent
}

func newPoller() (*poller, error) {
	p := &poller{}
	p.tryWait = p.continueWait
	gateDescriptor, gateErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	// NewFile registers only a non-blocking descriptor with Go's poller.
	nonblockErr := unix.SetNonblock(gateDescriptor, true)
	p.gate = os.NewFile(uintptr(gateDescriptor), "epoll")
	var rawErr, epollErr, wakeErr, timerErr error
	p.rawGate, rawErr = p.gate.SyscallConn()
	p.epollDescriptor, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.wakeDescriptor, wakeErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p.timerDescriptor, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	// Each write and each expiry is an edge, so neither counter is read.
	if err := cmp.Or(gateErr, nonblockErr, rawErr, epollErr, wakeErr, timerErr,
		p.setInterest(unix.EPOLL_CTL_ADD, p.wakeDescriptor, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(gateDescriptor, unix.EPOLL_CTL_ADD, p.timerDescriptor, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(gateDescriptor, unix.EPOLL_CTL_ADD, p.epollDescriptor, 0)); err != nil {
		p.close()
		return nil, fmt.Errorf("set up an event loop's epoll instances: %w", err)
	}
	return p, nil
}

func (p *poller) setInterest(operation, descriptor int, events uint32) error {
	return controlEpoll(p.epollDescriptor, operation, descriptor, events)
}

// pollEvents returns the ready descriptors without waiting.
func (p *poller) pollEvents() []unix.EpollEvent {
	return p.events[:pollEpoll(p.epollDescriptor, p.events[:])]
}

// waitForEvents waits for a ready descriptor, for wake, or for deadline unless that is zero.
func (p *poller) waitForEvents(deadline time.Time) (events []unix.EpollEvent, hasWaited bool) {
	p.runWait(deadline, true)
	return p.events[:p.eventCount], p.hasParked
}

// sleepUntil is not ended by any event.
func (p *poller) sleepUntil(deadline time.Time) { p.runWait(deadline, false) }

func (p *poller) runWait(deadline time.Time, endsAtEvent bool) {
	p.deadline, p.endsAtEvent, p.hasParked = deadline, endsAtEvent, false
	if err := p.rawGate.Read(p.tryWait); err != nil {
		panic(fmt.Sprintf("wait for an event loop's epoll instance: %v", err))
	}
}

// continueWait runs at the start of a wait and after each event of the gate.
func (p *poller) continueWait(gateDescriptor uintptr) (isDone bool) {
	if isDone = p.hasEvents() || p.checkDeadline(); !isDone && p.endsAtEvent && !p.isArmed {
		p.setArmed(gateDescriptor, true)
		// Arming announces no earlier event while the gate's ready list still has the entry of the last one.
		isDone = p.hasEvents()
	}
	if isDone && p.isArmed {
		p.setArmed(gateDescriptor, false)
	}
	p.hasParked = p.hasParked || !isDone
	return isDone
}

func (p *poller) hasEvents() bool {
	if p.eventCount = 0; p.endsAtEvent {
		p.eventCount = len(p.pollEvents())
	}
	return p.eventCount > 0
}

// checkDeadline sets the timer unless the deadline has passed.
func (p *poller) checkDeadline() (hasPassed bool) {
	if p.deadline.IsZero() {
		return false
	}
	delay := time.Until(p.deadline)
	if delay > 0 && !p.deadline.Equal(p.timerDeadline) {
		p.timerDeadline = p.deadline
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timerDescriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0) // It fails only for an invalid setting.
	}
	return delay <= 0
}

// setArmed needs no EPOLLONESHOT, which would disarm the gate only in an epoll_wait on it, and not after a deadline.
func (p *poller) setArmed(gateDescriptor uintptr, isArmed bool) {
	var events uint32
	if p.isArmed = isArmed; isArmed {
		events = unix.EPOLLIN
	}
	if err := controlEpoll(int(gateDescriptor), unix.EPOLL_CTL_MOD, p.epollDescriptor, events); err != nil {
		panic(fmt.Sprintf("epoll_ctl on descriptor %d: %v", gateDescriptor, err))
	}
}

// wake may be called by any goroutine.
func (p *poller) wake() {
	var increment [8]byte
	binary.NativeEndian.PutUint64(increment[:], 1)
	_, _ = writeDescriptor(p.wakeDescriptor, increment[:]) // It fails only after 2^64 writes.
}

func (p *poller) close() {
	_ = unix.Close(p.wakeDescriptor)
	_ = unix.Close(p.timerDescriptor)
	_ = unix.Close(p.epollDescriptor)
	_ = p.gate.Close()
}

// The descriptors never block, so these calls bypass the scheduler's bookkeeping.

func controlEpoll(epollDescriptor, operation, descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(epollDescriptor), uintptr(operation), uintptr(descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
	_, err := convertResult(0, errno)
	return err
}

func pollEpoll(epollDescriptor int, events []unix.EpollEvent) (eventCount int) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epollDescriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	eventCount, err := convertResult(count, errno)
	if err != nil && !errors.Is(err, errWouldBlock) {
		panic(fmt.Sprintf("epoll_pwait on descriptor %d: %v", epollDescriptor, err))
	}
	return eventCount
}

func readDescriptor(descriptor int, buffer []byte) (int, error) {
	count, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	return convertResult(count, errno)
}

func writeDescriptor(descriptor int, data []byte) (int, error) {
	count, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	return convertResult(count, errno)
}

func convertResult(count uintptr, errno unix.Errno) (int, error) {
	switch errno {
	case 0:
		return int(count), nil
	case unix.EAGAIN, unix.EINTR:
		return 0, errWouldBlock
	default:
		return 0, errno
	}
}
