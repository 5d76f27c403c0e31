package admission

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/base/clock"
)

// See journal/overload-queues.md and journal/overload-lock-holders.md for these values.
const (
	tickInterval = 100 * time.Millisecond
	// pollInterval is how often the limiter admits waiters if no command arrives or ends.
	pollInterval = 2 * time.Millisecond

	targetDelay = 10 * time.Millisecond
	// The limit applies once the delay has exceeded targetDelay for overloadDuration,
	// and until neither that has happened nor a command has waited at the limiter for idleDuration.
	overloadDuration = 500 * time.Millisecond
	idleDuration     = 2 * time.Second

	// A delay of drainDuration halves the limit while it lasts.
	drainDuration = 300 * time.Millisecond
	// maxStep is the share of the capacity that a tick removes above targetDelay, and the most that it adds.
	// Faster growth would release the whole backlog while only another adapter has a queue.
	maxStep = 0.05
	// Without a queue, the first tick adds the share minIncrement, and each further one incrementGrowth times as much.
	minIncrement, incrementGrowth = 0.02, 1.25

	// These keep other work, such as raw writes, from starving new work. The limit is at least minLimit,
	// and suffices for one command for each maxOtherRatio others. Each tick admits minAdmittedCount beyond it.
	minLimit, maxOtherRatio, minAdmittedCount = 2, 16, 1
	// releaseShare converts the commands of a tick into the slots that they occupy after their end.
	releaseShare = float64(releaseDelay) / float64(tickInterval)
)

var (
	queuedGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_command_overload_queued", Help: "Commands of transactions without locks that wait because the adapter is overloaded."})
	limitGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_command_overload_limit", Help: "Slots for lock holders and for the commands of transactions without locks, or 0 without overload."})
	delayGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "kvbridge_command_queue_delay_seconds", Help: "Least wait in a queue during the last 100 ms."}, []string{"queue"})
)

// overloadControl moves the backlog of a lasting overload from the queues that all commands share to
// the limiter. Locks are then held about as briefly as without overload. Its input is the standing delay of
// those queues and never a latency, so it does not react to a store that is slow or unavailable.
type overloadControl struct {
	limiter *concurrencyLimiter
	// capacity estimates the limit at which the delay stays constant. It is 0 without overload.
	capacity  float64
	increment float64
	// lastEndedCount is from the previous tick.
	lastEndedCount int64
	// lastShortQueue is the latest tick with a delay up to targetDelay, and lastBusy the latest with a longer one or with waiters.
	lastShortQueue, lastBusy time.Time
	// lastShortReadQueue and lastLongReadQueue are the latest ticks with and without such a delay in the queues that reads use.
	lastShortReadQueue, lastLongReadQueue time.Time
	limitsReads                           bool
}

// RunOverloadControl holds new work back during lasting overload, until ctx ends. takeStoreDelays
// returns the results of queuedelay.Meter.TakeDelay for the waits for a store commit and a store read.
func (c *Controller) RunOverloadControl(ctx context.Context, takeStoreDelays func() (commit, read time.Duration)) {
	control := overloadControl{limiter: c.limiter, lastShortQueue: time.Now(), lastShortReadQueue: time.Now()}
	defer c.limiter.exemptsReads.Store(false)
	defer c.limiter.update(time.Time{}, 0, 0, 0)
	defer c.limiter.updateHolders(time.Time{}, false)
	for c.waitForTick(ctx) == nil {
		executionDelay := time.Duration(c.executionDelay.Swap(0))
		commitDelay, readDelay := takeStoreDelays()
		limitGauge.Set(control.tick(time.Now(), max(executionDelay, commitDelay, readDelay)))
		control.updateReadExemption(time.Now(), commitDelay, max(executionDelay, readDelay))
		queuedGauge.Set(float64(c.limiter.poll()))
		c.lastExecutionDelay.Store(int64(executionDelay))
		delayGauge.WithLabelValues("execution").Set(executionDelay.Seconds())
		delayGauge.WithLabelValues("store_commit").Set(commitDelay.Seconds())
		delayGauge.WithLabelValues("store_read").Set(readDelay.Seconds())
	}
}

