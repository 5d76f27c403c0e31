//go:build !race

package admission

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var seedCount = flag.Uint64("seeds", 16, "number of seeds that each loadModel is simulated with, starting at 0")

// wideSeedCount applies to the models whose past bugs appeared with few seeds.
const wideSeedCount = 100

// findViolation returns the first error of check, for model with each seed below endSeed.
func findViolation(model loadModel, endSeed uint64, check func(loadModel) error) error {
	for model.seed = range endSeed {
		if err := check(model); err != nil {
			return fmt.Errorf("seed %d: %w", model.seed, err)
		}
	}
	return nil
}

func (m loadModel) getConstantLatency(time.Duration) time.Duration { return m.storeLatency }

// The models and limits are those of the tests that call loadModel.measure.
func TestOverloadLimitsHoldInManyEventOrders(t *testing.T) {
	for _, test := range []struct {
		sessionCount, storeConcurrency int
		storeLatency                   time.Duration
		minEfficiency                  float64
		maxHoldTime                    time.Duration
	}{
		{5000, 100, 20 * time.Millisecond, 0.9, 200 * time.Millisecond},
		{4000, 60, 20 * time.Millisecond, 0.9, 300 * time.Millisecond},
		{2000, 30, 20 * time.Millisecond, 0.9, 300 * time.Millisecond},
		{1000, 40, 20 * time.Millisecond, 0.9, 300 * time.Millisecond},
		{500, 16, 20 * time.Millisecond, 0.9, 300 * time.Millisecond},
		{1000, 16, 20 * time.Millisecond, 0.9, 300 * time.Millisecond},
		{300, 12, 20 * time.Millisecond, 0.9, 300 * time.Millisecond},
		{250, 16, 20 * time.Millisecond, 0.9, 300 * time.Millisecond},
		{400, 2, 20 * time.Millisecond, 0.9, 500 * time.Millisecond},
		{1000, 1000, 250 * time.Millisecond, 0.98, 501 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("%d sessions, concurrency %d", test.sessionCount, test.storeConcurrency), func(t *testing.T) {
			t.Parallel()
			model := loadModel{sessionCount: test.sessionCount, storeConcurrency: test.storeConcurrency, storeLatency: test.storeLatency}
			for model.seed = range *seedCount {
				for _, model.hasRandomTickPhases = range []bool{false, true} {
					efficiency, holdTime := model.simulate(t, model.getConstantLatency)
					assert.Greater(t, efficiency, test.minEfficiency, "%+v", model)
					assert.Less(t, holdTime, test.maxHoldTime, "%+v", model)
				}
			}
		})
	}
}

func TestSimulationIsDeterministicAndAgreesWithGoroutines(t *testing.T) {
	model := loadModel{sessionCount: 500, storeConcurrency: 16, storeLatency: 20 * time.Millisecond, hasStaggeredSessions: true}
	expectedEfficiency, expectedHoldTime := model.measure(t)
	efficiency, holdTime := model.simulate(t, model.getConstantLatency)
	require.InEpsilon(t, expectedEfficiency, efficiency, 0.01)
	require.InEpsilon(t, expectedHoldTime, holdTime, 0.05)

	_, repeatedHoldTime := model.simulate(t, model.getConstantLatency)
	require.Equal(t, holdTime, repeatedHoldTime)
	model.seed++
	_, otherHoldTime := model.simulate(t, model.getConstantLatency)
	require.NotEqual(t, holdTime, otherHoldTime)
}

func TestOverloadWithLatencyAboveOneSecondKeepsLocksBrief(t *testing.T) {
	t.Parallel()
	// In order of arrival, each command would take 1.25 s.
	model := loadModel{sessionCount: 1000, storeConcurrency: 16, storeLatency: 20 * time.Millisecond, hasRandomTickPhases: true}
	for model.seed = range max(*seedCount, wideSeedCount) {
		_, holdTime := model.simulate(t, model.getConstantLatency)
		require.Less(t, holdTime, 300*time.Millisecond, "seed %d", model.seed)
	}
}

// simulateJitter returns the throughput and the hold time of model, relative to those without overload control.
// In each jitterInterval, all commands have one latency between model.storeLatency and maxLatency.
func simulateJitter(t *testing.T, model loadModel, maxLatency time.Duration) (throughputRatio, holdTimeRatio float64) {
	const jitterInterval = 500 * time.Millisecond
	random, stepCount := rand.New(rand.NewPCG(model.seed, 1)), int64((maxLatency-model.storeLatency)/simulationStep)
	latencies := make([]time.Duration, (warmUpDuration+measuredDuration)/jitterInterval)
	for index := range latencies {
		latencies[index] = model.storeLatency + time.Duration(random.Int64N(stepCount))*simulationStep
	}
	getLatency := func(elapsed time.Duration) time.Duration { return latencies[elapsed/jitterInterval] }
	model.hasRandomTickPhases = true
	efficiency, holdTime := model.simulate(t, getLatency)
	model.isControlDisabled = true
	baseEfficiency, baseHoldTime := model.simulate(t, getLatency)
	return efficiency / baseEfficiency, float64(holdTime) / float64(baseHoldTime)
}

