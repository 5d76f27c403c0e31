package server

import (
	"context"
	"net"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
)

// client is what one connection holds of the adapter's shared budgets.
type client struct {
	commands admission.Client
	replies  *replybudget.Account
	address  net.Addr
}

// getClient returns the client of an RPC's context.
func getClient(ctx context.Context) *client { return getConnectionClient(transport.GetConnection(ctx)) }

func getConnectionClient(connection *transport.Connection) *client {
	return connection.GetState(func() any {
		return &client{replies: replybudget.NewAccount(connection), address: connection.GetRemoteAddress()}
	}).(*client)
}

func waitUntilBelowLimit(ctx context.Context, isOverLimit func() bool) error {
	const pollInterval = 100 * time.Millisecond
	for isOverLimit() {
		if clock.Sleep(ctx, pollInterval) != nil {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
	return nil
}

// admitUnaryRequest applies the limit on short unread replies. It never refuses a commit, a rollback or a heartbeat.
func (c *client) admitUnaryRequest(ctx context.Context, request any) error {
	switch request.(type) {
	case *kvrpcpb.CommitRequest, *kvrpcpb.TxnHeartBeatRequest, *kvrpcpb.BatchRollbackRequest, *kvrpcpb.PessimisticRollbackRequest:
		return waitUntilBelowLimit(ctx, c.replies.IsOverShortHardLimit)
	}
	if c.replies.IsOverShortShare() {
		return status.Error(codes.ResourceExhausted, "the connection's unread replies hold its share of the reply budget")
	}
	return nil
}

// chargedMessage makes codec charge the encoding of message to account.
type chargedMessage struct {
	message any
	account *replybudget.Account
}

// chargedStream charges the commands and the responses of a stream to its client.
type chargedStream struct {
	grpc.ServerStream
	ctx     context.Context
	replies *replybudget.Account
}

func newChargedStream(stream grpc.ServerStream) *chargedStream {
	client := getClient(stream.Context())
	return &chargedStream{stream, admission.WithClient(stream.Context(), &client.commands), client.replies}
}

// Context implements grpc.ServerStream.
func (s *chargedStream) Context() context.Context { return s.ctx }

// RecvMsg implements grpc.ServerStream. It first waits while the connection holds its share of short unread replies.
func (s *chargedStream) RecvMsg(message any) error {
	_ = waitUntilBelowLimit(s.ctx, s.replies.IsOverShortShare) // RecvMsg reports the end of s.ctx.
	return s.ServerStream.RecvMsg(message)
}

// SendMsg implements grpc.ServerStream.
func (s *chargedStream) SendMsg(message any) error {
	return s.ServerStream.SendMsg(chargedMessage{message, s.replies})
}
