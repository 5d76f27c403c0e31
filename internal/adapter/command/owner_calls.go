package command

import (
	"context"
	"errors"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
)

// adapterRequestSource marks the commands that an adapter sends for a client's command, so that they do not recurse.
const adapterRequestSource = "internal_kvbridge_adapter"

// peerState is the state of the calls to other adapters.
type peerState struct {
	tasks backgroundTasks
}

func (p *peerState) close() {
	p.tasks.close()
}

func buildOwnerContext(owner ownership.Owner) *kvrpcpb.Context {
	return &kvrpcpb.Context{
		RegionId: owner.Region.ID, RegionEpoch: owner.Region.Epoch(), Peer: owner.Region.Leader(),
		// This origin allows start_ts the same drift as the prewrite does.
		RequestOrigin: kvrpcpb.RequestOrigin_RequestOriginTiDB,
		RequestSource: adapterRequestSource,
	}
}

// callOwner sends request to owner, with callLocally if that is this adapter.
func callOwner[Request, Response any](
	ctx context.Context, s *Service, owner ownership.Owner, callLocally func(context.Context, *Request) (*Response, error),
	callRemotely func(tikvpb.TikvClient, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request,
) (*Response, error) {
	if owner.IsLocal {
		return callLocally(ctx, request)
	}
	connection, err := s.config.Dial(owner.Address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return callRemotely(tikvpb.NewTikvClient(connection), ctx, request)
}

// getResponseError returns the region error or key error of response, without its wire form.
func getResponseError(response interface {
	GetRegionError() *errorpb.Error
	GetError() *kvrpcpb.KeyError
}) error {
	if regionError := response.GetRegionError(); regionError != nil {
		return errors.New(regionError.Message)
	}
	if response.GetError() != nil {
		// Its text can hold row keys, which must stay out of logs.
		return errors.New("key error")
	}
	return nil
}
