package coprocessor_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/analyze"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/adapter/txn"
)

var (
	intType       = plantest.ParseType("int")
	numberColumns = []plan.Column{{ID: 1, Type: intType}, {ID: 2, Type: plantest.ParseType("varchar")}}
	numberScan    = plan.NewTableScan(false, numberColumns...)
)

func newNumberTable(rowCount int) *plantest.Snapshot {
	rows := make([][]string, rowCount)
	for index := range rows {
		rows[index] = []string{strconv.Itoa(index + 1), strings.Repeat("7", index%100)}
	}
	return plantest.NewTable(numberColumns, rows...)
}

func newService(memoryBytes int64, snapshot scan.Snapshot) *coprocessor.Service {
	return coprocessor.NewServiceOnSnapshots(memoryBytes, func(*kvrpcpb.Context, uint64) (scan.Snapshot, error) { return snapshot, nil })
}

func marshal(t require.TestingT, message analyze.Message) []byte {
	data, err := message.Marshal()
	require.NoError(t, err)
	return data
}

func newDAGRequest(t require.TestingT, dag *tipb.DAGRequest) *wire.Request {
	return &wire.Request{Tp: coprocessor.RequestTypeDAG, Data: marshal(t, dag), StartTs: 1, Ranges: plantest.GetTableRange()}
}

func send(t *testing.T, service *coprocessor.Service, request *wire.Request) *wire.Response {
	response, err := service.Coprocessor(t.Context(), request)
	require.NoError(t, err)
	return response
}

func decodeReply(t require.TestingT, data []byte, schema ...sqltype.FieldType) [][]sqltype.Value {
	var result tipb.SelectResponse
	require.NoError(t, result.Unmarshal(data))
	require.Nil(t, result.Error)
	return plantest.DecodeRows(&result, schema)
}

func TestUnsupportedRequestsGetOtherError(t *testing.T) {
	service := newService(0, newNumberTable(1))
	setColumn := plan.Column{ID: 1, Type: plantest.ParseType("set")}
	invertedRange := newDAGRequest(t, plan.NewDAG(1, numberScan))
	invertedRange.Ranges[0].End = invertedRange.Ranges[0].Start
	for expected, request := range map[string]*wire.Request{
		"unsupported tp 1":                 {Tp: 1},
		"invalid request data":             {Tp: coprocessor.RequestTypeDAG, Data: []byte{0x12, 0x05}},
		"analyze of this kind":             {Tp: coprocessor.RequestTypeAnalyze, Data: marshal(t, &tipb.AnalyzeReq{Tp: tipb.AnalyzeType_TypeSampleIndex})},
		"range.start should be smaller":    invertedRange,
		"No executors":                     newDAGRequest(t, plan.NewDAG(0)),
		"Unexpected first executor":        newDAGRequest(t, plan.NewDAG(0, plan.NewLimit(1))),
		"non-first executor TypeJoin":      newDAGRequest(t, plan.NewDAG(0, numberScan, &tipb.Executor{Tp: tipb.ExecType_TypeJoin})),
		"Invalid output offset":            newDAGRequest(t, plan.NewDAG(3, numberScan)),
		"unknown or incorrect time zone":   newDAGRequest(t, &tipb.DAGRequest{Executors: []*tipb.Executor{numberScan}, TimeZoneName: "Mars/Olympus"}),
		"Sleep is not supported":           newDAGRequest(t, plan.NewDAG(1, numberScan, plan.NewSelection(plan.NewCall(tipb.ScalarFuncSig_Sleep, intType)))),
		"type code 248 cannot be compared": newDAGRequest(t, plan.NewDAG(1, plan.NewTableScan(false, setColumn), plan.NewTopN(1, &tipb.ByItem{Expr: plan.NewColumnReference(0, setColumn.Type)}))),
	} {
		require.Contains(t, send(t, service, request).OtherError, expected)
	}
	require.Zero(t, service.GetReservedBytes())
}

