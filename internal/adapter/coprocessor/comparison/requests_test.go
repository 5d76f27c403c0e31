package comparison

import (
	"bytes"
	"maps"
	"slices"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/analyze"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// testCase is a generated request and what is needed to read its answer.
type testCase struct {
	family  string
	seed    int
	request *wire.Request
	// dag or analysis is the decoded payload, unless the request is a checksum.
	dag        *tipb.DAGRequest
	analysis   *tipb.AnalyzeReq
	schema     []sqltype.FieldType
	signatures []tipb.ScalarFuncSig
	// isPlan is set if the request can read several rows through any executors.
	isPlan bool
	// ignoredColumns are the indexes of the output columns that are not compared.
	ignoredColumns []int
	// pairs, if set, replace the table.
	pairs []scan.Pair
}

// familyWeights has the families of cases other than one for each signature, and their relative case counts.
var familyWeights = map[string]int{
	"nested": 100, "decimals": 20, "plan": 40, "analyze": 2, "checksum": 1, "clustered": 4,
	"pattern": 40, "property": 13, "document": 20, "compression": 3, "lowercase": 4, "groups": 10,
}

func listFamilies() []string {
	families := slices.Sorted(maps.Keys(familyWeights))
	for _, signature := range signatures {
		families = append(families, signature.String())
	}
	return families
}

func generateCase(family string, seed int) *testCase {
	g := newGenerator(family, seed)
	g.columns = []plan.Column{tableColumns[0].Column}
	c := &testCase{family: family, seed: seed, request: &wire.Request{Tp: coprocessor.RequestTypeDAG}}
	var payload analyze.Message
	switch family {
	case "checksum":
		c.request.Tp, c.request.Ranges = coprocessor.RequestTypeChecksum, g.generateRanges(g.isOneIn(2))
		payload = &tipb.ChecksumRequest{Rule: choose(g, nil, &tipb.ChecksumRewriteRule{OldPrefix: []byte("old"), NewPrefix: []byte(g.chooseText("t¦t\x80¦x"))})}
	case "analyze":
		payload = g.generateAnalysis(c)
	case "clustered":
		payload = g.generateClusteredRequest(c)
	case "plan":
		payload = g.generatePlan(c, g.isOneIn(5))
	case "groups":
		payload = g.generateGrouping(c)
	case "nested":
		payload = g.generateProjection(c, g.generateExpression(g.generateKind(), plainText, 3))
	case "decimals":
		payload = g.generateProjection(c, g.generateDecimalArithmetic(3))
	case "pattern", "property", "document", "compression", "lowercase":
		payload = g.generateProjection(c, callGenerators[family](g, seed))
	default:
		payload = g.generateProjection(c, g.generateCall(tipb.ScalarFuncSig(tipb.ScalarFuncSig_value[family]), 1))
	}
	c.signatures = g.signatures
	c.request.Data, _ = payload.Marshal()
	return c
}

func (g *generator) generateDecimalArithmetic(depth int) *tipb.Expr {
	if depth == 0 {
		return g.generateExpression(sqltype.KindDecimal, plainText, 0)
	}
	signature := tipb.ScalarFuncSig(tipb.ScalarFuncSig_value[g.chooseText("Plus¦Minus¦Multiply¦Multiply¦Divide¦Mod")+"Decimal"])
	g.signatures = append(g.signatures, signature)
	return plan.NewCall(signature, plantest.ParseType("decimal"), g.generateDecimalArithmetic(g.IntN(depth)), g.generateDecimalArithmetic(g.IntN(depth)))
}

// generateDAG selects the session settings: often those of a SELECT under the default SQL mode, otherwise any.
func (g *generator) generateDAG(c *testCase, executors ...*tipb.Executor) *tipb.DAGRequest {
	c.dag = plan.NewDAG(len(c.schema), executors...)
	c.dag.Flags = choose(g, g.Uint64N(1<<11), sqltype.FlagInSelect|sqltype.FlagTruncateAsWarning|sqltype.FlagOverflowAsWarning|sqltype.FlagDivisionByZeroAsWarning)
	c.dag.SqlMode = new(choose(g, 0, g.Uint64N(1<<6)*sqltype.ModeStrictTransTables, g.Uint64N(1<<4)*sqltype.ModeNoZeroInDate,
		sqltype.ModeStrictTransTables|sqltype.ModeNoZeroInDate|sqltype.ModeNoZeroDate|sqltype.ModeErrorForDivisionByZero))
	c.dag.TimeZoneName, c.dag.TimeZoneOffset = g.chooseText("¦¦America/New_York¦Asia/Shanghai"), choose[int64](g, 0, 19800, -28800)
	c.dag.DivPrecisionIncrement, c.dag.MaxWarningCount = new(choose[uint32](g, 4, 4, 0, 9, 30)), new(uint64(5000))
	c.dag.EncodeType = choose(g, tipb.EncodeType_TypeChunk, tipb.EncodeType_TypeChunk, tipb.EncodeType_TypeDefault)
	return c.dag
}

func (g *generator) generateProjection(c *testCase, projected *tipb.Expr) *tipb.DAGRequest {
	handle := g.Int64N(rowCount)
	c.request.Ranges = []*wire.KeyRange{{Start: codec.EncodeRowKey(plantest.TableID, handle), End: codec.EncodeRowKey(plantest.TableID, handle+1)}}
	c.schema = getResultTypes(projected)
	return g.generateDAG(c, plan.NewTableScan(false, g.columns...), plan.NewProjection(projected))
}

func getResultTypes(expressions ...*tipb.Expr) (types []sqltype.FieldType) {
	for _, message := range expressions {
		types = append(types, sqltype.FromFieldTypeMessage(message.FieldType))
	}
	return types
}

func (g *generator) generateRanges(usesIndex bool) (ranges []*wire.KeyRange) {
	start, maxWidth := g.Int64N(rowCount), choose[int64](g, 1, 10, 40, 150)
	encodeBound := func(position int64) []byte { return codec.EncodeRowKey(plantest.TableID, position) }
	if usesIndex {
		start, maxWidth = g.Int64N(100)-40, 8
		encodeBound = func(position int64) []byte {
			return codec.AppendIntDatum(codec.EncodeIndexPrefix(plantest.TableID, 1), position, false)
		}
	}
	for range 1 + g.IntN(3) {
		end := start + 1 + g.Int64N(maxWidth)
		ranges = append(ranges, &wire.KeyRange{Start: encodeBound(start), End: encodeBound(end)})
		start = end + g.Int64N(5)
	}
	return ranges
}

// generateOperand returns a column, or less often a call.
func (g *generator) generateOperand() *tipb.Expr {
	for {
		kind := g.generateKind()
		if kind != sqltype.KindEnum && g.isOneIn(4) {
			return g.generateExpression(kind, plainText, 1)
		} else if column := g.referToColumn(kind, choose(g, plainText, shortText, numberText)); column != nil {
			return column
		}
	}
}

func (g *generator) generateOperands(count int) (operands []*tipb.Expr) {
	for range count {
		operands = append(operands, g.generateOperand())
	}
	return operands
}

func (g *generator) generateAggregation(c *testCase) *tipb.Executor {
	executor := plan.NewAggregation(slices.DeleteFunc(g.generateOperands(g.IntN(3)), func(key *tipb.Expr) bool {
		// A key must fit its declared precision, which TiDB infers and the generator does not.
		kind := getResultTypes(key)[0].Kind
		return key.Tp == tipb.ExprType_ScalarFunc && (kind == sqltype.KindTime || kind == sqltype.KindDuration)
	}))
	for range 1 + g.IntN(2) {
		argument, countType := g.generateOperand(), plantest.ParseType("uint")
		types := getResultTypes(argument)
		sumType := plantest.ParseType("real")
		if types[0].Kind == sqltype.KindDecimal || (types[0].Kind == sqltype.KindInt && types[0].Code != sqltype.TypeBit) {
			sumType = plantest.ParseType("decimal")
		}
		name := g.chooseText("Count¦First¦Min¦Max¦Min¦Max¦Sum¦Avg¦VarPop¦Agg_BitAnd¦Agg_BitOr¦Agg_BitXor")
		if types[0].Kind == sqltype.KindVector {
			name = g.chooseText("Count¦First¦Min¦Max") // TiDB refuses the others.
		}
		switch name {
		case "First", "Min", "Max":
		case "Sum":
			types[0] = sumType
		case "Avg":
			types = []sqltype.FieldType{countType, sumType}
		case "VarPop":
			types = []sqltype.FieldType{countType, sumType, sumType}
		default:
			types[0] = countType
		}
		c.schema = append(c.schema, types...)
		executor.Aggregation.AggFunc = append(executor.Aggregation.AggFunc, plan.NewAggregate(tipb.ExprType(tipb.ExprType_value[name]), types[len(types)-1], argument))
	}
	c.schema = append(c.schema, getResultTypes(executor.Aggregation.GroupBy...)...)
	if g.isOneIn(3) {
		executor.Tp = tipb.ExecType_TypeStreamAgg
	}
	return executor
}

// generateGrouping returns a hash aggregation of the whole table, for the order of many groups.
func (g *generator) generateGrouping(c *testCase) *tipb.DAGRequest {
	var keys []*tipb.Expr
	for keyCount := choose(g, 1, 1, 2); len(keys) < keyCount; {
		if key := g.generateOperand(); key.Tp == tipb.ExprType_ColumnRef {
			keys = append(keys, key)
		}
	}
	c.isPlan, c.schema = true, getResultTypes(keys...)
	c.request.Ranges = []*wire.KeyRange{{Start: codec.EncodeRowKey(plantest.TableID, 0), End: codec.EncodeRowKey(plantest.TableID, rowCount)}}
	return g.generateDAG(c, plan.NewTableScan(false, g.columns...), plan.NewAggregation(keys))
}

func (g *generator) generatePlan(c *testCase, usesIndex bool) *tipb.DAGRequest {
	c.isPlan = true
	if usesIndex {
		g.columns, g.isSchemaFixed = indexColumns, true
	}
	c.request.Ranges, c.request.PagingSize = g.generateRanges(usesIndex), choose[uint64](g, 0, 0, 0, 10, 100)
	executors := []*tipb.Executor{nil}
	if g.isOneIn(2) {
		conditions := []*tipb.Expr{g.generateOperand(), g.generateExpression(sqltype.KindInt, plainText, 1)}
		executors = append(executors, plan.NewSelection(choose(g, conditions, conditions[:1], conditions[1:])...))
	}
	var partition []*tipb.ByItem
	if usesIndex && g.isOneIn(2) {
		partition = []*tipb.ByItem{{Expr: plan.NewColumnReference(0, g.columns[0].Type)}}
	}
	switch rowLimit := choose[uint64](g, 0, 1, 3, 3, 20, 50); g.IntN(7) {
	case 0, 1, 2:
		executors = append(executors, g.generateAggregation(c))
	case 3:
		var order []*tipb.ByItem
		for _, operand := range g.generateOperands(1 + g.IntN(2)) {
			order = append(order, &tipb.ByItem{Expr: operand, Desc: g.isOneIn(2)})
		}
		executors = append(executors, plan.NewTopN(rowLimit, order...))
		executors[len(executors)-1].TopN.PartitionBy = partition
	case 4:
		executors = append(executors, plan.NewLimit(max(rowLimit, 1))) // TiKV panics at 0, which TiDB never sends.
		executors[len(executors)-1].Limit.PartitionBy = partition
	case 5:
		projected := g.generateOperands(1 + g.IntN(3))
		executors, c.schema = append(executors, plan.NewProjection(projected...)), getResultTypes(projected...)
	default:
		g.generateOperands(3) // Adds columns to the scan.
	}
	if executors[0] = plan.NewTableScan(g.isOneIn(3), g.columns...); usesIndex {
		executors[0] = plan.NewIndexScan(g.isOneIn(3), g.columns...)
	}
	if c.schema == nil {
		for _, column := range g.columns {
			c.schema = append(c.schema, column.Type)
		}
	}
	g.generateDAG(c, executors...).CollectExecutionSummaries = new(true)
	c.dag.CollectRangeCounts, c.dag.MaxWarningCount = new(g.isOneIn(2)), new(choose[uint64](g, 5000, 64, 3))
	return c.dag
}

// generateAnalysis samples all rows or none, so that the answer does not depend on random choices.
func (g *generator) generateAnalysis(c *testCase) *tipb.AnalyzeReq {
	c.analysis = &tipb.AnalyzeReq{Tp: choose(g, tipb.AnalyzeType_TypeIndex, tipb.AnalyzeType_TypeColumn, tipb.AnalyzeType_TypeFullSampling)}
	c.request.Tp, c.request.Ranges = coprocessor.RequestTypeAnalyze, g.generateRanges(c.analysis.Tp == tipb.AnalyzeType_TypeIndex)
	bucketCount, sketchSize, depth, width := choose[int64](g, 1, 4, 7, 256), choose[int64](g, 5, 1000), new(g.Int32N(3)), new(choose[int32](g, 8, 33))
	if c.analysis.Tp == tipb.AnalyzeType_TypeIndex {
		c.analysis.IdxReq = &tipb.AnalyzeIndexReq{
			BucketSize: bucketCount, SketchSize: sketchSize, CmsketchDepth: depth, CmsketchWidth: width,
			NumColumns: 1 + g.Int32N(2), TopNSize: new(g.Int32N(4)), Version: new(1 + g.Int32N(2)),
		}
		return c.analysis
	}
	for len(g.columns) < 4 {
		g.referToColumn(g.generateKind(), choose(g, plainText, shortText))
	}
	c.analysis.ColReq = &tipb.AnalyzeColumnsReq{
		BucketSize: bucketCount, SketchSize: sketchSize, CmsketchDepth: depth, CmsketchWidth: width,
		SampleSize: choose[int64](g, 0, rowCount), SampleRate: new(choose(g, 0.0, 1)), ColumnsInfo: plan.NewColumnInfos(g.columns[g.IntN(2):]...),
		ColumnGroups: []*tipb.AnalyzeColumnGroup{{ColumnOffsets: []int64{g.Int64N(3)}}, {ColumnOffsets: []int64{2, 1}}},
	}
	return c.analysis
}

// generateClusteredRequest returns a plan or an analysis of the table with a clustered primary key.
func (g *generator) generateClusteredRequest(c *testCase) (payload analyze.Message) {
	primaryColumns := slices.Clone(indexColumns)
	primaryColumns[2].IsHandle, g.columns[0].IsHandle = false, false
	primaryIDs := []int64{primaryColumns[0].ID, primaryColumns[1].ID, primaryColumns[2].ID}
	if g.isOneIn(2) {
		payload = g.generatePlan(c, false)
		c.dag.Executors[0].TblScan.PrimaryColumnIds = primaryIDs
	} else if g.columns = primaryColumns; g.generateAnalysis(c).Tp == tipb.AnalyzeType_TypeIndex {
		payload, c.analysis.Tp = c.analysis, tipb.AnalyzeType_TypeCommonHandle
	} else {
		payload, c.analysis.Tp = c.analysis, choose(g, c.analysis.Tp, tipb.AnalyzeType_TypeMixed)
		c.analysis.ColReq.PrimaryColumnIds, c.analysis.ColReq.ColumnsInfo = primaryIDs, plan.NewColumnInfos(g.columns...)
	}
	c.request.Ranges = g.generateRanges(true)
	indexPrefix, recordPrefix := codec.EncodeIndexPrefix(plantest.TableID, 1), codec.EncodeRecordPrefix(clusteredTableID)
	for _, keys := range c.request.Ranges {
		keys.Start, keys.End = bytes.Replace(keys.Start, indexPrefix, recordPrefix, 1), bytes.Replace(keys.End, indexPrefix, recordPrefix, 1)
	}
	return payload
}
