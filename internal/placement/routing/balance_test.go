package routing_test

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
)

// getLoadRange returns the lowest and highest request rate of the adapters, relative to the mean.
func getLoadRange(c *cluster, requestRate int) (lowest, highest float64) {
	var rates []float64
	for _, store := range c.Router().ListStores() {
		rates = append(rates, store.RequestsPerSecond)
	}
	mean := float64(requestRate) / float64(len(rates))
	return slices.Min(rates) / mean, slices.Max(rates) / mean
}

// countMoves returns the number of changes of owner that the existing regions have had.
func countMoves(c *cluster) (moveCount uint64) {
	for record := range c.Router().Topology().ScanRegions(nil, nil) {
		moveCount += record.Term
	}
	return moveCount
}

func TestModerateImbalanceIsCorrected(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 2}, func(t *testing.T, c *cluster) {
		const requestRate = 10_000
		c.Split(ownershiptest.FormatKey(565_000))
		c.Transfer("a", c.ListAdapters()[1])
		require.NoError(t, c.Router().SetSchedulingPaused(t.Context(), false))
		startLoad(t, c, requestRate, func(random *rand.Rand) int { return random.IntN(1_000_000) })
		time.Sleep(15 * time.Second)
		var meanHighest float64
		for range 10 {
			time.Sleep(time.Second)
			_, highest := getLoadRange(c, requestRate)
			meanHighest += highest / 10
		}
		require.Less(t, meanHighest, 1.105)
	})
}

// Many front ends insert ascending row ids into the last of many regions.
func TestAscendingRowIDsSpreadWithinSeconds(t *testing.T) {
	const adapterCount, frontendCount, regionCount, requestRate = 8, 40, 3000, 16_000
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: adapterCount, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(regionCount)
		time.Sleep(3 * time.Second)
		movesBefore, rowID := countMoves(c), 0
		startLoad(t, c, requestRate, func(random *rand.Rand) int {
			if random.IntN(2) == 0 {
				return random.IntN(regionCount)
			}
			rowID++
			return (1+random.IntN(frontendCount))*1_000_000 + rowID
		})
		t.Log("balanced after", c.WaitUntil(10*time.Second, "the load is balanced", func() bool {
			lowest, highest := getLoadRange(c, requestRate)
			return lowest > 0.75 && highest < 1.25
		}))
		t.Log("moves", countMoves(c)-movesBefore, "new regions", c.Router().GetRegionCount()-regionCount)
		require.LessOrEqual(t, c.Router().GetRegionCount(), regionCount+3*adapterCount)
	})
}

// startScan scans regions of 1,000 keys, each for regionDuration.
func startScan(t *testing.T, c *cluster, requestRate int, regionDuration time.Duration) {
	startTime := time.Now()
	startLoad(t, c, requestRate, func(*rand.Rand) int { return int(1000 * time.Since(startTime) / regionDuration) })
}

func splitForScan(c *cluster, regionCount int) {
	var keys []string
	for index := 1; index < regionCount; index++ {
		keys = append(keys, ownershiptest.FormatKey(1000*index))
	}
	c.Split(keys...)
	time.Sleep(3 * time.Second)
}

func TestTableScanAloneCausesFewChanges(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		splitForScan(c, 30)
		sequence := c.Router().Topology().Sequence()
		startScan(t, c, 2000, 2*time.Second)
		time.Sleep(time.Minute)
		t.Log("changes", c.Router().Topology().Sequence()-sequence)
		require.LessOrEqual(t, c.Router().Topology().Sequence()-sequence, uint64(12))
		require.Equal(t, 30, c.Router().GetRegionCount())
	})
}

func TestTableScanBesideSteadyLoadCausesFewSteps(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		splitForScan(c, 60)
		startLoad(t, c, 3000, func(random *rand.Rand) int { return random.IntN(60_000) })
		startScan(t, c, 1000, 2*time.Second)
		time.Sleep(30 * time.Second)
		sequence, movesBefore := c.Router().Topology().Sequence(), countMoves(c)
		time.Sleep(time.Minute)
		t.Log("changes", c.Router().Topology().Sequence()-sequence, "moves", countMoves(c)-movesBefore)
		require.LessOrEqual(t, c.Router().Topology().Sequence()-sequence, uint64(16))
	})
}

func TestSlowAdapterGetsLessLoad(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		slow := c.ListAdapters()[0]
		startLoad(t, c, 5000, func(random *rand.Rand) int {
			index := random.IntN(1_000_000)
			owner, cost := c.GetOwner(ownershiptest.FormatKey(index)), 300*time.Microsecond
			if owner == slow {
				cost *= 2
			}
			owner.BusyTime.Add(int64(cost))
			return index
		})
		time.Sleep(15 * time.Second)
		status, _ := c.Router().GetStore(slow.StoreID())
		require.InDelta(t, 1000, status.RequestsPerSecond, 250)
	})
}

func TestOnlySaturatedAdapterGetsLessLoadThanIdleOnes(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		slow := c.ListAdapters()[0]
		startLoad(t, c, 6000, func(random *rand.Rand) int {
			index := random.IntN(1_000_000)
			owner, cost := c.GetOwner(ownershiptest.FormatKey(index)), 50*time.Microsecond
			if owner == slow {
				cost *= 10
			}
			owner.BusyTime.Add(int64(cost))
			return index
		})
		time.Sleep(30 * time.Second)
		status, _ := c.Router().GetStore(slow.StoreID())
		// Its capacity is 2,000, and that of each other counts as the mean load at sufficientUtilization, or 5,000.
		require.InDelta(t, 1000, status.RequestsPerSecond, 250)
	})
}

