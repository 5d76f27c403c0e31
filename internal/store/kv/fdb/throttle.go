package fdb

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// FoundationDB throttles only requests for a read version, so a client that
// commits at its last commit version must limit itself. There are two limits:
//
//   - A byte rate that falls exponentially as the store's queues grow. It settles
//     at the rate that storage writes to disk, for any count of clients.
//   - A window of bytes that are committed but not yet readable. The queues do not
//     show these, because a storage server counts only what it has taken from the log.
const (
	// A client's rate in bytes per second at a pressure just above 0 and just below 1.
	maxThrottledRate = 64e6
	minThrottledRate = 1e6
	// burstDuration is the time for which an idle client accumulates its rate.
	burstDuration = 100 * time.Millisecond
	// maxAdmissionDelay keeps a delayed commit inside its version window.
	maxAdmissionDelay = 2 * time.Second
	// rateCheckInterval is how soon a delayed commit notices a new rate.
	rateCheckInterval = 20 * time.Millisecond

	// The windows of unreadable bytes, and how soon a delayed commit notices room.
	defaultWindowBytes  = 4 << 20
	batchWindowBytes    = 2 << 20
	windowCheckInterval = time.Millisecond
)

// health is the ratekeeper's summary of the cluster. The "limiting" queue
// ignores one failure domain that lags, as the ratekeeper does. The durability
// lag is not used: it is counted in versions, which jump at a recovery.
type health struct {
	StorageQueueBytes float64 `json:"limiting_storage_queue"`
	LogQueueBytes     float64 `json:"worst_log_queue"`
	// TransactionRate is the limit on read versions. It also falls when a disk is nearly full.
	TransactionRate float64 `json:"tps_limit"`
}

func decodeHealth(document []byte) (health, error) {
	decoded := health{TransactionRate: math.Inf(1)}
	if err := json.Unmarshal(document, &decoded); err != nil {
		return health{}, fmt.Errorf("decode FoundationDB's health metrics: %w", err)
	}
	return decoded, nil
}

// band is the interval of a signal over which the pressure rises from 0 to 1.
type band struct {
	low, high float64
}

func (b band) getPressure(value float64) float64 {
	return (value - b.low) / (b.high - b.low)
}

// thresholds assume the ratekeeper's default targets: 1,000 MB for a storage
// queue and 2,400 MB for a log queue.
//
// A storage queue holds the last 5 s of writes, at about 1 KB for each mutation,
// even when storage keeps up, so the storageQueue bands lie near the target.
//
// Every logQueue band starts well above 1,500 MB. While one storage server is
// down or behind, a log keeps that much in memory and spills the rest to disk, at
// any load. Only a longer queue shows that a log cannot keep up.
type thresholds struct {
	storageQueue, logQueue band
}

var (
	defaultThresholds = thresholds{storageQueue: band{700e6, 1000e6}, logQueue: band{2000e6, 2400e6}}
	batchThresholds   = thresholds{storageQueue: band{500e6, 900e6}, logQueue: band{1750e6, 2150e6}}
)

// getRate returns the byte rate that state allows, from 0 to infinity.
func (t thresholds) getRate(state health) float64 {
	pressure := max(t.storageQueue.getPressure(state.StorageQueueBytes), t.logQueue.getPressure(state.LogQueueBytes))
	switch {
	case pressure >= 1 || state.TransactionRate < 1:
		return 0
	case pressure <= 0:
		return math.Inf(1)
	}
	return maxThrottledRate * math.Pow(minThrottledRate/maxThrottledRate, pressure)
}

var (
	storageQueueGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_fdb_storage_queue_bytes", Help: "FoundationDB's limiting storage queue."})
	logQueueGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_fdb_log_queue_bytes", Help: "FoundationDB's longest log queue."})
	unreadableGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_fdb_unreadable_bytes", Help: "Estimate of this process's committed bytes that storage has not applied."})
	rateLimitGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "kvbridge_fdb_commit_rate_limit_bytes", Help: "Commit bytes per second that this process allows itself."},
		[]string{"priority"})
)

// throttle delays commits according to the last reported health.
type throttle struct {
	defaultLimiter, batchLimiter *limiter
}

func newThrottle() throttle {
	return throttle{defaultLimiter: newLimiter(defaultWindowBytes), batchLimiter: newLimiter(batchWindowBytes)}
}

