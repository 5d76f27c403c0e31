package storage

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler limits concurrent compactions as Pebble's own scheduler
// does, but starts none before the first call of grantWaiting. pebble.Open waits
// for the compactions that it has started, which can take minutes.
type compactionScheduler struct {
	db           pebble.DBForCompaction
	isEnabled    atomic.Bool
	runningCount atomic.Int64

	// grantMutex is held during calls into db that take its lock.
	grantMutex     sync.Mutex
	isUnregistered bool
}

// Register implements pebble.CompactionScheduler.
func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

// Unregister implements pebble.CompactionScheduler.
func (s *compactionScheduler) Unregister() {
	s.grantMutex.Lock()
	defer s.grantMutex.Unlock()
	s.isUnregistered = true
	s.isEnabled.Store(false)
}

// TrySchedule implements pebble.CompactionScheduler.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isEnabled.Load() {
		return false, nil
	}
	if s.runningCount.Add(1) > int64(s.db.GetAllowedWithoutPermission()) {
		s.runningCount.Add(-1)
		return false, nil
	}
	return true, s
}

// grantWaiting starts the compactions that were refused and now fit.
func (s *compactionScheduler) grantWaiting() {
	s.grantMutex.Lock()
	defer s.grantMutex.Unlock()
	s.isEnabled.Store(!s.isUnregistered)
	for isGranted, _ := s.TrySchedule(); isGranted; isGranted, _ = s.TrySchedule() {
		if isWaiting, _ := s.db.GetWaitingCompaction(); !isWaiting || !s.db.Schedule(s) {
			s.runningCount.Add(-1)
			return
		}
	}
}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler. The
// engine monitor's next call of grantWaiting applies the new limit.
func (*compactionScheduler) UpdateGetAllowedWithoutPermission() {}

// Done implements pebble.CompactionGrantHandle.
func (s *compactionScheduler) Done() {
	s.runningCount.Add(-1)
	s.grantWaiting()
}

// Started implements pebble.CompactionGrantHandle.
func (*compactionScheduler) Started() {}

// MeasureCPU implements pebble.CompactionGrantHandle.
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats implements pebble.CompactionGrantHandle.
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
