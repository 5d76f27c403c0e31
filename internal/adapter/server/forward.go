package server

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/replybudget"
)

const (
	// forwardTimeout is client-go's longest timeout for a read.
	forwardTimeout = time.Minute
	// maxForwardAttempts bounds the owners that one read is sent to.
	maxForwardAttempts = 3
)

// canForwardStaleRead reports whether the owner may run the request as an ordinary read.
func (s *service) canForwardStaleRead(ctx context.Context, request any) bool {
	switch request := request.(type) {
	case interface {
		contextRequest
		GetVersion() uint64
	}:
		// TiKV ignores stale_read at version 0.
		return (request.GetVersion() != 0 || request.GetContext().GetReplicaRead()) && s.CanServeStaleRead(ctx, request.GetContext(), request.GetVersion())
	case *coprocessor.Request:
		// Without start_ts, the timestamp is inside the query, which only its owner parses.
		return request.StartTs != 0 && s.CanServeStaleRead(ctx, request.Context, request.StartTs)
	}
	return true // Raw reads and history lookups have no timestamp.
}

// findRemoteOwner returns the owner of the region if request addresses this adapter as a follower.
func (s *service) findRemoteOwner(request *kvrpcpb.Context) (ownership.Owner, bool) {
	regions := s.config.Regions
	owner, isKnown := regions.GetOwnerByRegionID(request.RegionId)
	if !isKnown || owner.IsLocal || request.Peer.GetStoreId() != regions.StoreID() {
		return owner, false
	}
	peer, isPeer := owner.Region.FindPeer(regions.StoreID())
	return owner, isPeer && peer.ID == request.Peer.GetId()
}

// forwardRead passes a replica read or stale read that was sent to a follower to
// the region's owner, since a follower holds no data. While send runs, request is
// an ordinary read for that owner, which is never forwarded again. If send fails
// and the region has another owner by then, it runs again. forwardRead reports
// whether a send succeeded; otherwise the request must be answered locally.
func (s *service) forwardRead(ctx context.Context, request contextRequest, send func(context.Context, tikvpb.TikvClient) error) bool {
	header := request.GetContext()
	if header.StaleRead && !s.canForwardStaleRead(ctx, request) {
		return false
	}
	original := *header
	var failedStoreID uint64
	for range maxForwardAttempts {
		owner, isRemote := s.findRemoteOwner(header)
		if !isRemote || owner.StoreID == failedStoreID {
			break
		}
		forwardedReads.Inc()
		header.Peer, header.ReplicaRead, header.StaleRead = owner.Region.Leader(), false, false
		err := s.callAdapter(ctx, owner.StoreID, func(ctx context.Context, connection *grpc.ClientConn) error {
			ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
			defer cancel()
			return send(ctx, tikvpb.NewTikvClient(connection))
		})
		if *header, failedStoreID = original, owner.StoreID; err == nil {
			return true
		}
	}
	return false
}

func allowsFollower(request *kvrpcpb.Context) bool {
	return request.GetReplicaRead() || request.GetStaleRead()
}

// serveRead answers a read here or at the region's owner. If the owner cannot
// be reached or this adapter has no memory for its reply, the local answer is
// the NotLeader error that redirects the client.
func serveRead[Request contextRequest, Response any](
	ctx context.Context, s *service, request Request,
	local func(context.Context, Request) (*Response, error),
	remote func(tikvpb.TikvClient, context.Context, Request, ...grpc.CallOption) (*Response, error),
) (*Response, error) {
	if allowsFollower(request.GetContext()) {
		var response *Response
		isForwarded := s.forwardRead(ctx, request, func(ctx context.Context, client tikvpb.TikvClient) (err error) {
			response, err = remote(client, ctx, request, peerCallOption)
			return err
		})
		if isForwarded && !replybudget.IsExhausted() {
			return response, nil
		}
	}
	return local(ctx, request)
}

// CoprocessorStream implements tikvpb.TikvServer.
func (s *service) CoprocessorStream(request *coprocessor.Request, stream tikvpb.Tikv_CoprocessorStreamServer) error {
	_, err := serve(stream.Context(), s, "CoprocessorStream", request, func(ctx context.Context, request *coprocessor.Request) (_ any, streamErr error) {
		if allowsFollower(request.Context) && s.forwardRead(ctx, request, func(ctx context.Context, client tikvpb.TikvClient) error {
			var sentCount int
			if sentCount, streamErr = relayCoprocessorStream(ctx, client, request, stream); sentCount > 0 {
				return nil // Another attempt would repeat rows, so streamErr goes to the client.
			}
			return streamErr
		}) {
			return nil, streamErr
		}
		return nil, s.config.Coprocessor.CoprocessorStream(request, stream)
	})
	return err
}

func relayCoprocessorStream(
	ctx context.Context, client tikvpb.TikvClient, request *coprocessor.Request, stream tikvpb.Tikv_CoprocessorStreamServer,
) (sentCount int, err error) {
	responses, err := client.CoprocessorStream(ctx, request, peerCallOption)
	for err == nil {
		var response *coprocessor.Response
		if response, err = responses.Recv(); err == nil {
			sentCount++
			err = stream.Send(response)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return sentCount, err
}

// Coprocessor implements tikvpb.TikvServer.
func (s *service) Coprocessor(ctx context.Context, request *coprocessor.Request) (*coprocessor.Response, error) {
	if allowsFollower(request.GetContext()) && len(request.Tasks) > 0 {
		return s.serveFollowerTasks(ctx, request)
	}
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

// MvccGetByKey implements tikvpb.TikvServer.
func (s *service) MvccGetByKey(ctx context.Context, request *kvrpcpb.MvccGetByKeyRequest) (*kvrpcpb.MvccGetByKeyResponse, error) {
	return serveRead(ctx, s, request, s.Service.MvccGetByKey, tikvpb.TikvClient.MvccGetByKey)
}

// MvccGetByStartTs implements tikvpb.TikvServer.
func (s *service) MvccGetByStartTs(ctx context.Context, request *kvrpcpb.MvccGetByStartTsRequest) (*kvrpcpb.MvccGetByStartTsResponse, error) {
	return serveRead(ctx, s, request, s.Service.MvccGetByStartTs, tikvpb.TikvClient.MvccGetByStartTs)
}
