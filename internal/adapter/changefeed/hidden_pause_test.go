package changefeed

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// recordingStream keeps the last message that was sent.
type recordingStream struct {
	grpc.ServerStream
	lastMessage *cdcpb.ChangeDataEvent
}

func (s *recordingStream) SendMsg(message any) error {
	s.lastMessage = message.(*cdcpb.ChangeDataEvent)
	return nil
}

func TestDeposedAdapterResolvesNoTimestampAfterHiddenPause(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1}, func(t *testing.T, c *ownershiptest.Cluster) {
		adapter, connection := c.ListAdapters()[0], &recordingStream{}
		registry := &Registry{DB: adapter.DB, GetTimestamp: func(context.Context) (uint64, error) { return c.NextTimestamp(), nil }}
		s := &stream{config: Config{Registry: registry, Regions: adapter.Manager}, connection: connection}
		region := adapter.ListOwnedRegions(nil, nil)[0]
		require.NoError(t, s.subscribe(t.Context(), &cdcpb.ChangeDataRequest{RegionId: region.ID, RegionEpoch: region.Epoch()}))
		synctest.Wait()
		heartbeats, err := topology.ReadHeartbeats(t.Context(), c.Store)
		require.NoError(t, err)
		_, err = topology.NewCatalog(c.Store, nil).Update(t.Context(), func(change *topology.Change) error {
			change.Revoke(adapter.StoreID(), heartbeats[adapter.StoreID()])
			return nil
		})
		require.NoError(t, err)

		// One round runs, before the next heartbeat finds the revocation.
		ctx, cancel := context.WithTimeout(t.Context(), minResolveInterval+1)
		defer cancel()
		require.ErrorIs(t, s.resolvePeriodically(ctx), context.DeadlineExceeded)
		require.Nil(t, connection.lastMessage.ResolvedTs)
		require.NotNil(t, connection.lastMessage.Events[0].GetError().GetNotLeader())
	})
}
