package command

import (
	"context"
	"errors"
	"time"

	"github.com/parvane/kvbridge/internal/txn"
)

// gracePollInterval is how soon a deferred status check notices that the
// transaction has sent a heartbeat or ended.
const gracePollInterval = 100 * time.Millisecond

var errRollbackDeferred = errors.New("rollback is deferred after a store outage")

// checkStatus is write for the commands that roll back another client's expired
// transaction. Lock TTLs keep running during a store outage, in which no client
// can extend one. So while the adapter is recovering from an outage, a rule that
// would roll back is discarded and run again. The answer is TiKV's for a request
// that arrived later.
func (s *Service) checkStatus(ctx context.Context, command writeCommand, rule func(*txn.Batch) error) error {
	for {
		err := s.write(ctx, command, func(batch *txn.Batch) error {
			err := rule(batch)
			if err == nil && batch.HasRecordOrRelease() && s.config.Regions.IsRecoveringFromOutage() {
				return errRollbackDeferred
			}
			return err
		})
		if !errors.Is(err, errRollbackDeferred) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(gracePollInterval):
		}
	}
}
