package command

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// gracePollInterval is how soon a deferred status check notices that the
	// transaction has sent a heartbeat or ended.
	gracePollInterval = 100 * time.Millisecond
	// minOutage is the time without a timestamp, or the duration of a write, that counts
	// as an outage. It is a third of client-go's shortest lock TTL.
	minOutage = time.Second
	// maxTimestampRecovery bounds the time that clients get to resume after an
	// outage. It is two of client-go's heartbeat intervals.
	maxTimestampRecovery = 20 * time.Second
)

var errRollbackDeferred = errors.New("rollback is deferred after an outage")

// computeRecoveryDuration returns the time that clients get to resume after outage.
// Each of them follows its own timeouts and backoff.
func computeRecoveryDuration(outage time.Duration) time.Duration {
	return min(2*outage, maxTimestampRecovery)
}

// getRemainingRecovery returns for how long this adapter's write stalls and timestamp outages defer rollbacks.
func (s *Service) getRemainingRecovery() time.Duration {
	afterStall := s.stalls.getRemainingRecovery()
	s.timestamps.mutex.Lock()
	defer s.timestamps.mutex.Unlock()
	return max(afterStall, time.Until(s.timestamps.recoveryEnd))
}

// expiryRule runs a status check. isExpiry means that its writes end an undecided
// transaction because a TTL has passed.
type expiryRule func(*txn.Batch) (isExpiry bool, err error)

// checkStatus is write for the commands that roll back another client's expired
// transaction, startTS. Lock TTLs keep running during an outage, in which no client
// can extend one. So while clients are recovering from an outage, a rule that
// would roll back is discarded and run again. The answer is TiKV's for a request
// that arrived later.
func (s *Service) checkStatus(ctx context.Context, command writeCommand, startTS uint64, rule expiryRule) error {
	return s.checkStatusWithQuery(ctx, command, topology.LockQuery{StartTS: startTS}, rule)
}

// checkStatusWithQuery is checkStatus in which the locks that match query give a missing lock its expiry.
func (s *Service) checkStatusWithQuery(ctx context.Context, command writeCommand, query topology.LockQuery, rule expiryRule) error {
	startTS := query.StartTS
	deferral := rollbackDeferral{service: s, startTS: startTS, regionID: command.context.GetRegionId(), query: query}
	for {
		err := s.write(ctx, command, func(batch *txn.Batch) error {
			isExpiry, err := rule(batch)
			if err == nil && isExpiry && batch.HasRecordOrRelease() && deferral.isRequired(batch.GetExpiryTS(command.keys[0], startTS)) {
				return errRollbackDeferred
			}
			return err
		})
		if !errors.Is(err, errRollbackDeferred) {
			return err
		}
		if err := deferral.waitForNextAttempt(ctx); err != nil {
			return err
		}
	}
}

// rollbackDeferral is the state of one status check.
type rollbackDeferral struct {
	service           *Service
	startTS, regionID uint64
	// expiryTime is when the check first found the transaction expired. Later failovers and
	// write stalls did not cause that. They are ignored, so that a series of them starves no check.
	expiryTime            time.Time
	failoverRecoveryEnd   time.Time
	needsProbe, hasProbed bool
	// maxExpiryTS is the first timestamp that the adapter fetched after expiryTime, or 0.
	maxExpiryTS uint64
	// foundExpiryTS is the expiry of a lock that matches query, or 0.
	foundExpiryTS                     uint64
	query                             topology.LockQuery
	needsQuery, hasQueried, hasWaited bool
}