// startCostedLoad sends uniform requests, each of which keeps its owner busy for getCost.
func startCostedLoad(t *testing.T, c *cluster, requestRate int, getCost func(owner *ownershiptest.Adapter) time.Duration) {
	startLoad(t, c, requestRate, func(random *rand.Rand) int {
		index := random.IntN(1_000_000)
		owner := c.GetOwner(ownershiptest.FormatKey(index))
		owner.BusyTime.Add(int64(getCost(owner)))
		return index
	})
}

func TestStarvedAdapterIsRelievedUntilItRecovers(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 4, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		const requestRate, starvedCapacity = 8000, 700
		starved := c.ListAdapters()[0]
		var hasRecovered atomic.Bool
		startCostedLoad(t, c, requestRate, func(owner *ownershiptest.Adapter) time.Duration {
			if owner == starved && !hasRecovered.Load() {
				return time.Second / starvedCapacity
			}
			return 100 * time.Microsecond
		})
		time.Sleep(20 * time.Second)
		for range 40 {
			time.Sleep(time.Second)
			status, _ := c.Router().GetStore(starved.StoreID())
			require.Less(t, status.RequestsPerSecond, float64(starvedCapacity))
		}
		hasRecovered.Store(true)
		c.WaitUntil(20*time.Second, "the load is balanced", func() bool { return isBalanced(c, requestRate) })
	})
}

func TestQueueOfASaturatedAdapterDoesNotSaturateTheOthers(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		const requestRate, capacity = 6000, 2200
		startLoad(t, c, requestRate, func(random *rand.Rand) int {
			index := random.IntN(1_000_000)
			c.GetOwner(ownershiptest.FormatKey(index)).BusyTime.Add(int64(time.Second / capacity))
			return index
		})
		time.Sleep(20 * time.Second)
		setBacklog(c.ListAdapters()[0], 1000)
		time.Sleep(5 * time.Second)
		for _, adapter := range c.ListAdapters()[1:] {
			status, _ := c.Router().GetStore(adapter.StoreID())
			require.Less(t, status.RequestsPerSecond, float64(capacity))
		}
	})
}

func setBacklog(adapter *ownershiptest.Adapter, queuedCount int) {
	adapter.SetBacklogSource(func() (int, time.Duration) { return queuedCount, 0 })
}

func TestAdapterWithQueueIsRelievedAlthoughAllServeTheSameRate(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		const requestRate = 6000
		startLoad(t, c, requestRate, func(random *rand.Rand) int { return random.IntN(1_000_000) })
		time.Sleep(20 * time.Second)
		require.True(t, isBalanced(c, requestRate))
		queueing := c.ListAdapters()[0]
		setBacklog(queueing, 1000)
		time.Sleep(5 * time.Second)
		status, _ := c.Router().GetStore(queueing.StoreID())
		require.InDelta(t, requestRate/5, status.RequestsPerSecond, 300)
	})
}

func TestBusyAdaptersRegionsFailOverToAllSurvivorsByTheirQueues(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 5}, func(t *testing.T, c *cluster) {
		const regionCount = 700
		c.SplitEvenly(regionCount)
		adapters := c.ListAdapters()
		setBacklog(adapters[1], 1000)
		startLoad(t, c, 7000, func(random *rand.Rand) int { return random.IntN(regionCount) })
		time.Sleep(3 * time.Second)
		adapters[0].Kill()
		c.WaitUntil(1600*time.Millisecond, "the regions fail over", func() bool { return countOwned(c, adapters[0]) == 0 })
		for index, expectedCount := range []int{100, 200, 200, 200} {
			require.InEpsilon(t, expectedCount, countOwned(c, adapters[index+1]), 0.2, "adapter %d", index+1)
		}
	})
}

func TestShutdownDividesLoadEvenly(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(16)
		// A division by count alone would give all even regions to one adapter.
		startLoad(t, c, 4000, func(random *rand.Rand) int { return 2 * random.IntN(8) })
		time.Sleep(2 * time.Second)
		require.NoError(t, c.ListAdapters()[0].Shutdown(t.Context()))
		time.Sleep(5 * time.Second)
		for _, adapter := range c.ListAdapters()[1:] {
			status, _ := c.Router().GetStore(adapter.StoreID())
			require.InDelta(t, 2000, status.RequestsPerSecond, 600)
		}
	})
}

func TestShutdownFillsAdapterWithoutRegionsFirst(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(11)
		adapters := c.ListAdapters()
		c.Transfer("a", adapters[1])
		require.NoError(t, adapters[0].Shutdown(t.Context()))
		require.GreaterOrEqual(t, c.ReadTopology().GetCounts(adapters[2].StoreID()).Owned, 9)
	})
}

func TestAdaptersThatRestartTogetherAreBalancedAtOnce(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 2, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(20)
		for _, adapter := range c.ListAdapters() {
			require.NoError(t, adapter.Shutdown(t.Context()))
			adapter.Kill()
		}
		var restarted *ownershiptest.Adapter
		for _, adapter := range slices.Backward(c.ListAdapters()) {
			var err error
			restarted, err = c.StartAdapter(adapter.Address)
			require.NoError(t, err)
		}
		c.WaitUntil(3*time.Second, "regions return", func() bool { return countOwned(c, restarted) >= 9 })
	})
}
