package transport

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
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

type reservation struct {
	pool      *receivePool
	byteCount int64
	// timer calls checkMessage after each stallPeriod.
	timer *time.Timer
	age   time.Duration
	// receivedBytes is the connection's count at the start of the period.
	receivedBytes int64
}

// ReserveMessage reserves length bytes for an incomplete message until ReleaseMessage. If wait is
// not nil, the reservation begins when it returns nil, and the connection must not be read before.
// After an error the connection must be closed.
func (c *Connection) ReserveMessage(streamID uint32, length int64) (wait func() error, err error) {
	if length > c.budget.capacityBytes {
		return nil, nil // The server refuses the message by its length.
	}
	held := &reservation{pool: &c.budget.large, byteCount: length}
	if length <= c.budget.capacityBytes/smallMessageDivisor {
		held.pool = &c.budget.small
	}
	if held.pool.bytes.TryAcquire(length) {
		c.addReservation(streamID, held)
		return nil, nil
	}
	c.mutex.Lock()
	canWait := len(c.reservations) == 0
	c.mutex.Unlock()
	if !canWait {
		limitHits.WithLabelValues("receive_close").Inc()
		slog.Warn("closing a connection", "client", c.remoteAddress.String(), "reason", errReceiveBudget, "budget_bytes", c.budget.capacityBytes)
		return nil, errReceiveBudget
	}
	limitHits.WithLabelValues("receive_wait").Inc()
	return func() error {
		held.pool.waiterCount.Add(1)
		defer held.pool.waiterCount.Add(-1)
		err := held.pool.bytes.Acquire(c.ctx, length)
		if err == nil {
			c.addReservation(streamID, held)
		}
		return err
	}, nil
}

func (c *Connection) addReservation(streamID uint32, held *reservation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	held.receivedBytes = c.receivedBytes.Load()
	held.timer = time.AfterFunc(stallPeriod, func() {
		if c.checkMessage(streamID, held) {
			c.Evict("receive_close")
		}
	})
	c.reservations[streamID] = held
	if c.ctx.Err() != nil || c.resetStreams.contains(streamID) {
		c.release(streamID)
	}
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

// ReleaseMessage ends the reservation of a stream, if it has one.
func (c *Connection) ReleaseMessage(streamID uint32) {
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
