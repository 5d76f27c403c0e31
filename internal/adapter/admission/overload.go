package admission

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/base/clock"
)

// See journal/overload.md for these values.
const (
	tickInterval = 100 * time.Millisecond
	// The gate becomes active when the moving average of loadSample.latency has exceeded
	// overloadLatency and computePeakLatency for overloadDuration, and inactive when
	// nothing has been queued for idleDuration.
	overloadLatency    = 25 * time.Millisecond
	smoothingTickCount = 8
	overloadDuration   = 3 * time.Second
	idleDuration       = 5 * time.Second

	// The limit is adjusted until that mean is latencyFactor times its value without
	// load, or minTargetLatency if that is more.
	latencyFactor    = 3
	minTargetLatency = 8 * time.Millisecond
	// With a store on other machines, the rate peaks only at a far higher latency, which
	// fills messages and batches: remoteLatencyFactor times the part of the latency
	// without load that exceeds localLatency, up to maxPeakLatency.
	remoteLatencyFactor = 16
	localLatency        = 2 * time.Millisecond
	maxPeakLatency      = 85 * time.Millisecond
	// baseGrowthFactor bounds the growth of baseLatency in a tick. It doubles in 140 s.
	baseGrowthFactor = 1.0005
	// A target outlasts the gate's activity by targetLifetime, so that a store that
	// is slow at any load is rarely probed.
	targetLifetime = time.Minute
	// maxLimitStep bounds the factor by which one tick changes the limit.
	maxLimitStep = 1.25

	// A probe measures the latency without load, with a limit of 0. Probes start at
	// multiples of probeInterval on the wall clock, so that all adapters relieve the
	// store together. One ends after probeTickCount ticks that began with at most
	// drainedCommandCount small writes running, or after maxProbeDuration.
	probeInterval       = 10 * time.Second
	probeTickCount      = 2
	drainedCommandCount = 8 * minNewCommandCount
	maxProbeDuration    = 3 * time.Second
	// A backlog lasts while its transactions lock, prewrite and commit, so a probe may last
	// backlogLatencyFactor times its highest latency. New work is shed only after a longer wait.
	backlogLatencyFactor    = 6
	maxBacklogProbeDuration = 8 * time.Second
	// Above maxExtensionLatency, the extension of a probe would stop new work for seconds.
	maxExtensionLatency = 500 * time.Millisecond
	// A latency that varies by at most 1/latencyToleranceDivisor in a probe counts as unchanged.
	latencyToleranceDivisor = 8
	// A probe of a remote store stops new work for most of a second, so its target is
	// reused for remoteTargetLifetime, unless the limit falls to its minimum.
	remoteTargetLifetime = 10 * time.Minute

	// A latency that lasts for slowStoreDuration and twice its own length without load shows a
	// slower store. By then the other adapters have lowered their limits, and the store's queue has drained.
	slowStoreDuration = 300 * time.Millisecond

	// generationInterval is the time after which a running command may stop counting.
	generationInterval = time.Second
)

var (
	queuedGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_command_overload_queued", Help: "Commands of transactions without locks that wait because the adapter is overloaded."})
	limitGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_command_overload_limit", Help: "Running commands at which new work waits, or 0 without overload."})
)

// latencySamples accumulates durations between two ticks.
type latencySamples struct {
	count, total atomic.Int64
}

func (s *latencySamples) add(duration time.Duration) {
	s.total.Add(int64(duration))
	s.count.Add(1)
}

// takeMean returns 0 if there is no sample.
func (s *latencySamples) takeMean() time.Duration {
	if count := s.count.Swap(0); count > 0 {
		return time.Duration(s.total.Swap(0) / count)
	}
	return 0
}

