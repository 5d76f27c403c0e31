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
	// The foreground is busy for busyPeriod after it was seen with
	// busyForegroundBytes in progress, which is about four small commands.
	busyForegroundBytes = 4 * commandOverheadBytes
	busyPeriod          = 250 * time.Millisecond
)

var bulkWaitSeconds = promauto.NewCounter(prometheus.CounterOpts{
	Name: "kvbridge_command_bulk_wait_seconds_total", Help: "Time that bulk commands have waited for their window.",
})

// window bounds the cost of the bulk commands that run, from before they take
// latches until their writes are durable. A foreground command therefore queues
// behind at most one window of bulk work in the adapter, the log and storage
// together, and bulk work slows down when any of them does. The transactions of a class
// are served in round-robin order. A command that costs more than the window runs alone.
type window struct {
	size       int64
	controller *Controller
	capacity   *semaphore.Weighted
	startTime  time.Time
	// busyUntil is a duration since startTime.
	busyUntil atomic.Int64
}

func newWindow(size int64, controller *Controller) *window {
	return &window{size: size, controller: controller, capacity: semaphore.NewWeighted(size), startTime: time.Now()}
}

// windowQueue holds the commands of one class that wait for a window. The queues
// of one window take turns.
type windowQueue struct {
	*window
	// head is held by the first waiting command, so that its weight reflects the
	// foreground's present load and not the load at its arrival.
	head *semaphore.Weighted

	mutex sync.Mutex
	// transactions is indexed by Command.StartTS.
	transactions map[uint64]*transactionQueue
}

// transactionQueue holds the waiting commands of one transaction. Only the holder of its head
// waits for windowQueue.head, so a large transaction's backlog cannot outlast another's lock TTL.
type transactionQueue struct {
	head *semaphore.Weighted
	// commandCount is guarded by windowQueue.mutex.
	commandCount int
}

// addCommands changes the commandCount of the transaction startTS by delta, and returns its queue.
func (w *windowQueue) addCommands(startTS uint64, delta int) *transactionQueue {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	queue := w.transactions[startTS]
	if queue == nil {
		queue = &transactionQueue{head: semaphore.NewWeighted(1)}
		w.transactions[startTS] = queue
	}
	if queue.commandCount += delta; queue.commandCount == 0 {
		delete(w.transactions, startTS)
	}
	return queue
}

// acquire waits until command may run. The caller must release weight.
func (w *windowQueue) acquire(ctx context.Context, command Command) (weight int64, err error) {
	arrival := time.Now()
	transaction := w.addCommands(command.StartTS, 1)
	defer w.addCommands(command.StartTS, -1)
	if err := transaction.head.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer transaction.head.Release(1)
	if err := w.head.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer w.head.Release(1)
	weight = computeCost(command.Keys, command.ValueBytes)
	if !w.isForegroundBusy() {
		weight /= idleWindowFactor
	}
	weight = min(weight, w.size)
	err = w.capacity.Acquire(ctx, weight)
	bulkWaitSeconds.Add(time.Since(arrival).Seconds())
	return weight, err
}

func computeCost(keys [][]byte, valueBytes int) int64 {
	if valueBytes == 0 {
		return int64(storedKeyCost*len(keys) + ComputeRequestBytes(keys, 0))
	}
	return int64(keyCost*len(keys) + ComputeRequestBytes(keys, valueBytes))
}

// isForegroundBusy samples the foreground's load, which costs the foreground nothing.
func (w *window) isForegroundBusy() bool {
	now := time.Since(w.startTime)
	if w.controller.getForegroundBytes() >= busyForegroundBytes {
		w.busyUntil.Store(int64(now + busyPeriod))
	}
	return int64(now) < w.busyUntil.Load()
}
