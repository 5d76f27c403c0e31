// Package queuedelay measures the standing delay of a queue, as CoDel does: the least wait in an
// interval. A burst or a slow server leaves it at 0. Only a queue that never empties raises it.
package queuedelay

import (
	"sync/atomic"
	"time"
)

// Meter describes one queue. The zero value is an empty queue. It is safe for concurrent
// use, and writes no shared memory while the queue stays empty.
type Meter struct {
	// least covers the current interval, and starts at the last wait before it.
	least, last atomic.Int64
	waiterCount atomic.Int64
}

// Record takes the wait of an element that leaves the queue, or 0 if the queue is now empty.
func (m *Meter) Record(wait time.Duration) {
	if m.last.Load() != int64(wait) {
		m.last.Store(int64(wait))
	}
	for least := m.least.Load(); int64(wait) < least && !m.least.CompareAndSwap(least, int64(wait)); {
		least = m.least.Load()
	}
}

// BeginWait is for a queue that does not expose its length. The caller must call endWait. m can be nil.
func (m *Meter) BeginWait() (endWait func()) {
	if m == nil {
		return func() {}
	}
	m.waiterCount.Add(1)
	startTime := time.Now()
	return func() {
		if m.waiterCount.Add(-1) > 0 {
			m.Record(time.Since(startTime))
		}
		// This check follows Record, because the other waiters can have left meanwhile.
		if m.waiterCount.Load() == 0 {
			m.Record(0)
		}
	}
}

// TakeDelay returns the least wait since its previous call.
func (m *Meter) TakeDelay() time.Duration {
	return time.Duration(m.least.Swap(m.last.Load()))
}
