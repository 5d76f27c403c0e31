package admission

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/base/queuedelay"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// loadModel is sessions that lock, prewrite and commit through several adapters, on
// one store that runs storeConcurrency commands at a time in order of arrival.
// An adapter measures the waits of its commands for those slots.
type loadModel struct {
	// isOptimistic makes the prewrite one that the limiter cannot delay.
	isOptimistic bool

	sessionCount, storeConcurrency int
	storeLatency                   time.Duration
	// seed selects the order of simultaneous events. Equal models give equal results.
	seed uint64
	// hasRandomTickPhases makes seed also delay each adapter's ticks by less than tickInterval.
	hasRandomTickPhases bool
	// hasStaggeredSessions starts the sessions 1 ms apart. Otherwise the commands in a store end together.
	hasStaggeredSessions bool
	// isControlDisabled makes simulate run no ticks.
	isControlDisabled bool
	// clientLatency, unless 0, makes simulate model adapters that are short of CPU. The queue then precedes the limiter, a
	// command takes no time after it, and a session takes clientLatency to send its next command.
	clientLatency time.Duration
	// adapterTimeOffset, unless 0, gives each adapter of simulate its own storeConcurrency slots, whose latency runs that far
	// ahead of the previous adapter's. The commands after a transaction's first then go to random adapters.
	adapterTimeOffset time.Duration
}

const (
	adapterCount, commandsPerTransaction = 3, 3
	// measuredDuration is a multiple of a transaction's duration, because sessions without a queue stay in lockstep.
	warmUpDuration, measuredDuration = 40 * time.Second, 21 * time.Second
	// busyBackoff is a session's delay after ServerIsBusy.
	busyBackoff = time.Second
)

func (m loadModel) drawTickPhase(random *rand.Rand) time.Duration {
	if !m.hasRandomTickPhases {
		return 0
	}
	return time.Duration(random.Int64N(tickInterval.Milliseconds())) * time.Millisecond
}