// checkThroughputWithJitter uses a store without a queue, so admitting less does not lower its latency.
func checkThroughputWithJitter(t *testing.T, endSeed uint64, minLatency, maxLatency time.Duration) error {
	return findViolation(loadModel{sessionCount: 600, storeConcurrency: 600, storeLatency: minLatency}, endSeed, func(model loadModel) error {
		if ratio, _ := simulateJitter(t, model, maxLatency); ratio <= 0.9 {
			return fmt.Errorf("the throughput is %.0f%% of that without control", 100*ratio)
		}
		return nil
	})
}

func TestStoreWithModerateJitterKeepsItsThroughput(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkThroughputWithJitter(t, *seedCount, 150*time.Millisecond, 450*time.Millisecond))
}

func TestStoreWithWideJitterKeepsItsThroughput(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkThroughputWithJitter(t, max(*seedCount, wideSeedCount), 20*time.Millisecond, 600*time.Millisecond))
}

func TestOverloadOfStoreWithWideJitterKeepsLocksBrief(t *testing.T) {
	t.Parallel()
	model := loadModel{sessionCount: 2000, storeConcurrency: 40, storeLatency: 5 * time.Millisecond}
	require.NoError(t, findViolation(model, max(*seedCount, wideSeedCount), func(model loadModel) error {
		if throughputRatio, holdTimeRatio := simulateJitter(t, model, 60*time.Millisecond); throughputRatio <= 0.9 || holdTimeRatio >= 0.5 {
			return fmt.Errorf("the throughput is %.0f%% and the hold time %.0f%% of those without control", 100*throughputRatio, 100*holdTimeRatio)
		}
		return nil
	}))
}

// The store runs 600 commands at a time, so its capacity changes with its latency.
func TestSaturatedStoreWithWideJitterKeepsItsThroughput(t *testing.T) {
	t.Parallel()
	var meanRatio float64
	for seed := range *seedCount {
		ratio, holdTimeRatio := simulateJitter(t, loadModel{sessionCount: 3000, storeConcurrency: 600, storeLatency: 20 * time.Millisecond, seed: seed}, 600*time.Millisecond)
		assert.Less(t, holdTimeRatio, 0.6, "seed %d", seed)
		meanRatio += ratio / float64(*seedCount)
	}
	require.Greater(t, meanRatio, 0.9)
}

// The measurement starts when the outage ends.
func TestOutageLeavesNoLowLimit(t *testing.T) {
	t.Parallel()
	const outageStart, outageEnd = warmUpDuration - 6*time.Second, warmUpDuration
	for _, sessionCount := range []int{300, 3000} {
		model := loadModel{sessionCount: sessionCount, storeConcurrency: 300, storeLatency: 20 * time.Millisecond, hasRandomTickPhases: true}
		efficiency, _ := model.simulate(t, func(elapsed time.Duration) time.Duration {
			if elapsed >= outageStart && elapsed < outageEnd {
				return outageEnd - elapsed
			}
			return model.storeLatency
		})
		require.Greater(t, efficiency, 0.98, "%d sessions", sessionCount)
	}
}

// A limit on all running commands does not control this load, because it counts neither the queue nor the clients' time.
func TestOverloadOfAdaptersKeepsLocksBrief(t *testing.T) {
	t.Parallel()
	for _, clientLatency := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond} {
		// Without control, a command would wait for 0.5 s.
		model := loadModel{sessionCount: 5000, storeConcurrency: 10, storeLatency: time.Millisecond, clientLatency: clientLatency, hasRandomTickPhases: true}
		efficiency, holdTime := model.simulate(t, model.getConstantLatency)
		require.Greater(t, efficiency, 0.95)
		require.Less(t, holdTime, 2*clientLatency+100*time.Millisecond)
	}
}

func TestOverloadOfAdaptersWithVaryingCapacityKeepsThroughput(t *testing.T) {
	t.Parallel()
	model := loadModel{sessionCount: 5000, storeConcurrency: 20, storeLatency: time.Millisecond, clientLatency: 5 * time.Millisecond}
	throughputRatio, holdTimeRatio := simulateJitter(t, model, 4*time.Millisecond)
	require.Greater(t, throughputRatio, 0.9)
	require.Less(t, holdTimeRatio, 0.5)
}

// Each adapter in turn runs at a third of its speed, as in a garbage collection, while the others keep admitting transactions that need it.
func TestSlowAdapterHoldsBackNewWorkOfOtherAdapters(t *testing.T) {
	t.Parallel()
	const period, slowDuration = 5100 * time.Millisecond, 700 * time.Millisecond
	model := loadModel{
		sessionCount: 6000, storeConcurrency: 4, storeLatency: time.Millisecond, clientLatency: 5 * time.Millisecond,
		hasRandomTickPhases: true, adapterTimeOffset: period / adapterCount,
	}
	efficiency, holdTime := model.simulate(t, func(elapsed time.Duration) time.Duration {
		if elapsed%period < slowDuration {
			return 3 * model.storeLatency
		}
		return model.storeLatency
	})
	// At the rate of the slowest adapter, the share would be 0.73.
	require.Greater(t, efficiency/adapterCount, 0.73)
	require.Less(t, holdTime, 150*time.Millisecond)
}
