package pdgrpc

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/safepoint"
)

var (
	tsoRequestCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_placement_tso_requests_total",
		Help: "Requests answered on TSO streams.",
	})
	timestampCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_placement_timestamps_total",
		Help: "Timestamps returned on TSO streams.",
	})
)

func countTimestamps(count uint32) {
	tsoRequestCounter.Inc()
	timestampCounter.Add(float64(count))
}

// Tso serves the streams that TimestampLoop does not.
func (s *pdService) Tso(stream pdpb.PD_TsoServer) error {
	ctx := stream.Context()
	var request pdpb.TsoRequest
	for {
		if err := stream.RecvMsg(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		timestamp, err := s.serveTsoRequest(ctx, &request)
		if err != nil {
			return convertTsoError(err)
		}
		countTimestamps(request.Count)
		response := &pdpb.TsoResponse{Header: s.header, Count: request.Count, Timestamp: convertTimestamp(timestamp)}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

const tsoErrorPrefix = "[PD:tso:ErrGenerateTimestamp]generate timestamp failed, "

// checkTsoRequest makes PD's checks of a stream, whose order and errors differ from a unary call's.
func (s *pdService) checkTsoRequest(request *pdpb.TsoRequest) (*coordinator.Leadership, error) {
	if err := s.checkClusterID(request.Header); err != nil {
		return nil, err
	}
	if location := request.DcLocation; location != "" && location != "global" {
		return nil, fmt.Errorf("[PD:tso:ErrGetAllocator]get allocator failed, %.256s allocator not found, generate timestamp failed", location)
	}
	leadership, err := s.node.GetLeadership()
	switch {
	case err != nil:
	case request.Count == 0:
		err = errors.New(tsoErrorPrefix + "tso count should be positive")
	case request.Count > election.MaxCount:
		err = errors.New(tsoErrorPrefix + "generate global tso maximum number of retries exceeded")
	}
	return leadership, err
}

func (s *pdService) serveTsoRequest(ctx context.Context, request *pdpb.TsoRequest) (election.Timestamp, error) {
	leadership, err := s.checkTsoRequest(request)
	if err != nil {
		return election.Timestamp{}, err
	}
	return leadership.Allocate(ctx, request.Count)
}

func convertTsoError(err error) error {
	if errors.Is(err, election.ErrNotLeader) {
		return errors.New(tsoErrorPrefix + "requested pd is not leader of cluster")
	}
	return convertError(err)
}

func (s *pdService) allocateTimestamp(ctx context.Context, header *pdpb.RequestHeader) (election.Timestamp, error) {
	leadership, err := s.getLeadership(header)
	if err != nil {
		return election.Timestamp{}, err
	}
	timestamp, err := leadership.Allocate(ctx, 1)
	return timestamp, convertError(err)
}

func convertTimestamp(timestamp election.Timestamp) *pdpb.Timestamp {
	return &pdpb.Timestamp{Physical: timestamp.Physical, Logical: timestamp.Logical}
}

// GetMinTS returns a fresh timestamp, since there is only one allocator.
func (s *pdService) GetMinTS(ctx context.Context, request *pdpb.GetMinTSRequest) (*pdpb.GetMinTSResponse, error) {
	timestamp, err := s.allocateTimestamp(ctx, request.Header)
	if err != nil {
		return nil, err
	}
	return &pdpb.GetMinTSResponse{Header: s.header, Timestamp: convertTimestamp(timestamp)}, nil
}

// GetGCSafePoint returns the GC safe point.
func (s *pdService) GetGCSafePoint(ctx context.Context, request *pdpb.GetGCSafePointRequest) (*pdpb.GetGCSafePointResponse, error) {
	if _, err := s.getLeadership(request.Header); err != nil {
		return nil, err
	}
	safePoint, err := safepoint.GetGC(ctx, s.node.DB)
	return &pdpb.GetGCSafePointResponse{Header: s.header, SafePoint: safePoint}, convertError(err)
}

// UpdateGCSafePoint raises the GC safe point and returns the value in force.
func (s *pdService) UpdateGCSafePoint(ctx context.Context, request *pdpb.UpdateGCSafePointRequest) (*pdpb.UpdateGCSafePointResponse, error) {
	if _, err := s.getLeadership(request.Header); err != nil {
		return nil, err
	}
	safePoint, err := safepoint.UpdateGC(ctx, s.node.DB, request.SafePoint)
	return &pdpb.UpdateGCSafePointResponse{Header: s.header, NewSafePoint: safePoint}, convertError(err)
}

// UpdateServiceGCSafePoint sets or removes one service's safe point and returns the minimum.
func (s *pdService) UpdateServiceGCSafePoint(
	ctx context.Context, request *pdpb.UpdateServiceGCSafePointRequest,
) (*pdpb.UpdateServiceGCSafePointResponse, error) {
	now, err := s.allocateTimestamp(ctx, request.Header)
	if err != nil {
		return nil, err
	}
	nowSeconds := now.Physical / 1000
	minimum, err := safepoint.UpdateService(ctx, s.node.DB, string(request.ServiceId), request.SafePoint, request.TTL, nowSeconds)
	return &pdpb.UpdateServiceGCSafePointResponse{
		Header: s.header, ServiceId: []byte(minimum.ID), TTL: minimum.ExpiredAt - nowSeconds, MinSafePoint: minimum.SafePoint,
	}, convertError(err)
}

// GetExternalTimestamp returns the external timestamp.
func (s *pdService) GetExternalTimestamp(ctx context.Context, request *pdpb.GetExternalTimestampRequest) (*pdpb.GetExternalTimestampResponse, error) {
	if _, err := s.getLeadership(request.Header); err != nil {
		return nil, err
	}
	timestamp, err := safepoint.GetExternalTimestamp(ctx, s.node.DB)
	return &pdpb.GetExternalTimestampResponse{Header: s.header, Timestamp: timestamp}, convertError(err)
}

// SetExternalTimestamp accepts a value above the current one and not in the future.
func (s *pdService) SetExternalTimestamp(ctx context.Context, request *pdpb.SetExternalTimestampRequest) (*pdpb.SetExternalTimestampResponse, error) {
	now, err := s.allocateTimestamp(ctx, request.Header)
	if err != nil {
		return nil, err
	}
	if request.Timestamp > now.ToUint64() {
		header := s.newErrorHeader(pdpb.ErrorType_INVALID_VALUE, "the external timestamp should not be larger than global ts")
		return &pdpb.SetExternalTimestampResponse{Header: header}, nil
	}
	err = safepoint.SetExternalTimestamp(ctx, s.node.DB, request.Timestamp)
	if errors.Is(err, safepoint.ErrExternalNotIncreasing) {
		return &pdpb.SetExternalTimestampResponse{Header: s.newErrorHeader(pdpb.ErrorType_INVALID_VALUE, err.Error())}, nil
	}
	return &pdpb.SetExternalTimestampResponse{Header: s.header}, convertError(err)
}
