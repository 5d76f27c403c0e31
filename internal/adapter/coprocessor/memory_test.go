package coprocessor_test

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

func TestSmallPlansAllocateNothingLargeBeforeTheirRefusal(t *testing.T) {
	const requestLimit = 16 << 20
	textType, unicodeType := numberColumns[1].Type, plantest.ParseType("varchar@-255")
	newText := func(text string) *tipb.Expr { return plan.NewConstant(textType, sqltype.Value{Bytes: []byte(text)}) }
	newQuery := func(executor *tipb.Executor) *wire.Request {
		return newDAGRequest(t, plan.NewDAG(0, numberScan, executor))
	}
	column := plan.NewColumnReference(1, textType)
	expanding := plan.NewCall(tipb.ScalarFuncSig_Repeat, unicodeType, newText("\uFDFA"), plan.NewConstant(intType, sqltype.Value{Int: 4 << 20}))
	invalid := plan.NewCall(tipb.ScalarFuncSig_Repeat, textType, newText("\xff"), plan.NewConstant(intType, sqltype.Value{Int: 6 << 20}))
	shorterInvalid := plan.NewCall(tipb.ScalarFuncSig_Repeat, textType, newText("\xff"), plan.NewConstant(intType, sqltype.Value{Int: 2 << 20}))
	analysis := &tipb.AnalyzeReq{Tp: tipb.AnalyzeType_TypeFullSampling, ColReq: &tipb.AnalyzeColumnsReq{
		ColumnsInfo: plan.NewColumnInfos(numberColumns[1:]...), ColumnGroups: []*tipb.AnalyzeColumnGroup{{ColumnOffsets: make([]int64, 1000)}},
	}}
	for id := range int64(1000) {
		analysis.ColReq.ColumnsInfo = append(analysis.ColReq.ColumnsInfo, plan.NewColumnInfos(plan.Column{ID: 10 + id, Type: intType})...)
	}
	for name, request := range map[string]*wire.Request{
		"group key":               newQuery(plan.NewAggregation(slices.Repeat([]*tipb.Expr{column}, 1000))),
		"sort key":                newQuery(plan.NewAggregation([]*tipb.Expr{expanding})),
		"pattern":                 newQuery(plan.NewSelection(plan.NewCall(tipb.ScalarFuncSig_RegexpUTF8Sig, intType, newText("b"), newText("a{0,170000}c")))),
		"converted argument":      newQuery(plan.NewProjection(plan.NewCall(tipb.ScalarFuncSig_InstrUTF8, intType, invalid, newText("a")))),
		"replacement in search":   newQuery(plan.NewProjection(plan.NewCall(tipb.ScalarFuncSig_InstrUTF8, intType, shorterInvalid, newText("a")))),
		"replacement in datetime": newQuery(plan.NewProjection(plan.NewCall(tipb.ScalarFuncSig_CastStringAsTime, plantest.ParseType("datetime"), shorterInvalid))),
		"replacement in duration": newQuery(plan.NewProjection(plan.NewCall(tipb.ScalarFuncSig_CastStringAsDuration, plantest.ParseType("duration"), shorterInvalid))),
		"column group":            {Tp: coprocessor.RequestTypeAnalyze, Data: marshal(t, analysis), StartTs: 1, Ranges: plantest.GetTableRange()},
	} {
		t.Run(name, func(t *testing.T) {
			service := newService(2*requestLimit, plantest.NewTable(numberColumns, []string{"1", strings.Repeat("a", 60_000)}))
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			response := send(t, service, request)
			runtime.ReadMemStats(&after)
			require.Contains(t, response.OtherError, "memory limit")
			require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2*requestLimit))
		})
	}
}

func TestGroupsCannotBypassTheNestingLimit(t *testing.T) {
	service, groups := newService(0, newNumberTable(1)), bytes.Repeat([]byte{0x13}, 12<<20)
	cast := plan.NewCall(tipb.ScalarFuncSig_CastIntAsInt, intType, plan.NewColumnReference(0, intType))
	cast.Val = groups
	request := newDAGRequest(t, plan.NewDAG(1, numberScan, plan.NewSelection(cast)))
	require.Contains(t, send(t, service, request).OtherError, "malformed protobuf field")
	// The packed output_offsets end inside a varint.
	request.Data = []byte{0x2a, 1, 0x80, 0x08, 0x08}
	require.Contains(t, send(t, service, request).OtherError, "malformed protobuf field")
}

func TestMemoryLimitFollowsTheHeapLimit(t *testing.T) {
	previousLimit := debug.SetMemoryLimit(1 << 30)
	service := newService(0, newNumberTable(1))
	debug.SetMemoryLimit(previousLimit)
	padded := plan.NewCall(tipb.ScalarFuncSig_CastIntAsString, plantest.ParseType("char(2000000000)@63"), plan.NewColumnReference(0, intType))
	response := send(t, service, newDAGRequest(t, plan.NewDAG(0, numberScan, plan.NewProjection(padded))))
	require.Contains(t, response.OtherError, "memory limit of 536870912 bytes")
}

func TestInvalidPatternIsFormattedOncePerBatch(t *testing.T) {
	const rowCount, patternBytes = 32, 64 << 10
	service := newService(0, newNumberTable(rowCount))
	pattern := plan.NewCall(tipb.ScalarFuncSig_Concat, numberColumns[1].Type,
		plan.NewConstant(numberColumns[1].Type, sqltype.Value{Bytes: bytes.Repeat([]byte{0xff}, patternBytes)}))
	match := plan.NewCall(tipb.ScalarFuncSig_RegexpUTF8Sig, intType, plan.NewConstant(numberColumns[1].Type, sqltype.Value{Bytes: []byte("a")}), pattern)
	request := newDAGRequest(t, plan.NewDAG(0, numberScan, plan.NewSelection(match)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	response := send(t, service, request)
	runtime.ReadMemStats(&after)
	require.Equal(t, patternBytes, bytes.Count(response.Data, []byte("255")))
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(10*rowCount*patternBytes))
}

func TestInvalidJSONPathIsReservedOncePerBatch(t *testing.T) {
	document := plan.NewCall(tipb.ScalarFuncSig_JsonArraySig, plantest.ParseType("json"))
	path := plan.NewConstant(numberColumns[1].Type, sqltype.Value{Bytes: bytes.Repeat([]byte("a"), 64<<10)})
	request := newDAGRequest(t, plan.NewDAG(0, numberScan, plan.NewSelection(plan.NewCall(tipb.ScalarFuncSig_JsonLengthSig, intType, document, path))))
	response := send(t, newService(32<<20, newNumberTable(32)), request)
	require.Empty(t, response.OtherError)
	require.Contains(t, string(response.Data), "Invalid JSON path")
}
