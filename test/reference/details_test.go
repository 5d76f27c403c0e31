package reference

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/stretchr/testify/require"
)

func init() {
	scenarios["details"] = compareExecutionDetails
	scenarios["unimplemented"] = compareUnimplementedRPCs
}

// describeDetails returns which parts of exec_details_v2 a response has, and the counts that the history determines.
func describeDetails(response any) string {
	detailed, hasField := response.(interface{ GetExecDetailsV2() *kvrpcpb.ExecDetailsV2 })
	if !hasField || detailed.GetExecDetailsV2() == nil {
		return "no details"
	}
	d := detailed.GetExecDetailsV2()
	return fmt.Sprintf("time=%t,%t timeV2=%t,%t write=%t scan=%t versions=%d seeks=%d bytes=%d",
		d.TimeDetail != nil, d.TimeDetail.GetTotalRpcWallTimeNs() > 0, d.TimeDetailV2 != nil, d.TimeDetailV2.GetTotalRpcWallTimeNs() > 0,
		d.WriteDetail != nil, d.ScanDetailV2 != nil,
		d.ScanDetailV2.GetProcessedVersions(), d.ScanDetailV2.GetTotalVersions(), d.ScanDetailV2.GetProcessedVersionsSize())
}

// compareExecutionDetails covers successes, key errors and region errors on both transports.
func compareExecutionDetails(s *session) {
	short, long, deleted, locked := s.makeKey("a"), s.makeKey("b"), s.makeKey("c"), s.makeKey("d")
	s.commitMutations(kvrpcpb.Op_Put, "old", short, long, deleted)
	s.commitMutations(kvrpcpb.Op_Put, strings.Repeat("v", 1000), long)
	s.commitMutations(kvrpcpb.Op_Del, "", deleted)
	lockTS := s.allocateTS()
	s.requireSuccess(buildPrewrite(lockTS, kvrpcpb.Op_Put, []byte("v"), locked))
	edits := []func(*kvrpcpb.Context){
		func(*kvrpcpb.Context) {},
		func(c *kvrpcpb.Context) { c.RegionEpoch.Version-- },
		func(c *kvrpcpb.Context) { c.CommittedLocks = []uint64{lockTS} },
		func(c *kvrpcpb.Context) { c.IsolationLevel = kvrpcpb.IsolationLevel_RCCheckTS },
	}
	for editIndex, edit := range edits {
		for _, isBatch := range []bool{false, true} {
			keys, ts := [][]byte{short, long, deleted, locked, s.makeKey("missing"), short}, s.allocateTS()
			requests := append(s.buildKeyRequests(s.makeKey("z")), &kvrpcpb.BatchGetRequest{Keys: keys, Version: ts})
			for _, key := range keys {
				requests = append(requests, &kvrpcpb.GetRequest{Key: key, Version: ts})
			}
			for index, request := range requests {
				requestContext := s.newContext()
				edit(requestContext)
				label := fmt.Sprintf("context %d, isBatch=%t, request %d: %T", editIndex, isBatch, index, request)
				if command := wrapCommand(setContext(request, requestContext)); !isBatch {
					response, err := s.sendRequest(request)
					require.NoError(s.t, err)
					s.recordText(label, describeDetails(response))
				} else if command != nil {
					responses, _ := s.sendBatch(command)
					s.recordText(label, describeDetails(unwrapResponse(responses[0])))
				}
			}
		}
	}
	checkEngineStatistics(s)
	compareTotalVersions(s)
	checkUncountedSteps(s)
}

