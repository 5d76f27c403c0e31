package command

import (
	"context"
	"errors"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/expiry"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	// deferralPollInterval is how soon a deferred status check notices that the watermark
	// has advanced, or that the transaction has sent a heartbeat or ended.
	deferralPollInterval = 100 * time.Millisecond
	// minProtectedTTLMillis is a third of client-go's shortest lock TTL. A shorter one ends without an outage too.
	minProtectedTTLMillis = 1000
)

var (
	errRollbackDeferred = errors.New("the lock has expired above the expiry watermark, or its transaction is delayed")
	errTTLUnknown       = errors.New("the key does not have the transaction's primary lock")
)

func (s *Service) newExpiryTracker() *expiry.Tracker {
	return expiry.NewTracker(expiry.Config{
		DB: s.config.Regions.DB(), GetIncarnation: s.config.Regions.GetIncarnation,
		GetLatestTimestamp: s.timestamps.getLatest, HasFormat4: func() bool { return s.config.Regions.Topology().HasFormat4() },
	})
}

func (s *Service) runExpiryTracker(ctx context.Context) {
	// The first round of a new cluster creates the watermark, for which it needs a timestamp.
	s.timestamps.fetchLatest(ctx)
	s.expiry.Run(ctx)
}

// getOutcome classifies the result of a request for expiry.DelayTable.
func getOutcome(err error) expiry.Outcome {
	if err == nil || isKeyError(err) || errors.Is(err, errRollbackDeferred) || errors.Is(err, errTTLUnknown) {
		return expiry.Answered
	} else if refusal, isRegionError := errors.AsType[*txn.RegionError](err); isRegionError && refusal.Wire.GetServerIsBusy() != nil {
		return expiry.RefusedAsBusy
	}
	return expiry.Refused
}

// runResolverRequest calls run, which checks or removes locks of the transaction startTS.
func (s *Service) runResolverRequest(startTS uint64, run func() error) error {
	id := expiry.GetResolverID(startTS)
	s.expiry.BeginRequest(id)
	err := run()
	s.expiry.EndRequest(id, getOutcome(err))
	return err
}

// recordBlockers follows a prewrite that has met the locks in keyErrors. A pessimistic transaction has heartbeats instead.
func (s *Service) recordBlockers(request *kvrpcpb.PrewriteRequest, keyErrors []*kvrpcpb.KeyError) {
	if request.ForUpdateTs != 0 {
		return
	}
	for _, keyError := range keyErrors {
		if lock := keyError.Locked; lock != nil && len(lock.SharedLockInfos) == 0 {
			s.expiry.RecordBlockedPrewrite(request.StartVersion, lock.LockVersion)
		}
		for _, member := range keyError.Locked.GetSharedLockInfos() {
			s.expiry.RecordBlockedPrewrite(request.StartVersion, member.LockVersion)
		}
	}
}

// expiryRule runs a status check. isExpiry means that its writes end an undecided
// transaction because a TTL has passed.
type expiryRule func(*txn.Batch) (isExpiry bool, err error)

// checkStatus is write for the commands that roll back another client's expired transaction,
// startTS. A rule that would do so above the expiry watermark, or while an adapter delays that
// transaction, is discarded and run again. So the answer is TiKV's for a request that arrived later.
func (s *Service) checkStatus(ctx context.Context, command writeCommand, startTS uint64, rule expiryRule) error {
	check := expiryCheck{startTS: startTS, arrivalTS: s.expiry.EstimateNow()}
	runRule := func(batch *txn.Batch) error {
		isExpiry, err := rule(batch)
		if err == nil && isExpiry && batch.HasRecordOrRelease() {
			return check.allowRollback(batch, command.keys[0], s.expiry)
		}
		return err
	}
	for {
		err := s.runResolverRequest(startTS, func() error { return s.write(ctx, command, runRule) })
		switch {
		case errors.Is(err, errTTLUnknown):
			check.foundTTLMillis, err = new(s.config.Regions.FindLockTTL(ctx, startTS)), ctx.Err()
		case errors.Is(err, errRollbackDeferred):
			wait := scheduler.BeginWait(ctx, scheduler.WaitLock)
			err = clock.Sleep(ctx, deferralPollInterval)
			wait.End()
		default:
			return err
		}
		if err != nil {
			return err
		}
	}
}

// expiryCheck is the state of one status check.
type expiryCheck struct {
	startTS uint64
	// arrivalTS bounds the expiry, because the caller has found the transaction expired. It is 0 if unknown.
	arrivalTS uint64
	// foundTTLMillis is the result of FindLockTTL, or nil before its call.
	foundTTLMillis *uint64
}

// allowRollback returns nil if the transaction had expired at the watermark, and no adapter delays it.
// A missing lock has the TTL of the transaction's other locks.
func (c *expiryCheck) allowRollback(batch *txn.Batch, key []byte, tracker *expiry.Tracker) error {
	watermark := tracker.GetWatermark()
	isDelayed := tracker.IsDelayed(expiry.GetOwnerID(c.startTS))
	hasPassedArrival := c.arrivalTS != 0 && c.arrivalTS <= watermark
	if hasPassedArrival && !isDelayed {
		return nil
	}
	ttlMillis, isPrimary := batch.GetPrimaryLockTTL(key, c.startTS)
	if !isPrimary {
		if c.foundTTLMillis == nil {
			return errTTLUnknown
		}
		ttlMillis = *c.foundTTLMillis
	}
	hasExpired := ttlMillis <= uint64(max(oracle.ExtractPhysical(watermark)-oracle.ExtractPhysical(c.startTS), 0))
	// The caller has ignored the TTL, so no delay has caused the rollback.
	isForced := hasPassedArrival && isPrimary && !hasExpired
	if ttlMillis < minProtectedTTLMillis || hasExpired && !isDelayed || isForced {
		return nil
	}
	return errRollbackDeferred
}
