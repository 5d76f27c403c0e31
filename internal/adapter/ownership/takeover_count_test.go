package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/topology"
)

func TestFailoverIsCoveredAfterAnEarlierReleaseDropsTakeoverCount(t *testing.T) {
	checkFailoverAfterDroppedCount(t, 1)
}

func TestFailoverIsCoveredAfterTheCountOfALargeFailoverIsDropped(t *testing.T) {
	checkFailoverAfterDroppedCount(t, 500)
}

// checkFailoverAfterDroppedCount fails regionCount regions over before TakeoverCount is dropped, and one afterwards.
func checkFailoverAfterDroppedCount(t *testing.T, regionCount int) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 2}, func(t *testing.T, c *ownershiptest.Cluster) {
		successorID := c.ListAdapters()[1].StoreID()
		failOver := func() {
			c.GetOwner("a").Kill()
			c.WaitUntil(5*time.Second, "the region fails over", func() bool { return c.GetRoute("a").Leader.StoreId == successorID })
		}
		var splitKeys []string
		for index := 1; index < regionCount; index++ {
			splitKeys = append(splitKeys, "z"+ownershiptest.FormatKey(index))
		}
		if len(splitKeys) > 0 {
			c.Split(splitKeys...)
		}
		failOver()
		commitKeys(t, c, c.NextTimestamp(), firstKeys)
		c.Transfer("a", c.AddAdapter())
		_, err := topology.NewCatalog(c.Store, nil).Update(t.Context(), func(change *topology.Change) error {
			change.UpdateAdapter(successorID, func(adapter *topology.Adapter) { adapter.TakeoverCount = 0 })
			return nil
		})
		require.NoError(t, err)
		c.AdvanceTimestamp(2 * ownership.MaxTimestampDrift)
		commitKeys(t, c, c.NextTimestamp()+oracle.ComposeTS(10_000, 0), lastKey)
		failOver()
		if keys, err := scanAcrossSplit(t, c); err != nil {
			require.ErrorIs(t, err, engine.ErrRangeClosed)
		} else {
			require.Equal(t, firstKeys+lastKey, keys)
		}
	})
}
