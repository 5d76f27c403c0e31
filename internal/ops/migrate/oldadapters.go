package migrate

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/internal/adapter/changefeed"
)

// recordOldAdapters prevents the reuse of comparisons up to sourceTS if an adapter of either
// cluster reports no range deletions. Follow detects such an adapter only while it runs.
func (m *Migration) recordOldAdapters(ctx context.Context, sourceTS uint64) error {
	hasOldAdapter, err := m.source.hasOldAdapter(ctx)
	if err == nil && !hasOldAdapter {
		hasOldAdapter, err = m.target.hasOldAdapter(ctx)
	}
	if err != nil || !hasOldAdapter {
		return err
	}
	return m.target.updateState(ctx, func(current *state) error {
		if current.SourceID != m.source.id {
			return errStateUnchanged
		}
		current.OldAdapterTS = max(current.OldAdapterTS, sourceTS)
		return nil
	})
}

// hasOldAdapter ignores the stores that do not open a change feed within placementTimeout.
func (c *cluster) hasOldAdapter(ctx context.Context) (bool, error) {
	stores, err := c.listStores(ctx)
	if err != nil {
		return false, err
	}
	var isFound atomic.Bool
	var group sync.WaitGroup
	for _, store := range stores {
		if !isTiKVStore(store) {
			group.Go(func() {
				if header, err := c.fetchFeedHeader(ctx, store.Address); err == nil && isOldAdapterHeader(header) {
					isFound.Store(true)
				}
			})
		}
	}
	group.Wait()
	return isFound.Load(), context.Cause(ctx)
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
