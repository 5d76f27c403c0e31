package routing_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/placement/routing"
)

// startLoad looks up keys from chooseIndex at about requestRate until the test ends.
func startLoad(t *testing.T, c *cluster, requestRate int, chooseIndex func(*rand.Rand) int) {
	ctx, cancel := context.WithCancel(t.Context())
	var client sync.WaitGroup
	t.Cleanup(func() { cancel(); client.Wait() })
	client.Go(func() {
		random := rand.New(rand.NewPCG(1, 2))
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			for range requestRate / 20 {
				// The only possible error is the end of ctx.
				_ = c.RunInRegion(ctx, ownershiptest.FormatKey(chooseIndex(random)), 0, func(*ownership.Region) error { return nil })
			}
		}
	})
}

// isBalanced reports whether every adapter has between half and 1.4 times the mean load.
func isBalanced(c *cluster, requestRate int) bool {
	var rates []float64
	for _, store := range c.Router().ListStores() {
		rates = append(rates, store.RequestsPerSecond)
	}
	mean := float64(requestRate) / float64(len(rates))
	return slices.Min(rates) > 0.5*mean && slices.Max(rates) < 1.4*mean
}

func TestFreshClusterSpreadsLoadWithFewRegionsAndSettles(t *testing.T) {
	for _, adapterCount := range []int{3, 8} {
		t.Run(fmt.Sprintf("%d adapters", adapterCount), func(t *testing.T) {
			ownershiptest.Run(t, ownershiptest.Options{AdapterCount: adapterCount, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
				requestRate := 2000 * adapterCount
				startLoad(t, c, requestRate, func(random *rand.Rand) int { return random.IntN(1_000_000) })
				t.Log("balanced after", c.WaitUntil(15*time.Second, "the load is balanced", func() bool { return isBalanced(c, requestRate) }))
				time.Sleep(15 * time.Second)
				sequence := c.Router().Topology().Sequence()
				time.Sleep(20 * time.Second)
				// Noise can push an imbalance just below the tolerance over it, once for each pair.
				require.LessOrEqual(t, c.Router().Topology().Sequence()-sequence, uint64(adapterCount), "a steady load keeps moving regions")
				require.LessOrEqual(t, c.Router().GetRegionCount(), 4*adapterCount)
				t.Log("region count", c.Router().GetRegionCount())

				c.AddAdapter()
				time.Sleep(time.Second)
				c.WaitUntil(20*time.Second, "the new adapter has its share", func() bool { return isBalanced(c, requestRate) })
			})
		})
	}
}

func TestHotKeyIsIsolatedAndThenLeftAlone(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		const hotIndex = 500_000
		startLoad(t, c, 5000, func(random *rand.Rand) int {
			if random.IntN(10) < 7 {
				return hotIndex
			}
			return random.IntN(1_000_000)
		})
		time.Sleep(30 * time.Second)
		hotKey := ownershiptest.FormatKey(hotIndex)
		owner := c.GetOwner(hotKey)
		status, _ := c.Router().GetStore(owner.StoreID())
		require.Less(t, status.RequestsPerSecond, 4000.0)
		time.Sleep(30 * time.Second)
		require.Same(t, owner, c.GetOwner(hotKey))
		require.Less(t, c.Router().GetRegionCount(), 12)
	})
}

func TestRestartedAdapterGetsRegionsOnlyAfterClientsCanReconnect(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(30)
		adapters := c.ListAdapters()
		require.NoError(t, adapters[1].Shutdown(t.Context()))
		// Otherwise the router can connect to the stopped process, which still listens.
		adapters[1].Kill()
		restarted, err := c.StartAdapter(adapters[1].Address)
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		require.NoError(t, adapters[0].Shutdown(t.Context()))
		time.Sleep(time.Second)
		require.Zero(t, countOwned(c, restarted))
		c.WaitUntil(5*time.Second, "regions return", func() bool { return countOwned(c, restarted) >= 14 })
	})
}

func TestLargeRegionSplitsBySize(t *testing.T) {
	const splitBytes = 200_000
	options := ownershiptest.Options{AdapterCount: 1, IsSchedulingEnabled: true, Routing: routing.Config{SplitBytes: splitBytes}}
	ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
		for index := range 2000 {
			c.Put(ownershiptest.FormatKey(index), strings.Repeat("v", 1000))
		}
		time.Sleep(5 * time.Second)
		c.RestartRouter()
		time.Sleep(2 * time.Second)
		routes := c.Router().ScanRegions(nil, nil, 0)
		require.InDelta(t, 10, len(routes), 4)
		var totalBytes int64
		for _, route := range routes {
			byteCount := c.Router().GetRegionStats(route.Region.Id).ApproximateBytes
			require.LessOrEqual(t, byteCount, int64(splitBytes*3/2))
			totalBytes += byteCount
		}
		require.Greater(t, totalBytes, int64(2_000_000))
		require.Equal(t, totalBytes, c.Router().ListStores()[0].LeaderBytes)
	})
}

func TestSmallRegionsMergeAfterDelayUnlessBusy(t *testing.T) {
	options := ownershiptest.Options{AdapterCount: 3, IsSchedulingEnabled: true, Routing: routing.Config{MergeDelay: 5 * time.Second}}
	ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
		time.Sleep(10 * time.Second)
		c.SplitEvenly(21)
		c.Put("a", "1")
		startLoad(t, c, 100, func(*rand.Rand) int { return 10 })
		time.Sleep(4 * time.Second)
		require.Equal(t, 21, c.Router().GetRegionCount())
		time.Sleep(time.Minute)
		require.Equal(t, 3, c.Router().GetRegionCount())
		require.Equal(t, "1", c.Get("a"))
	})
}

func TestIdleRegionsAndPeersSpreadAndThenCostNothing(t *testing.T) {
	requestCounts := map[int]int{}
	for _, regionCount := range []int{100, 3000} {
		ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 10, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
			c.SplitEvenly(regionCount)
			time.Sleep(10 * time.Second)
			for _, store := range c.Router().ListStores() {
				require.InDelta(t, regionCount/10, store.LeaderCount, float64(1+regionCount/100))
				require.LessOrEqual(t, store.RegionCount, regionCount*45/100+16)
			}
			adapter := c.ListAdapters()[1]
			// Each acquired region gets one size estimate, at 100 a second in the whole cluster.
			time.Sleep(time.Minute)
			// The adapter's timers fire at multiples of 10 ms. A window that began
			// at one would count the requests of that instant only sometimes.
			time.Sleep(3 * time.Millisecond)
			before := adapter.DB.GetStats()
			time.Sleep(10 * time.Second)
			after := adapter.DB.GetStats()
			requestCounts[regionCount] = after.CommitCount - before.CommitCount + after.ReadCount - before.ReadCount
			require.Empty(t, adapter.ListOpenRegions())
		})
	}
	require.Equal(t, requestCounts[100], requestCounts[3000])
}
