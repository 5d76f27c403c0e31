package ownership_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

func TestMergeWithLoadingRegionKeepsItsNeighborOpen(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, _, other *ownershiptest.Adapter) {
		c.Split("m")
		c.Transfer("healthy", other)
		c.Transfer("waiting", other)
		c.Put("healthy", "value")
		healthy, waiting := mustLookUp(t, c, other, "healthy"), mustLookUp(t, c, other, "waiting")
		load := other.DB.HoldRead(faultkv.MatchReadKey(mvcc.LockRange(mvcc.Span{Start: []byte("m")}).Begin), faultkv.BeforeStore)
		loaded := runAsync(func() error { return waiting.Range.Load(t.Context()) })
		<-load.Reached()
		merged := runAsync(func() error { return c.Router().MergeRegions(t.Context(), waiting.ID, healthy.ID) })
		synctest.Wait()
		err := c.Update(t.Context(), healthy, "healthy", func(string) string { return "updated" })
		load.Release()
		require.NoError(t, errors.Join(err, <-loaded, <-merged))
		require.Equal(t, 1, c.ReadTopology().RegionCount())
		require.Equal(t, "updated", c.Get("healthy"))
	})
}
