package tables

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// queueingStore adds networkLatency to each request. Its storage serves cap(slots) reads at a time, in 1 ms each, after storageLatency.
type queueingStore struct {
	kv.DB
	networkLatency, storageLatency time.Duration
	slots                          chan struct{}
}

func (s queueingStore) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	time.Sleep(s.networkLatency)
	return s.DB.GetReadVersion(ctx, priority)
}

func (s queueingStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	time.Sleep(s.networkLatency + s.storageLatency)
	s.slots <- struct{}{}
	time.Sleep(time.Millisecond)
	<-s.slots
	return s.DB.Read(ctx, version, queries)
}

func TestReadDelayIsQueueInStoreAndNotItsDistance(t *testing.T) {
	for _, test := range []struct {
		readerCount, slotCount                        int
		networkLatency, storageLatency, expectedDelay time.Duration
	}{
		{200, 2, 3 * time.Millisecond, 0, 96 * time.Millisecond},
		{200, 200, 80 * time.Millisecond, 0, 0},
		{200, 200, 0, 30 * time.Millisecond, 0},
		{minQueuedReadCount, 1, 0, 0, 0},
	} {
		runWithRows(t, 0, 0, func(t *testing.T, f *fixture) {
			f.tables.store.DB = queueingStore{f.db, test.networkLatency, test.storageLatency, make(chan struct{}, test.slotCount)}
			ctx, cancel := context.WithCancel(t.Context())
			var readers sync.WaitGroup
			for range test.readerCount {
				readers.Go(func() {
					for ctx.Err() == nil && loadAbsentKeys(f.newReader(ForRead), "absent", 1) == nil {
					}
				})
			}
			var delay time.Duration
			for range 4 {
				time.Sleep(100*time.Millisecond + time.Microsecond)
				delay = f.tables.TakeReadDelay()
			}
			cancel()
			readers.Wait()
			time.Sleep(test.networkLatency)
			require.InDelta(t, test.expectedDelay, delay, float64(time.Millisecond), "%+v", test)
		})
	}
}
