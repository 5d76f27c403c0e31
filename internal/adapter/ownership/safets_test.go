package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

func TestMinSafeTSOverAllKeysIsReusedInProportionToRegionCount(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(100)
		owner := c.ListAdapters()[0]
		advanceAll := func(base uint64) {
			for index := range 100 {
				found := mustLookUp(t, c, owner, ownershiptest.FormatKey(index))
				require.NoError(t, found.Range.AdvanceSafeTS(t.Context(), base+uint64(index)))
			}
		}
		advanceAll(1000)
		require.Equal(t, uint64(1000), owner.GetMinSafeTS(mvcc.Span{}))
		advanceAll(2000)
		require.Equal(t, uint64(1000), owner.GetMinSafeTS(mvcc.Span{}))
		require.Equal(t, uint64(2050), owner.GetMinSafeTS(mvcc.Span{Start: topology.EncodeKey([]byte(ownershiptest.FormatKey(50)))}))
		time.Sleep(20 * time.Millisecond)
		require.Equal(t, uint64(2000), owner.GetMinSafeTS(mvcc.Span{}))
	})
}
