package loopgrpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxEventCount = 256

// poller is a level-triggered epoll instance, so one read for each event is enough and
// no read is needed to see EAGAIN.
//
// It waits in Go's own poller. A goroutine that the loop has woken then runs at once
// on the same thread; behind a blocking epoll_wait it would wait for another thread.
type poller struct {
	epollDescriptor, wakeDescriptor int
	file                            *os.File
	rawFile                         syscall.RawConn
	// tryWait is pollOnce as a value, which is allocated once.
	tryWait    func(uintptr) bool
	canSleep   bool
	eventCount int
	events     [maxEventCount]unix.EpollEvent
}

func newPoller() (*poller, error) {
	p := &poller{wakeDescriptor: -1}
	p.tryWait = p.pollOnce
	var err error
	if p.epollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, fmt.Errorf("epoll_create1: %w", err)
	}
	// NewFile registers only a non-blocking descriptor with Go's poller.
	nonblockErr := unix.SetNonblock(p.epollDescriptor, true)
	p.file = os.NewFile(uintptr(p.epollDescriptor), "epoll")
	p.rawFile, err = p.file.SyscallConn()
	if err = errors.Join(nonblockErr, err); err == nil {
		p.wakeDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	}
	if err == nil {
		// Each write is an edge, so the counter need not be read.
		err = p.setInterest(unix.EPOLL_CTL_ADD, p.wakeDescriptor, unix.EPOLLIN|unix.EPOLLET)
	}
	if err != nil {
		p.close()
		return nil, fmt.Errorf("set up an event loop's epoll instance: %w", err)
	}
	return p, nil
}

func (p *poller) setInterest(operation, descriptor int, events uint32) error {
	return unix.EpollCtl(p.epollDescriptor, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// getEvents returns the ready descriptors. If canSleep is set, it waits for one or for wake.
func (p *poller) getEvents(canSleep bool) []unix.EpollEvent {
	p.canSleep = canSleep
	if err := p.rawFile.Read(p.tryWait); err != nil {
		panic(fmt.Sprintf("wait for epoll descriptor %d: %v", p.epollDescriptor, err))
	}
	return p.events[:p.eventCount]
}

func (p *poller) pollOnce(descriptor uintptr) (isDone bool) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&p.events)), maxEventCount, 0, 0, 0)
	var err error
	if p.eventCount, err = convertResult(count, errno); err != nil && !errors.Is(err, errWouldBlock) {
		panic(fmt.Sprintf("epoll_pwait on descriptor %d: %v", descriptor, err))
	}
	return p.eventCount > 0 || err != nil || !p.canSleep
}

// wake may be called by any goroutine.
func (p *poller) wake() {
	var increment [8]byte
	binary.NativeEndian.PutUint64(increment[:], 1)
	_, _ = writeDescriptor(p.wakeDescriptor, increment[:]) // It fails only after 2^64 writes.
}

func (p *poller) close() {
	_ = unix.Close(p.wakeDescriptor)
	_ = p.file.Close()
}

// The descriptors never block, so these calls bypass the scheduler's bookkeeping.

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