func (m loadModel) getStartDelay(sessionIndex int) time.Duration {
	if !m.hasStaggeredSessions {
		return 0
	}
	return time.Duration(sessionIndex) * time.Millisecond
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
		var storeQueues [adapterCount]queuedelay.Meter
		for index := range controllers {
			controllers[index] = NewController()
			tickPhase := m.drawTickPhase(random)
			go func() {
				sleepUntilOffset(tickPhase, offsets[index])
				controllers[index].RunOverloadControl(t.Context(), func() (commit, read time.Duration) { return storeQueues[index].TakeDelay(), 0 })
			}()
		}
		ctx, cancel := context.WithCancel(t.Context())
		store := make(chan struct{}, m.storeConcurrency)
		runCommand := func(adapterIndex uint64, offset int, command Command) {
			for ctx.Err() == nil {
				if permit, err := controllers[adapterIndex].Admit(ctx, command); err == nil {
					sleepUntilOffset(0, offset)
					endWait := storeQueues[adapterIndex].BeginWait()
					store <- struct{}{}
					endWait()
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
		for index, offset := range offsets[adapterCount:][:m.sessionCount] {
			sessions.Go(func() {
				sleepUntilOffset(m.getStartDelay(index), offset)
				for ctx.Err() == nil {
					startTS := lastTS.Add(1)
					adapterIndex := startTS % adapterCount
					runCommand(adapterIndex, offset, Command{Class: Write, NewWorkTS: startTS})
					controllers[adapterIndex].AddLockHolder(startTS)
					lockTime := time.Now()
					runCommand(adapterIndex, offset, Command{Class: Write, HoldsLocks: !m.isOptimistic})
					runCommand(adapterIndex, offset, Command{Class: Finish})
					controllers[adapterIndex].RemoveLockHolder(startTS)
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
			require.False(t, controller.limiter.isLimited.Load())
			require.Zero(t, controller.limiter.getRunningCount())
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

func TestOverloadByOptimisticTransactionsKeepsLocksBrief(t *testing.T) {
	_, holdTime := loadModel{isOptimistic: true, sessionCount: 5000, storeConcurrency: 100, storeLatency: 20 * time.Millisecond}.measure(t)
	var violation error
	if holdTime >= 200*time.Millisecond {
		violation = fmt.Errorf("locks are held for %v, expected less than 200ms", holdTime)
	}
	knownbug.Expect(t, "optimistic transactions that read first lift the overload limit", violation)
}

func TestSlowStoreWithSpareCapacityIsNotThrottled(t *testing.T) {
	efficiency, _ := loadModel{sessionCount: 1000, storeConcurrency: 1000, storeLatency: 250 * time.Millisecond}.measure(t)
	require.Greater(t, efficiency, 0.98)
}

// singleSlotLimit admits a command once the slot of the previous one has been half released.
const singleSlotLimit = 1.5

// releaseSlot ends permit, and lets the limiter reuse its slot.
func releaseSlot(permit Permit) {
	permit.Release()
	time.Sleep(2 * releaseDelay)
	permit.controller.limiter.poll()
}

// newFullController returns a controller whose limiter is at its limit, and one of the running commands.
func newFullController(t *testing.T) (*Controller, Permit) {
	c := NewController()
	c.limiter.update(time.Now(), singleSlotLimit, 0, 0)
	running, err := c.Admit(t.Context(), Command{NewWorkTS: 1})
	require.NoError(t, err)
	return c, running
}

func TestLimiterOrdersNewWorkByAgeAndPassesLockHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, running := newFullController(t)
		canceled, cancel := context.WithCancel(t.Context())
		cancel() // A command that must wait then fails.
		_, err := c.Admit(canceled, Command{NewWorkTS: 1})
		require.ErrorIs(t, err, context.Canceled)

		results := map[uint64]chan error{20: make(chan error), 10: make(chan error)}
		for _, startTS := range []uint64{20, 10} {
			go func() {
				_, err := c.Admit(t.Context(), Command{NewWorkTS: startTS})
				results[startTS] <- err
			}()
			synctest.Wait()
		}
		for _, class := range []Class{Write, Finish} {
			holder, err := c.Admit(canceled, Command{Class: class})
			require.NoError(t, err)
			holder.Release()
		}
		releaseSlot(running)
		require.NoError(t, <-results[10])
		c.limiter.update(time.Now().Add(maxLimiterWait), singleSlotLimit, 0, 0)
		require.Equal(t, regionerror.NewBusy(), <-results[20])
	})
}

func TestLimiterOrdersNewWorkByPriorityUnlessItIsMuchOlder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const second, low, high = 1000 << 18, 1, 16
		c, running := newFullController(t)
		expectedOrder := []Command{
			{NewWorkTS: 80 * second, Priority: low},
			{NewWorkTS: 105 * second, Priority: high},
			{NewWorkTS: 106 * second, Priority: math.MaxUint64},
			{NewWorkTS: 100 * second},
			{NewWorkTS: 101 * second, Priority: defaultPriority},
			{NewWorkTS: 95 * second, Priority: low},
		}
		var order []Command
		for _, command := range slices.Backward(expectedOrder) {
			go func() {
				permit, err := c.Admit(t.Context(), command)
				assert.NoError(t, err)
				order = append(order, command)
				releaseSlot(permit)
			}()
			synctest.Wait()
		}
		releaseSlot(running)
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, expectedOrder, order)
	})
}

// The commands that fill the limit can be long scans, or wait for one row.
func TestCommandsThatNeverEndDoNotStarveNewWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController()
		go c.RunOverloadControl(t.Context(), func() (commit, read time.Duration) { return time.Second, 0 })
		for range 100 {
			_, err := c.Admit(t.Context(), Command{Class: Write, NewWorkTS: 1})
			require.NoError(t, err)
		}
		time.Sleep(2 * overloadDuration)
		require.False(t, c.limiter.tryEnter())
		startTime := time.Now()
		_, err := c.Admit(t.Context(), Command{Class: Write, NewWorkTS: 1})
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(startTime), tickInterval)
	})
}

func TestOverloadByOtherCommandsLeavesNewWorkAShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const otherRate = 20_000
		c := NewController()
		go c.RunOverloadControl(t.Context(), func() (commit, read time.Duration) { return time.Second, 0 })
		var newCount atomic.Int64
		for range 50 {
			go func() {
				for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
					if permit, err := c.Admit(t.Context(), Command{Class: Write, NewWorkTS: 1}); err == nil {
						newCount.Add(1)
						permit.Release()
					}
				}
			}()
		}
		for range 10 {
			newCount.Store(0)
			for range 1000 {
				for range otherRate / 1000 {
					permit, _ := c.Admit(t.Context(), Command{Class: Write})
					permit.Release()
				}
				time.Sleep(time.Millisecond)
			}
		}
		require.InEpsilon(t, otherRate/maxOtherRatio, newCount.Load(), 0.2)
		t.Cleanup(func() { time.Sleep(time.Second) })
	})
}

