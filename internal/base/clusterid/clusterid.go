// Package clusterid keeps the gRPC calls between nodes inside one cluster, also
// when another cluster's node has taken over a recorded address.
package clusterid

import (
	"context"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const metadataKey = "kvbridge-cluster-id"

// callMetadata implements credentials.PerRPCCredentials.
type callMetadata map[string]string

func (m callMetadata) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return m, nil
}

func (callMetadata) RequireTransportSecurity() bool { return false }

// NewDialOption adds clusterID to every call of a connection.
func NewDialOption(clusterID uint64) grpc.DialOption {
	return grpc.WithPerRPCCredentials(callMetadata{metadataKey: strconv.FormatUint(clusterID, 10)})
}

// CheckMetadata returns a status error if a call carries another ID than clusterID.
// Clients and nodes of releases of format 1 send none.
func CheckMetadata(call metadata.MD, clusterID uint64) error {
	return checkValues(call[metadataKey], strconv.FormatUint(clusterID, 10))
}

func checkValues(values []string, expected string) error {
	for _, actual := range values {
		if actual != expected {
			// To the caller its own node is down. PD's text, "mismatch cluster id", would end a client that receives it.
			return status.Errorf(codes.Unavailable, "node belongs to cluster %s, and the caller to cluster %.20q", expected, actual)
		}
	}
	return nil
}

// NewServerOptions applies CheckMetadata to every call.
func NewServerOptions(clusterID uint64) []grpc.ServerOption {
	expected := strconv.FormatUint(clusterID, 10)
	checkCall := func(ctx context.Context) error {
		return checkValues(metadata.ValueFromIncomingContext(ctx, metadataKey), expected)
	}
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if err := checkCall(ctx); err != nil {
				return nil, err
			}
			return handler(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if err := checkCall(stream.Context()); err != nil {
				return err
			}
			return handler(server, stream)
		}),
	}
}
