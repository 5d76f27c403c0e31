package ownership_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
)

func TestRestartKeepsStoreIDAndWaitsForTheOldLease(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1}, func(t *testing.T, c *cluster) {
		c.Put("a", "1")
		old := c.GetOwner("a")
		incarnation := old.Topology().GetAdapter(old.StoreID()).Incarnation
		old.DB.CutOff()
		restarted, err := c.StartAdapter(old.Address)
		require.NoError(t, err)
		require.False(t, old.IsReady())
		require.Equal(t, old.StoreID(), restarted.StoreID())
		require.Equal(t, "1", c.Get("a"))
		require.True(t, restarted.IsIncarnationRevoked(incarnation))
		current := restarted.Topology().GetAdapter(old.StoreID()).Incarnation
		require.False(t, restarted.IsIncarnationRevoked(current))
		require.False(t, old.IsIncarnationRevoked(current), "an incarnation newer than the topology is not revoked")
	})
}

func TestSecondAdapterAtSameAddressIsRefused(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		engine := owner.Engine()
		_, err := c.StartAdapter(owner.Address)
		require.ErrorIs(t, err, ownership.ErrAddressInUse)
		require.Same(t, engine, owner.Engine())
	})
}

func TestShutdownHandsOverWithoutWaitingForLease(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter) {
		c.SplitEvenly(2000)
		c.Put("a", "1")
		startTime := time.Now()
		require.NoError(t, owner.Shutdown(t.Context()))
		topology := c.ReadTopology()
		require.False(t, topology.GetAdapter(owner.StoreID()).HoldsFence())
		require.Zero(t, topology.GetCounts(owner.StoreID()).Owned)
		require.Equal(t, 1000, topology.GetCounts(other.StoreID()).Owned)
		require.Equal(t, "1", c.Get("a"))
		_, err := c.StartAdapter(owner.Address)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), leaseDuration/2)
	})
}

func TestAllAdaptersShutDownTogether(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, _, other *ownershiptest.Adapter) {
		c.Put("a", "1")
		var shutdowns []<-chan error
		for _, adapter := range c.ListAdapters() {
			shutdowns = append(shutdowns, runAsync(func() error { return adapter.Shutdown(t.Context()) }))
		}
		for _, shutdown := range shutdowns {
			require.NoError(t, <-shutdown)
		}
		_, err := c.StartAdapter(other.Address)
		require.NoError(t, err)
		require.Equal(t, "1", c.Get("a"))
	})
}

func TestShutdownWithoutStoreEndsWithItsContext(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, _ *cluster, owner, _ *ownershiptest.Adapter) {
		owner.DB.CutOff()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, owner.Shutdown(ctx), context.DeadlineExceeded)
	})
}

func TestOwnerQueries(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter) {
		c.Split("g", "p")
		c.Transfer("h", other)
		located, found := owner.GetOwnerByKey([]byte("h"))
		require.True(t, found)
		require.Equal(t, other.Address, located.Address)
		require.False(t, located.IsLocal)
		located, _ = owner.GetOwnerByRegionID(c.GetRoute("a").Region.Id)
		require.True(t, located.IsLocal)
		require.Len(t, owner.ListOwnedRegions(nil, nil), 2)
		require.Len(t, owner.ListOwnedRegions([]byte("f"), []byte("p")), 1)
		require.Len(t, owner.ListLiveAddresses(), 3)
	})
}
