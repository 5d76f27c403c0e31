package clock

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSleepOfZeroDurationAllocatesNoTimer(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	require.Zero(t, testing.AllocsPerRun(100, func() { _ = Sleep(ctx, 0) }))
	cancel()
	require.ErrorIs(t, Sleep(ctx, -1), context.Canceled)
}

// This test can fail only with -race.
func TestConcurrentSleepsOfZeroDurationInVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sleepers sync.WaitGroup
		for range 8 {
			sleepers.Go(func() {
				for range 50_000 {
					assert.NoError(t, Sleep(context.Background(), 0))
				}
			})
		}
		sleepers.Wait()
	})
}
