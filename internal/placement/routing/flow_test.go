package routing_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/placement/routing"
)

func listHotRegions(c *cluster, direction routing.Direction) (regions []routing.HotRegion) {
	for _, flow := range c.Router().ListStoreFlows(direction) {
		regions = append(regions, flow.HotRegions...)
	}
	return regions
}

func TestHotRegionIsListedOnceAndOnlyAtItsOwner(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 2}, func(t *testing.T, c *cluster) {
		hotKey := ownershiptest.FormatKey(1)
		c.Split(hotKey)
		c.Transfer(hotKey, c.ListAdapters()[0])
		startLoad(t, c, 1000, func(*rand.Rand) int { return 1 })
		startLoad(t, c, 20, func(*rand.Rand) int { return 0 })
		time.Sleep(10 * time.Second)
		hot := listHotRegions(c, routing.Reads)
		require.Len(t, hot, 1)
		require.Equal(t, c.GetRoute(hotKey).Region.Id, hot[0].Record.ID)
		require.InDelta(t, 1000, hot[0].Requests, 100)
		require.InDelta(t, 25, hot[0].Degree, 3)
		require.Empty(t, listHotRegions(c, routing.Writes))

		c.Transfer(hotKey, c.ListAdapters()[1])
		require.Empty(t, listHotRegions(c, routing.Reads))
		time.Sleep(2 * time.Second)
		hot = listHotRegions(c, routing.Reads)
		require.Len(t, hot, 1)
		require.Equal(t, c.ListAdapters()[1].StoreID(), hot[0].Record.OwnerStoreID)
		require.LessOrEqual(t, hot[0].Degree, 5)
	})
}

func TestRegionStopsBeingHotAfterItsWrites(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1}, func(t *testing.T, c *cluster) {
		for range 300 {
			c.Put("a", "0123456789")
			time.Sleep(10 * time.Millisecond)
		}
		hot := listHotRegions(c, routing.Writes)
		require.Len(t, hot, 1)
		require.InEpsilon(t, 10*hot[0].Requests, hot[0].Bytes, 0.01)
		require.Zero(t, c.Router().ListStoreFlows(routing.Reads)[0].Total)
		time.Sleep(5 * time.Second)
		require.Empty(t, listHotRegions(c, routing.Writes))
	})
}
