package reference

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
)

func init() {
	scenarios["details"] = compareExecutionDetails
	scenarios["unimplemented"] = compareUnimplementedRPCs
}

// compareExecutionDetails compares which responses have details, and the counts that resource control charges.
func compareExecutionDetails(s *session) {
	short, long, deleted := s.makeKey("a"), s.makeKey("b"), s.makeKey("c")
	s.commitMutations(kvrpcpb.Op_Put, "old", short, long, deleted)
	s.commitMutations(kvrpcpb.Op_Put, strings.Repeat("v", 1000), long)
	s.commitMutations(kvrpcpb.Op_Del, "", deleted)
	ts := s.allocateTS()
	requests := []proto.Message{
		&kvrpcpb.GetRequest{Key: short, Version: ts},
		&kvrpcpb.GetRequest{Key: long, Version: ts},
		&kvrpcpb.GetRequest{Key: deleted, Version: ts},
		&kvrpcpb.BatchGetRequest{Keys: [][]byte{short, long, deleted, short}, Version: ts},
	}
	for index, request := range append(requests, s.buildKeyRequests(short)...) {
		response, err := s.sendRequest(request)
		require.NoError(s.t, err)
		if detailed, hasField := response.(interface{ GetExecDetailsV2() *kvrpcpb.ExecDetailsV2 }); hasField {
			details := detailed.GetExecDetailsV2()
			label, scan := fmt.Sprintf("request %d: %T", index, request), details.GetScanDetailV2()
			s.recordText(label, fmt.Sprintf("hasTime=%t versions=%d bytes=%d",
				details.GetTimeDetailV2() != nil, scan.GetProcessedVersions(), scan.GetProcessedVersionsSize()))
			if _, isCommit := request.(*kvrpcpb.CommitRequest); isCommit {
				s.checkDeviation(label, fmt.Sprint(details.GetTimeDetail() != nil, scan != nil, details.GetWriteDetail() != nil),
					"true true true", "false false false")
			}
		}
	}
}

func compareUnimplementedRPCs(s *session) {
	for _, name := range []string{
		"KvGC", "RegisterLockObserver", "CheckLockObserver", "RemoveLockObserver", "PhysicalScanLock", "ReadIndex", "GetLockWaitHistory",
		"IsAlive", "ReportMPPTaskStatus", "Compact", "GetTiFlashSystemTable", "TryAddLock", "TryMarkDelete", "EstablishDisaggTask",
		"CancelDisaggTask", "GetDisaggConfig",
	} {
		method, found := reflect.TypeFor[tikvpb.TikvClient]().MethodByName(name)
		require.True(s.t, found, name)
		s.compareAnswer(name, reflect.New(method.Type.In(1).Elem()).Interface().(proto.Message))
	}
}
