package comparison

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/executor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const lookupRecordPath = "testdata/tikv_lookups.txt"

// newLookupCase looks up the handles of the index rows that pass below, and applies above to the table rows.
func newLookupCase(name string, below, above []*tipb.Executor, edit func(*testCase)) *testCase {
	return newMalformedCase(name, func(c *testCase) {
		lookupIndex, handleOffset := uint32(len(below)+2), uint32(len(indexColumns)-1)
		lookup := &tipb.Executor{Tp: tipb.ExecType_TypeIndexLookUp, IndexLookup: &tipb.IndexLookUp{IndexHandleOffsets: []uint32{handleOffset}}}
		executors := slices.Concat([]*tipb.Executor{plan.NewIndexScan(false, indexColumns...)}, below,
			[]*tipb.Executor{plan.NewTableScan(false, tableColumns[0].Column), lookup}, above)
		executors[lookupIndex-2] = new(*executors[lookupIndex-2])
		executors[lookupIndex-2].ParentIdx, executors[lookupIndex-1].TblScan.TableId = &lookupIndex, plantest.TableID
		c.dag, c.schema = plan.NewDAG(1, executors...), []sqltype.FieldType{tableColumns[0].Type}
		c.dag.IntermediateOutputChannels = []*tipb.IntermediateOutputChannel{{ExecutorIdx: lookupIndex, OutputOffsets: []uint32{handleOffset}}}
		c.dag.EncodeType, c.dag.CollectExecutionSummaries, c.dag.CollectRangeCounts = tipb.EncodeType_TypeChunk, new(true), new(true)
		prefix := codec.EncodeIndexPrefix(plantest.TableID, 1)
		if c.request.Ranges = []*wire.KeyRange{{Start: prefix, End: kv.PrefixEnd(prefix)}}; edit != nil {
			edit(c)
		}
	})
}

func listLookupCases() (cases []*testCase) {
	type executors = []*tipb.Executor
	intType := tableColumns[0].Type
	indexHandle, rowHandle := plan.NewColumnReference(len(indexColumns)-1, intType), plan.NewColumnReference(0, intType)
	selection := plan.NewSelection(plan.NewCall(tipb.ScalarFuncSig_ModInt, intType, indexHandle, plan.NewConstant(intType, sqltype.Value{Int: 3})))
	for belowName, below := range map[string]executors{"scan": nil, "selection": {selection}, "limit": {plan.NewLimit(40)},
		"selection and limit": {selection, plan.NewLimit(40)}, "TopN": {plan.NewTopN(40, &tipb.ByItem{Expr: indexHandle, Desc: true})}} {
		for aboveName, above := range map[string]executors{"nothing": nil, "limit": {plan.NewLimit(5)}, "selection": {plan.NewSelection(rowHandle)},
			"TopN": {plan.NewTopN(5, &tipb.ByItem{Expr: rowHandle})}, "count": {plan.NewAggregation(nil, plan.NewAggregate(tipb.ExprType_Count, intType, rowHandle))}} {
			for _, pagingSize := range []uint64{0, 10, 50} {
				cases = append(cases, newLookupCase(fmt.Sprintf("%s below, %s above, pages of %d", belowName, aboveName, pagingSize), below, above,
					func(c *testCase) { c.request.PagingSize = pagingSize }))
			}
		}
	}
	for name, edit := range map[string]func(*tipb.DAGRequest){
		"default encoding": func(dag *tipb.DAGRequest) { dag.EncodeType = tipb.EncodeType_TypeDefault },
		"descending":       func(dag *tipb.DAGRequest) { dag.Executors[0].IdxScan.Desc = true },
		"clustered table":  func(dag *tipb.DAGRequest) { dag.Executors[1].TblScan.PrimaryColumnIds = []int64{1} },
		"keep_order":       func(dag *tipb.DAGRequest) { dag.Executors[2].IndexLookup.KeepOrder = new(true) },
		"no channel":       func(dag *tipb.DAGRequest) { dag.IntermediateOutputChannels = nil },
		"no child": func(dag *tipb.DAGRequest) {
			dag.Executors = slices.Delete(dag.Executors, 1, 2)
			dag.Executors[0].ParentIdx = nil
		},
		"other child":      func(dag *tipb.DAGRequest) { dag.Executors[1] = plan.NewLimit(1) },
		"child of a limit": func(dag *tipb.DAGRequest) { dag.Executors[2] = plan.NewLimit(1) },
		"invalid offset":   func(dag *tipb.DAGRequest) { dag.IntermediateOutputChannels[0].OutputOffsets[0] = 99 },
		"channel of a scan": func(dag *tipb.DAGRequest) {
			dag.IntermediateOutputChannels = append(dag.IntermediateOutputChannels, &tipb.IntermediateOutputChannel{})
		},
		"channel of nothing": func(dag *tipb.DAGRequest) {
			dag.IntermediateOutputChannels = append(dag.IntermediateOutputChannels, &tipb.IntermediateOutputChannel{ExecutorIdx: 9})
		},
	} {
		cases = append(cases, newLookupCase(name, nil, nil, func(c *testCase) { edit(c.dag) }))
	}
	slices.SortFunc(cases, func(a, b *testCase) int { return strings.Compare(a.family, b.family) })
	return cases
}

