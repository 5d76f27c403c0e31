package server

import (
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// clusterMismatchError refuses a request whose context names another cluster.
type clusterMismatchError struct {
	requestID, clusterID uint64
}

func (e clusterMismatchError) Error() string {
	return fmt.Sprintf("cluster ID mismatch: request has %d, cluster is %d", e.requestID, e.clusterID)
}

// GRPCStatus returns the status of a unary call.
func (clusterMismatchError) GRPCStatus() *status.Status {
	return status.New(codes.InvalidArgument, "the cluster id of the request does not match the TiKV cluster")
}

// ignoresClusterID reports whether TiKV runs request whatever cluster its context names.
// TiKV does so for UnsafeDestroyRange too, which is refused here because it deletes committed rows.
func ignoresClusterID(request contextRequest) bool {
	switch request.(type) {
	case *kvrpcpb.SplitRegionRequest, *kvrpcpb.GetLockWaitInfoRequest:
		return true
	}
	return false
}
