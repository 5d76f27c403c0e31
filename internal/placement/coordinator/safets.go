package coordinator

import (
	"context"
	"time"

	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// SafeTSInterval is the default period at which the adapters advance the safe timestamp.
	SafeTSInterval = time.Second
	safeTSTimeout  = 2 * time.Second
)

// GetSafeTimestamps returns the cluster's safe timestamp for each adapter that owns
// a region, by store ID. Clients take 0 as unknown.
func (l *Leadership) GetSafeTimestamps(ctx context.Context) (map[uint64]uint64, error) {
	router, err := l.GetRouter(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, safeTSTimeout)
	defer cancel()
	safeTS, err := topology.ReadClusterSafeTS(ctx, l.coordinator.Routing.DB)
	if err != nil {
		return nil, err
	}
	byStoreID := make(map[uint64]uint64)
	for _, store := range router.ListStores() {
		if store.LeaderCount > 0 {
			byStoreID[store.Meta.Id] = safeTS
		}
	}
	return byStoreID, nil
}
