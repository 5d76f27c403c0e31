package history

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"

	"github.com/parvane/kvbridge/internal/base/clock"
)

// recentTimestampCount is the size of the window in which timestamps must be distinct.
// Timestamps further apart belong to requests that did not overlap, and order covers those.
const recentTimestampCount = 1 << 14

var errTimestampOrder = errors.New("the timestamp is out of order")

// timestampChecker verifies that timestamps are distinct and follow real time.
type timestampChecker struct {
	mutex sync.Mutex
	floor timestampFloor
	// recent holds the members of ring.
	recent    map[uint64]bool
	ring      [recentTimestampCount]uint64
	nextIndex int
}

// timestampFloor holds the greatest timestamps that clients had received at some time.
type timestampFloor struct{ issued, committed uint64 }

func (t *timestampChecker) getFloor() timestampFloor {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.floor
}

func (t *timestampChecker) observeCommit(commitTS uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.floor.committed = max(t.floor.committed, commitTS)
}

// observe checks a timestamp that was requested after floor was taken.
func (t *timestampChecker) observe(timestamp uint64, floor timestampFloor) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case timestamp <= floor.issued:
		return newViolation(TimestampOrder, "timestamp %d was requested after %d had been issued", timestamp, floor.issued)
	case timestamp < floor.committed: // an async commit may take the next timestamp before it is issued
		return newViolation(TimestampOrder, "timestamp %d was requested after a commit at %d had been acknowledged", timestamp, floor.committed)
	case t.recent[timestamp]:
		return newViolation(TimestampOrder, "timestamp %d was issued twice", timestamp)
	}
	if t.recent == nil {
		t.recent = map[uint64]bool{}
	}
	delete(t.recent, t.ring[t.nextIndex])
	t.recent[timestamp], t.ring[t.nextIndex], t.nextIndex = true, timestamp, (t.nextIndex+1)%recentTimestampCount
	t.floor.issued = max(t.floor.issued, timestamp)
	return nil
}

// getTimestamp fetches and checks a timestamp. It records a violation itself.
func (c *Checker) getTimestamp(ctx context.Context, store *tikv.KVStore) (uint64, error) {
	floor := c.timestamps.getFloor()
	timestamp, err := store.GetTimestampWithRetry(tikv.NewBackofferWithVars(ctx, backoffMilliseconds, nil), oracle.GlobalTxnScope)
	if err != nil {
		return 0, err
	}
	c.updateReport(func(r *Report) { r.TimestampCount++ })
	if err := c.timestamps.observe(timestamp, floor); err != nil {
		c.recordFailure(err)
		return 0, errTimestampOrder
	}
	return timestamp, nil
}

// probeTimestamps keeps a client fetching timestamps while its transactions wait.
func (c *Checker) probeTimestamps(ctx context.Context, store *tikv.KVStore) {
	const interval = 10 * time.Millisecond
	for clock.Sleep(ctx, interval) == nil {
		_, _ = c.getTimestamp(ctx, store) // an outage is no violation
	}
}
