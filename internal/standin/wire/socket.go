package wire

import (
	"io"
	"net"
	"syscall"
	"unsafe"
)

// transferRaw reads or writes a non-blocking socket without telling the Go
// runtime. An ordinary system call wakes the runtime's monitor thread in an idle
// process, which then polls every 20 µs; see journal/read-batching.md.
func transferRaw(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(count), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// socketReader counts the bytes that it reads from a connection's socket.
type socketReader struct {
	conn *Conn
	// tryRead reads into buffer and sets count and errno. It is a field so that Read allocates nothing.
	tryRead func(descriptor uintptr) (isDone bool)
	buffer  []byte
	count   int
	errno   syscall.Errno
}

func newSocketReader(conn *Conn) *socketReader {
	reader := &socketReader{conn: conn}
	reader.tryRead = func(descriptor uintptr) bool {
		reader.count, reader.errno = transferRaw(syscall.SYS_READ, descriptor, reader.buffer)
		return reader.errno != syscall.EAGAIN
	}
	return reader
}

// Read implements io.Reader.
func (r *socketReader) Read(buffer []byte) (count int, err error) {
	if r.conn.rawSocket == nil {
		count, err = r.conn.socket.Read(buffer)
	} else {
		// A raw system call cannot be preempted, so its length is bounded.
		count, err = r.readRaw(buffer[:min(len(buffer), maxInlineWriteBytes)])
	}
	r.conn.receivedBytes.Add(uint64(count))
	return count, err
}

func (r *socketReader) readRaw(buffer []byte) (int, error) {
	r.buffer = buffer
	err := r.conn.rawSocket.Read(r.tryRead)
	r.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Addr: r.conn.socket.RemoteAddr(), Err: r.errno}
	case r.count == 0:
		return 0, io.EOF
	}
	return r.count, nil
}

// writeWithoutBlocking returns the count of bytes written. It ignores errors,
// because the writer goroutine meets them again.
func (c *Conn) writeWithoutBlocking(buffer []byte) (written int) {
	_ = c.rawSocket.Write(func(descriptor uintptr) bool {
		written, _ = transferRaw(syscall.SYS_WRITE, descriptor, buffer)
		return true
	})
	return written
}