func TestOptimisticWritersLeaveNewWorkAnEqualShareOfEachQueue(t *testing.T) {
	for name, delays := range map[string]struct{ execution, commit, read time.Duration }{
		"execution": {execution: time.Second}, "commit": {commit: time.Second}, "read": {read: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const writerCount = 100
				c := NewController()
				go c.RunOverloadControl(t.Context(), func() (commit, read time.Duration) {
					c.RecordExecutionDelay(delays.execution)
					return delays.commit, delays.read
				})
				time.Sleep(2*overloadDuration + time.Microsecond)
				var permits []Permit
				for startTS := range uint64(writerCount) {
					permit, err := c.Admit(t.Context(), Command{Class: Write})
					require.NoError(t, err)
					permits = append(permits, permit)
					c.AddLockHolder(startTS)
				}
				// One group commit ends all of them before the tick.
				for _, permit := range permits {
					permit.Release()
				}
				time.Sleep(tickInterval)
				require.Equal(t, writerCount, fillLimiter(c))
				time.Sleep(tickInterval)
				require.Zero(t, c.limiter.takeUnlimitedPeak())
			})
		})
	}
}

func TestReadsWaitOnlyWhileTheirOwnQueuesAreLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController()
		var readDelay atomic.Int64
		go c.RunOverloadControl(t.Context(), func() (commit, read time.Duration) { return time.Second, time.Duration(readDelay.Load()) })
		canceled, cancel := context.WithCancel(t.Context())
		cancel() // A command that must wait then fails.
		isAdmittedAfter := func(delay, duration time.Duration, class Class) bool {
			readDelay.Store(int64(delay))
			time.Sleep(duration + time.Microsecond)
			fillLimiter(c)
			_, err := c.Admit(canceled, Command{Class: class, NewWorkTS: 1})
			return err == nil
		}
		require.False(t, isAdmittedAfter(0, 2*overloadDuration, Write))
		require.True(t, isAdmittedAfter(time.Second, overloadDuration/2, Read))
		require.False(t, isAdmittedAfter(time.Second, overloadDuration, Read))
		require.False(t, isAdmittedAfter(0, idleDuration/2, Read))
		require.True(t, isAdmittedAfter(0, idleDuration, Read))
	})
}

func TestNewWorkWaitsForLimiterOnItsLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait = 5 * scheduler.MaxSuspension
		loop := scheduler.NewLoop()
		defer loop.Close()
		c, running := newFullController(t)
		time.AfterFunc(wait-2*releaseDelay, func() { releaseSlot(running) })
		var err error
		var isOnLoop bool
		startTime := time.Now()
		loop.Do(t.Context(), func(ctx context.Context) {
			_, err = c.Admit(ctx, Command{NewWorkTS: 2})
			isOnLoop = scheduler.GetLoop(ctx) != nil
		})
		require.NoError(t, err)
		require.True(t, isOnLoop)
		require.Equal(t, wait, time.Since(startTime))
	})
}

func TestNewWorkOnItsLoopLeavesLimiterAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := scheduler.NewLoop()
		defer loop.Close()
		c, _ := newFullController(t)
		time.AfterFunc(time.Second, func() { c.limiter.update(time.Now(), singleSlotLimit, 0, 0) })
		var err error
		loop.Do(t.Context(), func(ctx context.Context) {
			var timeout scheduler.Timeout
			timeout.Start(ctx, time.Second)
			defer timeout.Stop()
			_, err = c.Admit(&timeout, Command{NewWorkTS: 2})
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestAdmissionWithoutOverloadNeedsNoAllocationAndNoMutex(t *testing.T) {
	c, ctx := NewController(), WithClient(t.Context(), &Client{})
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	for _, command := range []Command{{Class: Read, NewWorkTS: 1}, {Class: Write, NewWorkTS: 1}, {Class: Finish}} {
		require.Zero(t, testing.AllocsPerRun(100, func() {
			permit, _ := c.Admit(ctx, command)
			c.AddLockHolder(1)
			c.RemoveLockHolder(1)
			permit.Release()
		}))
	}
}
