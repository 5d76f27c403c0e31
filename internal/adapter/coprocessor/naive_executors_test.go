package coprocessor_test

import (
	"encoding/hex"
	"math/big"
	"slices"
	"strconv"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
)

type naiveExecutor func(rows []naiveRow) []naiveRow

type randomPlan struct {
	dag                     *tipb.DAGRequest
	usesIndex, isDescending bool
	pagingSize              uint64
	// isUnordered means that the rows have the order of hash groups, which only the comparison with TiKV knows.
	isUnordered bool
	// groupLimit is a positive Limit above unordered rows, or 0. executors omits it.
	groupLimit int
	// scannedColumns are indexes into tableColumns.
	scannedColumns []int
	executors      []naiveExecutor
	schema         []*valueType
}

func (g *planGenerator) generatePlan() *randomPlan {
	p := &randomPlan{usesIndex: g.IntN(4) == 0, isDescending: g.IntN(2) == 0, pagingSize: choose[uint64](g.Rand, 0, 0, 3, 40)}
	p.scannedColumns = g.Perm(len(tableColumns))[:1+g.IntN(len(tableColumns))]
	newScan := plan.NewTableScan
	if p.usesIndex {
		p.scannedColumns, newScan = indexColumns, plan.NewIndexScan
	}
	var columns []plan.Column
	for _, index := range p.scannedColumns {
		columns, g.schema = append(columns, tableColumns[index]), append(g.schema, tableTypes[index])
	}
	g.handleIndex = slices.Index(p.scannedColumns, 0)
	messages := []*tipb.Executor{newScan(p.isDescending, columns...)}
	generators := []func() (*tipb.Executor, naiveExecutor){
		g.generateSelection, g.generateProjection, g.generateAggregation, g.generateSelection,
		func() (*tipb.Executor, naiveExecutor) { return g.generateTopN(p.pagingSize) }, g.generateLimit,
	}
	for _, generate := range generators {
		if g.IntN(3) == 0 {
			message, executor := generate()
			switch {
			case message.Tp == tipb.ExecType_TypeAggregation:
				p.isUnordered = len(message.Aggregation.GroupBy) > 0
			case message.Tp == tipb.ExecType_TypeTopN && (p.pagingSize == 0 || message.TopN.Limit <= p.pagingSize):
				p.isUnordered = false
			case message.Tp == tipb.ExecType_TypeLimit && p.isUnordered && message.Limit.Limit > 0:
				messages, p.groupLimit = append(messages, message), int(message.Limit.Limit)
				continue
			}
			messages, p.executors = append(messages, message), append(p.executors, executor)
		}
	}
	p.dag, p.schema = plan.NewDAG(len(g.schema), messages...), g.schema
	p.dag.EncodeType = choose(g.Rand, tipb.EncodeType_TypeDefault, tipb.EncodeType_TypeChunk)
	return p
}

func (g *planGenerator) generateSelection() (*tipb.Executor, naiveExecutor) {
	condition := g.generatePredicate(2)
	return plan.NewSelection(condition.message), func(rows []naiveRow) []naiveRow {
		return slices.DeleteFunc(rows, func(row naiveRow) bool { return !isTrue(condition.evaluate(row)) })
	}
}

func (g *planGenerator) generateProjection() (*tipb.Executor, naiveExecutor) {
	list := g.generateList(1 + g.IntN(4))
	g.schema, g.handleIndex = list.kinds, -1
	return plan.NewProjection(list.messages...), func(rows []naiveRow) []naiveRow {
		for index, row := range rows {
			rows[index] = list.evaluate(row)
		}
		return rows
	}
}

func (g *planGenerator) generateLimit() (*tipb.Executor, naiveExecutor) {
	rowCount := choose(g.Rand, 0, 1, 2, 10, 50, 1000)
	return plan.NewLimit(uint64(rowCount)), func(rows []naiveRow) []naiveRow { return rows[:min(rowCount, len(rows))] }
}

func (g *planGenerator) generateTopN(pagingSize uint64) (*tipb.Executor, naiveExecutor) {
	key, descendingMask, rowCount := g.generateList(1+g.IntN(2)), g.IntN(4), choose(g.Rand, 1, 3, 20, 1000)
	// The columns decide among equal keys, for which only the comparison with TiKV knows the order.
	// The handle alone suffices, and leaves TopN the other columns to retain in their stored form.
	for index, kind := range g.schema {
		if g.handleIndex >= 0 && index != g.handleIndex {
			continue
		}
		column := naiveExpression{plan.NewColumnReference(index, kind.fieldType), func(row naiveRow) string { return row[index] }}
		if kind == stringValues {
			column = newNaiveCall("HexStrArg", kind, true, func(values []string) string { return hex.EncodeToString([]byte(values[0])) }, column)
		}
		key.kinds, key.messages, key.expressions = append(key.kinds, kind), append(key.messages, column.message), append(key.expressions, column)
	}
	message := plan.NewTopN(uint64(rowCount))
	for index, expression := range key.messages {
		message.TopN.OrderBy = append(message.TopN.OrderBy, &tipb.ByItem{Expr: expression, Desc: descendingMask>>index&1 == 1})
	}
	return message, func(rows []naiveRow) []naiveRow {
		if pagingSize > 0 && uint64(rowCount) > pagingSize {
			return rows
		}
		slices.SortStableFunc(rows, func(left, right naiveRow) int {
			return key.compare(key.evaluate(left), key.evaluate(right), descendingMask)
		})
		return rows[:min(rowCount, len(rows))]
	}
}

