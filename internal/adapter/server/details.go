package server

import (
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// findDetails returns the exec_details_v2 field of the responses in which TiKV
// reports its total time, and nil for the others.
func findDetails(response any) **kvrpcpb.ExecDetailsV2 {
	switch response := response.(type) {
	case *kvrpcpb.GetResponse:
		return &response.ExecDetailsV2
	case *kvrpcpb.BatchGetResponse:
		return &response.ExecDetailsV2
	case *kvrpcpb.PessimisticLockResponse:
		return &response.ExecDetailsV2
	case *kvrpcpb.PrewriteResponse:
		return &response.ExecDetailsV2
	case *kvrpcpb.CommitResponse:
		return &response.ExecDetailsV2
	case *coprocessor.Response:
		return &response.ExecDetailsV2
	case *kvrpcpb.PessimisticRollbackResponse:
		return &response.ExecDetailsV2
	case *kvrpcpb.BatchRollbackResponse:
		return &response.ExecDetailsV2
	case *kvrpcpb.TxnHeartBeatResponse:
		return &response.ExecDetailsV2
	case *kvrpcpb.CheckTxnStatusResponse:
		return &response.ExecDetailsV2
	case *kvrpcpb.CheckSecondaryLocksResponse:
		return &response.ExecDetailsV2
	case *kvrpcpb.ScanLockResponse:
		return &response.ExecDetailsV2
	case *kvrpcpb.ResolveLockResponse:
		return &response.ExecDetailsV2
	}
	return nil
}

// setTotalTime sets total_rpc_wall_time_ns, from which client-go derives the time
// that a request spent in the network.
func setTotalTime(response any, elapsed time.Duration) {
	field := findDetails(response)
	if field == nil {
		return
	}
	if *field == nil {
		block := &struct {
			details kvrpcpb.ExecDetailsV2
			time    kvrpcpb.TimeDetailV2
		}{}
		*field, block.details.TimeDetailV2 = &block.details, &block.time
	} else if (*field).TimeDetailV2 == nil {
		(*field).TimeDetailV2 = &kvrpcpb.TimeDetailV2{}
	}
	(*field).TimeDetailV2.TotalRpcWallTimeNs = uint64(elapsed)
}
