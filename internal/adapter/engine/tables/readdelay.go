package tables

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/queuedelay"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// minQueuedReadCount small reads may be in flight at any latency.
const minQueuedReadCount = 64

// readQueues measures the two queues of small reads. Those of large reads delay no small command.
type readQueues struct {
	// budget has the waits for readBudget.overflowReads.
	budget queuedelay.Meter

	// The other queue is inside the store. Its delay is the time by which even the fastest read is slower than
	// a concurrent request for a read version, which shares the network with it, but no storage server.
	// Storage can be more distant than that, so the read must also be slower than baseLatency.
	inFlightCount atomic.Int64
	// leastLatency covers the reads since the last TakeReadDelay, and is 0 without one.
	leastLatency atomic.Int64
	// baseLatency is the least latency since the last time that few reads were in flight, or 0. Only TakeReadDelay uses it.
	baseLatency time.Duration
	// referenceStart is nil unless such a request is in flight, and referenceLatency is that of the last one, or math.MaxInt64.
	referenceStart   atomic.Pointer[time.Time]
	referenceLatency atomic.Int64
}

func (q *readQueues) beginRead() (startTime time.Time) {
	q.inFlightCount.Add(1)
	return time.Now()
}

func (q *readQueues) endRead(startTime time.Time, err error) {
	q.inFlightCount.Add(-1)
	// If two reads race, either latency will do.
	if latency, least := max(int64(time.Since(startTime)), 1), q.leastLatency.Load(); err == nil && (least == 0 || latency < least) {
		q.leastLatency.Store(latency)
	}
}

// TakeReadDelay returns the least wait of small reads, for their budget and in the store, since its previous call.
// One goroutine calls it.
func (t *Tables) TakeReadDelay() time.Duration {
	q := &t.readQueues
	delay, latency := q.budget.TakeDelay(), time.Duration(q.leastLatency.Swap(0))
	hasFewReads := q.inFlightCount.Load() <= minQueuedReadCount
	if latency > 0 && (hasFewReads || q.baseLatency == 0 || latency < q.baseLatency) {
		q.baseLatency = latency
	}
	if hasFewReads {
		q.referenceLatency.Store(math.MaxInt64)
		return delay
	}
	return delay + max(latency-max(t.measureReferenceLatency(), q.baseLatency), 0)
}

// measureReferenceLatency returns the latest result, and starts the next request.
func (t *Tables) measureReferenceLatency() time.Duration {
	q := &t.readQueues
	latency := time.Duration(q.referenceLatency.Load())
	if startTime := q.referenceStart.Load(); startTime != nil {
		return max(latency, time.Since(*startTime))
	}
	startTime := time.Now()
	q.referenceStart.Store(&startTime)
	go func() {
		defer q.referenceStart.Store(nil)
		_, err := t.store.DB.GetReadVersion(t.store.GetReadContext(), kv.PriorityImmediate)
		if q.referenceLatency.Store(int64(time.Since(startTime))); err != nil {
			q.referenceLatency.Store(math.MaxInt64)
		}
	}()
	return latency
}
