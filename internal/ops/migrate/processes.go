package migrate

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/parvane/kvbridge/internal/format/cdcproto"
	"github.com/parvane/kvbridge/internal/ops/cdcclient"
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

// verifyAdapters returns compareRecord.VerifiedProcesses.
func (m *Migration) verifyAdapters(ctx context.Context) (string, error) {
	return m.readProcesses(ctx, func(c *cluster, stores []*metapb.Store) bool {
		var hasSilentAdapter atomic.Bool
		var group sync.WaitGroup
		for _, store := range stores {
			if store.State == metapb.StoreState_Tombstone {
				continue
			}
			group.Go(func() {
				if !c.reportsEveryChange(ctx, store.Address) {
					hasSilentAdapter.Store(true)
				}
			})
		}
		group.Wait()
		return !hasSilentAdapter.Load()
	})
}

// reportsEveryChange reports whether the node at address accepts cdcproto.ChangedKeysFeature.
func (c *cluster) reportsEveryChange(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	connection, err := c.getConnection(address)
	if err != nil {
		return false
	}
	stream, err := cdcclient.OpenStream(ctx, connection, cdcproto.ChangedKeysFeature)
	if err != nil {
		return false
	}
	// An adapter sends its header at once. It is nil if the stream was refused.
	header, _ := stream.Header()
	return header != nil
}
