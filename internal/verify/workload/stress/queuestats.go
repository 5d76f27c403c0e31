package stress

import (
	"sync"
	"time"
)

// startOrderMargin is how much later a transaction must start to count as younger.
// The queue is ordered by start_ts, which a transaction receives after its start.
const startOrderMargin = time.Second

// queueStats measures the order and the continuity of a hot row's queue.
type queueStats struct {
	mutex      sync.Mutex
	waiters    []waiterState
	lastCommit time.Time
	// maxCommitGap is the longest time from a commit to the end of the next transaction.
	maxCommitGap time.Duration
	// maxOvertakeCount is the most younger transactions that committed during one transaction.
	maxOvertakeCount int
}

// waiterState describes a waiter's running transaction. Its start is zero between two.
type waiterState struct {
	start         time.Time
	overtakeCount int
}

func newQueueStats(waiterCount int, start time.Time) *queueStats {
	return &queueStats{waiters: make([]waiterState, waiterCount), lastCommit: start}
}

func (q *queueStats) recordStart(waiterIndex int, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiters[waiterIndex].start = now
}

// recordEnd counts failed transactions too, so that a timeout hides no stall and no starvation.
func (q *queueStats) recordEnd(waiterIndex int, now time.Time, isCommitted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ended := q.waiters[waiterIndex]
	q.waiters[waiterIndex] = waiterState{}
	q.maxOvertakeCount = max(q.maxOvertakeCount, ended.overtakeCount)
	q.maxCommitGap = max(q.maxCommitGap, now.Sub(q.lastCommit))
	if !isCommitted {
		return
	}
	q.lastCommit = now
	olderThan := ended.start.Add(-startOrderMargin)
	for index := range q.waiters {
		if waiter := &q.waiters[index]; !waiter.start.IsZero() && waiter.start.Before(olderThan) {
			waiter.overtakeCount++
		}
	}
}
