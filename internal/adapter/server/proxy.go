package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// forwardedHostKey names the adapter that a client cannot reach by itself.
	forwardedHostKey = topology.ForwardedHostKey
	tikvMethodPrefix = "/tikvpb.Tikv/"
)

// rawMessage is a message that is passed on without being decoded.
type rawMessage []byte

func (m *rawMessage) Size() int { return len(*m) }

func (m *rawMessage) MarshalToSizedBuffer(buffer []byte) (int, error) { return copy(buffer, *m), nil }

func (m *rawMessage) Unmarshal(data []byte) error {
	*m = bytes.Clone(data)
	return nil
}

// findProxyTarget returns the adapter that the call's metadata names, or nil if
// the call is for this adapter. Only a registered adapter can be a target.
func (s *service) findProxyTarget(ctx context.Context, method string) (*topology.Adapter, error) {
	hosts := metadata.ValueFromIncomingContext(ctx, forwardedHostKey)
	if len(hosts) == 0 || hosts[0] == "" || !strings.HasPrefix(method, tikvMethodPrefix) {
		return nil, nil
	}
	switch target := s.config.Regions.Topology().FindAdapter(hosts[0]); {
	case target == nil:
		return nil, status.Errorf(codes.FailedPrecondition, "%s %.256q is not the address of an adapter of this cluster", forwardedHostKey, hosts[0])
	case target.StoreID == s.config.Regions.StoreID():
		return nil, nil
	case !target.HoldsFence():
		return nil, status.Errorf(codes.Unavailable, "%s %s: the adapter is down", forwardedHostKey, target.Address)
	default:
		return target, nil
	}
}

// callAdapter runs call on the connection to an adapter, and ends it when that
// adapter is deposed. The call carries none of the incoming metadata.
func (s *service) callAdapter(ctx context.Context, storeID uint64, call func(context.Context, *grpc.ClientConn) error) error {
	defer scheduler.BeginWait(ctx, scheduler.WaitPeer).End()
	address := s.config.Regions.Topology().GetAdapter(storeID).Address
	connection, err := s.peers.getConnection(address)
	if err != nil {
		return status.Errorf(codes.Unavailable, "connect to adapter %s: %v", address, err)
	}
	ctx, cancel := s.config.Regions.WithAdapterFence(ctx, storeID)
	defer cancel()
	if err = call(ctx, connection); err != nil && errors.Is(context.Cause(ctx), ownership.ErrAdapterDeposed) {
		return status.Errorf(codes.Unavailable, "adapter %s lost its fence during the call", address)
	}
	return err
}

func (s *service) proxyUnary(ctx context.Context, target *topology.Adapter, method string, request any) (any, error) {
	proxiedCalls.Inc()
	response := new(rawMessage)
	return response, s.callAdapter(ctx, target.StoreID, func(ctx context.Context, connection *grpc.ClientConn) error {
		return connection.Invoke(ctx, method, request, response, peerCallOption)
	})
}

// proxyStream copies messages both ways, one at a time in each direction. It looks
// for the target only at the first message: client-go reopens a failed stream without
// backoff and never closes a forwarded one, so an idle stream must not fail.
func (s *service) proxyStream(client grpc.ServerStream, method string) error {
	var first rawMessage
	if err := client.RecvMsg(&first); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	target, err := s.findProxyTarget(client.Context(), method)
	if err != nil {
		return err
	} else if target == nil {
		return status.Errorf(codes.Unavailable, "%s has become the address of this adapter", forwardedHostKey)
	}
	proxiedCalls.Inc()
	return s.callAdapter(client.Context(), target.StoreID, func(ctx context.Context, connection *grpc.ClientConn) error {
		server, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, peerCallOption)
		if err != nil {
			return err
		}
		go func() {
			// Any error here also fails the copy of the responses.
			if server.SendMsg(&first) == nil {
				first = nil
				_ = copyMessages(server.SendMsg, client.RecvMsg)
			}
			_ = server.CloseSend()
		}()
		return copyMessages(client.SendMsg, server.RecvMsg)
	})
}

func copyMessages(send, receive func(any) error) error {
	for {
		var message rawMessage
		if err := receive(&message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := send(&message); err != nil {
			return err
		}
	}
}
