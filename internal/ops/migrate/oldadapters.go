package migrate

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/metapb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/internal/adapter/changefeed"
)

// listStores includes the tombstones.
func (c *cluster) listStores(ctx context.Context) (stores []*metapb.Store, err error) {
	err = c.callPlacement(ctx, "list the stores", func(ctx context.Context) (err error) {
		stores, err = c.getStores(ctx)
		return err
	})
	return stores, err
}

// isTiKVStore is false for adapters, which register no Git hash.
func isTiKVStore(store *metapb.Store) bool { return store.GetGitHash() != "" }

// formatProcesses returns a text that changes whenever a store joins or restarts.
func formatProcesses(stores []*metapb.Store) string {
	startSeconds := map[uint64]int64{}
	for _, store := range stores {
		startSeconds[store.Id] = store.StartTimestamp
	}
	return fmt.Sprint(startSeconds)
}

// readProcesses returns formatProcesses of both clusters, or "" unless isAccepted is true for both.
func (m *Migration) readProcesses(ctx context.Context, isAccepted func(*cluster, []*metapb.Store) bool) (processes string, _ error) {
	areAccepted := true
	for _, c := range []*cluster{m.source, m.target} {
		stores, err := c.listStores(ctx)
		if err != nil {
			return "", err
		}
		areAccepted = !slices.ContainsFunc(stores, isTiKVStore) && isAccepted(c, stores) && areAccepted
		processes += formatProcesses(stores)
	}
	if !areAccepted {
		processes = ""
	}
	return processes, context.Cause(ctx)
}

// verifyAdapters returns compareRecord.VerifiedProcesses. If an adapter of either cluster
// reports no range deletions, it also prevents the reuse of comparisons up to sourceTS.
func (m *Migration) verifyAdapters(ctx context.Context, sourceTS uint64) (string, error) {
	var hasOldAdapter atomic.Bool
	processes, err := m.readProcesses(ctx, func(c *cluster, stores []*metapb.Store) bool {
		var hasSilentAdapter atomic.Bool
		var group sync.WaitGroup
		for _, store := range stores {
			if store.State == metapb.StoreState_Tombstone {
				continue
			}
			group.Go(func() {
				if header, err := c.fetchFeedHeader(ctx, store.Address); err != nil || header == nil {
					hasSilentAdapter.Store(true)
				} else if isOldAdapterHeader(header) {
					hasOldAdapter.Store(true)
				}
			})
		}
		group.Wait()
		return !hasSilentAdapter.Load()
	})
	if err != nil || !hasOldAdapter.Load() {
		return processes, err
	}
	return "", m.target.updateState(ctx, func(current *state) error {
		if current.SourceID != m.source.id {
			return errStateUnchanged
		}
		current.OldAdapterTS = max(current.OldAdapterTS, sourceTS)
		return nil
	})
}

// fetchFeedHeader returns a nil header if the node at address refuses the stream.
func (c *cluster) fetchFeedHeader(ctx context.Context, address string) (metadata.MD, error) {
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	connection, err := c.getConnection(address)
	if err != nil {
		return nil, err
	}
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, changefeed.Method)
	if err != nil {
		return nil, err
	}
	return stream.Header()
}

func isOldAdapterHeader(header metadata.MD) bool {
	return header != nil && len(header.Get(changefeed.RangeDeletionsHeader)) == 0
}
