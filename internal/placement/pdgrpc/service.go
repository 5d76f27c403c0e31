// Package pdgrpc serves PD's gRPC services: pdpb, the resource manager and meta
// storage. Messages and errors have the shapes that PD gives them.
package pdgrpc

import (
	"context"
	"errors"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/pingcap/kvproto/pkg/meta_storagepb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	rmpb "github.com/pingcap/kvproto/pkg/resource_manager"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/election"
)

// errNotLeader makes a PD client look for the leader again; it matches the text.
var errNotLeader = status.Error(codes.Unavailable, "not leader")

// Register adds PD's services to server.
func Register(server *grpc.Server, node *coordinator.Coordinator) {
	pdpb.RegisterPDServer(server, newPDService(node))
	waits := &lockWaitService{node: node}
	deadlockpb.RegisterDeadlockServer(server, waits)
	tikvpb.RegisterTikvServer(server, &commandRelay{waits: waits})
	rmpb.RegisterResourceManagerServer(server, &resourceManagerService{node: node})
	meta_storagepb.RegisterMetaStorageServer(server, &metaStorageService{node: node})
}

// pdService implements pdpb.PD. The methods that only TiKV calls stay unimplemented.
type pdService struct {
	pdpb.UnimplementedPDServer
	node *coordinator.Coordinator
	// header is shared by all successful responses.
	header *pdpb.ResponseHeader
}

func newPDService(node *coordinator.Coordinator) *pdService {
	return &pdService{node: node, header: &pdpb.ResponseHeader{ClusterId: node.ClusterID}}
}

// convertError gives the errors of a term their gRPC status.
func convertError(err error) error {
	switch {
	case errors.Is(err, election.ErrNotLeader):
		return errNotLeader
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return status.FromContextError(err).Err()
	}
	return err
}

// getLeadership makes PD's checks of a request: the role, then the cluster ID.
func (s *pdService) getLeadership(header *pdpb.RequestHeader) (*coordinator.Leadership, error) {
	leadership, err := s.node.GetLeadership()
	if err != nil {
		return nil, errNotLeader
	}
	if err := s.checkClusterID(header); err != nil {
		return nil, err
	}
	return leadership, nil
}

func (s *pdService) checkClusterID(header *pdpb.RequestHeader) error {
	if header.GetClusterId() != s.node.ClusterID {
		return status.Errorf(codes.FailedPrecondition, "mismatch cluster id, need %d but got %d", s.node.ClusterID, header.GetClusterId())
	}
	return nil
}

func (s *pdService) newErrorHeader(errorType pdpb.ErrorType, message string) *pdpb.ResponseHeader {
	return &pdpb.ResponseHeader{ClusterId: s.node.ClusterID, Error: &pdpb.Error{Type: errorType, Message: message}}
}

// GetMembers is answered by every member.
func (s *pdService) GetMembers(ctx context.Context, _ *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	return s.node.GetMembers(ctx), nil
}

// GetClusterInfo reports that timestamps come from this service, not a separate one.
func (s *pdService) GetClusterInfo(context.Context, *pdpb.GetClusterInfoRequest) (*pdpb.GetClusterInfoResponse, error) {
	return &pdpb.GetClusterInfoResponse{Header: s.header, ServiceModes: []pdpb.ServiceMode{pdpb.ServiceMode_PD_SVC_MODE}}, nil
}
