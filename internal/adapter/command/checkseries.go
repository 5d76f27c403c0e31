package command

import (
	"sync"
	"time"
)

// maxCheckInterval is the longest time between two status checks of a checkSeries.
const maxCheckInterval = 5 * time.Second

// checkSeries makes consecutive status checks share one delay while the recovery periods of failovers
// and hand-overs overlap. client-go checks the transactions of a batch one at a time.
type checkSeries struct {
	mutex     sync.Mutex
	checkTime time.Time
	// The delay ends at pendingEnd for locks that expired before pendingTS, and has ended for those before endedTS.
	pendingTS, endedTS uint64
	pendingEnd         time.Time
}

// isRecovering reports whether the recovery period that ends after remaining applies to a lock that expired at expiryTS.
func (s *checkSeries) isRecovering(remaining time.Duration, expiryTS, latestTS uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if remaining <= 0 || now.Sub(s.checkTime) > maxCheckInterval {
		s.pendingTS, s.pendingEnd = 0, time.Time{}
	}
	if remaining <= 0 {
		return false
	}
	if s.checkTime = now; !now.Before(s.pendingEnd) {
		s.endedTS, s.pendingTS, s.pendingEnd = s.pendingTS, latestTS, now.Add(remaining)
	}
	return expiryTS >= s.endedTS
}
