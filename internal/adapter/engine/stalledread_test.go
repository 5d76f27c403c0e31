package engine

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// deadShardStore answers no read of a key that contains "dead" while isDead is set.
type deadShardStore struct {
	kv.DB
	isDead atomic.Bool
}

func (s *deadShardStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	if s.isDead.Load() && slices.ContainsFunc(queries, func(query kv.Query) bool { return bytes.Contains(query.Begin, []byte("dead")) }) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.DB.Read(ctx, version, queries)
}

func TestDeadShardBlocksNoLargeReadOfAnotherRegion(t *testing.T) {
	checkDeadShardBlocksNoOtherRegion(t, 100, 1000)
}

func TestDeadShardBlocksNoSmallReadOfAnotherRegion(t *testing.T) {
	checkDeadShardBlocksNoOtherRegion(t, 1000, 16)
}

// checkDeadShardBlocksNoOtherRegion has clientCount clients read the dead shard. Every read has keyCount keys.
func checkDeadShardBlocksNoOtherRegion(t *testing.T, clientCount, keyCount int) {
	runWithOwner(t, func() kv.DB { return &deadShardStore{DB: memkv.New()} }, func(t *testing.T, o *owner) {
		openRange := func(start, end []byte) *Range {
			bounds, err := mvcc.NewBounds(start, end)
			require.NoError(t, err)
			opened := o.engine.OpenRange(bounds, nil, o.getReadVersion())
			require.NoError(t, opened.Load(t.Context()))
			return opened
		}
		require.NoError(t, o.Close(t.Context()))
		bound := codec.EncodeBytes(nil, []byte("e"))
		dead, healthy := openRange(nil, bound), openRange(bound, nil)
		readKeys := func(ctx context.Context, r *Range, prefix string) error {
			keys := makeKeys(keyCount)
			for index, key := range keys {
				keys[index] = append([]byte(prefix), key...)
			}
			return r.Read(ctx, ReadOptions{Timestamp: 10}, func(s mvcc.Snapshot) error { return s.Prefetch(keys, mvcc.PrefetchValues) })
		}
		store := o.store.(*deadShardStore)
		store.isDead.Store(true)
		ctx, cancel := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer cancel()
		for range clientCount {
			clients.Go(func() {
				for readKeys(ctx, dead, "dead") != nil && ctx.Err() == nil {
					time.Sleep(2 * time.Second)
				}
			})
		}
		for round := range 8 {
			time.Sleep(3100 * time.Millisecond)
			startTime := time.Now()
			require.NoError(t, readKeys(ctx, healthy, strings.Repeat("h", 1+round)))
			require.Zero(t, time.Since(startTime), "virtual time in round %d", round)
		}
		store.isDead.Store(false)
		clients.Wait()
	})
}
