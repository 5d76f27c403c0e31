// Package expression compiles and evaluates TiDB's scalar expressions.
//
// Each node owns the value that it returns, so most functions allocate nothing. As
// in TiKV, every argument is evaluated, also in AND, OR, IF and CASE: an
// argument that does not affect the result still raises its errors and warnings.
package expression

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

type (
	value = sqltype.Value
	// kernel computes a call. result.IsNull is false on entry, and the other
	// fields hold the previous result.
	kernel func(result *value, arguments []*value) error
)

// Expression is a compiled column reference, constant or call. It is not safe for concurrent use.
type Expression struct {
	// Type is the type of the result. For a column it is the input's type.
	Type sqltype.FieldType
	// declaredType is the type in the request. It selects signedness and casts.
	declaredType sqltype.FieldType
	context      *sqltype.Context
	// columnIndex is -1 unless the expression is a column reference.
	columnIndex int
	result      value
	// columns are the column references in the tree, from left to right. Only a root has them.
	columns []*Expression
	// output is the value of the last evaluation: result, or that of a column's cell.
	output *value

	// compute is nil unless the expression is a call.
	compute        kernel
	acceptsNull    bool
	arguments      []*Expression
	argumentValues []*value
	// metadata is the call's serialized options.
	metadata []byte
	// collation is set for the functions that declare it.
	collation collation.Collation
	// buffer is empty, and has the memory of the previous result.
	buffer []byte
	// reservedBytes is the most memory that one evaluation has needed.
	reservedBytes int
}

// Compile checks message against the input schema and returns its evaluator.
// The caller has bounded the depth of message.
func Compile(context *sqltype.Context, message *tipb.Expr, schema []sqltype.FieldType) (*Expression, error) {
	root, err := compileNode(context, message, schema)
	if err == nil {
		root.columns = root.appendColumns(nil)
	}
	return root, err
}

func (e *Expression) appendColumns(columns []*Expression) []*Expression {
	if e.columnIndex >= 0 {
		return append(columns, e)
	}
	for _, argument := range e.arguments {
		columns = argument.appendColumns(columns)
	}
	return columns
}

func newExpression(context *sqltype.Context, fieldType sqltype.FieldType) *Expression {
	e := &Expression{Type: fieldType, declaredType: fieldType, context: context, columnIndex: -1}
	e.output = &e.result
	return e
}

func compileNode(context *sqltype.Context, message *tipb.Expr, schema []sqltype.FieldType) (*Expression, error) {
	if message == nil {
		return nil, errors.New("expression is missing")
	}
	e := newExpression(context, sqltype.FromFieldTypeMessage(message.FieldType))
	var err error
	switch message.Tp {
	case tipb.ExprType_ColumnRef:
		err = e.compileColumn(message, schema)
	case tipb.ExprType_ScalarFunc:
		err = e.compileCall(message, schema)
	default:
		err = e.compileConstant(message)
	}
	return e, err
}

// CompileAll compiles each message.
func CompileAll(context *sqltype.Context, messages []*tipb.Expr, schema []sqltype.FieldType) ([]*Expression, error) {
	expressions := make([]*Expression, len(messages))
	for index, message := range messages {
		var err error
		if expressions[index], err = Compile(context, message, schema); err != nil {
			return nil, err
		}
	}
	return expressions, nil
}

// GetColumnIndex returns the input column of a column reference.
func (e *Expression) GetColumnIndex() (index int, isColumn bool) {
	return e.columnIndex, e.columnIndex >= 0
}

// ListColumnIndexes returns the index of each column reference of a result of Compile.
func (e *Expression) ListColumnIndexes() []int {
	indexes := make([]int, len(e.columns))
	for index, column := range e.columns {
		indexes[index] = column.columnIndex
	}
	return indexes
}

func (e *Expression) isConstant() bool { return e.columnIndex < 0 && e.compute == nil }

// Evaluate returns the value for row. It is valid until the next evaluation or row.
func (e *Expression) Evaluate(row codec.Row) (*sqltype.Value, error) {
	if err := e.DecodeColumns(row); err != nil {
		return nil, err
	}
	return e.EvaluateDecoded()
}