func (t throttle) setHealth(state health) {
	if state == (health{}) {
		return // a new proxy reports zeros until the ratekeeper has answered it
	}
	defaultRate, batchRate := defaultThresholds.getRate(state), batchThresholds.getRate(state)
	t.defaultLimiter.setRate(defaultRate)
	t.batchLimiter.setRate(batchRate)
	storageQueueGauge.Set(state.StorageQueueBytes)
	logQueueGauge.Set(state.LogQueueBytes)
	rateLimitGauge.WithLabelValues("default").Set(defaultRate)
	rateLimitGauge.WithLabelValues("batch").Set(batchRate)
}

// admitCommit waits until a commit of size bytes may be sent. It fails with
// kv.ErrThrottled after maxAdmissionDelay or when ctx ends.
func (t throttle) admitCommit(ctx context.Context, priority kv.Priority, size int) error {
	if t.tryAdmitCommit(priority, size) {
		return nil
	}
	return t.getLimiter(priority).waitForBytes(ctx, size)
}

// tryAdmitCommit is admitCommit without the wait.
func (t throttle) tryAdmitCommit(priority kv.Priority, size int) bool {
	l := t.getLimiter(priority)
	return priority == kv.PriorityImmediate || len(l.turn) == 0 && l.takeBytes(size) == 0
}

// getLibraryPriority returns the priority that FoundationDB is told. The
// ratekeeper refuses batch priority for as long as a log spills, so bulk work
// has it only while the throttle has stopped bulk commits too.
func (t throttle) getLibraryPriority(priority kv.Priority) kv.Priority {
	if priority == kv.PriorityBatch && !t.batchLimiter.isStopped() {
		return kv.PriorityDefault
	}
	return priority
}

// addUnreadableBytes changes the use of priority's window by delta.
func (t throttle) addUnreadableBytes(priority kv.Priority, delta int64) {
	t.getLimiter(priority).unreadableBytes.Add(delta)
	unreadableGauge.Add(float64(delta))
}

func (t throttle) getLimiter(priority kv.Priority) *limiter {
	if priority == kv.PriorityBatch {
		return t.batchLimiter
	}
	return t.defaultLimiter
}

// limiter enforces both limits for one priority. Its token bucket and its window
// may go into debt, so that it admits a commit of any size.
type limiter struct {
	// turn is held by the first waiter. The others queue on it in order.
	turn            chan struct{}
	windowBytes     int64
	unreadableBytes atomic.Int64

	mutex        sync.Mutex
	rate         float64
	balanceBytes float64
	refillTime   time.Time
}

func newLimiter(windowBytes int64) *limiter {
	return &limiter{turn: make(chan struct{}, 1), windowBytes: windowBytes, rate: math.Inf(1)}
}

func (l *limiter) setRate(rate float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.refillBalance()
	l.rate = rate
}

func (l *limiter) isStopped() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.rate == 0
}

// refillBalance requires the mutex.
func (l *limiter) refillBalance() {
	now := time.Now()
	if math.IsInf(l.rate, 1) {
		l.balanceBytes = 0
	} else {
		l.balanceBytes = min(l.balanceBytes+l.rate*now.Sub(l.refillTime).Seconds(), l.rate*burstDuration.Seconds())
	}
	l.refillTime = now
}

// takeBytes charges size and returns 0, or returns the time until the next attempt.
func (l *limiter) takeBytes(size int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.refillBalance()
	switch {
	case l.unreadableBytes.Load() >= l.windowBytes:
		return windowCheckInterval
	case l.rate == 0:
		return rateCheckInterval
	case l.balanceBytes < 0:
		return min(time.Duration(-l.balanceBytes/l.rate*float64(time.Second))+time.Microsecond, rateCheckInterval)
	}
	l.balanceBytes -= float64(size)
	return 0
}

func (l *limiter) waitForBytes(ctx context.Context, size int) error {
	ctx, cancel := context.WithTimeoutCause(ctx, maxAdmissionDelay, errQueuesTooLong)
	defer cancel()
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return newNotSentError(context.Cause(ctx))
	}
	for delay := l.takeBytes(size); delay > 0; delay = l.takeBytes(size) {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return newNotSentError(context.Cause(ctx))
		}
	}
	return nil
}

var errQueuesTooLong = errors.New("FoundationDB's storage is behind, its queues are too long or a disk is nearly full")

// newNotSentError describes a commit that waited and was never sent.
func newNotSentError(cause error) error {
	return fmt.Errorf("%w: %w", kv.ErrThrottled, cause)
}
