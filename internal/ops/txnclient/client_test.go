package txnclient

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
)

// recoveringLeader is a placement leader that refuses its first timestamp request.
type recoveringLeader struct {
	pdpb.UnimplementedPDServer
	member       *pdpb.Member
	requestCount atomic.Int64
}

func (l *recoveringLeader) GetMembers(context.Context, *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	return &pdpb.GetMembersResponse{Header: &pdpb.ResponseHeader{ClusterId: 1}, Members: []*pdpb.Member{l.member}, Leader: l.member}, nil
}

func (l *recoveringLeader) Tso(stream pdpb.PD_TsoServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		sequence := l.requestCount.Add(1)
		if sequence == 1 {
			return errors.New("requested pd is not leader of cluster")
		}
		timestamp := &pdpb.Timestamp{Physical: time.Now().UnixMilli() + sequence, Logical: int64(request.Count)}
		if err := stream.Send(&pdpb.TsoResponse{Header: &pdpb.ResponseHeader{ClusterId: 1}, Count: request.Count, Timestamp: timestamp}); err != nil {
			return err
		}
	}
}

func TestConnectRepeatsARefusedTimestampRequest(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, server := listener.Addr().String(), grpc.NewServer()
	pdpb.RegisterPDServer(server, &recoveringLeader{member: &pdpb.Member{MemberId: 1, ClientUrls: []string{"http://" + address}}})
	go server.Serve(listener) //nolint:errcheck // It returns at Stop.
	defer server.Stop()
	store, err := Connect(t.Context(), "pd", []string{address})
	require.NoError(t, err)
	require.NoError(t, store.Close())
}