func describeLookups(send func(*testCase) *wire.Response) string {
	text := "# Answers of TiKV v8.5.8 under read committed. Rewrite with -run RecordedLookupsEqualRunningTiKV -record.\n"
	for _, c := range listLookupCases() {
		response := send(c)
		text += c.family + ": " + c.describeAnswerLine(response)
		for _, output := range decodeMessage[tipb.SelectResponse](response.Data).IntermediateOutputs {
			rows := c.describeRows(&tipb.SelectResponse{EncodeType: output.EncodeType, Chunks: output.Chunks})
			text += fmt.Sprintf("; %d chunks of %s %s", len(output.Chunks), output.EncodeType, computeDigest(fmt.Sprint(rows)))
		}
		text += "\n"
	}
	return text
}

func TestLookupsEqualRecordedTiKV(t *testing.T) {
	record, err := os.ReadFile(lookupRecordPath)
	require.NoError(t, err)
	require.Equal(t, string(record), describeLookups((*testCase).evaluateLocally))

	pipeline, err := executor.NewPipeline(newLookupCase("stream", nil, nil, nil).dag, getTable().NewSource(), 0)
	require.NoError(t, err)
	responses, err := pipeline.RunStream()
	require.NoError(t, err)
	require.Contains(t, decodeMessage[tipb.StreamResponse](responses[0].Data).Error.Msg, "not supported in streaming request")
}

func TestRecordedLookupsEqualRunningTiKV(t *testing.T) {
	server := startReferenceServer(t)
	send := func(c *testCase) *wire.Response {
		response, err := server.sendRequest(t.Context(), c.request)
		require.NoError(t, err, c.family)
		return response
	}
	// With snapshot isolation and without paging, TiKV reads the rows that it leads: exactly those whose handles kvbridge returns.
	c := newLookupCase("local rows", nil, nil, nil)
	output := decodeMessage[tipb.SelectResponse](c.evaluateLocally().Data).IntermediateOutputs[0]
	require.ElementsMatch(t, plantest.FormatRows(c.schema, plantest.DecodeRows(decodeMessage[tipb.SelectResponse](send(c).Data), c.schema)),
		plantest.FormatRows(c.schema, plantest.DecodeRows(&tipb.SelectResponse{EncodeType: output.EncodeType, Chunks: output.Chunks}, c.schema)))

	server.context.IsolationLevel = kvrpcpb.IsolationLevel_RC
	answers := describeLookups(send)
	if *records {
		require.NoError(t, os.WriteFile(lookupRecordPath, []byte(answers), 0o644))
	}
	record, err := os.ReadFile(lookupRecordPath)
	require.NoError(t, err)
	require.Equal(t, string(record), answers)
}
