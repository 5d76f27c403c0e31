package groupcommit

import "time"

const (
	// maxIntervalFactor bounds the time between overlapping commits, in intervals.
	maxIntervalFactor = 3
	// rateWindow is the least time over which the request rate is measured.
	rateWindow = 50 * time.Millisecond
	// From factor times minPacedRate, in awaited requests a second, commits start factor intervals apart.
	minPacedRate, maxPacedFactor = 1250, 2
	// maxEarlyStartBurst covers the prewrites of one transaction, which arrive in several iterations.
	maxEarlyStartBurst = 4
)

// schedule decides when the queued requests leave. A request is awaited unless it is deferrable.
// Most of a commit's cost is fixed, so:
//
//   - Commits with awaited requests overlap only if they start an interval apart, or a third of their duration.
//   - At a rate that one serial client cannot reach, commits are paced: they start at the multiples, on the
//     wall clock, of a time that grows with the rate. The store then batches those of all adapters.
//   - Pacing delays no group that has a request of every client, as far as the recent concurrency shows.
//   - Deferrable requests wait an interval for an awaited one.
//   - A request with SkipsCommitInterval is exempt, on average once in each interval.
//
// See journal/asynchronous-store-calls.md.
type schedule struct {
	interval time.Duration

	// queuedCount and inFlightCount count the awaited requests. After Expedite, the first is not 0.
	queuedCount, inFlightCount int
	// skipsInterval describes the queued requests, which a Flush first saw at queueTime.
	skipsInterval bool
	queueTime     time.Time

	// From nextEarlyStart on, a request may shorten a wait.
	lastStart, nextEarlyStart time.Time
	// meanDuration is a moving average over the commits.
	meanDuration time.Duration

	// current began at windowStart, and pacedInterval follows from previous.
	current, previous window
	windowStart       time.Time
	pacedInterval     time.Duration
}

// window describes the awaited requests of at least one rateWindow.
type window struct {
	arrivalCount, maxConcurrency int
}

// flight is a group between startGroup and finishGroup.
type flight struct {
	startTime    time.Time
	awaitedCount int
}

func (s *schedule) addRequest(request *Request) {
	if s.skipsInterval = s.skipsInterval || request.SkipsCommitInterval; !request.IsDeferrable {
		s.queuedCount++
		s.current = window{s.current.arrivalCount + 1, max(s.current.maxConcurrency, s.queuedCount+s.inFlightCount)}
	}
}

// choosePacedInterval returns a power of two times the interval, so that the times of two adapters coincide.
func (s *schedule) choosePacedInterval(arrivalRate float64) (paced time.Duration) {
	for factor := 1; factor <= maxPacedFactor && arrivalRate >= float64(factor*minPacedRate); factor *= 2 {
		paced = time.Duration(factor) * s.interval
	}
	return paced
}

// getDueTime requires a queued request and a free slot. The caller starts the group unless the result is after now.
func (s *schedule) getDueTime(now time.Time) time.Time {
	if elapsed := now.Sub(s.windowStart); elapsed >= rateWindow {
		s.previous, s.current, s.windowStart = s.current, window{}, now
		s.pacedInterval = s.choosePacedInterval(float64(s.previous.arrivalCount) / elapsed.Seconds())
	}
	if s.queueTime.IsZero() {
		s.queueTime = now
	}
	overlapInterval := min(max(s.interval, s.meanDuration/3), maxIntervalFactor*s.interval)
	dueTime := now
	if s.pacedInterval > 0 && s.queuedCount < max(s.previous.maxConcurrency, s.current.maxConcurrency) {
		dueTime = s.queueTime.Add(s.pacedInterval - time.Duration(s.queueTime.UnixNano())%s.pacedInterval)
	} else if s.inFlightCount > 0 {
		dueTime = s.lastStart.Add(overlapInterval)
	}
	if deferredTime := s.queueTime.Add(s.interval); s.queuedCount == 0 && s.pacedInterval == 0 && deferredTime.After(dueTime) {
		dueTime = deferredTime
	}
	if s.skipsInterval && dueTime.After(now) && !s.nextEarlyStart.After(now) {
		unusedTime := min(now.Sub(s.nextEarlyStart), (maxEarlyStartBurst-1)*overlapInterval)
		s.nextEarlyStart, dueTime = now.Add(overlapInterval-unusedTime), now
	}
	s.skipsInterval = false
	return dueTime
}

// startGroup takes whether the group has all queued requests. Otherwise the rest keep the count.
func (s *schedule) startGroup(now time.Time, emptiesQueue bool) flight {
	started := flight{startTime: now, awaitedCount: min(s.queuedCount, 1)}
	if emptiesQueue {
		started.awaitedCount, s.queuedCount, s.queueTime = s.queuedCount, 0, time.Time{}
	}
	s.lastStart, s.inFlightCount = now, s.inFlightCount+started.awaitedCount
	return started
}

func (s *schedule) finishGroup(finished flight, now time.Time) {
	s.meanDuration += (now.Sub(finished.startTime) - s.meanDuration) / 16
	s.inFlightCount -= finished.awaitedCount
}
