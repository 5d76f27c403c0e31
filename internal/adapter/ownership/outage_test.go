package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
)

func TestOwnerKeepsItsClientsDuringStoreOutage(t *testing.T) {
	const outageDuration = 22 * time.Second
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		request := ownershiptest.NewContext(c.GetRoute("a"), owner)
		mustLookUp(t, c, owner, "a")
		startTime := time.Now()
		require.NoError(t, c.RouterDB.StartRecovery(t.Context(), outageDuration))
		for _, adapter := range c.ListAdapters() {
			require.NoError(t, adapter.DB.StartRecovery(t.Context(), outageDuration))
		}
		time.Sleep(3 * leaseDuration)
		require.True(t, owner.IsWaitingForStore())

		_, regionErr := owner.Lookup(t.Context(), request, ownership.LookupOptions{})
		require.NotNil(t, regionErr.GetReadIndexNotReady(), "client-go keeps its route only after this error, got %v", regionErr)
		_, regionErr = owner.Lookup(t.Context(), request, ownership.LookupOptions{})
		require.Nil(t, regionErr)
		require.InDelta(t, outageDuration, time.Since(startTime), float64(leaseDuration/2), "the request continues with the first heartbeat")
		require.False(t, owner.IsWaitingForStore())
	})
}

func TestRequestHeldByAdapterThatAloneLostTheStoreIsRedirected(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		request := ownershiptest.NewContext(c.GetRoute("a"), owner)
		mustLookUp(t, c, owner, "a")
		owner.DB.CutOff()
		startTime := time.Now()
		c.WaitUntil(2*leaseDuration, "the lease lapses", func() bool { return !owner.IsReady() })
		_, regionErr := owner.Lookup(t.Context(), request, ownership.LookupOptions{})
		require.NotNil(t, regionErr.GetNotLeader())
		require.Less(t, time.Since(startTime), 5*leaseDuration/2)
		require.False(t, owner.IsWaitingForStore())
	})
}
