package executor_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/executor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

func parseSchema(text string) (schema []sqltype.FieldType) {
	for name := range strings.FieldsSeq(text) {
		schema = append(schema, plantest.ParseType(name))
	}
	return schema
}

// table is a test table whose columns have the ids 1, 2 and so on.
type table struct {
	*plantest.Snapshot
	columns []plan.Column
}

// newTable takes rows of values separated by "|".
func newTable(typeNames string, lines ...string) table {
	var created table
	for index, fieldType := range parseSchema(typeNames) {
		created.columns = append(created.columns, plan.Column{ID: int64(index + 1), Type: fieldType})
	}
	rows := make([][]string, len(lines))
	for index, line := range lines {
		rows[index] = strings.Split(line, "|")
	}
	created.Snapshot = plantest.NewTable(created.columns, rows...)
	return created
}

func newNumberTable(rowCount int) table {
	lines := make([]string, rowCount)
	for index := range lines {
		lines[index] = strconv.Itoa(index + 1)
	}
	return newTable("int", lines...)
}

func (tb table) refer(index int) *tipb.Expr {
	return plan.NewColumnReference(index, tb.columns[index].Type)
}

func (tb table) newDAG(columnCount int, executors ...*tipb.Executor) *tipb.DAGRequest {
	return plan.NewDAG(columnCount, append([]*tipb.Executor{plan.NewTableScan(false, tb.columns...)}, executors...)...)
}

func newConstant(typeName, text string) *tipb.Expr {
	return plan.NewConstant(plantest.ParseType(typeName), plantest.ParseValue(plantest.ParseType(typeName), text))
}

func runRequest(t require.TestingT, request *tipb.DAGRequest, source *scan.Source, pagingSize uint64) (*tipb.SelectResponse, *coprocessor.KeyRange) {
	pipeline, err := executor.NewPipeline(request, source, pagingSize)
	require.NoError(t, err)
	response, err := pipeline.Run()
	require.NoError(t, err)
	result := &tipb.SelectResponse{}
	require.NoError(t, result.Unmarshal(response.Data))
	return result, response.Range
}

// requireRows runs the executors in both encodings.
func (tb table) requireRows(t *testing.T, typeNames string, expected []string, executors ...*tipb.Executor) {
	t.Helper()
	schema := parseSchema(typeNames)
	request := tb.newDAG(len(schema), executors...)
	for _, request.EncodeType = range []tipb.EncodeType{tipb.EncodeType_TypeDefault, tipb.EncodeType_TypeChunk} {
		result, _ := runRequest(t, request, tb.NewSource(), 0)
		require.Nil(t, result.Error)
		require.Equal(t, request.EncodeType, result.EncodeType)
		require.Equal(t, expected, plantest.FormatRows(schema, plantest.DecodeRows(result, schema)))
	}
}

func TestScanReturnsEveryType(t *testing.T) {
	const typeNames = "int uint year ubit(9) float real decimal varchar date datetime(3) timestamp duration(1) json vector"
	rows := []string{
		"-1|18446744073709551615|2024|258|1.5|-2.25|-12.340|text|2024-02-29|2024-02-29 01:02:03.456|2024-01-01 00:00:00|-838:59:58.5|\x04\x01|\x01\x00\x00\x00abcd",
		strings.Repeat("NULL|", 13) + "NULL",
	}
	newTable(typeNames, rows...).requireRows(t, typeNames, rows)
}

func TestSetColumnFallsBackToTheDefaultEncoding(t *testing.T) {
	tb := newTable("uint", "5")
	tb.columns[0].Type = plantest.ParseType("set")
	request := tb.newDAG(1)
	request.EncodeType = tipb.EncodeType_TypeChunk
	result, _ := runRequest(t, request, tb.NewSource(), 0)
	require.Equal(t, tipb.EncodeType_TypeDefault, result.EncodeType)
	require.Equal(t, codec.AppendIntDatum(nil, 5, true), []byte(result.Chunks[0].RowsData))
}

// newAggregationFixture has the rows of the aggregation executor tests of TiKV v8.5.8.
func newAggregationFixture() table {
	return newTable("real real varchar int varchar@-45",
		"NULL|1.0|abc|1|aa", "7.0|2.0|NULL|NULL|aaa", "NULL|NULL||NULL|áá", "NULL|4.5|HelloWorld|NULL|NULL", "1.5|4.5|aaaaa|5|ááá")
}

func newAggregate(function tipb.ExprType, typeName string, argument *tipb.Expr) *tipb.Expr {
	return plan.NewAggregate(function, plantest.ParseType(typeName), argument)
}

