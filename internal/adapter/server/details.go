package server

import (
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// detailSet is a set of flags that select the parts of exec_details_v2 for one response type.
type detailSet uint8

const (
	// unaryTime is the total time in the response to a unary call.
	unaryTime detailSet = 1 << iota
	// batchTime is the total time in a BatchCommands response.
	batchTime
	// writeDetails are scan_detail_v2, write_detail and time_detail_v2, which a region error omits.
	writeDetails
)

// The counters and stage durations of RocksDB and Raft have no counterpart here.
// All responses share these messages, which are never modified.
var (
	emptyScanDetail  kvrpcpb.ScanDetailV2
	emptyWriteDetail kvrpcpb.WriteDetail
)

// findDetails returns the exec_details_v2 field of response and the parts that TiKV puts there.
func findDetails(response any) (**kvrpcpb.ExecDetailsV2, detailSet) {
	const allDetails = unaryTime | batchTime | writeDetails
	switch response := response.(type) {
	case *kvrpcpb.GetResponse:
		return &response.ExecDetailsV2, unaryTime | batchTime
	case *kvrpcpb.BatchGetResponse:
		return &response.ExecDetailsV2, batchTime
	case *kvrpcpb.PessimisticLockResponse:
		return &response.ExecDetailsV2, allDetails
	case *kvrpcpb.PrewriteResponse:
		return &response.ExecDetailsV2, allDetails
	case *kvrpcpb.CommitResponse:
		return &response.ExecDetailsV2, allDetails
	case *coprocessor.Response:
		return &response.ExecDetailsV2, batchTime
	case *kvrpcpb.PessimisticRollbackResponse:
		return &response.ExecDetailsV2, unaryTime | writeDetails
	case *kvrpcpb.BatchRollbackResponse:
		return &response.ExecDetailsV2, unaryTime | writeDetails
	case *kvrpcpb.TxnHeartBeatResponse:
		return &response.ExecDetailsV2, allDetails
	case *kvrpcpb.CheckTxnStatusResponse:
		return &response.ExecDetailsV2, allDetails
	case *kvrpcpb.CheckSecondaryLocksResponse:
		return &response.ExecDetailsV2, allDetails
	case *kvrpcpb.ScanLockResponse:
		return &response.ExecDetailsV2, unaryTime
	case *kvrpcpb.ResolveLockResponse:
		return &response.ExecDetailsV2, allDetails
	}
	return nil, 0
}

// detailBlock is the memory for the details that a command has not set itself.
type detailBlock struct {
	details kvrpcpb.ExecDetailsV2
	time    kvrpcpb.TimeDetail
	timeV2  kvrpcpb.TimeDetailV2
}

// completeDetails adds the execution details that do not depend on the command's
// result. transport is unaryTime or batchTime. client-go derives the time that a
// request spent in the network from total_rpc_wall_time_ns.
func completeDetails(response any, transport detailSet, elapsed time.Duration, block *detailBlock) {
	field, parts := findDetails(response)
	hasTotalTime := parts&transport != 0
	hasWriteDetails := parts&writeDetails != 0 && response.(interface{ GetRegionError() *errorpb.Error }).GetRegionError() == nil
	if !hasTotalTime && !hasWriteDetails {
		return
	}
	details := *field
	if details == nil {
		details, *field = &block.details, &block.details
	}
	if details.TimeDetailV2 == nil {
		details.TimeDetailV2 = &block.timeV2
	}
	if details.TimeDetail == nil && hasTotalTime {
		details.TimeDetail = &block.time
	}
	if hasTotalTime {
		details.TimeDetail.TotalRpcWallTimeNs, details.TimeDetailV2.TotalRpcWallTimeNs = uint64(elapsed), uint64(elapsed)
	}
	if hasWriteDetails {
		details.ScanDetailV2, details.WriteDetail = &emptyScanDetail, &emptyWriteDetail
	}
}
