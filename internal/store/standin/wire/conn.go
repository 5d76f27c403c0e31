// Package wire carries length-prefixed frames between the stand-in store's
// processes, with write coalescing and request multiplexing.
package wire

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// MaxPayloadBytes bounds a frame. A larger one closes the connection.
	MaxPayloadBytes = 64 << 20
	// maxQueuedBytes bounds unsent data. Exceeding it closes the connection.
	maxQueuedBytes = 256 << 20
	// maxRetainedBufferBytes bounds a write buffer that is kept for reuse.
	maxRetainedBufferBytes = 4 << 20
	// maxInlineWriteBytes bounds what Flush writes on the caller's goroutine.
	maxInlineWriteBytes = 256 << 10
	readBufferBytes     = 128 << 10
	// headerBytes holds the payload length (4), the kind (1), the ID (8) and a
	// checksum (4) of those and the payload. TCP's own checksum is too weak for
	// bytes that are stored unopened.
	headerBytes    = 17
	checksumOffset = 13
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrClosed means that the connection was closed or failed.
var ErrClosed = errors.New("connection is closed")

// Kind is the type of a request or the status of a reply.
type Kind uint8

// kindPing is echoed by servers. It is reserved for this package.
const kindPing Kind = 0

// Frame is one message. The receiver owns Payload.
type Frame struct {
	Kind    Kind
	ID      uint64
	Payload []byte
}

// Conn is a framed connection. One goroutine reads; any number may write, and
// no write blocks on the network.
type Conn struct {
	socket net.Conn
	// rawSocket is nil under TLS, where only the writer goroutine writes.
	rawSocket     syscall.RawConn
	reader        *bufio.Reader
	receivedBytes atomic.Uint64

	mutex         sync.Mutex
	queue, spare  []byte
	inFlightBytes int
	// isWriting is true while one goroutine is responsible for emptying queue.
	isWriting bool
	isClosed  bool

	writeSignal chan struct{}
	drainSignal chan struct{}
	closed      chan struct{}
}

type socketReader struct{ conn *Conn }

func (r socketReader) Read(buffer []byte) (int, error) {
	count, err := r.conn.socket.Read(buffer)
	r.conn.receivedBytes.Add(uint64(count))
	return count, err
}

func newConn(socket net.Conn) *Conn {
	conn := &Conn{
		socket:      socket,
		writeSignal: make(chan struct{}, 1),
		drainSignal: make(chan struct{}, 1),
		closed:      make(chan struct{}),
	}
	conn.reader = bufio.NewReaderSize(socketReader{conn}, readBufferBytes)
	if tcp, isTCP := socket.(syscall.Conn); isTCP {
		conn.rawSocket, _ = tcp.SyscallConn() // After an error it is nil.
	}
	go conn.runWriter()
	return conn
}

// ReadFrame blocks until the next frame arrives.
func (c *Conn) ReadFrame() (Frame, error) {
	return readFrame(c.reader)
}

func readFrame(reader *bufio.Reader) (Frame, error) {
	header, err := reader.Peek(headerBytes)
	if err != nil {
		return Frame{}, err
	}
	length := binary.LittleEndian.Uint32(header)
	if length > MaxPayloadBytes {
		return Frame{}, fmt.Errorf("frame payload of %d bytes exceeds the limit of %d", length, MaxPayloadBytes)
	}
	frame := Frame{Kind: Kind(header[4]), ID: binary.LittleEndian.Uint64(header[5:]), Payload: make([]byte, length)}
	expected, checksum := binary.LittleEndian.Uint32(header[checksumOffset:]), crc32.Checksum(header[:checksumOffset], castagnoli)
	_, _ = reader.Discard(headerBytes) // Peek has buffered these bytes.
	if _, err := io.ReadFull(reader, frame.Payload); err != nil {
		return Frame{}, err
	}
	if actual := crc32.Update(checksum, castagnoli, frame.Payload); actual != expected {
		return Frame{}, fmt.Errorf("frame %d of %d bytes has checksum %08x, expected %08x", frame.ID, length, actual, expected)
	}
	return frame, nil
}

// appendFrame appends a frame whose payload is parts, which have length bytes in all.
func appendFrame(buffer []byte, kind Kind, id uint64, length int, parts [][]byte) []byte {
	start := len(buffer)
	buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(length)), byte(kind))
	buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(buffer, id), 0)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	encoded := buffer[start:]
	checksum := crc32.Update(crc32.Checksum(encoded[:checksumOffset], castagnoli), castagnoli, encoded[headerBytes:])
	binary.LittleEndian.PutUint32(encoded[checksumOffset:], checksum)
	return buffer
}

// ReceivedBytes returns the count of bytes read from the socket.
func (c *Conn) ReceivedBytes() uint64 { return c.receivedBytes.Load() }

