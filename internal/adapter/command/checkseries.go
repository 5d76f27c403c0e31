package command

import (
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/atomicmax"
)

// maxCheckInterval is the longest time between two status checks of a checkSeries.
const maxCheckInterval = 5 * time.Second

// seriesPosition is a moment in placement's timestamps and in the topology's sequence numbers.
type seriesPosition struct{ ts, sequence uint64 }

// checkSeries makes consecutive status checks share one delay while the recovery periods of failovers
// and hand-overs overlap. client-go checks the transactions of a batch one at a time.
type checkSeries struct {
	mutex     sync.Mutex
	checkTime time.Time
	// The delay ends at pendingEnd for the locks before pending, and has ended for those before ended.
	pending, ended seriesPosition
	pendingEnd     time.Time
	// A check of a missing lock has waited for its whole delay, which covered the locks that expired before coveredExpiryTS.
	coveredExpiryTS atomicmax.Value[uint64]
}

// isRecovering reports whether the recovery period that ends after remaining applies to a lock. lock holds
// its expiry and its region's OwnerSequence: an earlier delay does not cover the outage of the region's previous owner.
func (s *checkSeries) isRecovering(remaining time.Duration, lock, latest seriesPosition) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if remaining <= 0 || now.Sub(s.checkTime) > maxCheckInterval {
		s.pending, s.pendingEnd = seriesPosition{}, time.Time{}
	}
	if remaining <= 0 {
		return false
	}
	if s.checkTime = now; !now.Before(s.pendingEnd) {
		s.ended, s.pending, s.pendingEnd = s.pending, latest, now.Add(remaining)
	}
	return lock.ts >= s.ended.ts || lock.sequence >= s.ended.sequence
}
