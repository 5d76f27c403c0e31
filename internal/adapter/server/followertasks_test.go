package server_test

import (
	"testing"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
)

func TestFollowerServesStoreBatchedTasks(t *testing.T) {
	f := startPeerFixture(t)
	f.prewriteRow(true)
	client, peer := f.dialPeer(f.follower)
	peer.ReplicaRead = true
	ranges := []*wire.KeyRange{{Start: []byte("a"), End: []byte("z")}}
	response, err := client.Coprocessor(t.Context(), &wire.Request{
		Context: peer, Tp: coprocessor.RequestTypeChecksum, StartTs: f.getTimestamp(), Ranges: ranges,
		Tasks: []*wire.StoreBatchTask{
			{TaskId: 7, RegionId: peer.RegionId, RegionEpoch: peer.RegionEpoch, Peer: peer.Peer, Ranges: ranges},
			{TaskId: 8, RegionId: peer.RegionId + 1000, RegionEpoch: peer.RegionEpoch, Peer: peer.Peer, Ranges: ranges},
		},
	})
	require.NoError(t, err)
	var checksum tipb.ChecksumResponse
	require.NoError(t, checksum.Unmarshal(response.Data))
	require.EqualValues(t, 1, checksum.TotalKvs)
	require.Nil(t, response.BatchResponses[0].RegionError)
	require.Equal(t, response.Data, response.BatchResponses[0].Data)
	require.EqualValues(t, 8, response.BatchResponses[1].TaskId)
	require.NotNil(t, response.BatchResponses[1].RegionError.GetRegionNotFound())
}
