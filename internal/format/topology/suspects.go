package topology

import (
	"slices"
	"sync"
)

// Suspects holds the store ids of the adapters that have missed several
// heartbeats. It is a hint that decides only how long a request waits. The zero
// value is empty.
type Suspects struct {
	mutex    sync.Mutex
	storeIDs []uint64
	changed  chan struct{}
}

// Get returns the store ids, and a channel that is closed when they change.
func (s *Suspects) Get() (storeIDs []uint64, changed <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.storeIDs, s.changed
}

// Set replaces the store ids, which must be sorted.
func (s *Suspects) Set(storeIDs []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Equal(s.storeIDs, storeIDs) {
		return
	}
	if s.changed != nil {
		close(s.changed)
	}
	s.storeIDs, s.changed = storeIDs, nil
}