func TestNestingLimit(t *testing.T) {
	service := newService(0, newNumberTable(3))
	condition := plan.NewColumnReference(0, intType)
	for range 900 {
		condition = plan.NewCall(tipb.ScalarFuncSig_UnaryNotInt, intType, condition)
	}
	request := newDAGRequest(t, plan.NewDAG(1, numberScan, plan.NewSelection(condition)))
	require.Len(t, decodeReply(t, send(t, service, request).Data, intType), 3)

	// DAGRequest.executors, Executor.selection, Selection.conditions, then Expr.children
	// five million times, which would overflow the decoder's stack. It is built backward.
	request.Data = make([]byte, 32<<20)
	start := len(request.Data)
	for level := 5_000_000; level >= 0; level-- {
		header := protowire.AppendTag(nil, []protowire.Number{2, 4, 1, 3}[min(level, 3)], protowire.BytesType)
		header = protowire.AppendVarint(header, uint64(len(request.Data)-start))
		start -= len(header)
		copy(request.Data[start:], header)
	}
	request.Data = request.Data[start:]
	require.Contains(t, send(t, service, request).OtherError, "recursion limit 1000")
}

// gatedSnapshot calls beforeScan at the start of each scan.
type gatedSnapshot struct {
	*plantest.Snapshot
	beforeScan func()
}

func (s gatedSnapshot) Scan(options scan.Options) (scan.Iterator, error) {
	s.beforeScan()
	return s.Snapshot.Scan(options)
}

func TestMemoryLimitOfOneRequest(t *testing.T) {
	service, number := newService(1<<20, newNumberTable(10000)), plan.NewColumnReference(0, intType)
	padded := plan.NewCall(tipb.ScalarFuncSig_CastIntAsString, plantest.ParseType("char(2000000000)@63"), number)
	for _, dag := range []*tipb.DAGRequest{
		plan.NewDAG(2, numberScan),
		plan.NewDAG(0, numberScan, plan.NewAggregation([]*tipb.Expr{number})),
		plan.NewDAG(0, numberScan, plan.NewTopN(10000, &tipb.ByItem{Expr: number})),
		plan.NewDAG(0, numberScan, plan.NewProjection(padded)),
	} {
		require.Contains(t, send(t, service, newDAGRequest(t, dag)).OtherError, "memory limit of 524288 bytes")
	}
	paged := newDAGRequest(t, plan.NewDAG(2, numberScan))
	paged.PagingSize = 128
	require.NotNil(t, send(t, service, paged).Range)
	require.Zero(t, service.GetReservedBytes())
}

func TestRepeatedReadReservesAndCountsOnlyItsLastAttempt(t *testing.T) {
	service, request := newService(4<<20, newNumberTable(2000)), newDAGRequest(t, plan.NewDAG(2, numberScan))
	expected := send(t, service, request)
	for range 5 {
		coprocessor.RepeatSuccessfulReads(service)
	}
	response := send(t, service, request)
	require.Empty(t, response.OtherError)
	require.Equal(t, expected.Data, response.Data)
	require.EqualValues(t, 2000, response.ExecDetailsV2.ScanDetailV2.ProcessedVersions)
	require.Zero(t, service.GetReservedBytes())
}

func TestSharedMemoryLimitGivesServerIsBusy(t *testing.T) {
	// Each request starts another while it holds its memory, until one is refused.
	var service *coprocessor.Service
	var refusal *errorpb.Error
	request := newDAGRequest(t, plan.NewDAG(1, numberScan))
	service = newService(1<<20, gatedSnapshot{newNumberTable(1), func() {
		if response := send(t, service, request); response.RegionError != nil {
			refusal = response.RegionError
		}
	}})
	require.Len(t, decodeReply(t, send(t, service, request).Data, intType), 1)
	require.NotNil(t, refusal.GetServerIsBusy())
	require.Zero(t, service.GetReservedBytes())
}

