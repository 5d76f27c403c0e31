package server_test

import (
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
)

func TestRPCsInFlightCauseNoRefusalOfCommitOrHeartbeat(t *testing.T) {
	f := startFixture(t)
	get := f.putRow(t, 1)
	var client tikvpb.TikvClient
	// The last connection reaches its share of MaxServerStreams.
	for range transport.MaxServerStreams / transport.MaxConcurrentStreams {
		connection, err := transport.Security{}.DialGRPC(strings.TrimPrefix(f.connection.Target(), "passthrough:///"))
		require.NoError(t, err)
		defer func() { require.NoError(t, connection.Close()) }()
		for range transport.MaxConcurrentStreams - 10 {
			_, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, "/tikvpb.Tikv/KvGet")
			require.NoError(t, err)
		}
		// The server has admitted the connection's earlier RPCs when it answers this one.
		client = tikvpb.NewTikvClient(connection)
		_, _ = client.KvGet(t.Context(), get)
	}
	_, err := client.KvGet(t.Context(), get)
	require.ErrorContains(t, err, "RPCs in flight")
	_, err = client.KvCommit(t.Context(), &kvrpcpb.CommitRequest{Context: get.Context, Keys: [][]byte{get.Key}, StartVersion: 1, CommitVersion: 2})
	require.NoError(t, err)
	_, err = client.KvTxnHeartBeat(t.Context(), &kvrpcpb.TxnHeartBeatRequest{Context: get.Context, PrimaryLock: get.Key, StartVersion: 1})
	require.NoError(t, err)
	_, err = client.KvBatchRollback(t.Context(), &kvrpcpb.BatchRollbackRequest{Context: get.Context, Keys: [][]byte{get.Key}, StartVersion: 1})
	require.NoError(t, err)
	_, err = client.KVPessimisticRollback(t.Context(), &kvrpcpb.PessimisticRollbackRequest{Context: get.Context, Keys: [][]byte{get.Key}, StartVersion: 1})
	require.NoError(t, err)
}