func TestSimpleAggregation(t *testing.T) {
	tb := newAggregationFixture()
	tb.requireRows(t, "uint uint uint real uint real uint decimal", []string{"5|4|5|212.5|2|8.5|0|NULL"}, plan.NewAggregation(nil,
		newAggregate(tipb.ExprType_Count, "int", newConstant("int", "1")), newAggregate(tipb.ExprType_Count, "int", tb.refer(1)),
		newAggregate(tipb.ExprType_Avg, "real", newConstant("real", "42.5")), newAggregate(tipb.ExprType_Avg, "real", tb.refer(0)),
		newAggregate(tipb.ExprType_Avg, "decimal", newConstant("decimal", "NULL"))))
	newTable("int").requireRows(t, "uint", []string{}, plan.NewAggregation(nil, newAggregate(tipb.ExprType_Count, "int", newConstant("int", "1"))))
}

func TestAggregateFunctions(t *testing.T) {
	for _, testCase := range []struct {
		function                                 tipb.ExprType
		inputType, inputs, resultTypes, expected string
	}{
		{tipb.ExprType_Sum, "int", "9223372036854775807 9223372036854775807 NULL", "decimal", "18446744073709551614"},
		{tipb.ExprType_Sum, "varchar", "12.5 NULL 42.0", "real", "54.5"},
		{tipb.ExprType_Sum, "decimal", "NULL", "decimal", "NULL"},
		{tipb.ExprType_Avg, "int", "100 NULL 1 42", "uint decimal", "3|143"},
		{tipb.ExprType_First, "int", "NULL 1", "int", "NULL"},
		{tipb.ExprType_Max, "uint", "1 18446744073709551615", "uint", "18446744073709551615"},
		{tipb.ExprType_Max, "varchar@-45", "B a", "varchar@-45", "B"},
		{tipb.ExprType_Min, "varchar", "a B", "varchar", "B"},
		{tipb.ExprType_Max, "enum", "3 1 2", "enum", "c"},
		{tipb.ExprType_Agg_BitAnd, "int", "NULL", "uint", "18446744073709551615"},
		{tipb.ExprType_Agg_BitAnd, "int", "7 NULL 13", "uint", "5"},
		{tipb.ExprType_Agg_BitOr, "real", "1.4 3.6", "uint", "5"},
		{tipb.ExprType_Agg_BitXor, "int", "1 NULL 3 1", "uint", "3"},
		{tipb.ExprType_VarPop, "real", "1 2 NULL 3 4", "uint real real", "4|10|1.25"},
		{tipb.ExprType_VarSamp, "real", "2 4 6", "uint real real", "3|12|4"},
		{tipb.ExprType_VarSamp, "real", "2", "uint real real", "1|2|NULL"},
		{tipb.ExprType_Variance, "int", "1 2", "uint decimal decimal", "2|3|0.250000000000000000"},
	} {
		tb := newTable(testCase.inputType, strings.Fields(testCase.inputs)...)
		typeNames := strings.Fields(testCase.resultTypes)
		schema := parseSchema(testCase.resultTypes)
		call := newAggregate(testCase.function, typeNames[len(typeNames)-1], tb.refer(0))
		result, _ := runRequest(t, tb.newDAG(len(schema), plan.NewAggregation(nil, call)), tb.NewSource(), 0)
		require.Equal(t, []string{testCase.expected}, plantest.FormatRows(schema, plantest.DecodeRows(result, schema)), testCase)
	}
}

func TestHashAndStreamAggregation(t *testing.T) {
	tb := newAggregationFixture()
	count, average := newAggregate(tipb.ExprType_Count, "int", tb.refer(0)), newAggregate(tipb.ExprType_Avg, "real", tb.refer(1))
	tb.requireRows(t, "uint uint real varchar", []string{"0|1|4.5|NULL", "0|1|1|aa", "2|2|6.5|aaa"},
		plan.NewAggregation([]*tipb.Expr{tb.refer(4)}, count, average))
	streamed := plan.NewAggregation([]*tipb.Expr{tb.refer(1)}, count)
	streamed.Tp = tipb.ExecType_TypeStreamAgg
	tb.requireRows(t, "uint real", []string{"0|1", "1|2", "0|NULL", "1|4.5"}, streamed)
	tb.requireRows(t, "uint real", []string{"0|1"}, streamed, plan.NewLimit(1))
}

