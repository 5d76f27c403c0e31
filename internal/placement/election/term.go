package election

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	logicalBits = 18
	// MaxCount is the largest number of timestamps in one allocation.
	MaxCount = 1<<logicalBits - 1
	// MaxPhysical bounds AdvancePast at the year 2200, below the overflow of a timeline.
	MaxPhysical = 7_258_118_400_000
	// renewalWaitTimeout bounds how long a request waits for a lapsed lease. It
	// is below the 3 s after which PD clients abandon a call.
	renewalWaitTimeout = 2 * time.Second
)

// ErrNotLeader means that the term has ended or its lease was not renewed in time.
var ErrNotLeader = errors.New("not leader")

// Timestamp is a SQL timestamp: Unix milliseconds and an 18-bit counter.
type Timestamp struct {
	Physical, Logical int64
}

// ToUint64 returns the timestamp in the form that transactions use.
func (t Timestamp) ToUint64() uint64 {
	return uint64(t.Physical)<<logicalBits | uint64(t.Logical)
}

// Term is one member's uninterrupted hold of the lease record. It outlives a
// lapse of the lease, during which it answers nothing.
type Term struct {
	getTakeoverBound func(context.Context) (kv.Version, error)
	clock            Clock
	done             chan struct{}

	mutex    sync.Mutex
	timeline timeline
	// leaseExpiry is the monotonic time before which no other term can start.
	leaseExpiry time.Duration
	// expiryVersion is the store version below which no other term can start.
	expiryVersion kv.Version
	// bound is the persisted limit: last.Physical <= bound.
	bound   int64
	last    Timestamp
	isEnded bool
	// renewed is closed and replaced at each renewal.
	renewed chan struct{}
}

// newTerm returns a term without a lease whose timestamps follow start.
func newTerm(getTakeoverBound func(context.Context) (kv.Version, error), clock Clock, start timeline) *Term {
	return &Term{
		getTakeoverBound: getTakeoverBound,
		clock:            clock,
		done:             make(chan struct{}),
		timeline:         start,
		last:             Timestamp{Physical: start.anchorPhysical.Milliseconds()},
		renewed:          make(chan struct{}),
	}
}

// Done returns a channel that is closed when the term ends.
func (t *Term) Done() <-chan struct{} {
	return t.done
}

// Allocate reserves count consecutive timestamps and returns the last one. They
// exceed every timestamp that any member returned before the call.
func (t *Term) Allocate(ctx context.Context, count uint32) (Timestamp, error) {
	if count == 0 || count > MaxCount {
		return Timestamp{}, fmt.Errorf("tso count should be positive and at most %d, got %d", MaxCount, count)
	}
	var timestamp Timestamp
	err := t.runUnderLease(ctx, func(now time.Duration) bool {
		timestamp = t.getNextTimestamp(now, int64(count))
		if timestamp.Physical > t.bound {
			return false
		}
		t.last = timestamp
		return true
	})
	if err != nil {
		return Timestamp{}, err
	}
	return timestamp, nil
}

// AdvancePast makes the physical part of every later timestamp, of any term,
// exceed physical, which must not exceed MaxPhysical.
func (t *Term) AdvancePast(ctx context.Context, physical int64) error {
	t.mutex.Lock()
	now, target := t.clock.GetMonotonicTime(), time.Duration(physical+1)*time.Millisecond
	if t.timeline.getPhysical(now) < target {
		t.timeline = timeline{anchorTime: now, anchorPhysical: target}
	}
	t.mutex.Unlock()
	// An allocation waits until the new bound is persisted.
	_, err := t.Allocate(ctx, 1)
	return err
}

// ConfirmLease returns nil if no later term had started at some instant of the
// call. State that was read before the call is then not older than a successor's.
func (t *Term) ConfirmLease(ctx context.Context) error {
	return t.runUnderLease(ctx, func(time.Duration) bool { return true })
}

func (t *Term) getNextTimestamp(now time.Duration, count int64) Timestamp {
	if physical := t.timeline.getPhysical(now).Milliseconds(); physical > t.last.Physical {
		return Timestamp{Physical: physical, Logical: count}
	}
	if t.last.Logical+count > MaxCount {
		return Timestamp{Physical: t.last.Physical + 1, Logical: count}
	}
	return Timestamp{Physical: t.last.Physical, Logical: t.last.Logical + count}
}

// runUnderLease calls attempt with the mutex held and the lease valid, again
// after each renewal until it returns true.
//
// A hypervisor can hide a pause from this member's clock, so the other members
// or the store must also rule out a later term.
func (t *Term) runUnderLease(ctx context.Context, attempt func(now time.Duration) bool) error {
	waitContext, cancel := context.WithTimeout(ctx, renewalWaitTimeout)
	defer cancel()
	for {
		version, err := t.getTakeoverBound(waitContext)
		t.mutex.Lock()
		now := t.clock.GetMonotonicTime()
		isDone := err == nil && version < t.expiryVersion && !t.isEnded && now < t.leaseExpiry && attempt(now)
		renewed := t.renewed
		t.mutex.Unlock()
		if isDone {
			return nil
		}
		select {
		case <-renewed:
		case <-t.done:
			return ErrNotLeader
		case <-waitContext.Done():
			return cmp.Or(ctx.Err(), ErrNotLeader)
		}
	}
}

// grant is what a write of the lease record allows once it has committed.
type grant struct {
	// startTime precedes the write, and so every other member's sight of it.
	startTime time.Duration
	physical  int64
	bound     int64
}

// prepareGrant slews the timeline and returns the grant to persist next.
func (t *Term) prepareGrant() grant {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.clock.GetMonotonicTime()
	t.timeline = t.timeline.slewClock(now, t.clock.GetWallTime())
	wallOffsetGauge.Set(t.timeline.wallOffset.Seconds())
	physical := t.timeline.anchorPhysical.Milliseconds()
	return grant{startTime: now, physical: physical, bound: physical + boundLead.Milliseconds()}
}

func (t *Term) applyGrant(committed grant, commitVersion kv.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.leaseExpiry = committed.startTime + leaseDuration
	t.expiryVersion = commitVersion + leaseVersionCount
	t.bound = committed.bound
	close(t.renewed)
	t.renewed = make(chan struct{})
}

// end stops the term. It returns the term's timeline and the physical part of
// its last timestamp.
func (t *Term) end() (timeline, int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isEnded {
		t.isEnded = true
		close(t.done)
	}
	return t.timeline, t.last.Physical
}
