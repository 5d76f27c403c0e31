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

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

var seedCount = flag.Uint64("seeds", 16, "number of seeds that each loadModel is simulated with, starting at 0")

// knownBugSeedCount bounds an expected failure's search for a seed that shows its bug.
const knownBugSeedCount = 100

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
	model := loadModel{sessionCount: 500, storeConcurrency: 16, storeLatency: 20 * time.Millisecond}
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

// Of the seeds below 400, only this one fails TestOverloadLimitsHoldInManyEventOrders.
func TestLimitAfterProvisionalTargetKeepsLocksBrief(t *testing.T) {
	model := loadModel{sessionCount: 2000, storeConcurrency: 30, storeLatency: 20 * time.Millisecond, seed: 172}
	knownbug.Expect(t, "overload control takes the other adapters' load after a probe for a slow store", checkSimulatedHoldTime(t, model))
}

func TestOverloadWithLatencyAboveOneSecondKeepsLocksBrief(t *testing.T) {
	// In order of arrival, each command would take 1.25 s.
	model := loadModel{sessionCount: 1000, storeConcurrency: 16, storeLatency: 20 * time.Millisecond, hasRandomTickPhases: true}
	violation := findViolation(model, knownBugSeedCount, func(model loadModel) error { return checkSimulatedHoldTime(t, model) })
	knownbug.Expect(t, "overload control misses a backlog of over a second in some event orders", violation)
}

func checkSimulatedHoldTime(t *testing.T, model loadModel) error {
	if _, holdTime := model.simulate(t, model.getConstantLatency); holdTime >= 300*time.Millisecond {
		return fmt.Errorf("locks are held for %v", holdTime)
	}
	return nil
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
	knownbug.Expect(t, "overload control throttles a store whose latency varies widely",
		checkThroughputWithJitter(t, knownBugSeedCount, 20*time.Millisecond, 600*time.Millisecond))
}

func TestOverloadOfStoreWithWideJitterKeepsLocksBrief(t *testing.T) {
	t.Parallel()
	model := loadModel{sessionCount: 2000, storeConcurrency: 40, storeLatency: 5 * time.Millisecond}
	violation := findViolation(model, knownBugSeedCount, func(model loadModel) error {
		if _, ratio := simulateJitter(t, model, 60*time.Millisecond); ratio >= 0.5 {
			return fmt.Errorf("the hold time is %.0f%% of that without control", 100*ratio)
		}
		return nil
	})
	knownbug.Expect(t, "overload control misses the backlog of a store whose latency varies widely", violation)
}
