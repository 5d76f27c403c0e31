package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/placement/routing"
)

func TestAdaptersShareTheStoreCapacity(t *testing.T) {
	config := routing.Config{GetCapacity: func() (uint64, uint64) { return 600, 60 }}
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3, Routing: config}, func(t *testing.T, c *cluster) {
		listShares := func() (shares [][2]uint64) {
			for _, store := range c.Router().ListStores() {
				shares = append(shares, [2]uint64{store.Stats.Capacity, store.Stats.Available})
			}
			return shares
		}
		require.Equal(t, [][2]uint64{{200, 20}, {200, 20}, {200, 20}}, listShares())
		owner := c.GetOwner("a")
		require.NoError(t, c.Router().DrainStore(t.Context(), owner.StoreID()))
		owner.Kill()
		c.WaitUntil(time.Minute, "the adapter's removal", func() bool { return c.Router().RemoveStore(t.Context(), owner.StoreID()) == nil })
		require.ElementsMatch(t, [][2]uint64{{0, 0}, {300, 30}, {300, 30}}, listShares())
	})
}
