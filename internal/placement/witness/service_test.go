package witness_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/placement/witness/witnesstest"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestRequestForAnotherClusterOrBootIsRefused(t *testing.T) {
	store := memkv.New()
	group := witnesstest.NewGroup(store, 7, 64<<10)
	require.NoError(t, group.Members[0].Start(t.Context()))
	defer group.Members[0].Kill()
	registry, err := witnessproto.LoadRegistry(t.Context(), store)
	require.NoError(t, err)
	connection, err := group.Dial(registry.Members[0].Address)
	require.NoError(t, err)
	defer connection.Close()
	callMethod := func(method witnessproto.Method, clusterID, bootID uint64) error {
		stream, err := witnessproto.OpenStream(t.Context(), connection, method)
		require.NoError(t, err)
		require.NoError(t, stream.Send(witnessproto.Message{ClusterID: clusterID, BootID: bootID}))
		_, err = stream.Receive()
		return err
	}
	for _, method := range []witnessproto.Method{witnessproto.AppendMethod, witnessproto.SealMethod} {
		require.ErrorContains(t, callMethod(method, 8, 1), "this witness is boot 1 in cluster 7")
		require.ErrorContains(t, callMethod(method, 7, 2), "this witness is boot 1 in cluster 7")
	}
	require.NoError(t, callMethod(witnessproto.SealMethod, 7, 1))
}
