package witnessclient

import (
	"fmt"
	"time"
)

// Mode selects the locks that go to the witnesses. Every mode keeps every acknowledged lock.
type Mode string

const (
	// ModeAuto chooses for each lock, from the measured latencies and load.
	ModeAuto Mode = "auto"
	// ModeAlways gives locks the lowest latency, and spends CPU on that even when the adapter has none to spare.
	// Use it where the latency of locks matters more than the peak rate.
	ModeAlways Mode = "always"
	// ModeNever lets a failover work with one placement member, and makes every lock wait for
	// its store commit. Use it where two members can fail together. journal/lock-witnesses.md compares the modes.
	ModeNever Mode = "never"
)

// Validate accepts the modes and the empty string.
func (m Mode) Validate() error {
	if m != "" && m != ModeAuto && m != ModeAlways && m != ModeNever {
		return fmt.Errorf("lock witness mode %q is not %q, %q or %q", m, ModeAuto, ModeAlways, ModeNever)
	}
	return nil
}

const (
	// The cost of witnesses follows the number of batches, which these intervals bound.
	batchInterval, highRateBatchInterval = time.Millisecond, 3 * time.Millisecond
	// highLockRate, in overlapping locks a second, selects highRateBatchInterval.
	highLockRate = 1000
	// maxUtilization is the share of its cores above which an adapter sends only grants. Above
	// highLockRate it also applies to the whole machine, which may run the store and the witnesses.
	maxUtilization = 0.75
	// probeInterval is the longest time without an entry, so that the estimates stay current.
	probeInterval = 50 * time.Millisecond
)

// medianEstimate follows the median of recent samples, so one stalled sync changes no choice.
type medianEstimate struct {
	value time.Duration
}

func (m *medianEstimate) addSample(sample time.Duration) {
	const stepDivisor = 8
	if m.value == 0 {
		m.value = sample
	}
	m.value = min(max(sample, m.value-m.value/(stepDivisor+1)), m.value+m.value/stepDivisor+1)
}

// policy implements ModeAuto.
type policy struct {
	// storeLatency includes the wait for a group commit.
	storeLatency  medianEstimate
	lastAdmitTime time.Time

	isHighRate, isSaturated bool
	// lockCount counts the locks that overlapped another write since measureTime, when busyTimes was read.
	lockCount   int
	measureTime time.Time
	busyTimes   BusyTimes
}

func (p *policy) measureLoad(now time.Time, busyTimes BusyTimes) {
	seconds := now.Sub(p.measureTime).Seconds()
	busyTime := busyTimes.Process - p.busyTimes.Process
	if p.isHighRate = float64(p.lockCount) > highLockRate*seconds; p.isHighRate {
		busyTime = max(busyTime, busyTimes.Machine-p.busyTimes.Machine)
	}
	p.isSaturated = busyTime.Seconds() > maxUtilization*seconds
	p.lockCount, p.measureTime, p.busyTimes = 0, now, busyTimes
}

func (p *policy) getBatchInterval() time.Duration {
	if p.isHighRate {
		return highRateBatchInterval
	}
	return batchInterval
}

// admitEntry reports whether the witnesses' gain for an entry is worth their CPU time.
func (p *policy) admitEntry(now time.Time, witnessLatency time.Duration, grantsLock, isSerial bool) (isAdmitted bool) {
	if !isSerial {
		p.lockCount++
	}
	switch {
	case now.Sub(p.lastAdmitTime) >= probeInterval:
		isAdmitted = true
	case grantsLock || !p.isSaturated && !p.isHighRate:
		isAdmitted = witnessLatency < p.storeLatency.value
	case !p.isSaturated:
		isAdmitted = witnessLatency+highRateBatchInterval/2 < p.storeLatency.value/2
	}
	if isAdmitted {
		p.lastAdmitTime = now
	}
	return isAdmitted
}
