package engine

import (
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// A stream names its region in the store before it sends an entry to the witnesses. After a
// crash, only the regions so named wait for the witnesses. See journal/lock-witnesses.md.

func (s *stream) makeRegistrationKey() []byte {
	return commitlog.RegistrationKey(s.engine.store.Lease.Incarnation(), s.id)
}

// addRegistration extends each logged request until one is durable. A request with a Step is never witnessed.
func (s *stream) addRegistration(request *groupcommit.Request) {
	if s.engine.config.Witnesses != nil && !s.isRegistered.Load() {
		registration := kv.Mutation{Key: s.makeRegistrationKey(), Value: append([]byte{}, s.startKey...)}
		request.Step, request.Bytes = append(request.Step, registration), request.Bytes+registration.Size()
	}
}

// recordRegistration takes a durable request that route returned.
func (s *stream) recordRegistration(request *groupcommit.Request) {
	if s.engine.config.Witnesses != nil && len(request.Entry.Mutations) > 0 && !s.isRegistered.Load() {
		s.isRegistered.Store(true)
	}
}

// removeRegistration follows the stream's last write. It does not wait, since a
// registration that outlives its stream only makes a region wait needlessly.
func (s *stream) removeRegistration() {
	s.engine.log.mutex.Lock()
	isSettled := len(s.unsettled) == 0
	if s.engine.log.mutex.Unlock(); isSettled && s.isRegistered.Swap(false) {
		step := mvcc.Step{{Type: kv.Clear, Key: s.makeRegistrationKey()}}
		s.engine.background.Submit(groupcommit.Request{Step: step, Bytes: step.Size(), OnDone: func(kv.Version, error) {}})
	}
}
