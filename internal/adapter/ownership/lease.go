package ownership

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// heartbeatsPerLease is how many heartbeats are at least sent within one lease duration.
const heartbeatsPerLease = 6

// maxHeartbeatInterval applies to long leases. It keeps the bound of IsCoveredByLease recent.
const maxHeartbeatInterval = 500 * time.Millisecond

// maxReadAge is how long heartbeats continue without a successful read at a fresh version.
// It is the store's version window, beyond which a slow read would fail too.
const maxReadAge = 5 * time.Second

// lease is the right of one incarnation to serve.
//
// A heartbeat commits only while the fence is held, and extends the lease from
// the time before it was sent. A revoker waits longer than the lease duration
// from the time after it saw that heartbeat, and conflicts with any later one.
// So the lease has ended before the fence is revoked.
type lease struct {
	db        kv.DB
	adapter   *topology.Adapter
	fence     kv.Pair
	readClock func() time.Duration
	// lifetime ends with the incarnation, and the lease never resumes.
	lifetime    context.Context
	endLifetime context.CancelFunc

	// expiry is a time of readClock. expiry and active are written under mutex.
	expiry atomic.Int64
	active atomic.Pointer[activePeriod]
	// readTime is a time of readClock: the end of the last read at a fresh version, or of a slow one.
	readTime atomic.Int64
	// congestionEnd is a time of readClock: maxReadAge after the last call of recordSlowRead.
	congestionEnd atomic.Int64
	// issuedTS is the newest known timestamp, and maxCoveredTS the bound of IsCoveredByLease.
	issuedTS, maxCoveredTS atomicmax.Value[uint64]
	// firstTimestamp gets one element from signalFirstTimestamp, which causes an extra heartbeat.
	firstTimestamp       chan struct{}
	signalFirstTimestamp func()
	// wasFoundExpired lets Lookup notice an expiry without reading the clock.
	wasFoundExpired atomic.Bool

	mutex sync.Mutex
	// fencedVersion is a store version at which the fence was held. Heartbeats
	// use it as their read version, so they need no storage node.
	fencedVersion kv.Version
	// renewed is closed and replaced at each renewal, and when an active period ends.
	renewed chan struct{}
}

// activePeriod lasts until the lease has been expired for one lease duration.
type activePeriod struct {
	context context.Context
	cancel  context.CancelFunc
}

func newLease(ctx context.Context, config *Config, adapter *topology.Adapter, fencedVersion kv.Version) *lease {
	l := &lease{
		db: config.DB, adapter: adapter, readClock: config.ReadClock, fencedVersion: fencedVersion, renewed: make(chan struct{}),
		fence: kv.Pair{Key: topology.FenceKey(adapter.StoreID), Value: topology.FenceValue(adapter.Incarnation)},
	}
	l.firstTimestamp = make(chan struct{}, 1)
	l.signalFirstTimestamp = sync.OnceFunc(func() { l.firstTimestamp <- struct{}{} })
	l.lifetime, l.endLifetime = context.WithCancel(ctx)
	l.expiry.Store(int64(l.readClock()))
	l.recordRead()
	l.startActivePeriod()
	return l
}

func (l *lease) recordRead() { l.readTime.Store(int64(l.readClock())) }

// recordSlowRead records a read that succeeded after stalledReadDuration. The adapter reaches
// the store then, although reads of its fence can time out in the same queue.
func (l *lease) recordSlowRead() {
	l.recordRead()
	l.congestionEnd.Store(int64(l.readClock() + maxReadAge))
}

func (l *lease) hasRecentSlowRead() bool { return int64(l.readClock()) < l.congestionEnd.Load() }

// Incarnation implements engine.Lease.
func (l *lease) Incarnation() uint64 { return l.adapter.Incarnation }

// Fence implements engine.Lease.
func (l *lease) Fence() kv.Pair { return l.fence }

// IsValid implements engine.Lease.
func (l *lease) IsValid() bool {
	if int64(l.readClock()) < l.expiry.Load() && l.lifetime.Err() == nil {
		return true
	}
	l.wasFoundExpired.Store(true)
	return false
}

// isProbablyValid is a hint that costs no system call.
func (l *lease) isProbablyValid() bool {
	return !l.wasFoundExpired.Load() && l.Context().Err() == nil
}

