package admission

import (
	"context"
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
// together, and bulk work slows down when any of them does. Commands of a class start
// in order of arrival. One that costs more than the window runs alone.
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
}

// acquire waits until a command on keys may run. The caller must release weight.
func (w *windowQueue) acquire(ctx context.Context, keys [][]byte, valueBytes int) (weight int64, err error) {
	arrival := time.Now()
	if err := w.head.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer w.head.Release(1)
	weight = computeCost(keys, valueBytes)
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
