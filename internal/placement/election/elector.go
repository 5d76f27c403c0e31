package election

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/format/confirmation"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	renewInterval = 200 * time.Millisecond
	pollInterval  = 50 * time.Millisecond
	// leaseDuration runs from before the renewal was sent.
	leaseDuration = time.Second
	// leaseVersionCount is leaseDuration in store versions, from the renewal's commit.
	leaseVersionCount = kv.VersionsPerSecond * kv.Version(leaseDuration) / kv.Version(time.Second)
	// takeoverDelay exceeds leaseDuration by the margin for clock rate differences.
	takeoverDelay = 1250 * time.Millisecond
	// maxPollCredit is the most that one poll counts towards takeoverDelay. Time
	// in which the store did not answer is thus not held against the leader.
	maxPollCredit = 200 * time.Millisecond
	// deferralDelay is how long a member yields to a better candidate.
	deferralDelay = 300 * time.Millisecond
	// boundLead is how far the persisted bound runs ahead. A successor starts
	// above the bound; with boundLead below takeoverDelay, that instant has passed
	// already, so a failover never jumps the timestamp and expires no live lock.
	boundLead = time.Second
	// storeTimeout bounds one read or write of the lease.
	storeTimeout = time.Second
)

const leaseCell = record.Cell[lease]("lease")

var errLeaseChanged = errors.New("lease record was changed by another member")

// lease is the stored record. Times are Unix milliseconds.
type lease struct {
	// Sequence grows at each write.
	Sequence uint64 `json:"sequence"`
	// Holder is the random ID of the leader's term; 0 means released.
	Holder uint64 `json:"holder"`
	// Name is the holder's name or, once released, the preferred successor's.
	Name string `json:"name"`
	// Physical is the leader's physical time at the write.
	Physical int64 `json:"physical"`
	// Bound is at least the physical part of every timestamp ever returned.
	Bound int64 `json:"bound"`
	// Roster lists the instances that confirm the holder, in ascending order. It is empty if only the store does.
	Roster []uint64 `json:"roster,omitempty"`
	// FormatVersion is set by RaiseLeaseFormat, and kept by every later write.
	FormatVersion byte `json:"format_version,omitempty"`
}

// GetFormatVersion implements record.Versioned.
func (l lease) GetFormatVersion() byte { return l.FormatVersion }

// RaiseLeaseFormat makes the lease undecodable for the releases without the cluster
// format. Such a member can then neither lead nor follow, and exits.
func RaiseLeaseFormat(ctx context.Context, transaction *kv.Transaction, format byte) error {
	current, err := leaseCell.Get(ctx, transaction)
	if err != nil {
		return err
	}
	current.FormatVersion = max(current.FormatVersion, format)
	return leaseCell.Set(transaction, current)
}

// Config configures an Elector.
type Config struct {
	DB          kv.DB
	Name        string
	MemberCount int
	// InstanceID differs between any two running processes. A process may share it with one that has ended.
	InstanceID uint64
	Clock      Clock
	Logger     *slog.Logger
	// OnElected is called at the start of each term. It must not block.
	OnElected func(*Term)
	// IsDegraded, unless nil, reports whether this member should yield to any other candidate. It must not block.
	IsDegraded func() bool
	// NewConfirmer returns the Confirmer of a term that is about to start. It must not block.
	NewConfirmer func(*Term) Confirmer
}

// leaderView is the leader as of this member's last store access.
type leaderView struct {
	name     string
	reportID uint64
	// changeTime is when the record was last seen to change.
	changeTime time.Duration
}

// Elector is one member's part in the election.
type Elector struct {
	config Config
	term   atomic.Pointer[Term]
	view   atomic.Pointer[leaderView]
	// isRetired keeps a member that is shutting down from being elected.
	isRetired atomic.Bool
	// leaseSequence is observed.Sequence.
	leaseSequence atomic.Uint64
	// hasTimeline is set once this member has led, or has set leaderTimeline.
	hasTimeline atomic.Bool

	// mutex serializes steps and resignations, and guards the fields below.
	mutex        sync.Mutex
	observed     lease
	isRegistered bool
	// lastTermID belongs to this process's last attempt to acquire the lease.
	lastTermID uint64
	// pollTime is the monotonic time of the last successful poll, if hasPolled.
	pollTime  time.Duration
	hasPolled bool
	// unchangedDuration is at most the time since observed was first seen.
	unchangedDuration time.Duration
	// leaderTimeline follows the last leader that this member saw alive; nil if none.
	leaderTimeline *timeline
}