func TestFewTasksHoldTheirReadWhileTheyWaitForASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 5000
		table := newNumberTable(rowCount)
		service := coprocessor.NewServiceOnSnapshots(0, func(*kvrpcpb.Context, uint64) (scan.Snapshot, error) { return new(*table), nil })
		releaseSlots, openCount := service.OccupySlots(), service.CountOpenReads()
		request, responses := newDAGRequest(t, plan.NewDAG(1, numberScan)), make(chan *wire.Response, coprocessor.MaxPausedTasks+8)
		for range cap(responses) {
			go func() {
				response, _ := service.Coprocessor(t.Context(), request)
				responses <- response
			}()
			synctest.Wait()
		}
		require.EqualValues(t, coprocessor.MaxPausedTasks, openCount.Load())
		releaseSlots()
		for range cap(responses) {
			require.Len(t, decodeReply(t, (<-responses).Data, intType), rowCount)
		}
	})
}

func TestDeadlineAndCancellation(t *testing.T) {
	request := newDAGRequest(t, plan.NewDAG(1, numberScan))
	ctx, cancel := context.WithCancel(t.Context())
	_, err := newService(0, gatedSnapshot{newNumberTable(1000), cancel}).Coprocessor(ctx, request)
	require.ErrorIs(t, err, context.Canceled)

	request.Context = &kvrpcpb.Context{MaxExecutionDurationMs: 1}
	response := send(t, newService(0, gatedSnapshot{newNumberTable(1000), func() { time.Sleep(200 * time.Millisecond) }}), request)
	require.Equal(t, "deadline is exceeded", response.RegionError.GetServerIsBusy().GetReason())
}

func TestPanicFailsOnlyItsRequest(t *testing.T) {
	service := newService(0, gatedSnapshot{newNumberTable(1), func() { panic("injected") }})
	require.Equal(t, "internal error: injected", send(t, service, newDAGRequest(t, plan.NewDAG(1, numberScan))).OtherError)
}

func TestBatchedTasksHaveTheirOwnResults(t *testing.T) {
	lock, notLeader := &kvrpcpb.LockInfo{LockVersion: 5}, &errorpb.Error{NotLeader: &errorpb.NotLeader{RegionId: 2}}
	errTransport := errors.New("transport failure")
	service := coprocessor.NewServiceOnSnapshots(0, func(request *kvrpcpb.Context, _ uint64) (scan.Snapshot, error) {
		snapshot := newNumberTable(100)
		if request.GetRegionId() == 3 {
			snapshot.FailingKey, snapshot.Failure = codec.EncodeRowKey(plantest.TableID, 50), txn.NewLockedError(lock)
		}
		return snapshot, map[uint64]error{2: &txn.RegionError{Wire: notLeader}, 5: errTransport}[request.GetRegionId()]
	})
	request := newDAGRequest(t, plan.NewDAG(1, numberScan))
	request.PagingSize = 1
	for regionID := uint64(2); regionID <= 4; regionID++ {
		request.Tasks = append(request.Tasks, &wire.StoreBatchTask{RegionId: regionID, TaskId: 10 * regionID, Ranges: request.Ranges})
	}
	response := send(t, service, request)
	require.Len(t, decodeReply(t, response.Data, intType), 32)
	require.Equal(t, notLeader, response.BatchResponses[0].RegionError)
	require.Equal(t, lock, response.BatchResponses[1].Locked)
	require.EqualValues(t, 40, response.BatchResponses[2].TaskId)
	require.Len(t, decodeReply(t, response.BatchResponses[2].Data, intType), 100)

	request.Tasks[0].RegionId = 5
	_, err := service.Coprocessor(t.Context(), request)
	require.ErrorIs(t, err, errTransport)
}

type recordingStream struct {
	grpc.ServerStream
	responses []*wire.Response
}

func (*recordingStream) Context() context.Context { return context.Background() }

func (s *recordingStream) Send(response *wire.Response) error {
	s.responses = append(s.responses, response)
	return nil
}

