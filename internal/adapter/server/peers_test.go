package server

import (
	"bytes"
	"context"
	"testing"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/parvane/kvbridge/internal/base/transport"
)

// patternServer answers with the low byte of the request's start_ts, repeated.
type patternServer struct{ tikvpb.UnimplementedTikvServer }

func buildPattern(startTS uint64) []byte { return bytes.Repeat([]byte{byte(startTS)}, 3000) }

func (*patternServer) Coprocessor(_ context.Context, request *coprocessor.Request) (*coprocessor.Response, error) {
	return &coprocessor.Response{Data: buildPattern(request.StartTs)}, nil
}

func TestForwardedResponseIsNotOverwrittenByLaterOnes(t *testing.T) {
	listener, err := transport.Security{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	owner := grpc.NewServer()
	tikvpb.RegisterTikvServer(owner, &patternServer{})
	go func() { _ = owner.Serve(listener) }()
	defer owner.Stop()
	connection, err := transport.Security{}.DialGRPC(listener.Addr().String())
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	responses := make([]*coprocessor.Response, 100)
	for index := range responses {
		responses[index], err = tikvpb.NewTikvClient(connection).Coprocessor(t.Context(), &coprocessor.Request{StartTs: uint64(index)}, peerCallOption)
		require.NoError(t, err)
	}
	for index, response := range responses {
		require.True(t, bytes.Equal(buildPattern(uint64(index)), response.Data), "response %d has changed", index)
	}
}

// Commands outlive Server.Close, and can still call other adapters.
func TestClosedPeerConnectionsOpenNoConnection(t *testing.T) {
	var dialedAddresses []string
	peers := peerConnections{dial: func(address string) (*grpc.ClientConn, error) {
		dialedAddresses = append(dialedAddresses, address)
		return transport.Security{}.DialGRPC(address)
	}}
	connection, err := peers.getConnection("127.0.0.1:1")
	require.NoError(t, err)
	peers.close()
	require.Equal(t, connectivity.Shutdown, connection.GetState())
	_, err = peers.getConnection("127.0.0.1:2")
	require.Equal(t, []string{"127.0.0.1:1"}, dialedAddresses)
	require.ErrorIs(t, err, errShuttingDown)
}
