package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

const (
	// MaxReceivingBytes bounds the total length of the messages that one gRPC
	// server is in the middle of receiving.
	MaxReceivingBytes = MaxMessageSize
	// messageTimeout closes a connection that leaves a message incomplete.
	messageTimeout = time.Minute
)

var errReceiveBudget = errors.New("concurrent messages of one connection exceed the server's receive budget")

// receiveBudget bounds the memory of incoming messages. gRPC buffers a whole
// message before any handler or interceptor sees it, and opens the flow-control
// window to its length, so the bound has to sit below gRPC. Transport
// credentials are its hook for wrapping a connection.
//
// A message that spans frames reserves its length until its last byte arrives.
// Without room, its connection is not read until there is. A connection that
// already holds a reservation is closed instead, because the rest of that
// message is behind the one that would wait.
type receiveBudget struct {
	grpccredentials.TransportCredentials
	capacityBytes int64
	bytes         *semaphore.Weighted
}

func newReceiveBudget(capacityBytes int64) *receiveBudget {
	return &receiveBudget{insecure.NewCredentials(), capacityBytes, semaphore.NewWeighted(capacityBytes)}
}

// ServerHandshake implements credentials.TransportCredentials.
func (b *receiveBudget) ServerHandshake(connection net.Conn) (net.Conn, grpccredentials.AuthInfo, error) {
	wrapped := &budgetedConnection{Conn: connection, budget: b, reservations: map[uint32]reservation{}}
	wrapped.ctx, wrapped.cancel = context.WithCancel(context.Background())
	wrapped.scanner = newFrameScanner(wrapped)
	return b.TransportCredentials.ServerHandshake(wrapped)
}

type reservation struct {
	byteCount int64
	timeout   *time.Timer
}

type budgetedConnection struct {
	net.Conn
	budget  *receiveBudget
	scanner *frameScanner
	ctx     context.Context
	cancel  context.CancelFunc

	mutex        sync.Mutex
	reservations map[uint32]reservation
}

// Read implements net.Conn.
func (c *budgetedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if scanErr := c.scanner.scan(buffer[:count]); scanErr != nil {
		return 0, errors.Join(scanErr, c.Close())
	}
	return count, err
}

// Close implements net.Conn.
func (c *budgetedConnection) Close() error {
	c.cancel()
	c.mutex.Lock()
	for streamID := range c.reservations {
		c.release(streamID)
	}
	c.mutex.Unlock()
	return c.Conn.Close()
}

func (c *budgetedConnection) onMessageStart(streamID uint32, length int64) error {
	if length > c.budget.capacityBytes {
		return nil // gRPC refuses the message by its length.
	}
	if err := c.acquire(length); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reservations[streamID] = reservation{length, time.AfterFunc(messageTimeout, func() { _ = c.Close() })}
	if c.ctx.Err() != nil {
		c.release(streamID)
	}
	return nil
}

func (c *budgetedConnection) acquire(length int64) error {
	if c.budget.bytes.TryAcquire(length) {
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
	return c.budget.bytes.Acquire(c.ctx, length)
}

func (c *budgetedConnection) onMessageEnd(streamID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.release(streamID)
}

// release requires c.mutex.
func (c *budgetedConnection) release(streamID uint32) {
	if held, exists := c.reservations[streamID]; exists {
		delete(c.reservations, streamID)
		held.timeout.Stop()
		c.budget.bytes.Release(held.byteCount)
	}
}