// writeSamples measures the Write commands. Some end without the store, as when they meet a lock.
// If the store takes longer than a tick, they can be all that ends in one.
type writeSamples struct {
	// mutex makes a tick atomic with the start and the end of a write.
	mutex sync.Mutex
	// spanning has those of all that were running at the previous tick.
	all, spanning latencySamples
	runningCount  atomic.Int64
	// tickIndex counts the calls of takeMean, and tickRunningCount is runningCount at the last.
	tickIndex, tickRunningCount int64
}

// startWrite returns the tickIndex for endWrite.
func (s *writeSamples) startWrite() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount.Add(1)
	return s.tickIndex
}

func (s *writeSamples) endWrite(tickIndex int64, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount.Add(-1)
	if s.all.add(duration); tickIndex < s.tickIndex {
		s.spanning.add(duration)
	}
}

// takeMean ignores the writes that began after the previous tick if most earlier ones still run.
func (s *writeSamples) takeMean() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isSlowerThanTick := 2*s.spanning.count.Load() < s.tickRunningCount
	mean, spanningMean := s.all.takeMean(), s.spanning.takeMean()
	s.tickIndex++
	if s.tickRunningCount = s.runningCount.Load(); isSlowerThanTick {
		return spanningMean
	}
	return mean
}

// overloadControl moves the backlog of a lasting overload from the queues that all
// commands share, in the adapter and the store, to the gate. Locks are then held
// about as briefly as without overload.
type overloadControl struct {
	gate *gate
	// latency is the moving average while the gate is inactive.
	latency time.Duration
	// commandLatency is that average without the intake delay, and baseLatency its recent minimum.
	commandLatency, baseLatency time.Duration
	// overloadStart is the first of the consecutive slow ticks of an inactive gate, or zero.
	overloadStart time.Time
	// lastQueued is the latest tick with a queued command.
	lastQueued time.Time
	lastTick   time.Time
	limit      float64
	target     time.Duration
	// lastSample is the latest one with a latency.
	lastSample     loadSample
	lastSampleTime time.Time
	// remoteTarget is the last target that came from computePeakLatency. It is valid until remoteTargetExpiry.
	remoteTarget       time.Duration
	remoteTargetExpiry time.Time
	// probe is nil between probes.
	probe *latencyProbe
	// descent is nil unless the latency is above the target.
	descent *limitDescent
	// isTargetProvisional is set from detectSlowStore until the end of the next probe.
	isTargetProvisional bool
	// isStoreSmall means that the extension of the last probe lowered the latency by over a fifth.
	// The adapter then joins the next probe even if it needs none.
	isStoreSmall bool
	// extendedProbeLatency is the lowest result of a probe since the start of the last extension.
	extendedProbeLatency time.Duration
}

// limitDescent describes the consecutive ticks that have lowered the limit.
type limitDescent struct {
	startLimit float64
	// drainTime is since when they have had almost no load and a high latency, or zero.
	drainTime    time.Time
	drainLatency time.Duration
}

type latencyProbe struct {
	start            time.Time
	maxLatency       time.Duration
	minLatency       time.Duration
	drainedTickCount int
	// drainTime is the first of the consecutive ticks with loadSample.isDrained, or zero.
	drainTime time.Time
	// hasDrainedSample means that writes which began at about drainTime or later have ended.
	hasDrainedSample bool
	// At decreaseTime the latency last fell by more than its tolerance, to decreasedLatency.
	decreaseTime     time.Time
	decreasedLatency time.Duration
	// extensionLatency is minLatency at the start of the extension, or 0 before it.
	extensionLatency time.Duration
	// isAuxiliary means that the probe only removes load for the other adapters' probes.
	// They may run none, so minLatency may include their load and must not raise the target.
	isAuxiliary bool
}

func (p *latencyProbe) addLatency(now time.Time, latency time.Duration) {
	if p.minLatency == 0 {
		p.minLatency, p.decreasedLatency = latency, latency
	} else if isBelowTolerance(latency, p.decreasedLatency) {
		p.decreaseTime, p.decreasedLatency = now, latency
	}
	p.minLatency, p.maxLatency = min(p.minLatency, latency), max(p.maxLatency, latency)
	if !p.drainTime.IsZero() {
		p.drainedTickCount++
		p.hasDrainedSample = p.hasDrainedSample || latency <= now.Sub(p.drainTime)+tickInterval
	}
}

