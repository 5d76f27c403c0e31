package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
)

const (
	// SafeTSInterval is how long the adapters' safe timestamps are cached.
	SafeTSInterval = time.Second
	safeTSTimeout  = time.Second
)

type safeTSCache struct {
	mutex     sync.Mutex
	fetchTime time.Time
	byStoreID map[uint64]uint64
}

// GetSafeTimestamps returns the safe timestamp of each adapter that owns a
// region, by store ID. It is 0, which clients take as unknown, for one that does
// not answer. The caller must not modify the result.
func (l *Leadership) GetSafeTimestamps(ctx context.Context) (map[uint64]uint64, error) {
	router, err := l.GetRouter(ctx)
	if err != nil {
		return nil, err
	}
	cache := &l.safeTSCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.fetchTime) < SafeTSInterval {
		return cache.byStoreID, nil
	}
	// Other callers share the result, so this one's cancellation must not cut it short.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), safeTSTimeout)
	defer cancel()
	stores := router.ListStores()
	timestamps := make([]uint64, len(stores))
	var fetches sync.WaitGroup
	for index, store := range stores {
		if store.LeaderCount > 0 {
			fetches.Go(func() { timestamps[index] = l.fetchSafeTimestamp(ctx, store.Meta.Address) })
		}
	}
	fetches.Wait()
	cache.fetchTime, cache.byStoreID = time.Now(), make(map[uint64]uint64)
	for index, store := range stores {
		if store.LeaderCount > 0 {
			cache.byStoreID[store.Meta.Id] = timestamps[index]
		}
	}
	return cache.byStoreID, nil
}

func (l *Leadership) fetchSafeTimestamp(ctx context.Context, address string) uint64 {
	connection, err := l.coordinator.Routing.Dial(address)
	if err != nil {
		return 0
	}
	defer func() { _ = connection.Close() }()
	response, err := tikvpb.NewTikvClient(connection).GetStoreSafeTS(ctx, &kvrpcpb.StoreSafeTSRequest{KeyRange: &kvrpcpb.KeyRange{}})
	if err != nil {
		return 0
	}
	return response.SafeTs
}
