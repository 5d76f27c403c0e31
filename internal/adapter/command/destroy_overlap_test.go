package command

import (
	"context"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
)

func TestUnsafeDestroyRangeOverlapsItsRecordsWithOtherWork(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1}, func(t *testing.T, c *ownershiptest.Cluster) {
		service := startClusterService(t, c)
		c.Put("b", "value")
		region, regionError := c.GetOwner("b").OpenRegion(t.Context(), c.GetRoute("b").Region.Id)
		require.Nil(t, regionError)
		require.NotZero(t, region.Range.GetLoggedBytes())
		peerResponses := make(chan *kvrpcpb.DeleteRangeResponse, 1)
		// Each record has one element, taken just before it is written.
		var loggedBytes []int64
		var answerCounts []int
		service.config.Changes.GetTimestamp = func(context.Context) (uint64, error) {
			if len(loggedBytes) == 0 {
				go func() {
					response, _ := service.KvDeleteRange(t.Context(), &kvrpcpb.DeleteRangeRequest{
						Context: ownershiptest.NewContext(c.GetRoute("b"), c.GetOwner("b")), StartKey: []byte("a"), EndKey: []byte("z")})
					peerResponses <- response
				}()
			}
			time.Sleep(100 * time.Millisecond)
			loggedBytes, answerCounts = append(loggedBytes, region.Range.GetLoggedBytes()), append(answerCounts, len(peerResponses))
			return c.NextTimestamp(), nil
		}
		response, err := service.UnsafeDestroyRange(t.Context(), &kvrpcpb.UnsafeDestroyRangeRequest{StartKey: []byte("a"), EndKey: []byte("z")})
		require.NoError(t, err)
		require.Empty(t, response.Error)
		require.Equal(t, []int64{0, 0}, loggedBytes, "the checkpoint must not wait for the first record")
		require.Equal(t, []int{0, 1}, answerCounts, "another adapter's call waits for the deletion, but not for the second record")
		require.Equal(t, &kvrpcpb.DeleteRangeResponse{}, <-peerResponses)
		require.Empty(t, c.Get("b"))
	})
}