// isDraining reports whether minLatency may still include a queue in the store.
func (p *latencyProbe) isDraining(now time.Time) bool {
	return now.Sub(p.decreaseTime) < probeTickCount*tickInterval+3*p.minLatency
}

func (p *latencyProbe) hasTimedOut(now time.Time) bool {
	return now.Sub(p.start) >= min(max(maxProbeDuration, backlogLatencyFactor*p.maxLatency), maxBacklogProbeDuration)
}

func isBelowTolerance(latency, reference time.Duration) bool {
	return reference-latency > reference/latencyToleranceDivisor
}

// RunOverloadControl holds new work back during lasting overload, until ctx ends.
func (c *Controller) RunOverloadControl(ctx context.Context) {
	control := overloadControl{gate: c.gate}
	defer control.deactivate()
	for clock.Sleep(ctx, tickInterval) == nil {
		sample := c.takeLoadSample()
		c.lastIntakeDelay.Store(int64(sample.intakeDelay))
		control.tick(time.Now(), sample)
	}
}

// GetBacklog returns the commands that wait at the gate, and the recent wait of commands for their start.
func (c *Controller) GetBacklog() (queuedCount int, intakeDelay time.Duration) {
	return c.gate.getQueuedCount(), time.Duration(c.lastIntakeDelay.Load())
}

func (c *Controller) takeLoadSample() loadSample {
	sample := loadSample{
		latency: c.writeLatency.takeMean(), intakeDelay: c.intakeDelay.takeMean(),
		writeBytes: c.GetUsedBytes(Write) + c.GetUsedBytes(Finish) - c.suspendedBytes.Load(),
	}
	commandCount := c.writeLatency.runningCount.Load() + c.runningFinishCount.Load()
	sample.payloadBytes = sample.writeBytes - commandCount*commandOverheadBytes
	if sample.latency > 0 {
		sample.latency += sample.intakeDelay
	}
	return sample
}

// RecordIntakeDelay reports how long a message has waited before its commands could start.
func (c *Controller) RecordIntakeDelay(delay time.Duration) {
	c.intakeDelay.add(delay)
}

// loadSample describes the time since the previous tick.
type loadSample struct {
	// latency is intakeDelay plus the mean duration of the Write commands, or 0 if none has ended.
	latency, intakeDelay time.Duration
	// writeBytes is the budget that foreground writes hold now.
	writeBytes int64
	// payloadBytes is the part of writeBytes that exceeds commandOverheadBytes for each command.
	payloadBytes int64
}

func (s loadSample) isDrained() bool { return s.writeBytes <= drainedCommandCount*commandOverheadBytes }

// hasFewWrites ignores payloadBytes, because the gate admits minNewCommandCount commands of any size.
func (s loadSample) hasFewWrites() bool {
	return s.writeBytes-s.payloadBytes <= drainedCommandCount*commandOverheadBytes
}

