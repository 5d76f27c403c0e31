package server

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
)

// normalSlowScore is the lowest of TiKV's slow scores, which range up to 100.
const normalSlowScore = 1

// healthService answers the check that client-go makes after a failed request.
// An adapter without a lease is not serving, so clients turn to other peers, unless those lack the store too.
type healthService struct {
	grpc_health_v1.UnimplementedHealthServer
	regions *ownership.Manager
}

// Check implements grpc_health_v1.HealthServer.
func (h *healthService) Check(context.Context, *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if !h.regions.IsReady() && !h.regions.IsWaitingForStore() {
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}, nil
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}, nil
}

// GetHealthFeedback implements tikvpb.TikvServer.
func (s *service) GetHealthFeedback(context.Context, *kvrpcpb.GetHealthFeedbackRequest) (*kvrpcpb.GetHealthFeedbackResponse, error) {
	return &kvrpcpb.GetHealthFeedbackResponse{HealthFeedback: s.makeHealthFeedback()}, nil
}

func (s *service) makeHealthFeedback() *kvrpcpb.HealthFeedback {
	return &kvrpcpb.HealthFeedback{
		StoreId:       s.config.Regions.StoreID(),
		FeedbackSeqNo: s.feedbackSequence.Add(1),
		SlowScore:     normalSlowScore,
	}
}
