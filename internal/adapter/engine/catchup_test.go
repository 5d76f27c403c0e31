package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// distantStore adds a latency to each commit.
type distantStore struct {
	kv.DB
	latency atomic.Int64
}

func (s *distantStore) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	time.Sleep(time.Duration(s.latency.Load()))
	return s.DB.Commit(ctx, commit)
}

func TestLongLogIsCheckpointedInFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regionCount, rowCount, commitLatency = 32, 60, 100 * time.Millisecond
		config, store := newTestConfig(), &distantStore{DB: memkv.New()}
		config.LogBytes, config.CheckpointDelay = 4<<20, 20*time.Second
		first := startOwner(t, store, config)
		value, random := make([]byte, 4000), rand.NewChaCha8([32]byte{})
		// No virtual time passes, so the checkpointer takes no step.
		for regionIndex := range regionCount {
			o := first.openRange(fmt.Sprintf("%02d", regionIndex), fmt.Sprintf("%02d", regionIndex+1), nil)
			for rowIndex := range rowCount {
				_, _ = random.Read(value)
				require.NoError(t, o.put(fmt.Sprintf("%02d/%02d", regionIndex, rowIndex), 10, string(value)))
			}
		}
		store.latency.Store(int64(commitLatency))
		time.Sleep(5 * commitLatency)
		store.latency.Store(0)
		require.Len(t, first.listTableHeads(), regionCount*rowCount)
		time.Sleep(commitLatency)
	})
}
