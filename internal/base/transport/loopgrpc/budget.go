package loopgrpc

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// receiveBudget bounds the total length of the messages above streamWindowBytes that the
// loops of a server are receiving. A stream without room gets no further window, so
// the other streams of its connection continue.
type receiveBudget struct {
	bytes       *semaphore.Weighted
	waiterCount atomic.Int64
}

func newReceiveBudget(capacityBytes int) *receiveBudget {
	return &receiveBudget{bytes: semaphore.NewWeighted(int64(capacityBytes))}
}

// reservation is one message's part of a receiveBudget. It belongs to a loop.
type reservation struct {
	budget    *receiveBudget
	byteCount int
	isGranted bool
	// release frees the bytes, or ends the wait for them.
	release func()

	ageTicks, checkedBytes int
}

// reserveBytes returns at once. If the result is not granted yet, onGrant runs on the loop when it is.
func (b *receiveBudget) reserveBytes(byteCount int, post func(func()), onGrant func()) *reservation {
	r := &reservation{budget: b, byteCount: byteCount}
	if r.isGranted = b.bytes.TryAcquire(int64(byteCount)); r.isGranted {
		r.release = func() { b.bytes.Release(int64(byteCount)) }
		return r
	}
	ctx, cancel := context.WithCancel(context.Background())
	r.release = cancel
	b.waiterCount.Add(1)
	go func() {
		err := b.bytes.Acquire(ctx, int64(byteCount))
		if b.waiterCount.Add(-1); err != nil {
			return
		}
		context.AfterFunc(ctx, func() { b.bytes.Release(int64(byteCount)) })
		post(func() {
			r.isGranted = true
			onGrant()
		})
	}()
	return r
}

// advanceTick reports whether the message, of which receivedBytes have arrived, must give up its reservation.
func (r *reservation) advanceTick(receivedBytes int) (hasExpired bool) {
	if !r.isGranted {
		r.checkedBytes = receivedBytes
		return false
	}
	if r.ageTicks++; r.ageTicks%stallTicks != 0 {
		return false
	}
	progress := receivedBytes - r.checkedBytes
	r.checkedBytes = receivedBytes
	return r.ageTicks >= messageTicks || progress < minProgressBytes && r.budget.waiterCount.Load() > 0
}
