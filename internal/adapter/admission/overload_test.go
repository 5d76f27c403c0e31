package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// loadModel is sessions that lock, prewrite and commit through several adapters, on
// one store that runs storeConcurrency commands at a time in order of arrival.
type loadModel struct {
	sessionCount, storeConcurrency int
	storeLatency                   time.Duration
	// seed selects the order of simultaneous events. Equal models give equal results.
	seed uint64
	// hasRandomTickPhases makes seed also delay each adapter's ticks by less than tickInterval.
	hasRandomTickPhases bool
	// isControlDisabled makes simulate run no ticks.
	isControlDisabled bool
}

const (
	adapterCount, commandsPerTransaction = 3, 3
	warmUpDuration, measuredDuration     = 40 * time.Second, 20 * time.Second
	// busyBackoff is a session's delay after ServerIsBusy.
	busyBackoff = time.Second
)

func (m loadModel) drawTickPhase(random *rand.Rand) time.Duration {
	if !m.hasRandomTickPhases {
		return 0
	}
	return time.Duration(random.Int64N(tickInterval.Milliseconds())) * time.Millisecond
}

// computeEfficiency returns commitCount as a share of the most commits that are possible in measuredDuration.
func (m loadModel) computeEfficiency(commitCount int64) float64 {
	bestCount := float64(min(m.sessionCount, m.storeConcurrency)) * float64(measuredDuration/m.storeLatency) / commandsPerTransaction
	return float64(commitCount) / bestCount
}

// offsetCount exceeds the number of goroutines in a loadModel, and divides each of its durations in nanoseconds.
const offsetCount = 10_000

// sleepUntilOffset sleeps for duration, and then until the nanoseconds modulo offsetCount equal offset.
// Goroutines with different offsets never wake together, so Go's scheduler does not decide their order.
func sleepUntilOffset(duration time.Duration, offset int) {
	time.Sleep(duration + time.Duration((int64(offset)-time.Now().UnixNano()%offsetCount+offsetCount)%offsetCount))
}

// measure returns the share of the best possible throughput, and the mean time for
// which a lock is held, in the last third of a minute.
func (m loadModel) measure(t *testing.T) (efficiency float64, holdTime time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(m.seed, 0))
		offsets := random.Perm(offsetCount)
		var controllers [adapterCount]*Controller
		for index := range controllers {
			controllers[index] = NewController()
			tickPhase := m.drawTickPhase(random)
			go func() {
				sleepUntilOffset(tickPhase, offsets[index])
				controllers[index].RunOverloadControl(t.Context())
			}()
		}
		ctx, cancel := context.WithCancel(t.Context())
		store := make(chan struct{}, m.storeConcurrency)
		runCommand := func(controller *Controller, offset int, command Command) {
			for ctx.Err() == nil {
				if permit, err := controller.Admit(ctx, command); err == nil {
					sleepUntilOffset(0, offset)
					store <- struct{}{}
					sleepUntilOffset(m.storeLatency, offset)
					<-store
					permit.Release()
					return
				}
				time.Sleep(busyBackoff)
			}
		}
		var lastTS atomic.Uint64
		var commitCount, totalHoldTime atomic.Int64
		var sessions sync.WaitGroup
		for _, offset := range offsets[adapterCount:][:m.sessionCount] {
			sessions.Go(func() {
				sleepUntilOffset(0, offset)
				for ctx.Err() == nil {
					startTS := lastTS.Add(1)
					controller := controllers[startTS%adapterCount]
					runCommand(controller, offset, Command{Class: Write, NewWorkTS: startTS})
					lockTime := time.Now()
					runCommand(controller, offset, Command{Class: Write})
					runCommand(controller, offset, Command{Class: Finish})
					commitCount.Add(1)
					totalHoldTime.Add(int64(time.Since(lockTime)))
				}
			})
		}
		time.Sleep(warmUpDuration)
		commitCount.Store(0)
		totalHoldTime.Store(0)
		time.Sleep(measuredDuration)
		efficiency, holdTime = m.computeEfficiency(commitCount.Load()), time.Duration(totalHoldTime.Load()/commitCount.Load())
		cancel()
		sessions.Wait()
		time.Sleep(2 * idleDuration)
		for _, controller := range controllers {
			require.False(t, controller.gate.isActive.Load())
			require.Zero(t, controller.getForegroundBytes()+controller.GetUsedBytes(queued))
		}
	})
	t.Logf("%+v: efficiency %.3f, locks held for %v", m, efficiency, holdTime)
	return efficiency, holdTime
}

