package admission

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestOverloadOfSmallStoreKeepsLocksBrief(t *testing.T) {
	// In order of arrival, a lock would be held for 1 to 2.7 s.
	for sessionCount, storeConcurrency := range map[int]int{500: 16, 1000: 40, 4000: 60} {
		t.Run(fmt.Sprint(sessionCount), func(t *testing.T) {
			requireBriefLocks(t, loadModel{sessionCount: sessionCount, storeConcurrency: storeConcurrency, storeLatency: 20 * time.Millisecond})
		})
	}
}

func requireBriefLocks(t *testing.T, model loadModel) {
	efficiency, holdTime := model.measure(t)
	require.Greater(t, efficiency, 0.9)
	require.Less(t, holdTime, 300*time.Millisecond)
}

func TestProbeThatNoOtherAdapterJoinsKeepsLocksBrief(t *testing.T) {
	for _, seed := range []uint64{6, 22} {
		requireBriefLocks(t, loadModel{
			sessionCount: 2000, storeConcurrency: 30, storeLatency: 20 * time.Millisecond, seed: seed, hasRandomTickPhases: true})
	}
}

func TestStoreThatMinNewCommandCountSaturatesKeepsLocksBrief(t *testing.T) {
	model := loadModel{sessionCount: 300, storeConcurrency: 12, storeLatency: 20 * time.Millisecond, seed: 20, hasRandomTickPhases: true}
	knownbug.Expect(t, "overload control takes the queue of its minimum load for a slow store", checkHoldTime(t, model))
}

func TestModerateOverloadOfSmallStoreKeepsLocksBrief(t *testing.T) {
	model := loadModel{sessionCount: 250, storeConcurrency: 16, storeLatency: 20 * time.Millisecond, hasRandomTickPhases: true}
	knownbug.Expect(t, "overload control takes a short backlog for a varying latency", checkHoldTime(t, model))
}

func checkHoldTime(t *testing.T, model loadModel) error {
	if _, holdTime := model.measure(t); holdTime >= 300*time.Millisecond {
		return fmt.Errorf("locks are held for %v", holdTime)
	}
	return nil
}

func TestOverloadWithLatencyOfSecondsKeepsLocksBrief(t *testing.T) {
	// In order of arrival, a lock would be held for 8 s.
	_, holdTime := loadModel{sessionCount: 400, storeConcurrency: 2, storeLatency: 20 * time.Millisecond}.measure(t)
	var violation error
	if holdTime >= 2*time.Second {
		violation = fmt.Errorf("locks are held for %v", holdTime)
	}
	knownbug.Expect(t, "overload control takes a backlog of seconds for the store's latency", violation)
}

func TestStoreThatSlowsDownDelaysNoNewWork(t *testing.T) {
	const commandsPerSecond = 2000
	var violation error
	for second, count := range measureSlowdown(t, commandsPerSecond, 0, time.Second) {
		if count < commandsPerSecond/2 {
			violation = fmt.Errorf("%d of %d commands end in second %d", count, commandsPerSecond, second)
		}
	}
	knownbug.Expect(t, "overload control delays new work when the store slows down", violation)
}

func TestLatencyThatHalvesWithoutLoadDoesNotExtendProbe(t *testing.T) {
	var violation error
	if isProbeExtended(300*time.Millisecond, 450*time.Millisecond, 200*time.Millisecond) {
		violation = errors.New("the probe continues with reducedNewCommandCount")
	}
	knownbug.Expect(t, "overload control takes a widely varying latency for a queue", violation)
}
