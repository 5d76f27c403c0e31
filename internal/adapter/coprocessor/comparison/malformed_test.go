package comparison

import (
	"fmt"
	"os"
	"strings"
	"testing"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

const errorRecordPath = "testdata/tikv_errors.txt"

// knownErrorDifferences maps each case whose answer is not TiKV's to its known issue.
var knownErrorDifferences = map[string]string{
	"argument count":                             "a signature error omits the function's name in TiKV",
	"row with a short JSON value":                "errors inside a corrupt value have another wording",
	"argument type":                              "a signature error omits the function's name in TiKV",
	"minimum argument count":                     "a signature error omits the function's name in TiKV",
	"argument count and column offset":           "another of several faults is reported",
	"analyze of an index entry without a column": "errors of a malformed analyze request have another wording",
}

// shortStringCase shows a defect: TiKV returns NULL for the columns after a truncated string.
const shortStringCase = "row with a short string"

// newMalformedCase returns a scan of five handles, after edit has changed it.
func newMalformedCase(name string, edit func(*testCase)) *testCase {
	c := fixedCase{executor: plan.NewLimit(9)}.buildRequest()
	c.family = name
	edit(c)
	c.request.Data, _ = c.dag.Marshal()
	return c
}

func listMalformedPlans() (cases []*testCase) {
	addCase := func(name string, edit func(*testCase)) { cases = append(cases, newMalformedCase(name, edit)) }
	addExecutors := func(name string, executors ...*tipb.Executor) {
		addCase(name, func(c *testCase) { c.dag.Executors = append(c.dag.Executors[:1], executors...) })
	}
	addCase("no executor", func(c *testCase) { c.dag.Executors = nil })
	addCase("no scan", func(c *testCase) { c.dag.Executors = c.dag.Executors[1:] })
	addCase("two scans", func(c *testCase) { c.dag.Executors[1] = c.dag.Executors[0] })
	addCase("output offset", func(c *testCase) { c.dag.OutputOffsets[0] = 3 })
	addCase("parent index", func(c *testCase) { c.dag.Executors[0].ParentIdx = new(uint32(5)) })
	addCase("parent index of the last executor", func(c *testCase) { c.dag.Executors[1].ParentIdx = new(uint32(5)) })
	addCase("time zone name", func(c *testCase) { c.dag.TimeZoneName = "Mars/Base" })
	addCase("time zone offset", func(c *testCase) { c.dag.TimeZoneOffset = 90_000 })
	addCase("range start", func(c *testCase) { c.request.Ranges[0].Start = []byte("t1") })
	addCase("range end", func(c *testCase) { c.request.Ranges[0].End = []byte("u") })
	addCase("empty range", func(c *testCase) { c.request.Ranges[0].End = c.request.Ranges[0].Start })
	for _, column := range []plan.Column{tableColumns[0].Column, {ID: 2, Type: plantest.ParseType("int")}} {
		addCase(fmt.Sprint("index handle columns, pk_handle=", column.IsHandle), func(c *testCase) {
			c.dag.Executors[0] = plan.NewIndexScan(false, column)
			c.dag.Executors[0].IdxScan.PrimaryColumnIds = []int64{1, 2}
		})
	}
	for _, kind := range []tipb.ExecType{
		tipb.ExecType_TypeJoin, tipb.ExecType_TypeKill, tipb.ExecType_TypeExchangeSender, tipb.ExecType_TypeExchangeReceiver,
		tipb.ExecType_TypePartitionTableScan, tipb.ExecType_TypeSort, tipb.ExecType_TypeWindow, tipb.ExecType_TypeExpand,
		tipb.ExecType_TypeExpand2, tipb.ExecType_TypeBroadcastQuery,
	} {
		addExecutors(kind.String(), &tipb.Executor{Tp: kind})
	}

	intType, realType := plantest.ParseType("int"), plantest.ParseType("real")
	handle := plan.NewColumnReference(0, intType)
	unknownCall := plan.NewCall(tipb.ScalarFuncSig_Sleep, intType, handle)
	streamAggregation := plan.NewAggregation([]*tipb.Expr{unknownCall})
	streamAggregation.Tp = tipb.ExecType_TypeStreamAgg
	addExecutors("unknown function in a selection", plan.NewSelection(unknownCall))
	addExecutors("unknown function in a projection", plan.NewProjection(plan.NewCall(tipb.ScalarFuncSig_AbsInt, intType, unknownCall)))
	addExecutors("unknown function in a TopN", plan.NewTopN(1, &tipb.ByItem{Expr: unknownCall}))
	addExecutors("unknown function in a hash key", plan.NewAggregation([]*tipb.Expr{unknownCall}))
	addExecutors("unknown function in a stream key", streamAggregation)
	addExecutors("unknown function in an aggregate", plan.NewAggregation(nil, plan.NewAggregate(tipb.ExprType_Agg_BitOr, intType, unknownCall)))
	addExecutors("unknown function after a column offset", plan.NewSelection(plan.NewColumnReference(7, intType)), plan.NewSelection(unknownCall))
	addExecutors("aggregate result type", plan.NewAggregation(nil, plan.NewAggregate(tipb.ExprType_Max, realType, handle)))
	addExecutors("aggregate in a projection", plan.NewProjection(plan.NewAggregate(tipb.ExprType_Count, intType, handle)))
	addExecutors("unknown function with an acronym", plan.NewSelection(plan.NewCall(tipb.ScalarFuncSig_ConnectionID, intType)))
	addExecutors("column offset", plan.NewProjection(plan.NewColumnReference(7, intType)))
	addExecutors("negative column offset", plan.NewProjection(plan.NewColumnReference(-1, intType)))
	addExecutors("argument count", plan.NewProjection(plan.NewCall(tipb.ScalarFuncSig_AbsInt, intType, handle, handle)))
	addExecutors("argument type", plan.NewProjection(plan.NewCall(tipb.ScalarFuncSig_AbsReal, realType, handle)))
	addExecutors("minimum argument count", plan.NewProjection(plan.NewCall(tipb.ScalarFuncSig_GreatestInt, intType)))
	addCase("time zone name and unknown function", func(c *testCase) {
		c.dag.TimeZoneName, c.dag.Executors[1] = "Mars/Base", plan.NewSelection(unknownCall)
	})
	addCase("time zone name and join", func(c *testCase) {
		c.dag.TimeZoneName, c.dag.Executors[1] = "Mars/Base", &tipb.Executor{Tp: tipb.ExecType_TypeJoin}
	})
	addExecutors("argument count and column offset", plan.NewProjection(plan.NewCall(tipb.ScalarFuncSig_AbsInt, intType, handle, plan.NewColumnReference(7, intType))))
	for _, leaf := range []struct {
		kind     tipb.ExprType
		typeCode int32
	}{
		{tipb.ExprType_ColumnRef, sqltype.TypeLong}, {tipb.ExprType_Int64, sqltype.TypeLong}, {tipb.ExprType_Uint64, sqltype.TypeLong},
		{tipb.ExprType_Float64, sqltype.TypeDouble}, {tipb.ExprType_MysqlDecimal, sqltype.TypeDecimal}, {tipb.ExprType_MysqlTime, sqltype.TypeDate},
		{tipb.ExprType_MysqlDuration, sqltype.TypeDuration}, {tipb.ExprType_MysqlJson, sqltype.TypeJSON},
		{tipb.ExprType_TiDBVectorFloat32, sqltype.TypeVector}, {tipb.ExprType_TiDBVectorFloat32, sqltype.TypeLong},
		{tipb.ExprType_MysqlEnum, sqltype.TypeEnum}, {tipb.ExprType_Int64, sqltype.TypeDouble},
		{tipb.ExprType_Null, sqltype.TypeSet}, {tipb.ExprType_Null, sqltype.TypeGeometry}, {tipb.ExprType_Null, sqltype.TypeUnspecified},
	} {
		message := &tipb.Expr{Tp: leaf.kind, FieldType: &tipb.FieldType{Tp: leaf.typeCode}}
		addExecutors(fmt.Sprintf("empty %s of type %d", leaf.kind, leaf.typeCode), plan.NewSelection(message))
	}
	return cases
}

// listCorruptRows returns scans of one pair each, in a table of its own, for a NOT NULL integer and the handle.
func listCorruptRows() (cases []*testCase) {
	const (
		integer  = "\x80\x00\x00\x00\x00\x00\x00\x01"
		rowKey   = "_r" + integer
		indexKey = "_i" + integer + "\x03" + integer
	)
	columns := []plan.Column{{ID: 2, Type: sqltype.NewFieldType(sqltype.TypeLongLong, sqltype.FlagNotNull)}, tableColumns[0].Column}
	for index, row := range []struct{ name, keySuffix, value string }{
		{"row without a NOT NULL column", rowKey, "\x00"},
		{"row with a short handle", "_r\x80", "\x08\x04\x08\x02"},
		{"row with an index key", indexKey, "\x08\x04\x08\x02"},
		{"row with a column id of another type", rowKey, "\x09\x04\x08\x02"},
		{"row with a short column id", rowKey, "\x08\x84"},
		{"row without a datum", rowKey, "\x08\x04"},
		{"row with a short integer", rowKey, "\x08\x04\x03\"\\\n'\t\r\x7f"},
		{"row with a short varint", rowKey, "\x08\x04\x08\x80"},
		{"row with a short unsigned varint", rowKey, "\x08\x04\x09\x80"},
		{"row with a short decimal", rowKey, "\x08\x04\x06\x09\x02\x80"},
		{"row with a short JSON value", rowKey, "\x08\x04\x0a\x09\x01"},
		{shortStringCase, rowKey, "\x08\x06\x02\x10a"},
		{"row with an unknown flag", rowKey, "\x08\x04\x63"},
		{"row with a string for an integer", rowKey, "\x08\x04\x02\x02a"},
		{"row with a short header", rowKey, "\x80\x00\x01"},
		{"row with short offsets", rowKey, "\x80\x00\x01\x00\x00\x00\x02\x01"},
		{"row with an integer of 3 bytes", rowKey, "\x80\x00\x01\x00\x00\x00\x02\x03\x00abc"},
		{"index entry with a row key", rowKey, "0"},
		{"index entry without a column", "_i" + integer, "0"},
		{"index entry with a short column", "_i" + integer + "\x03\x80", "0"},
		{"index entry with a short handle in the value", indexKey, "0"},
		{"index entry with a short handle in the key", indexKey + "\x03\x80", "0"},
		{"index entry with a short unsigned handle in the key", indexKey + "\x04\x80", "0"},
		{"index entry with a handle of another type", indexKey + "\x05" + integer, "0"},
		{"index entry with a long tail", indexKey, "\x20123456789"},
		{"index entry with an unknown segment", indexKey, "\x08\x01\xab" + integer},
		{"index entry with a long clustered handle", indexKey, "\x00\x7f\x01\x00123456"},
		{"index entry with a clustered handle", indexKey, "\x00\x7f\x00\x09\x03" + integer},
		{"index entry with a short partition id", indexKey, "\x08\x7e\x01" + integer},
		{"index entry with a short handle length", indexKey, "\x08\x7f\x01" + integer},
		{"index entry without a restored column", indexKey, "\x08\x80\x00\x00\x00\x00\x00" + integer},
		{"index entry without a handle", indexKey, "\x00\x7e" + integer},
	} {
		prefix := strings.TrimSuffix(string(codec.EncodeRecordPrefix(int64(1000+index))), "_r")
		cases = append(cases, newMalformedCase(row.name, func(c *testCase) {
			c.pairs = []scan.Pair{{Key: []byte(prefix + row.keySuffix), Value: []byte(row.value)}}
			c.request.Ranges = []*wire.KeyRange{{Start: []byte(prefix + "_a"), End: []byte(prefix + "_z")}}
			c.dag.Executors = []*tipb.Executor{plan.NewTableScan(false, columns...), plan.NewSelection(plan.NewColumnReference(0, columns[0].Type))}
			if strings.HasPrefix(row.name, "index") {
				c.dag.Executors[0] = plan.NewIndexScan(false, columns...)
			} else if row.name == shortStringCase {
				c.dag.Executors[0].TblScan.Columns[0].Flag, c.dag.Executors = 0, c.dag.Executors[:1]
			}
		}))
		if row.name == "index entry without a column" {
			cases = append(cases, newIndexAnalysisCase("analyze of an index entry without a column", cases[len(cases)-1]))
		}
	}
	return cases
}

// newIndexAnalysisCase returns an analyze request for one column of the index entries of scanCase.
func newIndexAnalysisCase(name string, scanCase *testCase) *testCase {
	c := &testCase{
		family: name, pairs: scanCase.pairs, request: &wire.Request{Tp: coprocessor.RequestTypeAnalyze, Ranges: scanCase.request.Ranges},
		analysis: &tipb.AnalyzeReq{Tp: tipb.AnalyzeType_TypeIndex, IdxReq: &tipb.AnalyzeIndexReq{BucketSize: 4, NumColumns: 1}},
	}
	c.request.Data, _ = c.analysis.Marshal()
	return c
}

func (c *testCase) describeAnswerLine(response *wire.Response) string {
	return strings.ReplaceAll(c.describeAnswer(response), "\n", "; ")
}

func TestErrorsEqualRecordedTiKV(t *testing.T) {
	record, err := os.ReadFile(errorRecordPath)
	require.NoError(t, err)
	answers := map[string]string{}
	for line := range strings.Lines(string(record)) {
		name, answer, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		answers[name] = answer
	}
	for _, c := range append(listMalformedPlans(), listCorruptRows()...) {
		t.Run(c.family, func(t *testing.T) {
			require.Contains(t, answers, c.family)
			if c.family == shortStringCase {
				require.Contains(t, answers[c.family], "row NULL")
				require.Equal(t, `error 10000 "corrupted data: datum is truncated"`, c.describeAnswer(c.evaluateLocally()))
				return
			}
			var violation error
			if actual := c.describeAnswerLine(c.evaluateLocally()); actual != answers[c.family] {
				violation = fmt.Errorf("the answer is %s, expected %s", actual, answers[c.family])
			}
			if issue, isKnown := knownErrorDifferences[c.family]; isKnown {
				knownbug.Expect(t, issue, violation)
			} else {
				assert.NoError(t, violation)
			}
		})
	}
}

func TestRecordedErrorsEqualRunningTiKV(t *testing.T) {
	cases := append(listMalformedPlans(), listCorruptRows()...)
	var pairs []scan.Pair
	for _, c := range cases {
		pairs = append(pairs, c.pairs...)
	}
	server := startReferenceServer(t, pairs...)
	answers := []byte("# Answers of TiKV v8.5.8. Rewrite with -run RecordedErrorsEqualRunningTiKV -record.\n")
	for _, c := range cases {
		response, err := server.sendRequest(t.Context(), c.request)
		require.NoError(t, err, c.family)
		answers = fmt.Appendf(answers, "%s\t%s\n", c.family, c.describeAnswerLine(response))
	}
	if *records {
		require.NoError(t, os.WriteFile(errorRecordPath, answers, 0o644))
	}
	record, err := os.ReadFile(errorRecordPath)
	require.NoError(t, err)
	require.Equal(t, string(record), string(answers))
}
