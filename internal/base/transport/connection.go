package transport

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/base/fairshare"
)

// Connection is one client connection's part of its server's limits. Its streams
// share it, whether gRPC-Go or an event loop serves them.
type Connection struct {
	budget        *receiveBudget
	remoteAddress net.Addr
	closeSocket   func()
	ctx           context.Context
	cancel        context.CancelFunc

	receivedBytes, sentBytes atomic.Int64
	streams, reservedStreams fairshare.Share
	stateOnce                sync.Once
	state                    any

	mutex        sync.Mutex
	reservations map[uint32]*reservation
	// resetStreams holds streams that gRPC-Go has ended, whose frames may still arrive.
	resetStreams recentStreams
}

func (b *receiveBudget) newConnection(remoteAddress net.Addr, closeSocket func()) *Connection {
	c := &Connection{budget: b, remoteAddress: remoteAddress, closeSocket: closeSocket, reservations: map[uint32]*reservation{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Context returns a context that ends at Close.
func (c *Connection) Context() context.Context { return c.ctx }

// GetRemoteAddress returns the client's address.
func (c *Connection) GetRemoteAddress() net.Addr { return c.remoteAddress }

// GetState returns the server's own state of the connection. The first call creates it.
func (c *Connection) GetState(create func() any) any {
	c.stateOnce.Do(func() { c.state = create() })
	return c.state
}

// AddReceivedBytes records a read of the socket.
func (c *Connection) AddReceivedBytes(byteCount int) { c.receivedBytes.Add(int64(byteCount)) }

// AddSentBytes records a write to the socket.
func (c *Connection) AddSentBytes(byteCount int) { c.sentBytes.Add(int64(byteCount)) }

// GetReceivedBytes returns the count of bytes read so far.
func (c *Connection) GetReceivedBytes() int64 { return c.receivedBytes.Load() }

// GetSentBytes returns the count of bytes written so far.
func (c *Connection) GetSentBytes() int64 { return c.sentBytes.Load() }

// Evict closes a connection that holds the named limit without making progress.
func (c *Connection) Evict(limit string) {
	if c.ctx.Err() == nil {
		limitHits.WithLabelValues(limit).Inc()
		slog.Warn("closing a stalled connection", "client", c.remoteAddress.String(), "limit", limit)
		c.Close()
	}
}

// Close ends the connection's reservations and closes its socket.
func (c *Connection) Close() {
	c.cancel()
	c.mutex.Lock()
	for streamID := range c.reservations {
		c.release(streamID)
	}
	c.mutex.Unlock()
	c.closeSocket()
}
