package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/topology"
)

func TestRetiredOwnerIsStoredAsATombstoneAndFailsOver(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1}, func(t *testing.T, c *cluster) {
		c.Put("a", "1")
		owner := c.GetOwner("a")
		owner.Kill()
		_, err := topology.NewCatalog(c.Store, nil).Update(t.Context(), func(change *topology.Change) error {
			change.ReleaseFence(owner.StoreID())
			change.Retire(owner.StoreID())
			return nil
		})
		require.NoError(t, err)
		c.AddAdapter()
		c.WaitUntil(time.Minute, "a tombstone without regions", func() bool {
			view := c.ReadTopology()
			return view.GetAdapter(owner.StoreID()).State == topology.AdapterRemoved && view.GetCounts(owner.StoreID()).Owned == 0
		})
		require.Equal(t, "1", c.Get("a"))
	})
}
