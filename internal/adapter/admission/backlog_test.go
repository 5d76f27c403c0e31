package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestAdaptersWithDifferentTickPhasesKeepLocksBrief(t *testing.T) {
	for _, seed := range []uint64{6, 22} {
		requireBriefLocks(t, loadModel{
			sessionCount: 2000, storeConcurrency: 30, storeLatency: 20 * time.Millisecond, seed: seed, hasRandomTickPhases: true})
	}
}

func TestOverloadOfVerySmallStoreKeepsLocksBrief(t *testing.T) {
	model := loadModel{sessionCount: 300, storeConcurrency: 12, storeLatency: 20 * time.Millisecond, seed: 20, hasRandomTickPhases: true}
	requireBriefLocks(t, model)
}

func TestModerateOverloadOfSmallStoreKeepsLocksBrief(t *testing.T) {
	model := loadModel{sessionCount: 250, storeConcurrency: 16, storeLatency: 20 * time.Millisecond, hasRandomTickPhases: true}
	requireBriefLocks(t, model)
}

func TestOverloadWithLatencyOfSecondsKeepsLocksBrief(t *testing.T) {
	// In order of arrival, a lock would be held for 8 s.
	_, holdTime := loadModel{sessionCount: 400, storeConcurrency: 2, storeLatency: 20 * time.Millisecond}.measure(t)
	require.Less(t, holdTime, 500*time.Millisecond)
}
