package witnessclient

import (
	"fmt"
	"time"
)

// Mode selects the locks that go to the witnesses. Every mode keeps every acknowledged lock.
type Mode string

const (
	// ModeAuto sends a lock while the witnesses have recently answered sooner than the store.
	ModeAuto Mode = "auto"
	// ModeAlways also sends locks that the store will probably answer first. Tests use it to reach the witnesses' races.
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
	// batchInterval bounds the cost of witnesses, which follows the number of batches. See journal/write-latency.md.
	batchInterval = time.Millisecond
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
}

// admitEntry reports whether the witnesses will probably answer before the store.
func (p *policy) admitEntry(now time.Time, witnessLatency time.Duration) (isAdmitted bool) {
	if isAdmitted = witnessLatency < p.storeLatency.value || now.Sub(p.lastAdmitTime) >= probeInterval; isAdmitted {
		p.lastAdmitTime = now
	}
	return isAdmitted
}
