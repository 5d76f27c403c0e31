package command

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheFirstValidationWaitsForSilentPlacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isReachable atomic.Bool
		validator := timestampValidator{getTimestamp: func(ctx context.Context) (uint64, error) {
			if !isReachable.Load() {
				<-ctx.Done()
			}
			return 100, ctx.Err()
		}}
		require.NoError(t, validator.validate(t.Context(), 200, 0))
		for range 100 {
			time.Sleep(timestampTimeout / 10)
			start := time.Now()
			require.NoError(t, validator.validate(t.Context(), 200, 0))
			require.Zero(t, time.Since(start))
		}
		isReachable.Store(true)
		time.Sleep(timestampTimeout + time.Millisecond)
		_ = validator.validate(t.Context(), 200, 0) // starts the probe
		synctest.Wait()
		require.ErrorContains(t, validator.validate(t.Context(), 200, 0), "invalid max_ts update")
	})
}
