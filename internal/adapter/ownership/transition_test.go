package ownership_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

func TestTransitionIsAbandonedWhenWritesDoNotSettle(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		found, resume := mustLookUp(t, c, owner, "key"), make(chan struct{})
		written := runAsync(func() error {
			return c.Update(t.Context(), found, "key", func(string) string { <-resume; return "first" })
		})
		synctest.Wait()
		time.AfterFunc(time.Minute, func() { close(resume) })
		response, err := owner.SplitRegion(t.Context(), &kvrpcpb.SplitRegionRequest{
			Context: ownershiptest.NewContext(c.GetRoute("key"), owner), SplitKeys: [][]byte{[]byte("m")}})
		require.NoError(t, err)
		require.NotNil(t, response.RegionError)

		c.Put("other", "value")
		require.Empty(t, written, "the region serves while the write is still blocked")
		require.NoError(t, c.Update(t.Context(), mustLookUp(t, c, owner, "key"), "key", func(value string) string { return value + " second" }))
		require.NoError(t, <-written)
		require.Equal(t, "first second", c.Get("key"))
	})
}

func TestOversizedSplitIsRefusedWithoutClosingTheRegion(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		found := mustLookUp(t, c, owner, "key")
		request := &kvrpcpb.SplitRegionRequest{Context: ownershiptest.NewContext(c.GetRoute("key"), owner)}
		for index := range 100_000 {
			request.SplitKeys = append(request.SplitKeys, []byte(ownershiptest.FormatKey(index)))
		}
		response, err := owner.SplitRegion(t.Context(), request)
		require.NoError(t, err)
		require.Contains(t, response.RegionError.GetMessage(), "exceeds the store's limits")
		require.NotNil(t, response.RegionError.RaftEntryTooLarge)
		require.Same(t, found, mustLookUp(t, c, owner, "key"))
	})
}

func TestHandOverOfLoadingRegionDelaysNoOther(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, _, other *ownershiptest.Adapter) {
		c.Split("m")
		c.Transfer("healthy", other)
		c.Transfer("waiting", other)
		c.Put("healthy", "value")
		waiting := mustLookUp(t, c, other, "waiting")
		load := other.DB.HoldRead(faultkv.MatchReadKey(mvcc.LockRange(mvcc.Span{Start: []byte("m")}).Begin), faultkv.BeforeStore)
		loaded := runAsync(func() error { return waiting.Range.Load(t.Context()) })
		<-load.Reached()
		drained := runAsync(func() error { return c.Router().DrainStore(t.Context(), other.StoreID()) })
		time.Sleep(5 * time.Second)
		require.NotSame(t, other, c.GetOwner("healthy"))
		require.Same(t, other, c.GetOwner("waiting"))
		load.Release()
		require.NoError(t, errors.Join(<-loaded, <-drained))
		require.NotSame(t, other, c.GetOwner("waiting"))
	})
}

// The rows are only in the log when the split starts, so its own checkpoint packs them into one segment.
func TestSplitCutsTheSegmentOfItsLastCheckpoint(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, _, other *ownershiptest.Adapter) {
		c.Put("a", "left")
		c.Put("z", "right")
		c.Split("m")
		c.Transfer("z", other)
		require.Equal(t, "left right", c.Get("a")+" "+c.Get("z"))
	})
}