// compareTotalVersions reads after each record of a history of Puts, Deletes, Locks and Rollbacks.
func compareTotalVersions(s *session) {
	for _, history := range []string{"PLLLLLLLLLLPL", "LLL", "PDLLLLLLLLL", "PRLL", "RLL", "PDRLL", "PLRLL"} {
		key := s.makeKey("history" + history)
		for index, recordType := range history {
			writeHistoryRecord(s, key, recordType)
			response, err := s.sendRequest(&kvrpcpb.GetRequest{Key: key, Version: s.allocateTS()})
			require.NoError(s.t, err)
			if records := history[:index+1]; records == "PLR" {
				s.checkDeviation("steps below a Rollback record", describeDetails(response), "seeks=3 ", "seeks=2 ")
			} else {
				s.recordText("total_versions after "+records, describeDetails(response))
			}
		}
	}
}

func checkUncountedSteps(s *session) {
	key := s.makeKey("uncounted")
	for _, recordType := range "PL" {
		writeHistoryRecord(s, key, recordType)
	}
	const checksumType = 105
	response, err := s.sendRequest(&coprocessor.Request{
		Tp: checksumType, StartTs: s.allocateTS(), Ranges: []*coprocessor.KeyRange{{Start: key, End: s.makeKey("v")}}})
	require.NoError(s.t, err)
	s.checkDeviation("steps of a coprocessor scan", describeDetails(response), "seeks=3 ", "seeks=1 ")
	for range 120 {
		writeHistoryRecord(s, key, 'C')
	}
	response, err = s.sendRequest(&kvrpcpb.GetRequest{Key: key, Version: s.allocateTS()})
	require.NoError(s.t, err)
	s.checkDeviation("steps over many Rollback records", describeDetails(response), "seeks=122 ", "seeks=2 ")
}

// writeHistoryRecord takes the initial of a record type, or C for a protected Rollback.
func writeHistoryRecord(s *session, key []byte, recordType rune) {
	switch recordType {
	case 'R':
		s.requireSuccess(&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{key}, StartVersion: s.allocateTS()})
	case 'C':
		s.requireSuccess(&kvrpcpb.CleanupRequest{Key: key, StartVersion: s.allocateTS()})
	default:
		s.commitMutations(map[rune]kvrpcpb.Op{'P': kvrpcpb.Op_Put, 'D': kvrpcpb.Op_Del, 'L': kvrpcpb.Op_Lock}[recordType], "", key)
	}
}

// checkEngineStatistics shows that TiKV's other details differ between equal requests on
// equal data, apart from total_versions, which counts the steps of a RocksDB iterator.
func checkEngineStatistics(s *session) {
	key := s.makeKey("statistics")
	s.commitMutations(kvrpcpb.Op_Put, "v", key)
	s.commitMutations(kvrpcpb.Op_Lock, "", key)
	request, distinct := &kvrpcpb.GetRequest{Key: key, Version: s.allocateTS()}, map[string]bool{}
	for range 5 {
		response, err := s.sendRequest(request)
		require.NoError(s.t, err)
		scan := response.(*kvrpcpb.GetResponse).ExecDetailsV2.ScanDetailV2
		s.recordText("steps over a Lock record", scan.TotalVersions)
		distinct[scan.String()] = true
	}
	s.checkDeviation("distinct scan details of five equal gets", fmt.Sprint(len(distinct)), "[2-5]", "1")
}

func compareUnimplementedRPCs(s *session) {
	for _, name := range []string{
		"KvGC", "RegisterLockObserver", "CheckLockObserver", "RemoveLockObserver", "PhysicalScanLock", "ReadIndex", "GetLockWaitHistory",
		"IsAlive", "ReportMPPTaskStatus", "Compact", "GetTiFlashSystemTable", "TryAddLock", "TryMarkDelete", "EstablishDisaggTask",
		"CancelDisaggTask", "GetDisaggConfig", "FetchDisaggPages",
	} {
		method, found := reflect.TypeFor[tikvpb.TikvClient]().MethodByName(name)
		require.True(s.t, found, name)
		s.compareAnswer(name, reflect.New(method.Type.In(1).Elem()).Interface().(proto.Message))
	}
	s.checkDeviation("call between TiKV nodes", formatAnswer(s.sendRequest(&kvrpcpb.CheckLeaderRequest{})), "^$", "Unimplemented")
}