// getRenewalSignal returns a channel that is closed when waiting for the lease
// should end: it was renewed, or its context was cancelled.
func (l *lease) getRenewalSignal() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.renewed
}

// signalRenewal wakes the waiters. The caller holds the mutex.
func (l *lease) signalRenewal() {
	close(l.renewed)
	l.renewed = make(chan struct{})
}

// Context implements engine.Lease.
func (l *lease) Context() context.Context { return l.active.Load().context }

// OnFenced implements engine.Lease.
func (l *lease) OnFenced() { l.endLifetime() }

func (l *lease) startActivePeriod() {
	ctx, cancel := context.WithCancel(l.lifetime)
	l.active.Store(&activePeriod{context: ctx, cancel: cancel})
}

// runHeartbeats renews the lease until the incarnation ends. Heartbeats
// overlap, so that one lost request does not delay the next.
func (l *lease) runHeartbeats() {
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	ticker := clock.NewTicker(min(l.adapter.LeaseDuration/heartbeatsPerLease, maxHeartbeatInterval))
	defer ticker.Stop()
	for number := uint64(1); ; number++ {
		heartbeats.Go(func() {
			if err := l.sendHeartbeat(topology.ComposeHeartbeatNumber(number)); err != nil && l.lifetime.Err() == nil {
				heartbeatFailures.Inc()
			}
		})
		select {
		case <-l.lifetime.Done():
		case <-ticker.C:
		case <-l.firstTimestamp:
		}
		if l.endActivePeriodIfLapsed(); l.lifetime.Err() != nil {
			return
		}
	}
}

func (l *lease) endActivePeriodIfLapsed() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lifetime.Err() != nil || l.readClock() > time.Duration(l.expiry.Load())+l.adapter.LeaseDuration {
		l.active.Load().cancel()
		l.signalRenewal()
	}
}

func (l *lease) sendHeartbeat(number uint64) error {
	ctx, cancel := context.WithTimeout(l.lifetime, l.adapter.LeaseDuration)
	defer cancel()
	l.mutex.Lock()
	version := l.fencedVersion
	l.mutex.Unlock()
	// An adapter that can commit but not read serves nothing, so it must lose its lease.
	if l.readClock() < time.Duration(l.readTime.Load())+maxReadAge {
		if err := l.commitHeartbeat(ctx, number, version); !kv.IsRetryable(err) {
			return err
		}
	}
	// A fresh read version does not conflict with an earlier revocation, so the
	// fence's value is compared.
	version, err := l.db.GetReadVersion(ctx, kv.PriorityImmediate)
	if err != nil {
		return err
	}
	value, _, err := kv.ReadKey(ctx, l.db, version, l.fence.Key)
	if err != nil {
		return err
	}
	l.recordRead()
	if !bytes.Equal(value, l.fence.Value) {
		l.OnFenced()
		return errIncarnationEnded
	}
	return l.commitHeartbeat(ctx, number, version)
}

var errIncarnationEnded = errors.New("adapter incarnation has ended")

func (l *lease) commitHeartbeat(ctx context.Context, number uint64, fencedVersion kv.Version) error {
	key := topology.HeartbeatKey(l.adapter.StoreID)
	sendTime, issuedTS := l.readClock(), l.issuedTS.Load()
	version, err := l.db.Commit(ctx, &kv.Commit{
		ReadVersion:    fencedVersion,
		ReadConflicts:  []kv.Range{kv.KeyRange(l.fence.Key)},
		WriteConflicts: []kv.Range{kv.KeyRange(key)},
		Mutations:      []kv.Mutation{{Key: key, Value: topology.HeartbeatValue(l.adapter.Incarnation, number)}},
		Priority:       kv.PriorityImmediate,
	})
	if err != nil {
		return err
	}
	heartbeatSeconds.Observe((l.readClock() - sendTime).Seconds())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.fencedVersion = max(l.fencedVersion, version)
	if issuedTS != 0 {
		l.maxCoveredTS.Raise(l.adapter.ComputeLeaseBound(issuedTS))
	}
	l.expiry.Store(max(l.expiry.Load(), int64(sendTime+l.adapter.LeaseDuration)))
	l.wasFoundExpired.Store(false)
	if l.IsValid() && l.Context().Err() != nil {
		l.startActivePeriod()
	}
	l.signalRenewal()
	return nil
}
