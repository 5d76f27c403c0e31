package server

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/replybudget"
)

// forwardTimeout is client-go's longest timeout for a read.
const forwardTimeout = time.Minute

// peerConnections holds one connection for each adapter that was forwarded to.
type peerConnections struct {
	dial        func(address string) (*grpc.ClientConn, error)
	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn
}

func (p *peerConnections) getClient(address string) (tikvpb.TikvClient, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	connection := p.connections[address]
	if connection == nil {
		var err error
		if connection, err = p.dial(address); err != nil {
			return nil, err
		}
		if p.connections == nil {
			p.connections = map[string]*grpc.ClientConn{}
		}
		p.connections[address] = connection
	}
	return tikvpb.NewTikvClient(connection), nil
}

func (p *peerConnections) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		_ = connection.Close() // It fails only if the connection is closed already.
	}
}

// routeToOwner rewrites a replica read or stale read that was sent to a follower
// into an ordinary read for the region's owner, and returns the owner's client.
// For any other request it returns nil. A follower holds no data, and the
// rewritten request is never forwarded again.
func (s *service) routeToOwner(request *kvrpcpb.Context) tikvpb.TikvClient {
	if !request.GetReplicaRead() && !request.GetStaleRead() {
		return nil
	}
	regions := s.config.Regions
	owner, isKnown := regions.GetOwnerByRegionID(request.RegionId)
	isRequestedPeer := func(peer *metapb.Peer) bool {
		return peer.StoreId == regions.StoreID() && peer.StoreId == request.Peer.GetStoreId() && peer.Id == request.Peer.GetId()
	}
	if !isKnown || owner.IsLocal || !slices.ContainsFunc(owner.Region.Meta().Peers, isRequestedPeer) {
		return nil
	}
	client, err := s.peers.getClient(owner.Address)
	if err != nil {
		return nil
	}
	forwardedReads.Inc()
	request.Peer, request.ReplicaRead, request.StaleRead = owner.Region.Leader(), false, false
	return client
}

// serveRead answers a read here or at the region's owner. If the owner cannot
// be reached or this adapter has no memory for its reply, the local answer is
// the NotLeader error that redirects the client.
func serveRead[Request contextRequest, Response any](
	ctx context.Context, s *service, request Request,
	local func(context.Context, Request) (*Response, error),
	remote func(tikvpb.TikvClient, context.Context, Request, ...grpc.CallOption) (*Response, error),
) (*Response, error) {
	peer := request.GetContext().GetPeer()
	if client := s.routeToOwner(request.GetContext()); client != nil {
		forwardContext, cancel := context.WithTimeout(ctx, forwardTimeout)
		defer cancel()
		if response, err := remote(client, forwardContext, request); err == nil && !replybudget.IsExhausted() {
			return response, nil
		}
		request.GetContext().Peer = peer
	}
	return local(ctx, request)
}

// CoprocessorStream implements tikvpb.TikvServer.
func (s *service) CoprocessorStream(request *coprocessor.Request, stream tikvpb.Tikv_CoprocessorStreamServer) error {
	_, err := serve(stream.Context(), s, "CoprocessorStream", request, func(ctx context.Context, request *coprocessor.Request) (any, error) {
		client := s.routeToOwner(request.Context)
		if client == nil {
			return nil, s.config.Coprocessor.CoprocessorStream(request, stream)
		}
		responses, err := client.CoprocessorStream(ctx, request)
		for err == nil {
			var response *coprocessor.Response
			if response, err = responses.Recv(); err == nil {
				err = stream.Send(response)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil, nil
		}
		return nil, err
	})
	return err
}

// Coprocessor implements tikvpb.TikvServer.
func (s *service) Coprocessor(ctx context.Context, request *coprocessor.Request) (*coprocessor.Response, error) {
	return serveRead(ctx, s, request, s.config.Coprocessor.Coprocessor, tikvpb.TikvClient.Coprocessor)
}

// KvGet implements tikvpb.TikvServer.
func (s *service) KvGet(ctx context.Context, request *kvrpcpb.GetRequest) (*kvrpcpb.GetResponse, error) {
	return serveRead(ctx, s, request, s.Service.KvGet, tikvpb.TikvClient.KvGet)
}

// KvBatchGet implements tikvpb.TikvServer.
func (s *service) KvBatchGet(ctx context.Context, request *kvrpcpb.BatchGetRequest) (*kvrpcpb.BatchGetResponse, error) {
	return serveRead(ctx, s, request, s.Service.KvBatchGet, tikvpb.TikvClient.KvBatchGet)
}

// KvScan implements tikvpb.TikvServer.
func (s *service) KvScan(ctx context.Context, request *kvrpcpb.ScanRequest) (*kvrpcpb.ScanResponse, error) {
	return serveRead(ctx, s, request, s.Service.KvScan, tikvpb.TikvClient.KvScan)
}

// KvBufferBatchGet implements tikvpb.TikvServer.
func (s *service) KvBufferBatchGet(ctx context.Context, request *kvrpcpb.BufferBatchGetRequest) (*kvrpcpb.BufferBatchGetResponse, error) {
	return serveRead(ctx, s, request, s.Service.KvBufferBatchGet, tikvpb.TikvClient.KvBufferBatchGet)
}

// RawGet implements tikvpb.TikvServer.
func (s *service) RawGet(ctx context.Context, request *kvrpcpb.RawGetRequest) (*kvrpcpb.RawGetResponse, error) {
	return serveRead(ctx, s, request, s.Service.RawGet, tikvpb.TikvClient.RawGet)
}

// RawBatchGet implements tikvpb.TikvServer.
func (s *service) RawBatchGet(ctx context.Context, request *kvrpcpb.RawBatchGetRequest) (*kvrpcpb.RawBatchGetResponse, error) {
	return serveRead(ctx, s, request, s.Service.RawBatchGet, tikvpb.TikvClient.RawBatchGet)
}

// RawScan implements tikvpb.TikvServer.
func (s *service) RawScan(ctx context.Context, request *kvrpcpb.RawScanRequest) (*kvrpcpb.RawScanResponse, error) {
	return serveRead(ctx, s, request, s.Service.RawScan, tikvpb.TikvClient.RawScan)
}

// RawChecksum implements tikvpb.TikvServer.
func (s *service) RawChecksum(ctx context.Context, request *kvrpcpb.RawChecksumRequest) (*kvrpcpb.RawChecksumResponse, error) {
	return serveRead(ctx, s, request, s.Service.RawChecksum, tikvpb.TikvClient.RawChecksum)
}

// RawBatchScan implements tikvpb.TikvServer.
func (s *service) RawBatchScan(ctx context.Context, request *kvrpcpb.RawBatchScanRequest) (*kvrpcpb.RawBatchScanResponse, error) {
	return serveRead(ctx, s, request, s.Service.RawBatchScan, tikvpb.TikvClient.RawBatchScan)
}
