package admission

import (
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
			// The order of goroutines varies, and one probe can measure another adapter's load.
			const runCount = 5
			model := loadModel{sessionCount: sessionCount, storeConcurrency: storeConcurrency, storeLatency: 20 * time.Millisecond}
			for passedCount, failedCount := 0, 0; passedCount <= runCount/2; {
				if efficiency, holdTime := model.measure(t); efficiency > 0.9 && holdTime < 300*time.Millisecond {
					passedCount++
				} else {
					failedCount++
				}
				require.LessOrEqual(t, failedCount, runCount/2, "most of %d runs lose throughput or hold locks for 300 ms", runCount)
			}
		})
	}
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
