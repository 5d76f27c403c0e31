package ownership_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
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
		require.Same(t, found, mustLookUp(t, c, owner, "key"))
	})
}
