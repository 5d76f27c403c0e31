package command

import (
	"context"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// futureCommitMargin lets one stored bound cover the following commits too.
const futureCommitMargin = 5 * time.Second

// coverFutureCommit stores a bound on commitTS if that is over maxTimestampDrift ahead of placement,
// which a later owner assumes of no commit. See engine.Config.ReadFutureCommitTS.
func (s *Service) coverFutureCommit(ctx context.Context, commitTS uint64) error {
	isCovered := func() bool {
		return commitTS <= max(addDuration(s.timestamps.latest.Load(), maxTimestampDrift), s.futureCommitTS.Load())
	}
	if isCovered() || s.timestamps.refresh(ctx) && isCovered() {
		return nil
	}
	scheduler.Detach(ctx)
	// The sum can overflow.
	boundTS, err := s.config.Regions.RaiseFutureCommitTS(ctx, max(commitTS, addDuration(commitTS, futureCommitMargin)))
	s.futureCommitTS.Raise(boundTS)
	return err
}
