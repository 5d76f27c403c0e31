package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// computeStoreLatency rises twice.
func computeStoreLatency(elapsed time.Duration) time.Duration {
	switch {
	case elapsed < 0:
		return 2 * time.Millisecond
	case elapsed < 5*time.Second:
		return 40 * time.Millisecond
	}
	return 350 * time.Millisecond
}

// measureSlowdown returns the commands that end in each second on a store without a limit on
// concurrency, which slows down after startDelay.
func measureSlowdown(t *testing.T, commandsPerSecond, valueBytes int, startDelay time.Duration) (counts []int64) {
	synctest.Test(t, func(t *testing.T) {
		controller, startTime := NewController(), time.Now().Add(startDelay)
		go controller.RunOverloadControl(t.Context(), func() (commit, read time.Duration) { return 0, 0 })
		ctx, cancel := context.WithCancel(t.Context())
		var endedCount atomic.Int64
		var commands sync.WaitGroup
		commands.Go(func() {
			for startTS := uint64(1); ctx.Err() == nil; startTS++ {
				time.Sleep(time.Second / time.Duration(commandsPerSecond))
				commands.Go(func() {
					if permit, err := controller.Admit(ctx, Command{Class: Write, NewWorkTS: startTS, ValueBytes: valueBytes}); err == nil {
						time.Sleep(computeStoreLatency(time.Since(startTime)))
						permit.Release()
						endedCount.Add(1)
					}
				})
			}
		})
		for range 40 {
			time.Sleep(time.Second)
			counts = append(counts, endedCount.Swap(0))
		}
		cancel()
		commands.Wait()
	})
	return counts
}

func TestStoreThatSlowsDownDelaysNoNewWork(t *testing.T) {
	const commandsPerSecond = 2000
	for _, valueBytes := range []int{0, 80_000} {
		counts := measureSlowdown(t, commandsPerSecond, valueBytes, time.Second)
		backlogCount := int64(0)
		for second, count := range counts {
			require.GreaterOrEqual(t, count, int64(commandsPerSecond/2), "second %d", second)
			backlogCount += commandsPerSecond - count
			require.Less(t, backlogCount, int64(commandsPerSecond/2), "second %d", second)
		}
	}
}