func TestStreamCoversTheRangeInParts(t *testing.T) {
	request, stream := newDAGRequest(t, plan.NewDAG(1, numberScan)), &recordingStream{}
	require.NoError(t, newService(0, newNumberTable(300)).CoprocessorStream(request, stream))
	position := request.Ranges[0].Start
	require.Len(t, stream.responses, 3)
	for index, expectedCount := range []int{128, 128, 44} {
		var part tipb.StreamResponse
		var chunk tipb.Chunk
		require.NoError(t, part.Unmarshal(stream.responses[index].Data))
		require.NoError(t, chunk.Unmarshal(part.Data))
		rows := plantest.DecodeRows(&tipb.SelectResponse{Chunks: []tipb.Chunk{chunk}}, []sqltype.FieldType{intType})
		require.Len(t, rows, expectedCount)
		require.EqualValues(t, 128*index+1, rows[0][0].Int)
		require.Equal(t, position, stream.responses[index].Range.Start)
		position = stream.responses[index].Range.End
	}
	require.Equal(t, request.Ranges[0].End, position)
}

func TestStreamHasThePartsBeforeALockButNotBeforeARegionError(t *testing.T) {
	lock, notLeader := &kvrpcpb.LockInfo{LockVersion: 5}, &errorpb.Error{NotLeader: &errorpb.NotLeader{RegionId: 2}}
	runStream := func(failure error) []*wire.Response {
		snapshot, stream := newNumberTable(300), &recordingStream{}
		snapshot.FailingKey, snapshot.Failure = codec.EncodeRowKey(plantest.TableID, 280), failure
		require.NoError(t, newService(0, snapshot).CoprocessorStream(newDAGRequest(t, plan.NewDAG(1, numberScan)), stream))
		return stream.responses
	}
	responses := runStream(txn.NewLockedError(lock))
	require.Len(t, responses, 3)
	require.Equal(t, append(codec.EncodeRowKey(plantest.TableID, 256), 0), responses[1].Range.End)
	require.Equal(t, lock, responses[2].Locked)
	responses = runStream(&txn.RegionError{Wire: notLeader})
	require.Len(t, responses, 1)
	require.Equal(t, notLeader, responses[0].RegionError)
}

func TestStreamHasThePartsBeforeAWriteConflict(t *testing.T) {
	snapshot, stream := newNumberTable(300), &recordingStream{}
	conflict := &kvrpcpb.WriteConflict{Reason: kvrpcpb.WriteConflict_RcCheckTs}
	snapshot.FailingKey, snapshot.Failure = codec.EncodeRowKey(plantest.TableID, 280), txn.NewConflictError(conflict)
	require.NoError(t, newService(0, snapshot).CoprocessorStream(newDAGRequest(t, plan.NewDAG(1, numberScan)), stream))
	require.Len(t, stream.responses, 3)
	require.Equal(t, append(codec.EncodeRowKey(plantest.TableID, 256), 0), stream.responses[1].Range.End)
	require.Regexp(t, `^write conflict, .* reason: RcCheckTs$`, stream.responses[2].OtherError)
}

func TestPartsBeforeALockPassTheChecksOfASuccessfulRead(t *testing.T) {
	locked, stream := newNumberTable(300), &recordingStream{}
	locked.FailingKey, locked.Failure = codec.EncodeRowKey(plantest.TableID, 280), txn.NewLockedError(&kvrpcpb.LockInfo{LockVersion: 5})
	next := locked
	service := coprocessor.NewServiceOnSnapshots(0, func(*kvrpcpb.Context, uint64) (current scan.Snapshot, _ error) {
		current, next = next, newNumberTable(1)
		return current, nil
	})
	coprocessor.RepeatSuccessfulReads(service)
	require.NoError(t, service.CoprocessorStream(newDAGRequest(t, plan.NewDAG(1, numberScan)), stream))
	require.Len(t, stream.responses, 1)
	require.Nil(t, stream.responses[0].Locked)
}