func (o *overloadControl) tick(now time.Time, sample loadSample) {
	if sample.latency > 0 {
		o.lastSample, o.lastSampleTime = sample, now
	}
	hasCrossed := func(interval time.Duration) bool { return !now.Truncate(interval).Equal(o.lastTick.Truncate(interval)) }
	defer func() { o.lastTick = now }()
	queuedCount := o.gate.getQueuedCount()
	if queuedGauge.Set(float64(queuedCount)); queuedCount > 0 {
		o.lastQueued = now
	}
	switch {
	case !o.gate.isActive.Load():
		if !o.detectOverload(now, sample) {
			return
		}
		// The limit descends from the present load, so that the rate does not dip while it settles.
		o.limit, o.lastQueued = float64(max(drainedCommandCount, sample.writeBytes/commandOverheadBytes)), now
		if o.target = o.remoteTarget; o.needsProbe(now) {
			o.probe = &latencyProbe{start: now}
		}
		o.gate.isActive.Store(true)
	case o.probe != nil:
		o.continueProbe(now, sample)
	case now.Sub(o.lastQueued) >= idleDuration && !o.isTargetProvisional && !o.isStoreSmall:
		o.deactivate()
		return
	case hasCrossed(probeInterval) && (queuedCount > 0 || o.isTargetProvisional) && o.needsProbe(now):
		o.probe = &latencyProbe{start: now}
	case hasCrossed(probeInterval) && o.isStoreSmall:
		o.probe = &latencyProbe{start: now, isAuxiliary: true}
	default:
		// Slow writes end in waves. A tick between two of them does not show spare capacity.
		if sample.latency == 0 && now.Sub(o.lastSampleTime) <= 2*o.lastSample.latency {
			sample.latency, sample.intakeDelay = o.lastSample.latency, o.lastSample.intakeDelay
		}
		o.detectSlowStore(now, sample)
		o.adjustLimit(sample.latency, queuedCount)
	}
	limit := int(o.limit)
	if limitGauge.Set(o.limit); o.probe != nil {
		limit = 0
	}
	o.gate.update(limit, hasCrossed(generationInterval))
}

func (o *overloadControl) detectOverload(now time.Time, sample loadSample) bool {
	if sample.latency == 0 {
		return false
	}
	o.updateBaseLatency(sample.latency - sample.intakeDelay)
	threshold := max(overloadLatency, computePeakLatency(o.baseLatency))
	// The cap keeps one long stall from passing for a lasting overload.
	o.latency += (min(sample.latency, 4*max(o.target, threshold)) - o.latency) / smoothingTickCount
	switch {
	case o.latency <= threshold:
		o.overloadStart, o.target = time.Time{}, 0
	case o.latency <= o.target && now.Sub(o.lastQueued) < targetLifetime:
		o.overloadStart = time.Time{}
	case o.overloadStart.IsZero():
		o.overloadStart = now
	}
	return !o.overloadStart.IsZero() && now.Sub(o.overloadStart) >= overloadDuration
}

func (o *overloadControl) updateBaseLatency(commandLatency time.Duration) {
	if o.baseLatency == 0 {
		o.commandLatency, o.baseLatency = commandLatency, commandLatency
	}
	o.commandLatency += (commandLatency - o.commandLatency) / smoothingTickCount
	o.baseLatency = min(o.commandLatency, time.Duration(float64(o.baseLatency)*baseGrowthFactor))
}

// computePeakLatency is negative for a baseLatency below localLatency.
func computePeakLatency(baseLatency time.Duration) time.Duration {
	return min(remoteLatencyFactor*(baseLatency-localLatency), maxPeakLatency)
}

func (o *overloadControl) continueProbe(now time.Time, sample loadSample) {
	// Without load there is no intake delay.
	probe, latency := o.probe, sample.latency-sample.intakeDelay
	if latency > 0 {
		probe.addLatency(now, latency)
	}
	if !sample.isDrained() {
		probe.drainTime = time.Time{}
	} else if probe.drainTime.IsZero() {
		probe.drainTime = now
	}
	// Wide writes never satisfy isDrained, and a few can saturate a store. They end a probe
	// early only if the latency stays unchanged while earlier transactions lock, prewrite and commit.
	isLoadIndependent := sample.hasFewWrites() && 2*sample.payloadBytes > sample.writeBytes &&
		latency > 0 && now.Sub(probe.start) >= slowStoreDuration+3*latency &&
		!isBelowTolerance(probe.minLatency, probe.maxLatency)
	switch {
	case probe.hasTimedOut(now):
		o.endProbe(now)
	case probe.extensionLatency > 0:
		if !probe.isDraining(now) {
			o.endProbe(now)
		}
	case (probe.drainedTickCount < probeTickCount || !probe.hasDrainedSample) && !isLoadIndependent:
	case o.needsExtension(probe):
		probe.extensionLatency, probe.decreaseTime = probe.minLatency, now
		o.gate.isMinimumReduced.Store(true)
	default:
		o.endProbe(now)
	}
}