func (d *rollbackDeferral) waitForNextAttempt(ctx context.Context) error {
	if d.needsQuery {
		if ttl := d.service.config.Regions.FindLockTTL(ctx, &d.query); ttl != 0 {
			d.foundExpiryTS = addDuration(d.startTS, time.Duration(ttl)*time.Millisecond)
		}
		d.needsQuery, d.hasQueried = false, true
		return ctx.Err()
	}
	if !d.needsProbe {
		d.hasWaited = true
		return clock.Sleep(ctx, gracePollInterval)
	}
	// The transaction's stalled write can be on another adapter, while this one has none.
	stalls := &d.service.stalls
	group, probeTS := stalls.beginWrite(), d.service.timestamps.latest.Load()
	if d.service.config.Regions.ProbeCommit(ctx) == nil {
		stalls.probeTS.Raise(probeTS)
		stalls.probed.Store(group)
	}
	group.endWrite()
	d.needsProbe, d.hasProbed = false, true
	if group.startTime.After(d.expiryTime) {
		d.expiryTime = group.startTime
	}
	return ctx.Err()
}

// isRequired reports whether the transaction may have expired only because of an outage.
// expiryTS is the result of txn.Batch.GetExpiryTS.
// A missing lock counts as just expired, unless its transaction had expired before an earlier check's delay.
func (d *rollbackDeferral) isRequired(expiryTS uint64) bool {
	if expiryTS != mvcc.MaxTimestamp {
		return d.isAffectedByOutage(expiryTS, false)
	}
	coveredExpiryTS := &d.service.checks.coveredExpiryTS
	if d.foundExpiryTS != 0 && d.foundExpiryTS < coveredExpiryTS.Load() {
		return d.isAffectedByOutage(d.foundExpiryTS, true)
	}
	isAffected := d.isAffectedByOutage(expiryTS, true)
	if d.hasWaited && !isAffected {
		coveredExpiryTS.Raise(d.maxExpiryTS)
	}
	d.needsQuery = !d.hasQueried && d.startTS < coveredExpiryTS.Load()
	return isAffected
}

func (d *rollbackDeferral) isAffectedByOutage(expiryTS uint64, isLockMissing bool) bool {
	s := d.service
	// view is read first, so failoverRecovery includes its earlier hand-overs.
	view := s.config.Regions.Topology()
	failoverRecovery := s.config.Regions.GetRemainingFailoverRecovery(d.startTS)
	if d.expiryTime.IsZero() {
		d.expiryTime, d.failoverRecoveryEnd = time.Now(), time.Now().Add(failoverRecovery)
	}
	if d.maxExpiryTS == 0 && s.timestamps.getAge() < time.Since(d.expiryTime) {
		d.maxExpiryTS = s.timestamps.latest.Load()
	}
	lock := seriesPosition{expiryTS, view.Sequence()}
	if region := view.GetRegion(d.regionID); region != nil {
		lock.sequence = region.OwnerSequence
	}
	isSeriesRecovering := s.checks.isRecovering(failoverRecovery, lock, seriesPosition{s.timestamps.latest.Load(), view.Sequence()})
	if s.config.Regions.IsRecoveringFromOutage() || s.timestamps.isRecoveringFromOutage(min(expiryTS, cmp.Or(d.maxExpiryTS, expiryTS))) {
		return true
	}
	// A younger transaction has expired because its client chose a TTL below client-go's minimum.
	if s.timestamps.latest.Load() < addDuration(d.startTS, minOutage) {
		return false
	}
	if (isSeriesRecovering || s.config.Regions.GetRemainingStartRecovery(d.startTS) > 0) && time.Now().Before(d.failoverRecoveryEnd) {
		return true
	}
	// This adapter would write a missing lock.
	if !isLockMissing && d.isAffectedByPeerStall(expiryTS) {
		return true
	}
	d.needsProbe = !d.hasProbed && !s.stalls.hasRecentProbe() && s.stalls.probeTS.Load() <= expiryTS
	return d.needsProbe || s.stalls.isRecoveringFromStall(d.expiryTime, expiryTS)
}

// isAffectedByPeerStall counts the delay from expiryTS, because a stall can last indefinitely and
// client-go checks transactions one at a time.
func (d *rollbackDeferral) isAffectedByPeerStall(expiryTS uint64) bool {
	return d.service.timestamps.latest.Load() < addDuration(expiryTS, maxTimestampRecovery) &&
		time.Since(d.expiryTime) < maxTimestampRecovery && d.service.config.Regions.HasPeerStall()
}
