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

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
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

func TestSlowCheckpointStepDelaysNoOtherRegion(t *testing.T) {
	for name, holdStep := range map[string]func(*faultkv.DB) *faultkv.Hold{
		"read of a merge": func(db *faultkv.DB) *faultkv.Hold { return db.HoldRead(isRunRead, faultkv.BeforeStore) },
		"commit": func(db *faultkv.DB) *faultkv.Hold {
			return db.HoldCommit(matchTableWrite(segment.ManifestTable), faultkv.BeforeStore)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := newTestConfig()
				config.CacheBytes, config.CheckpointDelay = 0, time.Second
				o := startOwner(t, memkv.New(), config)
				slow, other := o.openRange("", "m", nil), o.openRange("m", "", nil)
				require.NoError(t, slow.put("a", 10, "value"))
				require.NoError(t, slow.Checkpoint(t.Context()))
				require.NoError(t, slow.put("b", 10, "value"))
				hold := holdStep(o.faults)
				<-hold.Reached()
				require.NoError(t, other.put("z", 10, "value"))
				time.Sleep(2 * config.CheckpointDelay)
				require.Equal(t, []string{"ha", "hz"}, o.listTableHeads())
				hold.Release()
				time.Sleep(config.CheckpointDelay)
				require.Equal(t, []string{"ha", "hb", "hz"}, o.listTableHeads())
			})
		})
	}
}

func isRunRead(queries []kv.Query) bool { return queries[0].Begin[0] == segment.RunTable }
