package clusterid_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/clusterid"
	"github.com/parvane/kvbridge/internal/base/transport"
)

func TestServerRefusesCallsOfAnotherCluster(t *testing.T) {
	listener, err := transport.Security{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(clusterid.NewServerOptions(7)...)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	requireCode := func(expected codes.Code, options ...grpc.DialOption) {
		t.Helper()
		connection, err := transport.Security{}.DialGRPC(listener.Addr().String(), options...)
		require.NoError(t, err)
		defer connection.Close()
		client := grpc_health_v1.NewHealthClient(connection)
		_, err = client.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		require.Equal(t, expected, status.Code(err), err)
		stream, err := client.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.Equal(t, expected, status.Code(err), err)
	}
	requireCode(codes.OK)
	requireCode(codes.OK, clusterid.NewDialOption(7))
	requireCode(codes.Unavailable, clusterid.NewDialOption(8))
}
