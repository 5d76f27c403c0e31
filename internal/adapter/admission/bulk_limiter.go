package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
)

const (
	// keyCost is the cost of one key in bytes: a key takes about as much CPU in
	// the adapter and the store as 1 KiB of a value.
	keyCost = 1 << 10
	// storedKeyCost replaces it in a command without values, which reads or
	// rewrites a stored row for each key.
	storedKeyCost = 3 << 10
	// idleWindowFactor enlarges the windows while the foreground is idle.
	idleWindowFactor = 16
	// A window's size and busyForegroundBytes apply to a base latency of up to referenceLatency. On a more distant store
	// they grow in proportion, up to maxLatencyFactor, because that part of a command's duration occupies nothing.
	// See journal/bulk-window-and-latency.md.
	referenceLatency = 2 * time.Millisecond
	maxLatencyFactor = 8
	// The foreground is busy for busyPeriod after it was seen with
	// busyForegroundBytes in progress, which is about four small commands.
	busyForegroundBytes = 4 * commandOverheadBytes
	busyPeriod          = 250 * time.Millisecond
	// From minBatchKeyCount keys a command counts as one small command, because it can be the last batch of a bulk commit.
	minBatchKeyCount = 32
)

var bulkWaitSeconds = promauto.NewCounter(prometheus.CounterOpts{
	Name: "kvbridge_command_bulk_wait_seconds_total", Help: "Time that bulk commands have waited for their window.",
})

// bulkLimiter bounds the cost of the bulk commands that run, from before they take
// latches until their writes are durable. A foreground command therefore queues
// behind at most one window of bulk work in the adapter, the log and storage
// together, and bulk work slows down when any of them does. The transactions of a class
// are served in round-robin order. A command that costs more than the window runs alone.
type bulkLimiter struct {
	size       int64
	controller *Controller
	capacity   *semaphore.Weighted
	startTime  time.Time
	// busyUntil is a duration since startTime.
	busyUntil atomic.Int64
}

func newBulkLimiter(size int64, controller *Controller) *bulkLimiter {
	return &bulkLimiter{size: size, controller: controller, capacity: semaphore.NewWeighted(size), startTime: time.Now()}
}

// bulkQueue holds the commands of one class that wait for a window. The queues
// of one window take turns.
type bulkQueue struct {
	*bulkLimiter
	// head is held by the first waiting command, so that its weight reflects the
	// foreground's present load and not the load at its arrival.
	head *semaphore.Weighted

	mutex sync.Mutex
	// transactions is indexed by Command.StartTS.
	transactions map[uint64]*transactionQueue
}

// transactionQueue holds the waiting commands of one transaction. Only the holder of its head
// waits for bulkQueue.head, so a large transaction's backlog cannot outlast another's lock TTL.
type transactionQueue struct {
	head *semaphore.Weighted
	// commandCount is guarded by bulkQueue.mutex.
	commandCount int
}

// addCommands changes the commandCount of the transaction startTS by delta, and returns its queue.
func (q *bulkQueue) addCommands(startTS uint64, delta int) *transactionQueue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.transactions[startTS]
	if queue == nil {
		queue = &transactionQueue{head: semaphore.NewWeighted(1)}
		q.transactions[startTS] = queue
	}
	if queue.commandCount += delta; queue.commandCount == 0 {
		delete(q.transactions, startTS)
	}
	return queue
}

// acquire waits until command may run. The caller must release weight.
func (q *bulkQueue) acquire(ctx context.Context, command Command) (weight int64, err error) {
	arrival := time.Now()
	transaction := q.addCommands(command.StartTS, 1)
	defer q.addCommands(command.StartTS, -1)
	if err := transaction.head.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer transaction.head.Release(1)
	if err := q.head.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer q.head.Release(1)
	weight = computeCost(command.Keys, command.ValueBytes)
	if latency := q.getBaseLatency(); q.isForegroundBusy(latency) {
		weight = weight * int64(referenceLatency) / int64(latency)
	} else {
		weight /= idleWindowFactor
	}
	weight = min(weight, q.size)
	err = q.capacity.Acquire(ctx, weight)
	bulkWaitSeconds.Add(time.Since(arrival).Seconds())
	return weight, err
}

func computeCost(keys [][]byte, valueBytes int) int64 {
	if valueBytes == 0 {
		return int64(storedKeyCost*len(keys) + ComputeRequestBytes(keys, 0))
	}
	return int64(keyCost*len(keys) + ComputeRequestBytes(keys, valueBytes))
}

// computeBatchBytes returns the part of a foreground command's size that getForegroundBytes omits.
// Otherwise the smaller commands of a bulk load would shrink the window of its larger ones.
func computeBatchBytes(command *Command, size int64) int64 {
	switch {
	case command.IsBatch:
		return size
	case command.Class == Finish && len(command.Keys) >= minBatchKeyCount:
		return size - commandOverheadBytes
	}
	return 0
}

// addBatchBytes spares a small command the shared write.
func (c *Controller) addBatchBytes(byteCount int64) {
	if byteCount != 0 {
		c.batchBytes.Add(byteCount)
	}
}

// getBaseLatency returns the store's base latency, clamped to the interval in which the window follows it.
func (l *bulkLimiter) getBaseLatency() time.Duration {
	if l.controller.GetBaseLatency == nil {
		return referenceLatency
	}
	return min(max(l.controller.GetBaseLatency(), referenceLatency), maxLatencyFactor*referenceLatency)
}

// isForegroundBusy samples the foreground's load, which costs the foreground nothing.
func (l *bulkLimiter) isForegroundBusy(latency time.Duration) bool {
	now := time.Since(l.startTime)
	if l.controller.getForegroundBytes() >= busyForegroundBytes*int64(latency)/int64(referenceLatency) {
		l.busyUntil.Store(int64(now + busyPeriod))
	}
	return int64(now) < l.busyUntil.Load()
}