// DecodeColumns is the first half of Evaluate. As in TiKV, it precedes every call.
func (e *Expression) DecodeColumns(row codec.Row) (err error) {
	for _, column := range e.columns {
		e.context.Step++
		cell := &row[column.columnIndex]
		if column.output, err = cell.ConvertToValue(e.context, &column.Type); err == nil && (column.Type.Kind == jsonKind || column.Type.Kind == vectorKind) {
			err = column.output.ValidateEncoding(column.Type.Kind)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// EvaluateDecoded is the second half of Evaluate.
func (e *Expression) EvaluateDecoded() (*sqltype.Value, error) {
	if e.compute == nil {
		return e.output, nil
	}
	return e.output, e.evaluateCall()
}

// argumentCopyCount covers what a function allocates before it knows the size of its
// result: converted arguments, a longer encoding, or an error text that quotes them.
const argumentCopyCount = 4

func (e *Expression) evaluateCall() error {
	hasNull, argumentBytes := false, 0
	for index, argument := range e.arguments {
		argumentValue, err := argument.EvaluateDecoded()
		if err == nil && len(argumentValue.Bytes) > 0 {
			err = e.context.ChargeWork(len(argumentValue.Bytes))
		}
		if err != nil {
			return err
		}
		e.argumentValues[index] = argumentValue
		argumentBytes = max(argumentBytes, len(argumentValue.Bytes))
		hasNull = hasNull || argumentValue.IsNull
	}
	e.context.Step++
	if e.result.IsNull = hasNull && !e.acceptsNull; e.result.IsNull {
		return nil
	}
	if err := e.context.ReserveTemporaryMemory(argumentCopyCount * argumentBytes); err != nil {
		return err
	}
	if err := e.compute(&e.result, e.argumentValues); err != nil || len(e.result.Bytes) == 0 {
		return err
	}
	return e.context.ChargeWork(len(e.result.Bytes))
}

// EvaluateCondition reports whether the value for row is neither NULL nor zero.
func (e *Expression) EvaluateCondition(row codec.Row) (bool, error) {
	result, err := e.Evaluate(row)
	if err != nil || result.IsNull {
		return false, err
	}
	switch e.context.Step++; e.Type.Kind {
	case sqltype.KindString:
		if len(result.Bytes) == 0 {
			return false, nil
		}
		number, err := e.context.ParseReal(result.Bytes)
		return number != 0, err
	default:
		return !isZero(e.Type.Kind, result), nil
	}
}

func isZero(kind sqltype.Kind, operand *value) bool {
	switch kind {
	case sqltype.KindReal:
		return operand.Real == 0
	case sqltype.KindDecimal:
		return operand.Decimal.IsZero()
	case sqltype.KindTime:
		return operand.GetTime().IsZero()
	case sqltype.KindJSON:
		return operand.GetJSON().IsZero()
	case sqltype.KindVector:
		return operand.GetVector().CountDimensions() == 0
	default:
		return operand.Int == 0
	}
}

var operandNames = map[tipb.ExprType]string{
	tipb.ExprType_ColumnRef: "column reference offset", tipb.ExprType_Int64: "int64", tipb.ExprType_Uint64: "uint64",
	tipb.ExprType_Float32: "float", tipb.ExprType_Float64: "float", tipb.ExprType_MysqlDecimal: "decimal",
	tipb.ExprType_MysqlEnum: "enum", tipb.ExprType_MysqlTime: "date time", tipb.ExprType_MysqlDuration: "duration",
	tipb.ExprType_MysqlJson: "json", tipb.ExprType_TiDBVectorFloat32: "vector float32",
}

// newOperandError reports the invalid Val of a constant or column reference.
func newOperandError(message *tipb.Expr) error {
	return sqltype.NewPlanError("Unable to decode %s from the request", operandNames[message.Tp])
}

func decodeFixedInteger(message *tipb.Expr, isSigned bool) (int64, error) {
	if len(message.Val) < 8 {
		return 0, newOperandError(message)
	}
	bits := binary.BigEndian.Uint64(message.Val)
	if isSigned {
		bits ^= 1 << 63
	}
	return int64(bits), nil
}

func (e *Expression) compileColumn(message *tipb.Expr, schema []sqltype.FieldType) error {
	offset, err := decodeFixedInteger(message, true)
	if err != nil {
		return err
	}
	if uint64(offset) >= uint64(len(schema)) {
		return sqltype.NewPlanError("Invalid column offset (schema has %d columns, access index %d)", len(schema), uint64(offset))
	}
	e.columnIndex, e.Type = int(offset), schema[offset]
	return nil
}

var constantKinds = map[tipb.ExprType]sqltype.Kind{
	tipb.ExprType_Int64: sqltype.KindInt, tipb.ExprType_Uint64: sqltype.KindInt, tipb.ExprType_MysqlBit: sqltype.KindInt,
	tipb.ExprType_Float32: sqltype.KindReal, tipb.ExprType_Float64: sqltype.KindReal,
	tipb.ExprType_String: sqltype.KindString, tipb.ExprType_Bytes: sqltype.KindString,
	tipb.ExprType_MysqlDecimal: sqltype.KindDecimal, tipb.ExprType_MysqlEnum: sqltype.KindEnum,
	tipb.ExprType_MysqlTime: sqltype.KindTime, tipb.ExprType_MysqlDuration: sqltype.KindDuration,
	tipb.ExprType_MysqlJson: sqltype.KindJSON, tipb.ExprType_TiDBVectorFloat32: sqltype.KindVector,
}

func (e *Expression) compileConstant(message *tipb.Expr) error {
	if err := e.Type.CheckEvaluable(); err != nil {
		return err
	}
	if message.Tp == tipb.ExprType_Null {
		e.result.IsNull = true
		return nil
	}
	if constantKinds[message.Tp] != e.Type.Kind {
		return sqltype.NewPlanError("Unexpected ExprType %s and EvalType %s", sqltype.FormatEnumName(message.Tp), e.Type.Kind)
	}
	// A constant keeps the precision in which it was sent.
	exactType := e.Type
	switch e.Type.Kind {
	case sqltype.KindReal:
		exactType.Code = sqltype.TypeDouble
		return e.decodePayload(message, &exactType)
	case sqltype.KindDuration:
		exactType.Scale = sqltype.MaxFSP
	case sqltype.KindInt, sqltype.KindEnum, sqltype.KindTime:
	default:
		return e.decodePayload(message, &exactType)
	}
	if message.Tp == tipb.ExprType_MysqlBit {
		e.result.Int = decodeBigEndian(message.Val)
		return nil
	}
	stored, err := decodeFixedInteger(message, message.Tp == tipb.ExprType_Int64 || message.Tp == tipb.ExprType_MysqlDuration)
	if err != nil {
		return err
	}
	if err = codec.ConvertInteger(&e.result, e.context, &exactType, stored); err != nil && e.Type.Kind != sqltype.KindEnum {
		return newOperandError(message)
	}
	return err
}

func (e *Expression) decodePayload(message *tipb.Expr, exactType *sqltype.FieldType) error {
	payload := message.Val
	if len(payload) == 0 && e.Type.Kind == sqltype.KindVector {
		payload = make([]byte, 4) // TiKV reads a vector of 0 dimensions.
	}
	if cmp.Or(codec.ConvertPayload(&e.result, exactType, payload), e.result.ValidateEncoding(e.Type.Kind)) != nil {
		return newOperandError(message)
	}
	return nil
}

func decodeBigEndian(data []byte) (number int64) {
	for _, part := range data {
		number = number<<8 | int64(part)
	}
	return number
}

func (e *Expression) compileCall(message *tipb.Expr, schema []sqltype.FieldType) error {
	definition, isSupported := functions[message.Sig]
	if !isSupported {
		return fmt.Errorf("ScalarFunction %s is not supported in batch mode", sqltype.FormatEnumName(message.Sig))
	}
	arguments := make([]*Expression, len(message.Children))
	for index, child := range message.Children {
		var err error
		if arguments[index], err = compileNode(e.context, child, schema); err != nil {
			return err
		}
	}
	e.metadata = message.Val
	e.arguments = arguments
	if err := definition.validateCall(e); err != nil {
		return sqltype.NewPlanError("Invalid function (sig = %s) signature: Evaluate error: %v", sqltype.FormatEnumName(message.Sig), err)
	}
	return e.bindFunction(definition, arguments)
}

func (e *Expression) bindFunction(definition *function, arguments []*Expression) (err error) {
	e.arguments, e.acceptsNull = arguments, definition.acceptsNull
	e.compute, err = definition.build(e)
	// build can remove arguments that it has already taken into account.
	e.argumentValues = make([]*value, len(e.arguments))
	return err
}

// Cast returns an expression that converts e to target.
func (e *Expression) Cast(target sqltype.FieldType) (*Expression, error) {
	e.declaredType = e.Type
	cast := newExpression(e.context, target)
	cast.columns = e.columns
	return cast, cast.bindFunction(castFunction, []*Expression{e})
}

// isFinite reports whether number is neither infinite nor NaN.
func isFinite(number float64) bool { return math.Abs(number) <= math.MaxFloat64 }
