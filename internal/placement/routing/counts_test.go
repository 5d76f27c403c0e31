package routing_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/placement/routing"
)

// startCachingClients sends requestRate requests a second to random regions, from
// clients that each keep a route until it is refused. It counts the refusals.
func startCachingClients(t *testing.T, c *cluster, clientCount, regionCount, requestRate int) *atomic.Int64 {
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	t.Cleanup(func() { cancel(); clients.Wait() })
	routes := make([]routing.Route, regionCount)
	for index := range routes {
		routes[index] = c.GetRoute(ownershiptest.FormatKey(index))
	}
	refusalCount := new(atomic.Int64)
	for client := range clientCount {
		clients.Go(func() {
			random, reloaded := rand.New(rand.NewPCG(1, uint64(client))), map[int]routing.Route{}
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				for range requestRate / 20 / clientCount {
					index := random.IntN(regionCount)
					route, isReloaded := reloaded[index]
					if !isReloaded {
						route = routes[index]
					}
					adapter := c.GetAdapter(route.Leader.StoreId)
					if _, err := adapter.Lookup(ctx, ownershiptest.NewContext(route, adapter), ownership.LookupOptions{}); err != nil {
						refusalCount.Add(1)
						reloaded[index] = c.GetRoute(ownershiptest.FormatKey(index))
					}
				}
			}
		})
	}
	return refusalCount
}

func TestCountBalancingUnderLoadBoundsRedirects(t *testing.T) {
	const regionCount, requestRate = 24000, 16000
	options := ownershiptest.Options{AdapterCount: 2, IsSchedulingEnabled: true}
	ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
		c.SplitEvenly(regionCount)
		time.Sleep(10 * time.Second)
		refusalCount := startCachingClients(t, c, 2, regionCount, requestRate)
		time.Sleep(3 * time.Second)
		added := c.AddAdapter()
		for second := range 12 {
			time.Sleep(time.Second)
			require.Less(t, refusalCount.Swap(0), int64(requestRate/10), "second %d", second)
		}
		require.Greater(t, countOwned(c, added), 1000)
	})
}

func TestNewLeaderMovesNoRegionThatSeemsIdleAfterItsElection(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(100)
		added := c.AddAdapter()
		c.RestartRouter()
		time.Sleep(4 * time.Second)
		require.Zero(t, countOwned(c, added))
		c.WaitUntil(10*time.Second, "the counts are even", func() bool { return countOwned(c, added) >= 45 })
	})
}
