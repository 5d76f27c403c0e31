package loopgrpc

import (
	"bytes"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/transport"
)

// pipe is the in-memory connection that gRPC-Go serves in place of the client's socket.
// Its net.Conn methods block, and the loop's methods never do.
type pipe struct {
	peer       *Peer
	connection *transport.Connection
	// wakeLoop is called when there are new replies, when isFull is cleared, and at Close.
	wakeLoop func()
	// isFull is set while requests holds maxPipeBytes.
	isFull     atomic.Bool
	hasReplies atomic.Bool
	isClosed   atomic.Bool

	mutex              sync.Mutex
	readable, writable sync.Cond
	requests, replies  bytes.Buffer
}

func newPipe(peer *Peer, connection *transport.Connection, wakeLoop func()) *pipe {
	p := &pipe{peer: peer, connection: connection, wakeLoop: wakeLoop}
	p.readable.L, p.writable.L = &p.mutex, &p.mutex
	return p
}

// requestWriter is the loop's writing end of a pipe. The loop stops at isFull by itself.
type requestWriter struct{ *pipe }

// Write implements io.Writer.
func (w requestWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isClosed.Load() {
		w.requests.Write(data)
		w.isFull.Store(w.requests.Len() >= maxPipeBytes)
		w.readable.Signal()
	}
	return len(data), nil
}

// takeReplies moves what gRPC-Go has written to destination.
func (p *pipe) takeReplies(destination *bytes.Buffer) (hasTaken bool) {
	if !p.hasReplies.Load() {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if destination.Len() == 0 {
		*destination, p.replies = p.replies, *destination
	} else {
		destination.Write(p.replies.Bytes())
	}
	p.replies.Reset()
	p.hasReplies.Store(false)
	p.writable.Broadcast()
	return true
}

func (p *pipe) trimBuffers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	trimBuffer(&p.requests)
	trimBuffer(&p.replies)
}

// Read implements net.Conn.
func (p *pipe) Read(buffer []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.requests.Len() == 0 {
		if p.isClosed.Load() {
			return 0, io.EOF
		}
		p.readable.Wait()
	}
	count := copy(buffer, p.requests.Next(len(buffer)))
	if p.requests.Len() < maxPipeBytes/2 && p.isFull.Swap(false) {
		p.wakeLoop()
	}
	return count, nil
}

// Write implements net.Conn.
func (p *pipe) Write(data []byte) (count int, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for count < len(data) {
		if p.isClosed.Load() {
			return count, net.ErrClosed
		}
		length := min(len(data)-count, maxPipeBytes-p.replies.Len())
		if length == 0 {
			p.writable.Wait()
			continue
		}
		p.replies.Write(data[count : count+length])
		if count += length; !p.hasReplies.Swap(true) {
			p.wakeLoop()
		}
	}
	return count, nil
}

// Close implements net.Conn. Either end may call it.
func (p *pipe) Close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isClosed.Swap(true) {
		p.requests = bytes.Buffer{}
		p.isFull.Store(false)
		p.readable.Broadcast()
		p.writable.Broadcast()
		p.wakeLoop()
	}
	return nil
}

// GetConnection implements transport.RelayedSocket.
func (p *pipe) GetConnection() *transport.Connection { return p.connection }

// LocalAddr implements net.Conn.
func (p *pipe) LocalAddr() net.Addr { return p.peer.LocalAddress }

// RemoteAddr implements net.Conn.
func (p *pipe) RemoteAddr() net.Addr { return p.peer.RemoteAddress }

// SetDeadline does nothing. gRPC-Go and cmux set deadlines for the preface, which
// is in the pipe before they get it, and the session's keepalive covers the rest.
func (p *pipe) SetDeadline(time.Time) error { return nil }

// SetReadDeadline does nothing, like SetDeadline.
func (p *pipe) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline does nothing, like SetDeadline.
func (p *pipe) SetWriteDeadline(time.Time) error { return nil }
