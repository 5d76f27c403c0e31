package command

import (
	"context"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// RunDeadlockFallback calls deadlock.Detector.RunStoreFallback.
func (s *Service) RunDeadlockFallback(ctx context.Context, db kv.DB) {
	s.waits.Detector.RunStoreFallback(ctx, db, s.config.Regions.StoreID)
}
