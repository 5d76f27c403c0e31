package command

import (
	"context"
	"sync"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// leaderTable lets concurrent commands with the same id wait for the first, after which their own work
// is cheap. They never take over its answer, which could predate their own request.
// The table has one entry for each leader in progress.
type leaderTable[ID comparable] struct {
	mutex   sync.Mutex
	leaders map[ID]*future.Future
}

// join makes the caller the leader, which must call release, or waits for the leader.
func (t *leaderTable[ID]) join(ctx context.Context, id ID) (isLeader bool, err error) {
	t.mutex.Lock()
	released, found := t.leaders[id]
	if !found {
		if t.leaders == nil {
			t.leaders = make(map[ID]*future.Future)
		}
		t.leaders[id] = &future.Future{}
	} else {
		defer scheduler.BeginWait(ctx, scheduler.WaitLatch).End()
	}
	if t.mutex.Unlock(); !found || released.Suspend(ctx) {
		return !found, nil
	}
	select {
	case <-released.Done():
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (t *leaderTable[ID]) release(id ID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.leaders[id].Resolve(nil)
	delete(t.leaders, id)
}
