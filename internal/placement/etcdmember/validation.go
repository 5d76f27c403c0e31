package etcdmember

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/pkg/v3/adt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// validateRequest is the interceptor that refuses requests that etcd accepts and then crashes on.
func validateRequest(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	switch request := request.(type) {
	case *etcdserverpb.TxnRequest:
		if _, err := checkPutsAfterDeletions(request, nil); err != nil {
			return nil, err
		}
	case *etcdserverpb.AlarmRequest:
		if _, exists := etcdserverpb.AlarmRequest_AlarmAction_name[int32(request.Action)]; !exists {
			return nil, status.Errorf(codes.InvalidArgument, "unknown alarm action %d", request.Action)
		}
	case *etcdserverpb.DowngradeRequest:
		// A downgrade makes each member scan its log, and panic on an entry with an unknown enum value.
		if request.Action == etcdserverpb.DowngradeRequest_ENABLE {
			return nil, status.Error(codes.Unimplemented, "cannot enable a downgrade: no release of kvbridge embeds an earlier etcd")
		}
	}
	return handle(ctx, request)
}

// checkPutsAfterDeletions refuses a put of a key that an earlier operation of transaction
// may delete, or that is in outerDeletions. It returns the ranges that transaction may delete.
//
// etcd's own check takes the range_end "\x00" for a key. Such a put then panics on
// every member if it has ignore_value or ignore_lease; otherwise a compaction can remove it.
func checkPutsAfterDeletions(transaction *etcdserverpb.TxnRequest, outerDeletions []adt.IntervalTree) (ranges []adt.Interval, err error) {
	if len(outerDeletions) > maxTransactionOperations {
		// etcd refuses this depth too. Each level adds to the cost of the loop below.
		return nil, rpctypes.ErrGRPCTooManyOps
	}
	for _, branch := range [][]*etcdserverpb.RequestOp{transaction.Success, transaction.Failure} {
		branchDeletions := adt.NewIntervalTree()
		deletions := slices.Concat(outerDeletions, []adt.IntervalTree{branchDeletions})
		for _, operation := range branch {
			var deletedRanges []adt.Interval
			switch request := operation.Request.(type) {
			case *etcdserverpb.RequestOp_RequestPut:
				key := adt.NewStringAffinePoint(string(request.RequestPut.Key))
				if slices.ContainsFunc(deletions, func(tree adt.IntervalTree) bool { return tree.Intersects(key) }) {
					return nil, rpctypes.ErrGRPCDuplicateKey
				}
			case *etcdserverpb.RequestOp_RequestDeleteRange:
				deletedRanges = listDeletedRanges(request.RequestDeleteRange)
			case *etcdserverpb.RequestOp_RequestTxn:
				if deletedRanges, err = checkPutsAfterDeletions(request.RequestTxn, deletions); err != nil {
					return nil, err
				}
			}
			for _, deletedRange := range deletedRanges {
				branchDeletions.Insert(deletedRange, nil)
			}
			ranges = append(ranges, deletedRanges...)
		}
	}
	return ranges, nil
}

// listDeletedRanges returns the range of request, or nil if it is empty.
func listDeletedRanges(request *etcdserverpb.DeleteRangeRequest) []adt.Interval {
	switch start, end := string(request.Key), string(request.RangeEnd); {
	case end == "":
		return []adt.Interval{adt.NewStringAffinePoint(start)}
	case end == "\x00":
		return []adt.Interval{adt.NewStringAffineInterval(start, "")}
	case start < end:
		return []adt.Interval{adt.NewStringAffineInterval(start, end)}
	}
	return nil
}
