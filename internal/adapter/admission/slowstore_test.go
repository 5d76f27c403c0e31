package admission

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// computeStoreLatency rises twice. The first rise activates the gate and sets its target.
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
		go controller.RunOverloadControl(t.Context())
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

func TestStoreThatSlowsDownByItselfKeepsItsThroughput(t *testing.T) {
	const commandsPerSecond = 2000
	for startDelay := time.Second; startDelay <= probeInterval; startDelay += 2 * time.Second {
		t.Run(fmt.Sprint(startDelay), func(t *testing.T) {
			counts := measureSlowdown(t, commandsPerSecond, 0, startDelay)
			t.Log(counts)
			backlogCount := int64(0)
			for _, count := range counts {
				backlogCount += commandsPerSecond - count
				require.Less(t, backlogCount, int64(5*commandsPerSecond))
			}
		})
	}
}

func TestWriteThatEndsWithoutSlowStoreIsNoLatencySample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		runWrite := func(duration time.Duration) {
			permit, err := controller.Admit(t.Context(), Command{Class: Write})
			require.NoError(t, err)
			time.AfterFunc(duration, permit.Release)
		}
		measureTick := func() time.Duration {
			time.Sleep(tickInterval)
			return controller.writeLatency.takeMean()
		}
		const storeLatency = 250 * time.Millisecond
		runWrite(storeLatency)
		require.Zero(t, measureTick())
		runWrite(time.Microsecond)
		require.Zero(t, measureTick())
		require.Equal(t, storeLatency, measureTick())
		runWrite(time.Millisecond)
		require.Equal(t, time.Millisecond, measureTick())
	})
}

func TestWriteThatStartsAtTheTimeOfATickIsALatencySample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		permit, err := controller.Admit(t.Context(), Command{Class: Write})
		require.NoError(t, err)
		require.Zero(t, controller.writeLatency.takeMean())
		time.Sleep(time.Millisecond)
		permit.Release()
		require.Equal(t, time.Millisecond, controller.writeLatency.takeMean())
	})
}

func TestStoreThatSlowsDownUnderWideRowsKeepsItsThroughput(t *testing.T) {
	const commandsPerSecond = 2000
	for startDelay := time.Second; startDelay <= probeInterval; startDelay += 2 * time.Second {
		t.Run(fmt.Sprint(startDelay), func(t *testing.T) {
			backlogCount := int64(0)
			for _, count := range measureSlowdown(t, commandsPerSecond, 80_000, startDelay) {
				backlogCount += commandsPerSecond - count
				require.Less(t, backlogCount, int64(5*commandsPerSecond))
			}
		})
	}
}

// isProbeExtended gives a probe one tick without load for each of latencies.
func isProbeExtended(latencies ...time.Duration) bool {
	now := time.Unix(0, 0)
	control := overloadControl{gate: newGate(), probe: &latencyProbe{start: now}}
	control.gate.isActive.Store(true)
	for _, latency := range latencies {
		now = now.Add(tickInterval)
		control.tick(now, loadSample{latency: latency})
	}
	return control.probe != nil
}

func TestVaryingLatencyDoesNotExtendProbe(t *testing.T) {
	require.False(t, isProbeExtended(300*time.Millisecond, 350*time.Millisecond, 240*time.Millisecond))
}
