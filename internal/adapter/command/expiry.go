package command

import (
	"context"
	"errors"
	"time"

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
	errRollbackDeferred = errors.New("the lock has expired above the expiry watermark")
	errTTLUnknown       = errors.New("the key does not have the transaction's primary lock")
)

func (s *Service) newExpiryTracker() *expiry.Tracker {
	s.stalls.open.Store(new(writeGroup))
	return expiry.NewTracker(expiry.Config{
		DB: s.config.Regions.DB(), GetIncarnation: s.config.Regions.GetIncarnation,
		GetLatestTimestamp: s.timestamps.getLatest, GetWriteProgress: s.stalls.getProgress,
	})
}

func (s *Service) runExpiryTracker(ctx context.Context) {
	// The first round of a new cluster creates the watermark, for which it needs a timestamp.
	s.timestamps.fetchLatest(ctx)
	s.expiry.Run(ctx)
}

// expiryRule runs a status check. isExpiry means that its writes end an undecided
// transaction because a TTL has passed.
type expiryRule func(*txn.Batch) (isExpiry bool, err error)

// checkStatus is write for the commands that roll back another client's expired transaction,
// startTS. A rule that would do so above the expiry watermark is discarded and run again, so
// the answer is TiKV's for a request that arrived later.
func (s *Service) checkStatus(ctx context.Context, command writeCommand, startTS uint64, rule expiryRule) error {
	check := expiryCheck{startTS: startTS, arrivalTS: s.expiry.RecordStatusCheck()}
	for {
		err := s.write(ctx, command, func(batch *txn.Batch) error {
			isExpiry, err := rule(batch)
			if err == nil && isExpiry && batch.HasRecordOrRelease() {
				return check.allowRollback(batch, command.keys[0], s.expiry.GetWatermark())
			}
			return err
		})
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

// allowRollback returns nil if the transaction had expired at watermark. A missing lock has the TTL of the transaction's other locks.
func (c *expiryCheck) allowRollback(batch *txn.Batch, key []byte, watermark uint64) error {
	if c.arrivalTS != 0 && c.arrivalTS <= watermark {
		return nil
	}
	ttlMillis, isPrimary := batch.GetPrimaryLockTTL(key, c.startTS)
	if !isPrimary {
		if c.foundTTLMillis == nil {
			return errTTLUnknown
		}
		ttlMillis = *c.foundTTLMillis
	}
	ageMillis := max(oracle.ExtractPhysical(watermark)-oracle.ExtractPhysical(c.startTS), 0)
	if ttlMillis < minProtectedTTLMillis || ttlMillis <= uint64(ageMillis) {
		return nil
	}
	return errRollbackDeferred
}
