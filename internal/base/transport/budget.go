package transport

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"

	"github.com/parvane/kvbridge/internal/base/fairshare"
)

const (
	// MaxReceivingBytes bounds the total length of the large messages that one gRPC
	// server is in the middle of receiving.
	MaxReceivingBytes = MaxMessageSize
	// messageTimeout closes a connection that leaves a message incomplete.
	messageTimeout = time.Minute
	// While other connections wait for the budget, an incomplete message closes its
	// connection if less than minProgressBytes arrive in a stallPeriod.
	stallPeriod      = 2 * time.Second
	minProgressBytes = 256 << 10
	// Messages of up to 1/smallMessageDivisor of the capacity have a further pool, of
	// 1/smallPoolDivisor of it, so that they never wait behind a large one.
	smallMessageDivisor = 256
	smallPoolDivisor    = 4
)

var errReceiveBudget = errors.New("concurrent messages of one connection exceed the server's receive budget")

// receiveBudget bounds the memory of incoming messages. gRPC buffers a whole
// message before any handler or interceptor sees it, and opens the flow-control
// window to its length, so the bound has to sit below gRPC. Transport
// credentials are its hook for wrapping a connection.
//
// A message that spans frames reserves its length until its last byte arrives
// or its stream ends. Without room, its connection is not read until there is. A
// connection that already holds a reservation is closed instead, because the rest
// of that message is behind the one that would wait.
type receiveBudget struct {
	grpccredentials.TransportCredentials
	capacityBytes int64
	small, large  receivePool
}

type receivePool struct {
	bytes       *semaphore.Weighted
	waiterCount atomic.Int64
}

func newReceiveBudget(capacityBytes int64) *receiveBudget {
	return &receiveBudget{
		TransportCredentials: insecure.NewCredentials(), capacityBytes: capacityBytes,
		small: receivePool{bytes: semaphore.NewWeighted(capacityBytes / smallPoolDivisor)},
		large: receivePool{bytes: semaphore.NewWeighted(capacityBytes)},
	}
}

// ServerHandshake implements credentials.TransportCredentials.
func (b *receiveBudget) ServerHandshake(connection net.Conn) (net.Conn, grpccredentials.AuthInfo, error) {
	wrapped := &Connection{Conn: connection, budget: b, reservations: map[uint32]*reservation{}}
	wrapped.ctx, wrapped.cancel = context.WithCancel(context.Background())
	wrapped.scanner = newFrameScanner(wrapped)
	return wrapped, connectionInfo{wrapped}, nil
}

// connectionInfo carries a Connection into the contexts of its RPCs.
type connectionInfo struct{ connection *Connection }

// AuthType implements credentials.AuthInfo. TLS ends below gRPC.
func (connectionInfo) AuthType() string { return "insecure" }

// GetConnection returns the connection of an RPC on a server with GRPCServerOptions.
func GetConnection(ctx context.Context) *Connection {
	client, _ := peer.FromContext(ctx)
	return client.AuthInfo.(connectionInfo).connection
}

type reservation struct {
	pool      *receivePool
	byteCount int64
	// timer calls checkMessage after each stallPeriod.
	timer *time.Timer
	age   time.Duration
	// receivedBytes is the connection's count at the start of the period.
	receivedBytes int64
}

// Connection is one client's connection to a gRPC server.
type Connection struct {
	net.Conn
	budget  *receiveBudget
	scanner *frameScanner
	resets  resetScanner
	ctx     context.Context
	cancel  context.CancelFunc

	receivedBytes, sentBytes atomic.Int64
	streams, reservedStreams fairshare.Share
	stateOnce                sync.Once
	state                    any

	mutex        sync.Mutex
	reservations map[uint32]*reservation
	// resetStreams holds streams that the server has ended, whose frames may still arrive.
	resetStreams recentStreams
}

// GetState returns the server's own state of the connection. The first call creates it.
func (c *Connection) GetState(create func() any) any {
	c.stateOnce.Do(func() { c.state = create() })
	return c.state
}

// GetReceivedBytes returns the count of bytes read so far.
func (c *Connection) GetReceivedBytes() int64 { return c.receivedBytes.Load() }

