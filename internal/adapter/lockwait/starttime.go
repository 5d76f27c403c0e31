package lockwait

import "time"

// waitID identifies a wait across the requests by which a client repeats it.
type waitID struct{ waiterTS, holderTS, keyHash uint64 }

// startTimes assigns the start times by which the deadlock detector orders waits.
type startTimes struct {
	lastTime uint64
	// recent and older hold the start times of timed-out waits, each for at least MaxWaitDuration.
	recent, older map[waitID]uint64
	rotationTime  time.Time
}

// readClock returns Unix nanoseconds, which increase with each call unless the clock is set back.
func (s *startTimes) readClock() uint64 {
	now := uint64(time.Now().UnixNano())
	if now <= s.lastTime && s.lastTime-now < uint64(time.Millisecond) {
		now = s.lastTime + 1
	}
	s.lastTime = now
	return now
}

func (s *startTimes) dropExpired() {
	if age := time.Since(s.rotationTime); age >= MaxWaitDuration {
		if s.older, s.recent, s.rotationTime = s.recent, nil, time.Now(); age >= 2*MaxWaitDuration {
			s.older = nil
		}
	}
}

// getStartTime returns the current time, unless the wait id has just timed out. That wait's
// start then advances by 1 ns, which keeps its order but distinguishes its requests.
func (s *startTimes) getStartTime(id waitID) uint64 {
	s.dropExpired()
	startTime := max(s.recent[id], s.older[id])
	if startTime == 0 {
		return s.readClock()
	}
	delete(s.recent, id)
	delete(s.older, id)
	return startTime + 1
}

func (s *startTimes) recordTimeout(id waitID, startTime uint64) {
	if s.dropExpired(); s.recent == nil {
		s.recent = map[waitID]uint64{}
	}
	if len(s.recent) < maxWaiterCount {
		s.recent[id] = startTime
	}
}