func TestTopNAndLimit(t *testing.T) {
	tb := newTable("int varchar@-45", "1|b", "1|NULL", "1|A", "2|a", "2|C", "1|d")
	partition := []*tipb.ByItem{{Expr: tb.refer(0)}}
	tb.requireRows(t, "int varchar", []string{"1|NULL", "1|A", "2|a"}, plan.NewTopN(3, &tipb.ByItem{Expr: tb.refer(1)}))
	tb.requireRows(t, "int varchar", []string{}, plan.NewTopN(0, &tipb.ByItem{Expr: tb.refer(1)}))

	partitioned := plan.NewTopN(1, &tipb.ByItem{Expr: tb.refer(1), Desc: true})
	partitioned.TopN.PartitionBy = partition
	tb.requireRows(t, "int varchar", []string{"1|b", "2|C", "1|d"}, partitioned)

	limit := plan.NewLimit(1)
	limit.Limit.PartitionBy = partition
	tb.requireRows(t, "int varchar", []string{"1|b", "2|a", "1|d"}, limit)

	limit.Limit.PartitionBy, limit.Limit.TruncateKeyExpr = nil, []*tipb.Expr{tb.refer(0)}
	tb.requireRows(t, "int varchar", []string{"1|b", "1|NULL", "1|A"}, limit)
}

// TiKV checks the page size after batches of 32, 64, 128 and so on rows.
func TestPagesEndAtBatchBoundaries(t *testing.T) {
	tb := newNumberTable(300)
	for pagingSize, rowCount := range map[uint64]int64{1: 32, 32: 32, 33: 96, 128: 224} {
		result, scanned := runRequest(t, tb.newDAG(1), tb.NewSource(), pagingSize)
		require.Equal(t, []int64{rowCount}, result.OutputCounts)
		require.Equal(t, plantest.GetTableRange()[0].Start, scanned.Start)
		require.Equal(t, append(codec.EncodeRowKey(plantest.TableID, rowCount), 0), scanned.End)

		_, scanned = runRequest(t, plan.NewDAG(1, plan.NewTableScan(true, tb.columns...)), tb.NewSource(), pagingSize)
		require.Equal(t, codec.EncodeRowKey(plantest.TableID, 301-rowCount), scanned.Start)
		require.Equal(t, plantest.GetTableRange()[0].End, scanned.End)
	}
	_, scanned := runRequest(t, tb.newDAG(1), tb.NewSource(), 225)
	require.Nil(t, scanned)
	_, scanned = runRequest(t, tb.newDAG(1, plan.NewLimit(32)), tb.NewSource(), 1)
	require.Nil(t, scanned, "a reached limit drains the region")
}

func TestPagingFlushesPartialAggregates(t *testing.T) {
	tb := newNumberTable(1500)
	request := tb.newDAG(1, plan.NewAggregation([]*tipb.Expr{tb.refer(0)}))
	result, scanned := runRequest(t, request, tb.NewSource(), 100)
	require.Len(t, plantest.DecodeRows(result, parseSchema("int")), 1024)
	require.Equal(t, append(codec.EncodeRowKey(plantest.TableID, 1024), 0), scanned.End)
}

func TestPageOfWideRowsEndsEarly(t *testing.T) {
	tb := newTable("varchar", strings.Repeat("x", 60000))
	for handle := int64(2); handle <= 400; handle++ {
		tb.Pairs = append(tb.Pairs, scan.Pair{Key: codec.EncodeRowKey(plantest.TableID, handle), Value: tb.Pairs[0].Value})
	}
	result, scanned := runRequest(t, tb.newDAG(1), tb.NewSource(), 50000)
	require.Len(t, plantest.DecodeRows(result, parseSchema("varchar")), 280)
	require.Equal(t, append(codec.EncodeRowKey(plantest.TableID, 280), 0), scanned.End)
}

func TestPointRangesShareStoreReads(t *testing.T) {
	tb := newNumberTable(600)
	source := tb.NewSource()
	source.Ranges = nil
	for handle := int64(1); handle <= 601; handle += 2 {
		source.Ranges = append(source.Ranges, &coprocessor.KeyRange{
			Start: codec.EncodeRowKey(plantest.TableID, handle), End: codec.EncodeRowKey(plantest.TableID, handle+1),
		})
	}
	result, _ := runRequest(t, tb.newDAG(1), source, 0)
	require.Len(t, plantest.DecodeRows(result, parseSchema("int")), 300)
	require.Equal(t, []int64{1, 0}, result.OutputCounts[299:])
	require.Equal(t, 2, tb.PrefetchCount)
}