// needsExtension reports whether the writes that isDrained allows may be a queue in a store that runs few at a time.
func (o *overloadControl) needsExtension(probe *latencyProbe) bool {
	isLoadDependent := 2*probe.minLatency < probe.maxLatency
	return probe.minLatency > overloadLatency && probe.minLatency <= maxExtensionLatency &&
		(o.isStoreSmall || isLoadDependent && probe.minLatency > addMargin(o.extendedProbeLatency))
}

func (o *overloadControl) endProbe(now time.Time) {
	o.gate.isMinimumReduced.Store(false)
	o.isStoreSmall = 5*o.probe.minLatency < 4*o.probe.extensionLatency
	if o.probe.isAuxiliary && (o.probe.minLatency == 0 || o.probe.minLatency > o.baseLatency) {
		o.probe, o.descent = nil, nil
		return
	}
	if o.probe.extensionLatency > 0 || o.probe.minLatency < o.extendedProbeLatency {
		o.extendedProbeLatency = o.probe.minLatency
	}
	o.baseLatency, o.probe, o.descent = o.probe.minLatency, nil, nil
	o.target, o.isTargetProvisional = max(minTargetLatency, latencyFactor*o.baseLatency, computePeakLatency(o.baseLatency)), false
	if o.remoteTargetExpiry = now; o.target > max(overloadLatency, latencyFactor*o.baseLatency) {
		o.remoteTarget, o.remoteTargetExpiry = o.target, now.Add(remoteTargetLifetime)
	}
}

// addMargin covers the variation of latency between ticks, and of the target between adapters.
func addMargin(latency time.Duration) time.Duration { return latency + latency/2 }

// detectSlowStore ends a descent that has removed the load and left the latency above the
// target: the store has become slower by itself. That latency sets the target until the
// next probe, which checks that it was not the other adapters' load.
func (o *overloadControl) detectSlowStore(now time.Time, sample loadSample) {
	if sample.latency == 0 {
		return
	} else if sample.latency <= o.target {
		o.descent = nil
		return
	} else if o.descent == nil {
		o.descent = &limitDescent{startLimit: o.limit}
	}
	descent, latency := o.descent, sample.latency-sample.intakeDelay
	switch {
	case !sample.hasFewWrites() || latency <= max(addMargin(o.target), overloadLatency):
		descent.drainTime = time.Time{}
	case descent.drainTime.IsZero() || addMargin(latency) < descent.drainLatency:
		// A latency that still falls is the rest of a queue.
		descent.drainTime, descent.drainLatency = now, latency
	case now.Sub(descent.drainTime) >= slowStoreDuration+2*latency:
		o.baseLatency, o.limit, o.descent = latency, descent.startLimit, nil
		o.target, o.isTargetProvisional = addMargin(latency), true
	}
}

func (o *overloadControl) needsProbe(now time.Time) bool {
	return !now.Before(o.remoteTargetExpiry) || o.isTargetProvisional || o.limit <= minNewCommandCount
}

func (o *overloadControl) adjustLimit(latency time.Duration, queuedCount int) {
	// The square root halves each correction, since its effect shows a tick later.
	step := math.Sqrt(float64(o.target) / float64(max(latency, 1)))
	if step < 1 || queuedCount > 0 {
		o.limit = max(minNewCommandCount, o.limit*min(max(step, 1/maxLimitStep), maxLimitStep))
	}
}

func (o *overloadControl) deactivate() {
	o.gate.isActive.Store(false)
	o.gate.update(math.MaxInt, false)
	// An average that restarted from 0 would discard the target at the next tick.
	o.overloadStart, o.latency, o.descent = time.Time{}, o.target, nil
	limitGauge.Set(0)
}
