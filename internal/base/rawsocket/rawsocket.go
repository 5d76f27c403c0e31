// Package rawsocket reads and writes TCP sockets without telling the Go runtime
// about the system calls, which never block. An ordinary call wakes the runtime's
// monitor thread in an idle process, and can make it hand the processor to
// another thread; see journal/read-batching.md.
package rawsocket

import (
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"
)

// maxTransferBytes bounds one system call, because it cannot be preempted.
const maxTransferBytes = 256 << 10

// Conn is a *net.TCPConn whose Read and Write use raw system calls.
type Conn struct {
	*net.TCPConn
	raw            syscall.RawConn
	reader, writer transfer
}

// transfer holds the arguments and results of a call in one direction, so that
// the call allocates nothing.
type transfer struct {
	mutex sync.Mutex
	trap  uintptr
	// buffer is the part that is not yet transferred.
	buffer []byte
	errno  syscall.Errno
	// try makes one attempt, and returns false if the socket is not ready.
	try func(descriptor uintptr) bool
	// tryOnce is try without waiting for the socket.
	tryOnce func(descriptor uintptr) bool
}

func (t *transfer) initialize(trap uintptr) {
	t.trap, t.try = trap, t.makeSystemCall
	t.tryOnce = func(descriptor uintptr) bool { return t.makeSystemCall(descriptor) || true }
}

func (t *transfer) makeSystemCall(descriptor uintptr) (isDone bool) {
	for {
		count, _, errno := syscall.RawSyscall(t.trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(min(len(t.buffer), maxTransferBytes)))
		if t.errno = errno; errno == 0 {
			t.buffer = t.buffer[count:]
		}
		if errno != syscall.EINTR {
			return errno != syscall.EAGAIN
		}
	}
}

// takeCount ends a call on buffer and returns the count of bytes transferred.
func (t *transfer) takeCount(buffer []byte) int {
	count := len(buffer) - len(t.buffer)
	t.buffer = nil
	return count
}

// Wrap takes over socket.
func Wrap(socket *net.TCPConn) *Conn {
	conn := &Conn{TCPConn: socket}
	conn.raw, _ = socket.SyscallConn() // It fails only for a nil connection.
	conn.reader.initialize(syscall.SYS_READ)
	conn.writer.initialize(syscall.SYS_WRITE)
	return conn
}

func (c *Conn) getError(operation string, pollError error, errno syscall.Errno) error {
	if pollError != nil || errno == 0 {
		return pollError
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: errno}
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	reader := &c.reader
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	reader.buffer = buffer
	err := c.raw.Read(reader.try)
	count, err := reader.takeCount(buffer), c.getError("read", err, reader.errno)
	if err == nil && count == 0 && len(buffer) > 0 {
		err = io.EOF
	}
	return count, err
}

// Write implements net.Conn.
func (c *Conn) Write(buffer []byte) (_ int, err error) {
	writer := &c.writer
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	for writer.buffer = buffer; err == nil && len(writer.buffer) > 0; {
		err = c.raw.Write(writer.try)
		err = c.getError("write", err, writer.errno)
	}
	return writer.takeCount(buffer), err
}

// TryWrite writes the prefix of buffer that the kernel accepts at once, and
// returns its length. It ignores errors, which the next Write reports.
func (c *Conn) TryWrite(buffer []byte) int {
	writer := &c.writer
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.buffer = buffer
	_ = c.raw.Write(writer.tryOnce)
	return writer.takeCount(buffer)
}