func TestSnapshotErrorCountsOnlyBeforeTheLimit(t *testing.T) {
	tb := newNumberTable(5)
	tb.FailingKey, tb.Failure = codec.EncodeRowKey(plantest.TableID, 3), errors.New("key is locked")
	tb.requireRows(t, "int", []string{"1", "2"}, plan.NewLimit(2))
	pipeline, err := executor.NewPipeline(tb.newDAG(1, plan.NewLimit(3)), tb.NewSource(), 0)
	require.NoError(t, err)
	_, err = pipeline.Run()
	require.ErrorIs(t, err, tb.Failure)
}

func TestErrorsWarningsAndSummaries(t *testing.T) {
	tb := newTable("varchar", "1x", "0", "2y", "0z")
	request := tb.newDAG(1, plan.NewSelection(tb.refer(0)))
	result, _ := runRequest(t, request, tb.NewSource(), 0)
	require.Equal(t, &tipb.SelectResponse{Error: &tipb.Error{Code: 1292, Msg: "Truncated incorrect INTEGER value: '1x'"}}, result)

	request.Flags, request.MaxWarningCount, request.CollectExecutionSummaries = sqltype.FlagTruncateAsWarning, new(uint64(2)), new(true)
	result, _ = runRequest(t, request, tb.NewSource(), 0)
	require.EqualValues(t, 3, result.GetWarningCount())
	require.Len(t, result.Warnings, 2)
	require.Len(t, result.ExecutionSummaries, 2)
	require.EqualValues(t, 4, result.ExecutionSummaries[0].GetNumProducedRows())
	require.EqualValues(t, 2, result.ExecutionSummaries[1].GetNumProducedRows())

	tb.Pairs[0].Value = []byte{128, 0, 9}
	result, _ = runRequest(t, request, tb.NewSource(), 0)
	require.EqualValues(t, 10000, result.Error.Code)
}

func TestTimestampComparesInTheRequestTimeZone(t *testing.T) {
	tb := newTable("timestamp", "2024-06-30 15:59:59", "2024-06-30 16:00:00")
	condition := plan.NewCall(tipb.ScalarFuncSig_GETime, plantest.ParseType("int"), tb.refer(0), newConstant("date", "2024-07-01"))
	request := tb.newDAG(1, plan.NewSelection(condition))
	request.TimeZoneName, request.TimeZoneOffset = "Asia/Shanghai", -3600
	// The default encoding carries UTC, and the chunk encoding the wall clock.
	for encodeType, expected := range []string{tipb.EncodeType_TypeDefault: "2024-06-30 16:00:00", tipb.EncodeType_TypeChunk: "2024-07-01 00:00:00"} {
		request.EncodeType = tipb.EncodeType(encodeType)
		result, _ := runRequest(t, request, tb.NewSource(), 0)
		require.Equal(t, []string{expected}, plantest.FormatRows(parseSchema("timestamp"), plantest.DecodeRows(result, parseSchema("timestamp"))))
	}
}

func newFilteredAggregate(rowCount int) (table, *tipb.DAGRequest) {
	lines := make([]string, rowCount)
	for index := range lines {
		lines[index] = fmt.Sprintf("%d|%d.25|%c", index%100, index, 'a'+index%8)
	}
	tb := newTable("int decimal varchar", lines...)
	condition := plan.NewCall(tipb.ScalarFuncSig_LTInt, tb.columns[0].Type, tb.refer(0), newConstant("int", "50"))
	return tb, tb.newDAG(4, plan.NewSelection(condition), plan.NewAggregation([]*tipb.Expr{tb.refer(2)},
		newAggregate(tipb.ExprType_Count, "int", tb.refer(0)),
		newAggregate(tipb.ExprType_Sum, "decimal", tb.refer(0)), newAggregate(tipb.ExprType_Sum, "decimal", tb.refer(1))))
}

func TestFilteredAggregateAllocatesNothingPerRow(t *testing.T) {
	tb, request := newFilteredAggregate(20000)
	require.Less(t, testing.AllocsPerRun(1, func() { runRequest(t, request, tb.NewSource(), 0) }), 200.0)
}

func BenchmarkFilteredAggregate(b *testing.B) {
	const rowCount = 100000
	tb, request := newFilteredAggregate(rowCount)
	for b.Loop() {
		runRequest(b, request, tb.NewSource(), 0)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rowCount, "ns/row")
}

func BenchmarkSmallRequest(b *testing.B) {
	tb, _ := newFilteredAggregate(100)
	request := tb.newDAG(3, plan.NewLimit(10))
	request.EncodeType = tipb.EncodeType_TypeChunk
	b.ReportAllocs()
	for b.Loop() {
		runRequest(b, request, tb.NewSource(), 0)
	}
}
