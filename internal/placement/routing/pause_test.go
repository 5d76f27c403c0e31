package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
)

// In simulated time, with one millisecond for each store call and nothing else,
// the pause of a region counts its serial store calls.
func TestTransferBlocksRegionForFewStoreCalls(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 2, StoreLatency: time.Millisecond}, func(t *testing.T, c *cluster) {
		c.Put("a", "1")
		// The transfer falls between two periodic refreshes of the adapters.
		time.Sleep(1500 * time.Millisecond)
		route, source, destination := c.GetRoute("a"), c.ListAdapters()[0], c.ListAdapters()[1]
		transfer := make(chan error, 1)
		go func() { transfer <- c.Router().TransferLeader(t.Context(), route.Region.Id, destination.StoreID()) }()
		var startTime time.Time
		for ; ; time.Sleep(10 * time.Microsecond) {
			startTime = time.Now()
			if _, regionErr := source.Lookup(t.Context(), ownershiptest.NewContext(route, source), ownership.LookupOptions{}); regionErr != nil {
				break
			}
		}
		found, regionErr := destination.Lookup(t.Context(), ownershiptest.NewContext(route, destination), ownership.LookupOptions{})
		require.Nil(t, regionErr)
		handOverCalls := time.Since(startTime).Round(time.Millisecond).Milliseconds()
		require.NoError(t, found.Range.Load(t.Context()))
		// The load of the range is one read at the version of the topology.
		require.LessOrEqual(t, time.Since(startTime).Round(time.Millisecond).Milliseconds(), handOverCalls+1)
		// The source's commit, then the destination's read version and read.
		require.LessOrEqual(t, handOverCalls, int64(3))
		require.NoError(t, <-transfer)
	})
}

func TestRequestAtPeerWaitsForFailoverOfSuspectOwner(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
		route, owner, peer := c.GetRoute("a"), c.GetOwner("a"), c.ListAdapters()[1]
		lookUpOwner := func() uint64 {
			_, regionErr := peer.Lookup(t.Context(), ownershiptest.NewContext(route, peer), ownership.LookupOptions{})
			if regionErr == nil {
				return peer.StoreID()
			}
			return regionErr.GetNotLeader().GetLeader().GetStoreId()
		}
		time.Sleep(time.Second)
		killTime := time.Now()
		require.Equal(t, owner.StoreID(), lookUpOwner())
		require.Zero(t, time.Since(killTime), "a redirection to a live owner waited")

		owner.Kill()
		time.Sleep(600 * time.Millisecond)
		successor := lookUpOwner()
		require.NotContains(t, []uint64{0, owner.StoreID()}, successor)
		require.Less(t, time.Since(killTime), 1500*time.Millisecond)
	})
}
