package routing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

// delayReads adds latency to each read of db that satisfies matches.
func delayReads(db *faultkv.DB, matches faultkv.ReadMatcher, latency time.Duration) {
	for range 1000 {
		holds := make(chan *faultkv.Hold, 1)
		holds <- db.HoldRead(func(queries []kv.Query) bool {
			isMatch := matches(queries)
			if isMatch {
				time.AfterFunc(latency, func() { (<-holds).Release() })
			}
			return isMatch
		}, faultkv.AfterStore)
	}
}

func TestAdapterWithCongestedReadsKeepsItsRegions(t *testing.T) {
	for name, matches := range map[string]faultkv.ReadMatcher{
		"all shards": func([]kv.Query) bool { return true },
		"one shard":  faultkv.MatchReadKey([]byte("congested")),
	} {
		t.Run(name, func(t *testing.T) {
			ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
				c.Put("a", "1")
				sequence := c.ReadTopology().Sequence()
				delayReads(c.GetOwner("a").DB, matches, 4800*time.Millisecond)
				var clients errgroup.Group
				for index := range 20 {
					clients.Go(func() error { return readWithTimeout(t, c, fmt.Sprint("congested", index), time.Minute) })
					time.Sleep(500 * time.Millisecond)
				}
				require.NoError(t, clients.Wait())
				require.Equal(t, sequence, c.ReadTopology().Sequence())
			})
		})
	}
}
