// Package plan is the client side of the coprocessor protocol, for tests and
// benchmarks: it builds DAG requests, encodes table rows and decodes replies.
package plan

import (
	"github.com/pingcap/tipb/go-tipb"
	keycodec "github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// Column is a column of a table.
type Column struct {
	ID   int64
	Type sqltype.FieldType
	// IsHandle marks the integer primary key, which is stored in the row key.
	IsHandle bool
	// Default is the datum of rows that lack the column.
	Default []byte
}

// NewColumnInfos converts columns to their messages.
func NewColumnInfos(columns ...Column) []*tipb.ColumnInfo {
	messages := make([]*tipb.ColumnInfo, len(columns))
	for index, column := range columns {
		t := column.Type
		messages[index] = &tipb.ColumnInfo{
			ColumnId: column.ID, Tp: int32(t.Code), Flag: int32(t.Flags), ColumnLen: t.Length, Decimal: t.Scale,
			Collation: t.CollationID, Elems: t.Elements, PkHandle: column.IsHandle, DefaultVal: column.Default,
		}
	}
	return messages
}

func newExpression(kind tipb.ExprType, t sqltype.FieldType, payload []byte, children ...*tipb.Expr) *tipb.Expr {
	return &tipb.Expr{Tp: kind, Val: payload, Children: children, FieldType: &tipb.FieldType{
		Tp: int32(t.Code), Flag: t.Flags, Flen: t.Length, Decimal: t.Scale,
		Collate: t.CollationID, Charset: t.Charset, Elems: t.Elements,
	}}
}

// NewColumnReference refers to the input column at index.
func NewColumnReference(index int, t sqltype.FieldType) *tipb.Expr {
	return newExpression(tipb.ExprType_ColumnRef, t, keycodec.EncodeInt(nil, int64(index)))
}

// NewCall calls a scalar function.
func NewCall(signature tipb.ScalarFuncSig, result sqltype.FieldType, arguments ...*tipb.Expr) *tipb.Expr {
	call := newExpression(tipb.ExprType_ScalarFunc, result, nil, arguments...)
	call.Sig = signature
	return call
}

// NewAggregate calls an aggregate function.
func NewAggregate(function tipb.ExprType, result sqltype.FieldType, argument *tipb.Expr) *tipb.Expr {
	return newExpression(function, result, nil, argument)
}

var constantTypes = map[byte]tipb.ExprType{
	codec.FlagNull: tipb.ExprType_Null, codec.FlagInt: tipb.ExprType_Int64, codec.FlagUint: tipb.ExprType_Uint64,
	codec.FlagFloat: tipb.ExprType_Float64, codec.FlagDecimal: tipb.ExprType_MysqlDecimal,
	codec.FlagDuration: tipb.ExprType_MysqlDuration, codec.FlagJSON: tipb.ExprType_MysqlJson,
	codec.FlagVector: tipb.ExprType_TiDBVectorFloat32,
}

// NewConstant returns a literal.
func NewConstant(t sqltype.FieldType, value sqltype.Value) *tipb.Expr {
	datum := EncodeDatum(t, value)
	switch {
	case value.IsNull:
	case t.Kind == sqltype.KindString:
		return newExpression(tipb.ExprType_String, t, value.Bytes)
	case t.Kind == sqltype.KindTime:
		return newExpression(tipb.ExprType_MysqlTime, t, datum[1:])
	case t.Kind == sqltype.KindEnum:
		return newExpression(tipb.ExprType_MysqlEnum, t, datum[1:])
	}
	return newExpression(constantTypes[datum[0]], t, datum[1:])
}

// NewTableScan reads columns of a table with integer handles.
func NewTableScan(isDescending bool, columns ...Column) *tipb.Executor {
	return &tipb.Executor{Tp: tipb.ExecType_TypeTableScan, TblScan: &tipb.TableScan{Columns: NewColumnInfos(columns...), Desc: isDescending}}
}

// NewIndexScan reads columns of a non-unique index.
func NewIndexScan(isDescending bool, columns ...Column) *tipb.Executor {
	return &tipb.Executor{Tp: tipb.ExecType_TypeIndexScan, IdxScan: &tipb.IndexScan{Columns: NewColumnInfos(columns...), Desc: isDescending}}
}

// NewSelection keeps the rows that meet all conditions.
func NewSelection(conditions ...*tipb.Expr) *tipb.Executor {
	return &tipb.Executor{Tp: tipb.ExecType_TypeSelection, Selection: &tipb.Selection{Conditions: conditions}}
}

// NewProjection computes one column per expression.
func NewProjection(expressions ...*tipb.Expr) *tipb.Executor {
	return &tipb.Executor{Tp: tipb.ExecType_TypeProjection, Projection: &tipb.Projection{Exprs: expressions}}
}

// NewAggregation is a hash aggregation, or a simple one without groupBy.
func NewAggregation(groupBy []*tipb.Expr, functions ...*tipb.Expr) *tipb.Executor {
	return &tipb.Executor{Tp: tipb.ExecType_TypeAggregation, Aggregation: &tipb.Aggregation{GroupBy: groupBy, AggFunc: functions}}
}

// NewTopN keeps the first rowCount rows in the order of orderBy.
func NewTopN(rowCount uint64, orderBy ...*tipb.ByItem) *tipb.Executor {
	return &tipb.Executor{Tp: tipb.ExecType_TypeTopN, TopN: &tipb.TopN{Limit: rowCount, OrderBy: orderBy}}
}

// NewLimit keeps the first rowCount rows.
func NewLimit(rowCount uint64) *tipb.Executor {
	return &tipb.Executor{Tp: tipb.ExecType_TypeLimit, Limit: &tipb.Limit{Limit: rowCount}}
}

// NewDAG returns a request for the first columnCount columns of the last executor.
func NewDAG(columnCount int, executors ...*tipb.Executor) *tipb.DAGRequest {
	request := &tipb.DAGRequest{Executors: executors}
	for offset := range columnCount {
		request.OutputOffsets = append(request.OutputOffsets, uint32(offset))
	}
	return request
}