func (c *Controller) waitForTick(ctx context.Context) error {
	if !c.limiter.isLimited.Load() {
		return clock.Sleep(ctx, tickInterval)
	}
	for tickTime := time.Now().Add(tickInterval); time.Now().Before(tickTime) && clock.Sleep(ctx, pollInterval) == nil; {
		c.limiter.poll()
	}
	return ctx.Err()
}

// RecordExecutionDelay reports the least time for which one loop's commands have recently waited for their start.
func (c *Controller) RecordExecutionDelay(delay time.Duration) {
	// If two loops race, either report will do.
	c.executionDelay.Store(max(c.executionDelay.Load(), int64(delay)))
}

// GetBacklog returns the commands that wait at the limiter, and the recent wait of commands for their start.
func (c *Controller) GetBacklog() (queuedCount int, executionDelay time.Duration) {
	return c.limiter.poll(), time.Duration(c.lastExecutionDelay.Load())
}

// tick sets the limiter's limit, and returns it.
func (o *overloadControl) tick(now time.Time, delay time.Duration) (limit float64) {
	totalEndedCount, hasWaiters := o.limiter.endedCount.Load(), o.limiter.poll() > 0
	endedCount := float64(totalEndedCount - o.lastEndedCount)
	if o.lastEndedCount = totalEndedCount; delay <= targetDelay {
		o.lastShortQueue = now
	}
	if delay > targetDelay || hasWaiters {
		o.lastBusy = now
	}
	// Holders are counted from the first delay on, so that the first estimate includes them.
	holderCount := o.limiter.updateHolders(now, o.capacity > 0 || delay > targetDelay)
	occupiedCount := float64(holderCount) + float64(o.limiter.getRunningCount())
	switch {
	case o.capacity == 0 && now.Sub(o.lastShortQueue) < overloadDuration:
	case now.Sub(o.lastBusy) >= idleDuration:
		o.capacity = 0
	case o.capacity == 0:
		o.capacity, o.increment = max(occupiedCount+endedCount*releaseShare, minLimit), 0
	case delay > targetDelay:
		// A delay is no evidence against the capacity in an outage, or before the previous decrease has taken effect.
		if o.increment = 0; endedCount > 0 && occupiedCount <= o.capacity {
			o.capacity *= 1 - maxStep
		}
	case hasWaiters:
		o.increment = min(max(o.increment*incrementGrowth, minIncrement), maxStep)
		o.capacity *= 1 + o.increment
	}
	// New work that can wait has as many slots as the new work that cannot. The latter would take any capacity that a lower limit frees.
	floor := max(float64(o.limiter.otherCount.Swap(0))/maxOtherRatio*releaseShare, float64(o.limiter.takeUnlimitedPeak()), minLimit)
	if o.capacity > 0 {
		o.capacity = max(o.capacity, floor)
		limit = max(o.capacity/(1+float64(max(delay-targetDelay, 0))/float64(drainDuration)), floor)
	}
	o.limiter.update(now, limit, floor, minAdmittedCount)
	return limit
}

// updateReadExemption follows tick. Reads wait at the limiter only once one of their own queues has had a lasting
// delay. Holding them back cannot shorten the queue for commits, which optimistic and raw writes fill past the limiter.
func (o *overloadControl) updateReadExemption(now time.Time, commitDelay, readQueueDelay time.Duration) {
	if readQueueDelay <= targetDelay {
		o.lastShortReadQueue = now
	} else {
		o.lastLongReadQueue = now
	}
	if now.Sub(o.lastShortReadQueue) >= overloadDuration {
		o.limitsReads = true
	} else if o.capacity == 0 || commitDelay > targetDelay && now.Sub(o.lastLongReadQueue) >= idleDuration {
		o.limitsReads = false
	}
	o.limiter.exemptsReads.Store(o.capacity > 0 && !o.limitsReads)
}
