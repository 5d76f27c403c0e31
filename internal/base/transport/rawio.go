package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"
)

// Raw I/O reads and writes a non-blocking socket without notice to Go's scheduler. In a mostly idle
// process an ordinary system call wakes the runtime's monitor thread, which doubles the
// CPU time of a short exchange. See journal/confirmation-rounds.md.

// EnableRawIO gives raw I/O to the sockets that are accepted later. It must precede Accept.
func (l *Listener) EnableRawIO() { l.usesRawIO = true }

// DialRaw is Dial for a connection with raw I/O.
func (s Security) DialRaw(ctx context.Context, address string) (net.Conn, error) {
	config, err := s.ClientTLS()
	if err != nil {
		return nil, err
	}
	connection, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	socket := &Socket{TCPConn: connection.(*net.TCPConn), releaseSlot: func() {}}
	if socket.enableRawIO(); config == nil {
		return socket, nil
	}
	config.ServerName, _, _ = net.SplitHostPort(address) // The dial has parsed it.
	secured := tls.Client(socket, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return secured, nil
}

func (c *Socket) enableRawIO() {
	if descriptor, err := c.SyscallConn(); err == nil && runtime.GOOS == "linux" {
		c.rawReader, c.rawWriter = newRawCall(syscall.SYS_READ, "read", descriptor.Read), newRawCall(syscall.SYS_WRITE, "write", descriptor.Write)
	}
}

// Read implements net.Conn.
func (c *Socket) Read(buffer []byte) (int, error) {
	if c.rawReader == nil || len(buffer) == 0 {
		return c.TCPConn.Read(buffer)
	}
	count, err := c.rawReader.transferBytes(buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// Write implements net.Conn.
func (c *Socket) Write(data []byte) (int, error) {
	if c.rawWriter == nil || len(data) == 0 {
		return c.TCPConn.Write(data)
	}
	return c.rawWriter.transferBytes(data)
}

// rawCall is one direction of a socket.
type rawCall struct {
	number uintptr
	name   string
	// runWhenReady repeats attempt, which is a value so that no call allocates, until it returns true.
	runWhenReady func(attempt func(descriptor uintptr) bool) error
	attempt      func(descriptor uintptr) bool

	mutex sync.Mutex
	// rest is the part of the buffer that has not been transferred.
	rest []byte
	err  error
}

func newRawCall(number uintptr, name string, runWhenReady func(func(uintptr) bool) error) *rawCall {
	c := &rawCall{number: number, name: name, runWhenReady: runWhenReady}
	c.attempt = c.attemptTransfer
	return c
}

// transferBytes reads at least one byte or the end of the stream, or writes all of buffer.
func (c *rawCall) transferBytes(buffer []byte) (count int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rest, c.err = buffer, nil
	if err = c.runWhenReady(c.attempt); err == nil {
		err = c.err
	}
	count, c.rest = len(buffer)-len(c.rest), nil
	return count, err
}

func (c *rawCall) attemptTransfer(descriptor uintptr) (isDone bool) {
	for {
		count, _, errno := syscall.RawSyscall(c.number, descriptor, uintptr(unsafe.Pointer(&c.rest[0])), uintptr(len(c.rest)))
		switch errno {
		case 0:
			if c.rest = c.rest[count:]; len(c.rest) == 0 || c.number == syscall.SYS_READ {
				return true
			}
		case syscall.EINTR:
		case syscall.EAGAIN:
			return false
		default:
			c.err = os.NewSyscallError(c.name, errno)
			return true
		}
	}
}