// GetSentBytes returns the count of bytes written so far.
func (c *Connection) GetSentBytes() int64 { return c.sentBytes.Load() }

// Evict closes a connection that holds the named limit without making progress.
func (c *Connection) Evict(limit string) {
	if c.ctx.Err() == nil {
		limitHits.WithLabelValues(limit).Inc()
		slog.Warn("closing a stalled connection", "client", c.RemoteAddr().String(), "limit", limit)
		_ = c.Close()
	}
}

// Write implements net.Conn.
func (c *Connection) Write(buffer []byte) (int, error) {
	c.resets.scan(buffer, c.onStreamReset)
	count, err := c.Conn.Write(buffer)
	c.sentBytes.Add(int64(count))
	return count, err
}

// Read implements net.Conn.
func (c *Connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(int64(count))
	if scanErr := c.scanner.scan(buffer[:count]); scanErr != nil {
		return 0, errors.Join(scanErr, c.Close())
	}
	if len(c.scanner.messages) > MaxConcurrentStreams {
		c.dropAbandonedMessages()
	}
	return count, err
}

// dropAbandonedMessages removes the scanner's state of the streams that the server has ended.
func (c *Connection) dropAbandonedMessages() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.scanner.messages, func(streamID uint32, message partialMessage) bool {
		return c.resetStreams.contains(streamID) || message.isReported && c.reservations[streamID] == nil
	})
}

func (c *Connection) onStreamReset(streamID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resetStreams.add(streamID)
	c.release(streamID)
}

// Close implements net.Conn.
func (c *Connection) Close() error {
	c.cancel()
	c.mutex.Lock()
	for streamID := range c.reservations {
		c.release(streamID)
	}
	c.mutex.Unlock()
	return c.Conn.Close()
}

func (c *Connection) onMessageStart(streamID uint32, length int64) error {
	if length > c.budget.capacityBytes {
		return nil // gRPC refuses the message by its length.
	}
	pool := &c.budget.large
	if length <= c.budget.capacityBytes/smallMessageDivisor {
		pool = &c.budget.small
	}
	if err := c.acquire(pool, length); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	held := &reservation{pool: pool, byteCount: length, receivedBytes: c.receivedBytes.Load()}
	held.timer = time.AfterFunc(stallPeriod, func() {
		if c.checkMessage(streamID, held) {
			c.Evict("receive_close")
		}
	})
	c.reservations[streamID] = held
	if c.ctx.Err() != nil || c.resetStreams.contains(streamID) {
		c.release(streamID)
	}
	return nil
}

// checkMessage reports whether the incomplete message must close the connection.
func (c *Connection) checkMessage(streamID uint32, held *reservation) (hasExpired bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reservations[streamID] != held {
		return false
	}
	progress := c.receivedBytes.Load() - held.receivedBytes
	held.age, held.receivedBytes = held.age+stallPeriod, held.receivedBytes+progress
	held.timer.Reset(stallPeriod)
	return held.age >= messageTimeout || progress < minProgressBytes && held.pool.waiterCount.Load() > 0
}

func (c *Connection) acquire(pool *receivePool, length int64) error {
	if pool.bytes.TryAcquire(length) {
		return nil
	}
	c.mutex.Lock()
	canWait := len(c.reservations) == 0
	c.mutex.Unlock()
	if !canWait {
		limitHits.WithLabelValues("receive_close").Inc()
		slog.Warn("closing a connection", "client", c.RemoteAddr().String(), "reason", errReceiveBudget, "budget_bytes", c.budget.capacityBytes)
		return errReceiveBudget
	}
	limitHits.WithLabelValues("receive_wait").Inc()
	pool.waiterCount.Add(1)
	defer pool.waiterCount.Add(-1)
	return pool.bytes.Acquire(c.ctx, length)
}

func (c *Connection) onMessageEnd(streamID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.release(streamID)
}

// release requires c.mutex.
func (c *Connection) release(streamID uint32) {
	if held, exists := c.reservations[streamID]; exists {
		delete(c.reservations, streamID)
		held.timer.Stop()
		held.pool.bytes.Release(held.byteCount)
	}
}
