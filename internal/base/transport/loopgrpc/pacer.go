package loopgrpc

import "time"

const (
	// maxPacingInterval gains a fifth of an adapter's CPU. Twice as much gains little more.
	maxPacingInterval = 500 * time.Microsecond
	// The interval is at most this part of the mean latency, to which it adds.
	pacingLatencyDivisor = 4
	// minPacedRequests is the count of requests that must share an iteration. A sequence
	// of dependent requests, such as those for one contended lock, stays below it.
	minPacedRequests = 3
	pacingWindow     = 10 * time.Millisecond
)

// pacer decides whether a loop runs at intervals instead of waking for each event. By Little's
// law that needs minPacedRequests × pacingLatencyDivisor requests in progress on average, so a serial
// client is never paced, and neither are requests that do not wait. See journal/loop-transport.md.
type pacer struct {
	// interval is 0 while the loop is not paced.
	interval     time.Duration
	windowStart  time.Time
	requestCount int64
	latencySum   time.Duration
}

func (p *pacer) recordLatency(latency time.Duration) {
	p.requestCount++
	p.latencySum += latency
}

func (p *pacer) updateInterval(now time.Time) {
	elapsed := now.Sub(p.windowStart)
	if elapsed < pacingWindow {
		return
	}
	interval := min(maxPacingInterval, p.latencySum/time.Duration(max(p.requestCount, 1))/pacingLatencyDivisor)
	if interval*time.Duration(p.requestCount)/minPacedRequests < elapsed {
		interval = 0
	}
	*p = pacer{interval: interval, windowStart: now}
}
