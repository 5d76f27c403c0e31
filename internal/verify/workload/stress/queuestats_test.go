package stress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func getTime(seconds float64) time.Time {
	return time.Unix(1000, 0).Add(time.Duration(seconds * float64(time.Second)))
}

func TestQueueStatsCountOnlyYoungerCommits(t *testing.T) {
	q := newQueueStats(3, getTime(0))
	q.recordStart(0, getTime(0))
	q.recordStart(1, getTime(0.5))
	q.recordEnd(1, getTime(2), true) // within the margin
	q.recordStart(1, getTime(2))
	q.recordEnd(1, getTime(3), false)
	for second := 3.0; second < 6; second++ {
		q.recordStart(1, getTime(second))
		q.recordEnd(1, getTime(second+1), true)
	}
	q.recordStart(2, getTime(6))
	q.recordEnd(2, getTime(7), false)
	assert.Zero(t, q.maxOvertakeCount, "waiter 2 was idle during the commits")

	q.recordEnd(0, getTime(7), false)
	assert.Equal(t, 3, q.maxOvertakeCount)
}

func TestQueueStatsMeasureGapAcrossFailures(t *testing.T) {
	q := newQueueStats(3, getTime(0))
	for waiterIndex := range 3 {
		q.recordStart(waiterIndex, getTime(0))
	}
	q.recordEnd(0, getTime(1), true)
	assert.Equal(t, time.Second, q.maxCommitGap)
	q.recordEnd(1, getTime(4), false)
	q.recordEnd(2, getTime(6), false)
	assert.Equal(t, 5*time.Second, q.maxCommitGap)
}