// HasBufferedFrame reports whether ReadFrame would return without blocking.
// Only the reading goroutine may call it.
func (c *Conn) HasBufferedFrame() bool {
	if c.reader.Buffered() < headerBytes {
		return false
	}
	header, _ := c.reader.Peek(headerBytes)
	return c.reader.Buffered()-headerBytes >= int(binary.LittleEndian.Uint32(header))
}

// Enqueue copies a frame, whose payload is the concatenation of parts, to the
// write queue. It returns false if the connection is closed. The caller must
// call Flush or FlushAsync afterwards.
func (c *Conn) Enqueue(kind Kind, id uint64, parts ...[]byte) bool {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	c.mutex.Lock()
	if c.isClosed || len(c.queue)+length > maxQueuedBytes {
		c.mutex.Unlock()
		c.Close()
		return false
	}
	c.queue = appendFrame(c.queue, kind, id, length, parts)
	c.mutex.Unlock()
	return true
}

// Send enqueues a frame and flushes the queue.
func (c *Conn) Send(kind Kind, id uint64, parts ...[]byte) bool {
	isQueued := c.Enqueue(kind, id, parts...)
	c.Flush()
	return isQueued
}

// Flush starts sending the queue. It makes one non-blocking write on the calling
// goroutine, which saves a thread wake-up, and leaves the rest to the writer.
func (c *Conn) Flush() {
	c.mutex.Lock()
	if c.isWriting || len(c.queue) == 0 {
		c.mutex.Unlock()
		return
	}
	c.isWriting = true
	if c.rawSocket == nil || len(c.queue) > maxInlineWriteBytes {
		c.mutex.Unlock()
		c.writeSignal <- struct{}{}
		return
	}
	buffer := c.takeQueue()
	c.mutex.Unlock()

	written := c.tryWrite(buffer)

	c.mutex.Lock()
	if written < len(buffer) {
		c.queue, c.inFlightBytes = append(buffer[written:], c.queue...), 0
	} else {
		c.releaseBuffer(buffer)
	}
	hasMore := len(c.queue) > 0
	c.isWriting = hasMore
	c.mutex.Unlock()
	if hasMore {
		c.writeSignal <- struct{}{}
	}
}

// tryWrite writes the prefix of buffer that the kernel accepts at once, and returns
// its length. It ignores errors, which the writer goroutine meets again.
func (c *Conn) tryWrite(buffer []byte) (count int) {
	_ = c.rawSocket.Write(func(descriptor uintptr) bool {
		count, _ = syscall.Write(int(descriptor), buffer)
		return true
	})
	return max(count, 0)
}

// FlushAsync lets the writer goroutine send the queue, so that frames enqueued
// before it runs share one system call.
func (c *Conn) FlushAsync() {
	c.mutex.Lock()
	mustSignal := !c.isWriting && len(c.queue) > 0
	c.isWriting = c.isWriting || mustSignal
	c.mutex.Unlock()
	if mustSignal {
		c.writeSignal <- struct{}{}
	}
}

func (c *Conn) takeQueue() []byte {
	buffer := c.queue
	c.queue, c.spare, c.inFlightBytes = c.spare, nil, len(buffer)
	return buffer
}

func (c *Conn) releaseBuffer(buffer []byte) {
	c.inFlightBytes = 0
	if cap(buffer) <= maxRetainedBufferBytes {
		c.spare = buffer[:0]
	}
	select {
	case c.drainSignal <- struct{}{}:
	default:
	}
}

func (c *Conn) runWriter() {
	for {
		select {
		case <-c.writeSignal:
		case <-c.closed:
			return
		}
		c.mutex.Lock()
		for len(c.queue) > 0 {
			buffer := c.takeQueue()
			c.mutex.Unlock()
			if _, err := c.socket.Write(buffer); err != nil {
				c.Close()
				return
			}
			c.mutex.Lock()
			c.releaseBuffer(buffer)
		}
		c.isWriting = false
		c.mutex.Unlock()
	}
}

// QueuedBytes returns the count of bytes that the kernel has not yet accepted.
func (c *Conn) QueuedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.queue) + c.inFlightBytes
}

// WaitForQueue blocks until at most limitBytes are queued. One goroutine at a
// time may call it.
func (c *Conn) WaitForQueue(ctx context.Context, limitBytes int) error {
	for c.QueuedBytes() > limitBytes {
		c.FlushAsync()
		select {
		case <-c.drainSignal:
		case <-c.closed:
			return ErrClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// IsClosed reports whether the connection was closed or failed.
func (c *Conn) IsClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

// Close discards unsent frames and closes the socket. It never blocks.
func (c *Conn) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.isClosed, c.queue = true, nil
		close(c.closed)
		// Closing a TLS connection writes an alert, which can block.
		go func() { _ = c.socket.Close() }()
	}
}