func aggregateNaively(function tipb.ExprType, kind *valueType, values []string) []string {
	if function == tipb.ExprType_First {
		return values[:1]
	}
	values = slices.DeleteFunc(values, func(value string) bool { return value == null })
	count, result := strconv.Itoa(len(values)), null
	switch {
	case function == tipb.ExprType_Count:
		result = count
	case len(values) == 0:
	case function == tipb.ExprType_Min:
		result = slices.MinFunc(values, kind.compare)
	case function == tipb.ExprType_Max:
		result = slices.MaxFunc(values, kind.compare)
	default:
		sum := new(big.Rat)
		for _, value := range values {
			sum.Add(sum, parseNumber(value))
		}
		result = sum.RatString()
	}
	if function == tipb.ExprType_Avg {
		return []string{count, result}
	}
	return []string{result}
}

func groupRows(rows []naiveRow, key expressionList, isSorted bool) (keys []naiveRow, groups [][]naiveRow) {
	for _, row := range rows {
		rowKey, first := key.evaluate(row), 0
		if isSorted {
			first = max(len(keys)-1, 0)
		}
		if offset := slices.IndexFunc(keys[first:], func(other naiveRow) bool { return key.compare(rowKey, other, 0) == 0 }); offset >= 0 {
			groups[first+offset] = append(groups[first+offset], row)
		} else {
			keys, groups = append(keys, rowKey), append(groups, []naiveRow{row})
		}
	}
	return keys, groups
}

func (g *planGenerator) generateAggregation() (*tipb.Executor, naiveExecutor) {
	key, arguments := g.generateList(g.IntN(3)), g.generateList(1+g.IntN(3))
	// A composite key is compared by its encoding, which the naive evaluator does not
	// track. Adding zero gives equal numbers one scale and one sign.
	for index, kind := range key.kinds {
		signature, hasSeveralEncodings := map[*valueType]tipb.ScalarFuncSig{
			decimalValues: tipb.ScalarFuncSig_PlusDecimal, realValues: tipb.ScalarFuncSig_PlusReal,
		}[kind]
		if hasSeveralEncodings && len(key.kinds) > 1 {
			zero := plan.NewConstant(kind.fieldType, plantest.ParseValue(kind.fieldType, "0.000000000000000000"))
			key.messages[index] = plan.NewCall(signature, kind.fieldType, key.messages[index], zero)
		}
	}
	message := plan.NewAggregation(key.messages)
	message.Tp = choose(g.Rand, tipb.ExecType_TypeAggregation, tipb.ExecType_TypeStreamAgg)
	g.schema, g.handleIndex = nil, -1
	for index, kind := range arguments.kinds {
		function := choose(g.Rand, tipb.ExprType_Count, tipb.ExprType_First, tipb.ExprType_Min, tipb.ExprType_Max)
		if kind.isNumeric() && g.IntN(2) == 0 {
			if function = choose(g.Rand, tipb.ExprType_Sum, tipb.ExprType_Avg); kind == integerValues {
				kind = decimalValues
			}
		}
		if function == tipb.ExprType_Count {
			kind = integerValues
		}
		if function == tipb.ExprType_Avg {
			g.schema = append(g.schema, integerValues)
		}
		g.schema = append(g.schema, kind)
		message.Aggregation.AggFunc = append(message.Aggregation.AggFunc, plan.NewAggregate(function, kind.fieldType, arguments.messages[index]))
	}
	g.schema = append(g.schema, key.kinds...)
	return message, func(rows []naiveRow) (results []naiveRow) {
		keys, groups := groupRows(rows, key, message.Tp == tipb.ExecType_TypeStreamAgg)
		for groupIndex, group := range groups {
			var result naiveRow
			for index, call := range message.Aggregation.AggFunc {
				var values []string
				for _, row := range group {
					values = append(values, arguments.expressions[index].evaluate(row))
				}
				result = append(result, aggregateNaively(call.Tp, arguments.kinds[index], values)...)
			}
			results = append(results, append(result, keys[groupIndex]...))
		}
		return results
	}
}
