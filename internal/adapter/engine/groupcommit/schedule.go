package groupcommit

import "time"

const (
	// maxIntervalFactor bounds the time between overlapping commits, in intervals.
	maxIntervalFactor = 3
	// rateWindow is the least time over which the request rate is measured.
	rateWindow = 50 * time.Millisecond
	// From factor times minPacedRate, in requests a second, commits start factor intervals apart.
	minPacedRate, maxPacedFactor = 2000, 2
)

// schedule decides when the queued requests leave. Most of a commit's cost is fixed, so:
//
//   - Commits that clients wait for overlap only if they start an interval apart, or a third of their duration.
//   - At a request rate that a few serial clients cannot reach, commits start only at the multiples, on the
//     wall clock, of a time that grows with the rate. The store then batches those of all adapters.
//   - Deferrable requests wait an interval for another one.
//   - Once in each interval, a request with SkipsCommitInterval is exempt.
//
// See journal/asynchronous-store-calls.md.
type schedule struct {
	interval time.Duration

	// isAwaited and skipsInterval describe the queued requests, which a Flush first saw at queueTime.
	isAwaited, skipsInterval bool
	queueTime                time.Time

	// lastEarlyStart is when a request last shortened a wait.
	lastStart, lastEarlyStart time.Time
	awaitedInFlightCount      int
	// meanDuration is a moving average over the commits.
	meanDuration time.Duration

	// requestCount counts from windowStart. pacedInterval follows from the previous window.
	requestCount  int
	windowStart   time.Time
	pacedInterval time.Duration
}

// flight is a group between startGroup and finishGroup.
type flight struct {
	startTime time.Time
	isAwaited bool
}

func (s *schedule) addRequest(request *Request) {
	s.requestCount++
	s.isAwaited = s.isAwaited || !request.IsDeferrable
	s.skipsInterval = s.skipsInterval || request.SkipsCommitInterval
}

// choosePacedInterval returns a power of two times the interval, so that the times of two adapters coincide.
func (s *schedule) choosePacedInterval(requestRate float64) (paced time.Duration) {
	for factor := 1; factor <= maxPacedFactor && requestRate >= float64(factor*minPacedRate); factor *= 2 {
		paced = time.Duration(factor) * s.interval
	}
	return paced
}

// getDueTime requires a queued request and a free slot. The caller starts the group unless the result is after now.
func (s *schedule) getDueTime(now time.Time) time.Time {
	if elapsed := now.Sub(s.windowStart); elapsed >= rateWindow {
		s.pacedInterval = s.choosePacedInterval(float64(s.requestCount) / elapsed.Seconds())
		s.requestCount, s.windowStart = 0, now
	}
	if s.queueTime.IsZero() {
		s.queueTime = now
	}
	overlapInterval := min(max(s.interval, s.meanDuration/3), maxIntervalFactor*s.interval)
	dueTime := now
	if s.pacedInterval > 0 {
		dueTime = s.queueTime.Add(s.pacedInterval - time.Duration(s.queueTime.UnixNano())%s.pacedInterval)
	} else if s.awaitedInFlightCount > 0 {
		dueTime = s.lastStart.Add(overlapInterval)
	}
	if deferredTime := s.queueTime.Add(s.interval); !s.isAwaited && deferredTime.After(dueTime) {
		dueTime = deferredTime
	}
	if s.skipsInterval && dueTime.After(now) && now.Sub(s.lastEarlyStart) >= overlapInterval {
		s.lastEarlyStart, dueTime = now, now
	}
	s.skipsInterval = false
	return dueTime
}

// startGroup takes whether the group has all queued requests.
func (s *schedule) startGroup(now time.Time, emptiesQueue bool) flight {
	started := flight{startTime: now, isAwaited: s.isAwaited}
	if s.lastStart = now; s.isAwaited {
		s.awaitedInFlightCount++
	}
	if emptiesQueue {
		s.isAwaited, s.queueTime = false, time.Time{}
	}
	return started
}

func (s *schedule) finishGroup(finished flight, duration time.Duration) {
	if s.meanDuration += (duration - s.meanDuration) / 16; finished.isAwaited {
		s.awaitedInFlightCount--
	}
}
