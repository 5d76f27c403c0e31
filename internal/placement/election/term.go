package election

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	logicalBits = 18
	// MaxCount is the largest number of timestamps in one allocation.
	MaxCount = 1<<logicalBits - 1
	// MaxPhysical bounds AdvancePast at the year 2200, below the overflow of a timeline.
	MaxPhysical = 7_258_118_400_000
	// RenewalWaitTimeout bounds how long a request waits for a lapsed lease. It
	// is below the 3 s after which PD clients abandon a call.
	RenewalWaitTimeout = 2 * time.Second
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
	// id differs between two terms of one process, so that a delayed report cannot confirm the earlier one.
	id        uint64
	db        kv.DB
	confirmer Confirmer
	clock     Clock
	done      chan struct{}
	// reportID is lease.getReportID of the stored record, or 0 while its roster is uncertain.
	reportID atomic.Uint64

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
func newTerm(db kv.DB, clock Clock, start timeline) *Term {
	return &Term{
		id:       rand.Uint64() | 1,
		db:       db,
		clock:    clock,
		done:     make(chan struct{}),
		timeline: start,
		last:     Timestamp{Physical: start.anchorPhysical.Milliseconds()},
		renewed:  make(chan struct{}),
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
	err := t.runUnderLease(ctx, func() (isAllocated bool) {
		timestamp, isAllocated = t.AllocateConfirmed(count)
		return isAllocated
	})
	return timestamp, err
}

// AllocateConfirmed is Allocate for a request that has arrived before a successful StartConfirmation,
// with a count from 1 to MaxCount. It never blocks, and returns false if the request must wait for a renewal.
func (t *Term) AllocateConfirmed(count uint32) (Timestamp, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.clock.GetMonotonicTime()
	timestamp := t.getNextTimestamp(now, int64(count))
	if !t.isLeaseValid(now) || timestamp.Physical > t.bound {
		return Timestamp{}, false
	}
	t.last = timestamp
	return timestamp, true
}

func (t *Term) hasValidLease() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isLeaseValid(t.clock.GetMonotonicTime())
}

// isLeaseValid requires the mutex.
func (t *Term) isLeaseValid(now time.Duration) bool {
	return !t.isEnded && now < t.leaseExpiry
}

func (t *Term) getLastTimestamp() Timestamp {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.last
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
	return t.runUnderLease(ctx, func() bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return t.isLeaseValid(t.clock.GetMonotonicTime())
	})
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

// runUnderLease calls attempt after a confirmation, again after each renewal until it returns true.
func (t *Term) runUnderLease(ctx context.Context, attempt func() bool) error {
	waitContext, cancel := context.WithTimeout(ctx, RenewalWaitTimeout)
	defer cancel()
	for {
		t.mutex.Lock()
		renewed := t.renewed
		t.mutex.Unlock()
		if t.waitForConfirmation(waitContext) && attempt() {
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