// NewElector returns an elector that takes part once Run is called.
func NewElector(config Config) *Elector {
	elector := &Elector{config: config}
	elector.view.Store(&leaderView{})
	return elector
}

// GetTerm returns the current term, or nil if this member is not the leader.
func (e *Elector) GetTerm() *Term {
	return e.term.Load()
}

// GetLeaderName returns the name of the leader, or "" unless this member has
// seen the lease renewed within leaseDuration.
func (e *Elector) GetLeaderName() string {
	return e.getCurrentView().name
}

// GetReport returns this member's answer in a confirmation round. Its TermID has expired before
// this member tries to take the lease over.
func (e *Elector) GetReport() confirmation.Report {
	report := confirmation.Report{TermID: e.getCurrentView().reportID}
	if term := e.GetTerm(); term != nil && term.AcceptsReport(report) {
		report.LastTimestamp = term.getLastTimestamp().ToUint64()
	}
	return report
}

func (e *Elector) getCurrentView() leaderView {
	view := e.view.Load()
	if e.config.Clock.GetMonotonicTime()-view.changeTime >= leaseDuration {
		return leaderView{}
	}
	return *view
}

// HasTimeline reports whether this member could continue the leader's timestamps without trusting its wall clock.
func (e *Elector) HasTimeline() bool {
	return e.hasTimeline.Load()
}

// Run takes part in the election until ctx ends or the lease record is invalid or rolled back.
// A current term stays open, for Resign or Abandon to end.
func (e *Elector) Run(ctx context.Context) error {
	wasFailing := false
	for ctx.Err() == nil {
		err := e.updateLease(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, record.ErrInvalidFormat) || errors.Is(err, ErrLeaseRolledBack):
			return err
		case err != nil:
			leaseErrorCounter.Inc()
			if !wasFailing {
				e.config.Logger.Warn("cannot access the placement lease", "error", err)
			}
		}
		wasFailing = err != nil
		select {
		case <-ctx.Done():
		case <-time.After(e.getStepInterval(err)):
		}
	}
	return nil
}

func (e *Elector) getStepInterval(stepErr error) time.Duration {
	if stepErr == nil && e.GetTerm() != nil {
		return renewInterval
	}
	return pollInterval
}

// updateLease renews the lease, or polls it and takes it over when that is due.
func (e *Elector) updateLease(ctx context.Context) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if term := e.GetTerm(); term != nil {
		return e.renewLease(ctx, term)
	}
	if err := e.pollLease(ctx); err != nil {
		return err
	}
	if err := e.registerInstance(ctx); err != nil {
		return err
	}
	if e.isRetired.Load() || e.unchangedDuration < e.getTakeoverDelay() {
		return nil
	}
	return e.acquireLease(ctx)
}

func (e *Elector) pollLease(ctx context.Context) error {
	current, err := leaseCell.Load(ctx, e.config.DB)
	if err != nil {
		return err
	}
	if current.Sequence < e.observed.Sequence {
		return NewRollbackError(current.Sequence, e.observed.Sequence)
	}
	now := e.config.Clock.GetMonotonicTime()
	if e.isObserved(current) {
		e.unchangedDuration += min(now-e.pollTime, maxPollCredit)
	} else {
		if e.hasPolled && now-e.pollTime < leaseDuration {
			// The record was written just now, so it gives the current physical time.
			e.leaderTimeline = &timeline{anchorTime: now, anchorPhysical: time.Duration(current.Physical) * time.Millisecond}
			e.hasTimeline.Store(true)
		}
		e.observeLease(current, now)
	}
	e.pollTime, e.hasPolled = now, true
	return nil
}

func (e *Elector) isObserved(current lease) bool {
	return reflect.DeepEqual(current, e.observed)
}

func (e *Elector) observeLease(current lease, now time.Duration) {
	e.observed, e.unchangedDuration = current, 0
	e.leaseSequence.Store(current.Sequence)
	view := &leaderView{reportID: current.getReportID(e.config.InstanceID), changeTime: now}
	if current.Holder != 0 {
		view.name = current.Name
	}
	e.view.Store(view)
}

// getTakeoverDelay returns how long the observed record must stay unchanged.
func (e *Elector) getTakeoverDelay() time.Duration {
	var delay time.Duration
	switch {
	case e.observed.Sequence == 0:
		return 0
	case e.observed.Holder != 0 && e.observed.Holder == e.lastTermID:
		// An acquisition with an unknown result was applied, or a release was not.
		return 0
	case e.observed.Holder != 0:
		delay = takeoverDelay
	case e.observed.Name == e.config.Name:
		return 0
	case e.observed.Name != "":
		delay = deferralDelay
	}
	if e.leaderTimeline == nil {
		// This member would have to trust its wall clock; another may not.
		delay += deferralDelay
	}
	if e.config.IsDegraded != nil && e.config.IsDegraded() {
		delay += 2 * deferralDelay
	}
	return delay
}

