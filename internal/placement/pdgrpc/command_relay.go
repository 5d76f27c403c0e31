package pdgrpc

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
)

// commandRelay passes on the commands with which one adapter resolves a transaction at another that it cannot reach.
type commandRelay struct {
	tikvpb.UnimplementedTikvServer
	waits *lockWaitService
}

func relayCommand[Request, Response any](
	ctx context.Context, relay *commandRelay, request *Request,
	send func(tikvpb.TikvClient, context.Context, *Request, ...grpc.CallOption) (*Response, error),
) (*Response, error) {
	connection, err := relay.waits.getRelayConnection(ctx)
	if err != nil {
		return nil, err
	}
	return send(tikvpb.NewTikvClient(connection), ctx, request)
}

func (r *commandRelay) KvCheckTxnStatus(ctx context.Context, request *kvrpcpb.CheckTxnStatusRequest) (*kvrpcpb.CheckTxnStatusResponse, error) {
	return relayCommand(ctx, r, request, tikvpb.TikvClient.KvCheckTxnStatus)
}

func (r *commandRelay) KvCheckSecondaryLocks(
	ctx context.Context, request *kvrpcpb.CheckSecondaryLocksRequest,
) (*kvrpcpb.CheckSecondaryLocksResponse, error) {
	return relayCommand(ctx, r, request, tikvpb.TikvClient.KvCheckSecondaryLocks)
}

func (r *commandRelay) KvCommit(ctx context.Context, request *kvrpcpb.CommitRequest) (*kvrpcpb.CommitResponse, error) {
	return relayCommand(ctx, r, request, tikvpb.TikvClient.KvCommit)
}
