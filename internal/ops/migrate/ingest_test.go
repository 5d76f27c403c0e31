package migrate

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/importclient"
)

// ingestOldRow adds a row with a timestamp that no feed reaches back to.
func (s *testSide) ingestOldRow(key []byte) {
	require.Eventually(s.t, func() bool {
		owner, _ := s.Adapter(s.FindOwner(key)).Regions().GetOwnerByKey(key)
		connection, err := transport.Security{}.DialGRPC(owner.Address)
		require.NoError(s.t, err)
		defer connection.Close()
		region := owner.Region
		metas, err := importclient.OpenWriter(s.t.Context(), []*grpc.ClientConn{connection}, importclient.NewMeta(region.Meta()), false).
			SendPairs(1, &import_sstpb.Pair{Key: key, Value: []byte("ingested")}).Close()
		if err != nil {
			return false
		}
		response, err := import_sstpb.NewImportSSTClient(connection).MultiIngest(s.t.Context(), &import_sstpb.MultiIngestRequest{
			Context: &kvrpcpb.Context{RegionId: region.ID, RegionEpoch: region.Epoch(), Peer: region.Leader()}, Ssts: metas})
		return err == nil && response.Error == nil
	}, testTimeout, pollInterval)
}

func TestIngestCancelsAComparison(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	requireComparison(t, m, CompareOptions{})
	source.ingestOldRow([]byte(formatKey(100) + "x"))
	requireCutOverError(t, m, true, ErrNotCompared)
	requireCopy(t, m, true)
	require.Equal(t, source.readAll(), target.readAll())
}
