package deadlock

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	// maxConfirmationCount bounds the concurrent confirmations. The victim of a
	// further cycle times out and registers again.
	maxConfirmationCount = 1024
	// relayDelay is how long a confirmation waits for the adapters before it also asks placement.
	relayDelay = 50 * time.Millisecond
)

type waitID struct{ waiterTS, holderTS, keyHash uint64 }

func getWaitID(entry *deadlockpb.WaitForEntry) waitID {
	return waitID{entry.Txn, entry.WaitForTxn, entry.KeyHash}
}

// reportCycle fails the victim of response once the other waits of its cycle are confirmed.
// The graph can hold a finished wait, whose clean-up is late, lost or went to another
// detector. It does not block.
func (c *client) reportCycle(ctx context.Context, response *deadlockpb.DeadlockResponse) {
	remoteWaits := slices.DeleteFunc(slices.Clone(response.WaitChain), c.waits.HasWait)
	if len(remoteWaits) == 0 {
		c.waits.OnDeadlock(response)
		return
	}
	isStarted := c.confirmations.TryGo(func() error {
		if c.confirmWaits(ctx, remoteWaits) {
			c.waits.OnDeadlock(response)
		} else {
			// The graph does not keep a victim's edge.
			c.waits.ResendEdge(&response.Entry)
		}
		return nil
	})
	if !isStarted {
		droppedRequestCounter.Inc()
	}
}

// confirmWaits reports whether each of entries was in a queue at some time during the call.
// A negative result takes at least relayDelay.
func (c *client) confirmWaits(ctx context.Context, entries []*deadlockpb.WaitForEntry) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unconfirmed, addresses := map[waitID]bool{}, map[string]bool{}
	var waiterTimestamps []uint64
	for _, entry := range entries {
		unconfirmed[getWaitID(entry)], waiterTimestamps = true, append(waiterTimestamps, entry.Txn)
		if owner := c.config.Locate(entry.Key); !owner.IsLocal {
			addresses[owner.Address] = true
		}
	}
	var mutex sync.Mutex
	queryNode := func(address string) {
		waits, _ := c.peers.fetchWaits(ctx, address, waiterTimestamps...) // A failed call confirms nothing.
		mutex.Lock()
		defer mutex.Unlock()
		for index := range waits {
			delete(unconfirmed, getWaitID(&waits[index]))
		}
		if len(unconfirmed) == 0 {
			cancel()
		}
	}
	var queries sync.WaitGroup
	for _, address := range slices.Sorted(maps.Keys(addresses)) {
		queries.Go(func() { queryNode(address) })
	}
	if clock.Sleep(ctx, relayDelay) == nil {
		queryNode(c.getPlacementAddress())
	}
	queries.Wait()
	return len(unconfirmed) == 0
}
