package writelog

import (
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// A RegionLog names its region in the store before it sends an entry to the witnesses. After a
// crash, only the regions so named wait for the witnesses. See journal/lock-witnesses.md.

func (r *RegionLog) makeRegistrationKey() []byte {
	return commitlog.RegistrationKey(r.log.store.Lease.Incarnation(), r.id)
}

// addRegistration extends each logged request until one is durable. A request with a Step is never witnessed.
func (r *RegionLog) addRegistration(request *groupcommit.Request) {
	if r.log.config.Witnesses != nil && !r.isRegistered.Load() {
		registration := kv.Mutation{Key: r.makeRegistrationKey(), Value: append([]byte{}, r.bounds.GetSpan(mvcc.Raw).Start...)}
		if len(registration.Value) == 0 {
			registration.Value = []byte{0} // It precedes every bound, and differs from a lost value.
		}
		request.Step, request.Bytes = append(request.Step, registration), request.Bytes+registration.Size()+sentinel.CountBytes(registration)
	}
}

// recordRegistration takes a durable request that route returned.
func (r *RegionLog) recordRegistration(request *groupcommit.Request) {
	if r.log.config.Witnesses != nil && len(request.Entry.Mutations) > 0 && !r.isRegistered.Load() {
		r.isRegistered.Store(true)
	}
}

// RemoveRegistration follows the region's last write. It does not wait, since a
// registration that outlives its RegionLog only makes a region wait needlessly.
func (r *RegionLog) RemoveRegistration() {
	r.log.mutex.Lock()
	isSettled := len(r.unsettled) == 0
	if r.log.mutex.Unlock(); isSettled && r.isRegistered.Swap(false) {
		step := mvcc.Step{{Type: kv.Clear, Key: r.makeRegistrationKey()}}
		r.log.queues[background].Submit(groupcommit.Request{Step: step, Bytes: step.Size(), Completion: groupcommit.CompletionFunc(func(kv.Version, error) {})})
	}
}
