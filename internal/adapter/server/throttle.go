package server

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// probeInterval is the period at which a stream measures the run queue.
	probeInterval = 50 * time.Millisecond
	// maxRunQueueDelay is the wait for a processor above which streams are throttled.
	maxRunQueueDelay = 40 * time.Millisecond
	// throttleQuantum is how long a stream may start messages between two calls of wait.
	// With one message a turn, each response would cost its own system call.
	throttleQuantum = 500 * time.Microsecond
	// throttlePeriod is how long throttling outlasts the last long wait.
	throttlePeriod = 200 * time.Millisecond
)

// intakeThrottle keeps the Go run queue short on a saturated adapter. Goroutines
// have no priorities, so a long queue would delay lease heartbeats and the
// placement leader's calls as much as commands.
//
// While the queue is long, a stream starts a message only after it has taken one
// of a few slots and passed through the queue. The backlog then waits in the
// connections, in order of arrival. See journal/failure-detection.md.
type intakeThrottle struct {
	slots chan struct{}
	// yield returns after the goroutines that are runnable now have run.
	yield     func()
	startTime time.Time
	// These are durations since startTime. probeStart is 0 unless a probe is waiting.
	nextProbe, probeStart, throttleEnd atomic.Int64
}

func newIntakeThrottle() *intakeThrottle {
	return &intakeThrottle{slots: make(chan struct{}, runtime.GOMAXPROCS(0)), yield: runtime.Gosched, startTime: time.Now().Add(-1)}
}

// wait returns when a message that was received at receiveTime may start.
func (t *intakeThrottle) wait(receiveTime time.Time) {
	now, probeStart := int64(receiveTime.Sub(t.startTime)), t.probeStart.Load()
	switch {
	case now < t.throttleEnd.Load() || probeStart != 0 && now-probeStart > int64(maxRunQueueDelay):
		throttledMessages.Inc()
		t.slots <- struct{}{}
		t.yield()
		<-t.slots
	case probeStart == 0 && now >= t.nextProbe.Load() && t.probeStart.CompareAndSwap(0, now):
		t.nextProbe.Store(now + int64(probeInterval))
		t.yield()
		defer t.probeStart.Store(0)
	default:
		return
	}
	if end := time.Since(t.startTime); end-time.Duration(now) > maxRunQueueDelay {
		t.throttleEnd.Store(int64(end + throttlePeriod))
	}
}
