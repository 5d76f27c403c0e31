package routing

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// waitListTimeout is well below the 1 s for which a lock request waits.
const waitListTimeout = 200 * time.Millisecond

// ListLockWaits returns the lock waits of the adapters that answer within waitListTimeout.
// waiterFilter holds the values of topology.WaiterFilterKey.
func (r *Router) ListLockWaits(ctx context.Context, waiterFilter []string) []deadlockpb.WaitForEntry {
	ctx, cancel := context.WithTimeout(metadata.NewOutgoingContext(ctx, metadata.MD{topology.WaiterFilterKey: waiterFilter}), waitListTimeout)
	defer cancel()
	r.linksMutex.Lock()
	links := slices.Collect(maps.Values(r.links))
	r.linksMutex.Unlock()
	entries := make([][]deadlockpb.WaitForEntry, len(links))
	var calls sync.WaitGroup
	for index, l := range links {
		calls.Go(func() {
			if response, err := deadlockpb.NewDeadlockClient(l.connection).GetWaitForEntries(ctx, &deadlockpb.WaitForEntriesRequest{}); err == nil {
				entries[index] = response.Entries
			}
		})
	}
	calls.Wait()
	return slices.Concat(entries...)
}

// FindConnection returns the connection to the running adapter at address, or nil. The Router closes it.
func (r *Router) FindConnection(address string) *grpc.ClientConn {
	r.linksMutex.Lock()
	defer r.linksMutex.Unlock()
	for _, l := range r.links {
		if l.adapter.Address == address {
			return l.connection
		}
	}
	return nil
}