func (e *Elector) acquireLease(ctx context.Context) error {
	now := e.config.Clock.GetMonotonicTime()
	physical := time.Duration(e.config.Clock.GetWallTime().UnixNano())
	if e.leaderTimeline != nil {
		physical = e.leaderTimeline.getPhysical(now)
	}
	physical = max(physical, time.Duration(e.observed.Bound+1)*time.Millisecond)
	term := newTerm(e.config.DB, e.config.Clock, timeline{anchorTime: now, anchorPhysical: physical})
	e.lastTermID = term.id
	err := e.writeGrant(ctx, term, e.isObserved)
	if errors.Is(err, errLeaseChanged) {
		return nil
	}
	if err != nil {
		return err
	}
	e.config.Logger.Info("became the placement leader")
	latestTerm.Store(term)
	termCounter.Inc()
	e.hasTimeline.Store(true)
	term.confirmer = e.config.NewConfirmer(term)
	e.term.Store(term)
	e.config.OnElected(term)
	return nil
}

func (e *Elector) renewLease(ctx context.Context, term *Term) error {
	err := e.writeGrant(ctx, term, func(current lease) bool { return current.Holder == term.id })
	if errors.Is(err, errLeaseChanged) {
		e.config.Logger.Warn("lost the placement lease to another member")
		e.endTerm(term)
		return nil
	}
	return err
}

// writeGrant persists the term's next grant if isExpected accepts the stored
// record, and only then lets the term use it.
func (e *Elector) writeGrant(ctx context.Context, term *Term, isExpected func(lease) bool) error {
	var next grant
	var written lease
	version, err := record.Commit(ctx, e.config.DB, func(transaction *kv.Transaction) error {
		current, err := leaseCell.Get(ctx, transaction)
		if err != nil {
			return err
		} else if !isExpected(current) {
			return errLeaseChanged
		}
		roster, err := e.prepareRoster(ctx, transaction, current)
		if err != nil {
			return err
		} else if !slices.Equal(roster, current.Roster) {
			// An instance outside the old roster may take over once this write commits, even if its reply is lost.
			term.reportID.Store(0)
		}
		next = term.prepareGrant()
		written = lease{
			Sequence: current.Sequence + 1, Holder: term.id, Name: e.config.Name,
			Physical: next.physical, Bound: next.bound, Roster: roster, FormatVersion: current.FormatVersion,
		}
		return leaseCell.Set(transaction, written)
	})
	if err != nil {
		return err
	}
	term.reportID.Store(written.getReportID(e.config.InstanceID))
	term.applyGrant(next, version)
	e.observeLease(written, next.startTime)
	return nil
}

// endTerm returns the physical part of the term's last timestamp.
func (e *Elector) endTerm(term *Term) int64 {
	termTimeline, lastPhysical := term.end()
	e.leaderTimeline = &termTimeline
	e.term.Store(nil)
	e.view.Store(&leaderView{})
	return lastPhysical
}

// Retire resigns for good. The member keeps following the election, so that it
// can direct clients to its successor.
func (e *Elector) Retire(ctx context.Context) error {
	e.isRetired.Store(true)
	if err := e.Resign(ctx, ""); err != nil {
		return err
	}
	return e.unregisterInstance(ctx)
}

// Resign ends the current term, if any, and releases the lease so that another
// member, preferably successorName, takes over at once.
func (e *Elector) Resign(ctx context.Context, successorName string) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	term := e.GetTerm()
	if term == nil {
		return nil
	}
	lastPhysical := e.endTerm(term)
	physical := e.leaderTimeline.getPhysical(e.config.Clock.GetMonotonicTime()).Milliseconds()
	_, err := leaseCell.Update(ctx, e.config.DB, func(current *lease) error {
		if current.Holder != term.id {
			return errLeaseChanged
		}
		// Lowering the bound to what was used spares the successor a jump.
		*current = lease{
			Sequence: current.Sequence + 1, Name: successorName, Physical: physical, Bound: lastPhysical, FormatVersion: current.FormatVersion,
		}
		return nil
	})
	if errors.Is(err, errLeaseChanged) {
		return nil
	}
	return err
}

// Abandon ends the current term, if any, and leaves the lease to expire.
func (e *Elector) Abandon() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if term := e.GetTerm(); term != nil {
		e.endTerm(term)
	}
}