func TestOverloadKeepsLocksBriefAndThroughputHigh(t *testing.T) {
	// In order of arrival, each command would take 1 s.
	model := loadModel{sessionCount: 5000, storeConcurrency: 100, storeLatency: 20 * time.Millisecond}
	efficiency, holdTime := model.measure(t)
	require.Greater(t, efficiency, 0.9)
	require.Less(t, holdTime, 200*time.Millisecond)
}

func TestSlowStoreWithSpareCapacityIsNotThrottled(t *testing.T) {
	efficiency, _ := loadModel{sessionCount: 1000, storeConcurrency: 1000, storeLatency: 250 * time.Millisecond}.measure(t)
	require.Greater(t, efficiency, 0.98)
}

// The latencies are those of FoundationDB on separate machines, from idle to 15,000 transactions a second.
func TestLatencyBelowPeakRateDoesNotActivateGate(t *testing.T) {
	control, now := overloadControl{gate: newGate()}, time.Unix(0, 0)
	isActivatedBy := func(latency time.Duration) bool {
		for range time.Minute / tickInterval {
			now = now.Add(tickInterval)
			if control.tick(now, loadSample{latency: latency}); control.gate.isActive.Load() {
				return true
			}
		}
		return false
	}
	for _, latency := range []time.Duration{8 * time.Millisecond, 34 * time.Millisecond, 47 * time.Millisecond} {
		require.False(t, isActivatedBy(latency), "latency %v", latency)
	}
	require.True(t, isActivatedBy(time.Second))
}

func TestRemoteStoreIsProbedAgainOnlyAfterLimitCollapses(t *testing.T) {
	const runningCount = 1500
	control, now := overloadControl{gate: newGate()}, time.Unix(0, 0)
	countProbes := func(baseLatency, loadedLatency time.Duration) (probeCount int) {
		for range 3 * probeInterval / tickInterval {
			sample := loadSample{latency: loadedLatency, writeBytes: runningCount * commandOverheadBytes}
			wasProbing := control.probe != nil
			if wasProbing {
				sample = loadSample{latency: baseLatency}
			} else if !control.gate.isActive.Load() {
				sample.latency = time.Second
			}
			for control.gate.getQueuedCount() == 0 {
				control.gate.enqueue(1)
			}
			now = now.Add(tickInterval)
			if control.tick(now, sample); control.probe != nil && !wasProbing {
				probeCount++
			}
		}
		return probeCount
	}
	require.Equal(t, 1, countProbes(10*time.Millisecond, maxPeakLatency))
	require.InDelta(t, runningCount, control.limit, 1)
	require.Positive(t, countProbes(200*time.Millisecond, 600*time.Millisecond))
	require.Equal(t, 600*time.Millisecond, control.target)
}

func TestGateOrdersNewWorkByAgeAndPassesLockHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController()
		c.gate.isActive.Store(true)
		var running Permit
		for range minNewCommandCount {
			var err error
			running, err = c.Admit(t.Context(), Command{NewWorkTS: 1})
			require.NoError(t, err)
		}
		canceled, cancel := context.WithCancel(t.Context())
		cancel() // A command that must wait then fails.
		_, err := c.Admit(canceled, Command{NewWorkTS: 1})
		require.ErrorIs(t, err, context.Canceled)
		_, err = c.Admit(canceled, Command{Class: Write})
		require.NoError(t, err)

		results := map[uint64]chan error{20: make(chan error), 10: make(chan error)}
		for _, startTS := range []uint64{20, 10} {
			go func() {
				_, err := c.Admit(t.Context(), Command{NewWorkTS: startTS})
				results[startTS] <- err
			}()
			synctest.Wait()
		}
		running.Release()
		require.NoError(t, <-results[10])
		require.Equal(t, regionerror.NewBusy(), <-results[20])

		// Commands that have run for two generations no longer count.
		c.gate.update(0, true)
		c.gate.update(0, true)
		_, err = c.Admit(canceled, Command{NewWorkTS: 30})
		require.NoError(t, err)
	})
}

func TestNewWorkWaitsForGateOnItsLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, loop := NewController(), scheduler.NewLoop()
		defer loop.Close()
		c.gate.isActive.Store(true)
		var running Permit
		for range minNewCommandCount {
			running, _ = c.Admit(t.Context(), Command{NewWorkTS: 1})
		}
		time.AfterFunc(time.Millisecond, running.Release)
		var err error
		var isOnLoop bool
		startTime := time.Now()
		loop.Do(t.Context(), func(ctx context.Context) {
			_, err = c.Admit(ctx, Command{NewWorkTS: 2})
			isOnLoop = scheduler.GetLoop(ctx) != nil
		})
		require.NoError(t, err)
		require.True(t, isOnLoop)
		require.Equal(t, time.Millisecond, time.Since(startTime))
	})
}
