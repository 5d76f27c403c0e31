package command

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// adapterRequestSource marks the commands that an adapter sends for a client's command, so that they do not recurse.
const adapterRequestSource = "internal_kvbridge_adapter"

// relayDelay is how long a route may stay silent before the next one is tried beside it.
// A connection whose packets are dropped fails only at its keepalive timeout.
const relayDelay = 250 * time.Millisecond

var (
	errNoRelay       = errors.New("no node can relay the call")
	errServiceClosed = errors.New("the adapter is shutting down")
)

// peerState is the state of the calls to other adapters.
type peerState struct {
	tasks           backgroundTasks
	decisions       decisionTable
	staleLockChecks staleLockCheckTable
	placement       placementConnection
}

func (p *peerState) close() {
	p.tasks.close()
	p.placement.close()
}

// placementConnection is the shared connection to the last known placement leader.
type placementConnection struct {
	mutex      sync.Mutex
	address    string
	connection *grpc.ClientConn
	isClosed   bool
}

func (p *placementConnection) getConnection(address string, dial func(string) (*grpc.ClientConn, error)) (*grpc.ClientConn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if address == "" || p.isClosed {
		return nil, errNoRelay
	} else if address == p.address {
		return p.connection, nil
	}
	connection, err := dial(address)
	if err != nil {
		return nil, err
	}
	if p.connection != nil {
		_ = p.connection.Close() // A former leader relays nothing.
	}
	p.address, p.connection = address, connection
	return connection, nil
}

func (p *placementConnection) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed = true; p.connection != nil {
		_ = p.connection.Close() // It fails only if the connection is closed already.
	}
}

func buildOwnerContext(owner ownership.Owner) *kvrpcpb.Context {
	return &kvrpcpb.Context{
		RegionId: owner.Region.ID, RegionEpoch: owner.Region.Epoch(), Peer: owner.Region.Leader(),
		// This origin allows start_ts the same drift as the prewrite does.
		RequestOrigin: kvrpcpb.RequestOrigin_RequestOriginTiDB,
		RequestSource: adapterRequestSource,
	}
}

// peerCall sends one request on connection.
type peerCall = func(ctx context.Context, connection *grpc.ClientConn) error

// peerRoute runs call on a shared connection that leads to owner.
type peerRoute func(s *Service, ctx context.Context, owner ownership.Owner, call peerCall) error

// peerRoutes is in the order of use.
var peerRoutes = [...]peerRoute{(*Service).callDirectly, (*Service).callThroughAdapter, (*Service).callThroughPlacement}

func (s *Service) callDirectly(ctx context.Context, owner ownership.Owner, call peerCall) error {
	return s.config.Regions.CallAdapter(ctx, owner.StoreID, call)
}

func (s *Service) callThroughAdapter(ctx context.Context, owner ownership.Owner, call peerCall) error {
	regions := s.config.Regions
	relays := slices.DeleteFunc(slices.Clone(regions.Topology().ListAdapters()), func(adapter *topology.Adapter) bool {
		return !adapter.HoldsFence() || adapter.StoreID == owner.StoreID || adapter.StoreID == regions.StoreID()
	})
	if len(relays) == 0 {
		return errNoRelay
	}
	ctx = metadata.AppendToOutgoingContext(ctx, topology.ForwardedHostKey, owner.Address)
	return regions.CallAdapter(ctx, relays[rand.IntN(len(relays))].StoreID, call)
}

func (s *Service) callThroughPlacement(ctx context.Context, owner ownership.Owner, call peerCall) error {
	if s.config.GetPlacementAddress == nil {
		return errNoRelay
	}
	connection, err := s.peers.placement.getConnection(s.config.GetPlacementAddress(), s.config.Dial)
	if err != nil {
		return err
	}
	return call(metadata.AppendToOutgoingContext(ctx, topology.RelayTargetKey, owner.Address), connection)
}

// callOwner sends request to owner, with callLocally if that is this adapter. Otherwise it returns the first
// response from any of peerRoutes, or the error of the first that failed. So request must be one that can
// run several times and late, as a client's retries do, and placement must relay its method.
func callOwner[Request, Response any](
	ctx context.Context, s *Service, owner ownership.Owner, callLocally func(context.Context, *Request) (*Response, error),
	callRemotely func(tikvpb.TikvClient, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request,
) (*Response, error) {
	if owner.IsLocal {
		return callLocally(ctx, request)
	}
	scheduler.Detach(ctx)
	defer scheduler.BeginWait(ctx, scheduler.WaitPeer).End()
	// A route can outlive the command, so it does not get ctx.
	routeContext, cancel := s.config.Regions.WithAdapterFence(context.Background(), owner.StoreID)
	defer cancel()
	type result struct {
		response *Response
		err      error
	}
	results := make(chan result, len(peerRoutes))
	var firstErr error
	for startedCount, failedCount := 0, 0; failedCount < len(peerRoutes); {
		if startedCount < len(peerRoutes) {
			route := peerRoutes[startedCount]
			startedCount++
			go func() {
				var r result
				r.err = route(s, routeContext, owner, func(ctx context.Context, connection *grpc.ClientConn) (err error) {
					r.response, err = callRemotely(tikvpb.NewTikvClient(connection), ctx, request)
					return err
				})
				results <- r
			}()
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.response, nil
			} else if failedCount++; firstErr == nil {
				firstErr = r.err
			}
		case <-time.After(relayDelay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, firstErr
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
