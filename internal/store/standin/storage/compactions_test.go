package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// compactionQueue is a database that allows two of its waiting compactions at a time.
type compactionQueue struct{ waitingCount int }

func (*compactionQueue) GetAllowedWithoutPermission() int { return 2 }

func (q *compactionQueue) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	return q.waitingCount > 0, pebble.WaitingCompaction{}
}

func (q *compactionQueue) Schedule(pebble.CompactionGrantHandle) bool {
	q.waitingCount--
	return true
}

func TestCompactionsStartOnlyAfterOpenAndWithinTheLimit(t *testing.T) {
	scheduler, queue := &compactionScheduler{}, &compactionQueue{waitingCount: 4}
	scheduler.Register(2, queue)
	isGranted, _ := scheduler.TrySchedule()
	require.False(t, isGranted)

	scheduler.grantWaiting()
	require.Equal(t, 2, queue.waitingCount)
	scheduler.Done()
	require.Equal(t, 1, queue.waitingCount)

	scheduler.Unregister()
	scheduler.Done()
	require.Equal(t, 1, queue.waitingCount)
}