func FuzzRequest(f *testing.F) {
	table := newRandomTable(1)
	for seed := range uint64(40) {
		f.Add(uint8(0), marshal(f, newPlanGenerator(seed).generatePlan().dag), uint8(seed%3))
	}
	options := &tipb.AnalyzeColumnsReq{
		ColumnsInfo: plan.NewColumnInfos(tableColumns...), SampleSize: 3, SketchSize: 3, BucketSize: 3, CmsketchDepth: new(int32(2)),
		CmsketchWidth: new(int32(2)), ColumnGroups: []*tipb.AnalyzeColumnGroup{{ColumnOffsets: []int64{1, 2}}},
	}
	for kind := range tipb.AnalyzeType_name {
		f.Add(uint8(1), marshal(f, &tipb.AnalyzeReq{Tp: tipb.AnalyzeType(kind), ColReq: options, IdxReq: &tipb.AnalyzeIndexReq{NumColumns: 1}}), uint8(0))
	}
	f.Add(uint8(2), marshal(f, &tipb.ChecksumRequest{}), uint8(0))
	snapshot := &plantest.Snapshot{}
	for handle := range int64(40) {
		snapshot.Pairs = append(snapshot.Pairs, table.encodeRow(table.generateRow(handle)))
	}
	service := newService(64<<20, snapshot)
	f.Fuzz(func(t *testing.T, kind uint8, data []byte, pagingSize uint8) {
		response := send(t, service, &wire.Request{
			Tp: coprocessor.RequestTypeDAG + int64(kind%3), Data: data, Ranges: plantest.GetTableRange(), PagingSize: uint64(pagingSize),
		})
		require.NotContains(t, response.OtherError, "internal error")
		require.Zero(t, service.GetReservedBytes())
	})
}

// The sample is a hundredth of 100,000 rows, and the memory a hundredth of the default.
func TestAnalyzeOfWideRowsFitsTheMemoryLimit(t *testing.T) {
	const rowCount, columnCount = 1000, 141
	var columns []plan.Column
	for index := range columnCount {
		columns = append(columns, plan.Column{ID: int64(index + 1), Type: intType})
	}
	table := plantest.NewTable(columns, slices.Repeat([][]string{slices.Repeat([]string{"1000000000000"}, columnCount)}, rowCount)...)
	for _, analyzeType := range []tipb.AnalyzeType{tipb.AnalyzeType_TypeFullSampling, tipb.AnalyzeType_TypeColumn} {
		request := &tipb.AnalyzeReq{Tp: analyzeType, ColReq: &tipb.AnalyzeColumnsReq{
			ColumnsInfo: plan.NewColumnInfos(columns...), SampleSize: rowCount, SketchSize: 100,
		}}
		response := send(t, newService(2<<30/100, table),
			&wire.Request{Tp: coprocessor.RequestTypeAnalyze, Data: marshal(t, request), StartTs: 1, Ranges: plantest.GetTableRange()})
		require.Empty(t, response.OtherError)
		var result tipb.AnalyzeColumnsResp
		require.NoError(t, result.Unmarshal(response.Data))
		if analyzeType == tipb.AnalyzeType_TypeColumn {
			require.Len(t, result.Collectors[columnCount-1].Samples, rowCount)
		} else {
			require.Len(t, result.RowCollector.Samples, rowCount)
			require.Len(t, result.RowCollector.Samples[0].Row, columnCount)
		}
	}
}

func TestExecutionDetailsCountEncodedKeysAndValues(t *testing.T) {
	const rowCount, encodedKeySize = 10, 27
	table, expectedBytes := newNumberTable(rowCount), 0
	for _, pair := range table.Pairs {
		expectedBytes += encodedKeySize + len(pair.Value)
	}
	response := send(t, newService(0, table), newDAGRequest(t, plan.NewDAG(2, numberScan)))
	require.EqualValues(t, rowCount, response.ExecDetails.ScanDetail.GetWrite().GetProcessed())
	require.EqualValues(t, rowCount, response.ExecDetailsV2.ScanDetailV2.ProcessedVersions)
	require.EqualValues(t, expectedBytes, response.ExecDetailsV2.ScanDetailV2.ProcessedVersionsSize)
}
