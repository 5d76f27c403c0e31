package executor

import (
	"cmp"
	"fmt"
	"math"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/expression"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// aggregateFunction is a compiled aggregate call, shared by all groups.
type aggregateFunction struct {
	context   *sqltype.Context
	operation tipb.ExprType
	argument  *expression.Expression
	// resultTypes is (count, sum) for AVG, (count, sum, variance) for the
	// variances, and one column otherwise.
	resultTypes []sqltype.FieldType
	ordering    sqltype.Ordering
}

// aggregateState is the state of one function in one group.
type aggregateState struct {
	// count is the number of accumulated values.
	count int64
	// value is the sum, the selected value or the combined bits.
	value sqltype.Value
	// squaredDeviations is the variance times count.
	squaredDeviations number
}

func (s *aggregateState) reset() { *s = aggregateState{value: sqltype.Value{Bytes: s.value.Bytes[:0]}} }

func compileAggregate(context *sqltype.Context, call *tipb.Expr, schema []sqltype.FieldType) (*aggregateFunction, error) {
	if len(call.Children) != 1 || call.HasDistinct {
		return nil, fmt.Errorf("aggregate %s has %d arguments and has_distinct=%t, expected 1 and false", call.Tp, len(call.Children), call.HasDistinct)
	}
	argument, err := expression.Compile(context, call.Children[0], schema)
	if err != nil {
		return nil, err
	}
	resultType := sqltype.FromFieldTypeMessage(call.FieldType)
	countType := sqltype.NewFieldType(sqltype.TypeLongLong, sqltype.FlagUnsigned)
	f := &aggregateFunction{context: context, operation: call.Tp, argument: argument, resultTypes: []sqltype.FieldType{resultType}}
	switch call.Tp {
	case tipb.ExprType_Count:
		f.resultTypes[0] = countType
		return f, nil
	case tipb.ExprType_First:
	case tipb.ExprType_Min, tipb.ExprType_Max:
		err = f.resolveOrdering()
	case tipb.ExprType_Sum:
		err = f.castToSummable()
	case tipb.ExprType_Avg:
		f.resultTypes, err = []sqltype.FieldType{countType, resultType}, f.castToSummable()
	case tipb.ExprType_Variance, tipb.ExprType_VarPop, tipb.ExprType_VarSamp:
		f.resultTypes, err = []sqltype.FieldType{countType, resultType, resultType}, f.castToSummable()
	case tipb.ExprType_Agg_BitAnd, tipb.ExprType_Agg_BitOr, tipb.ExprType_Agg_BitXor:
		if argument.Type.Kind != sqltype.KindInt {
			f.argument, err = argument.Cast(sqltype.NewFieldType(sqltype.TypeLongLong, 0))
		}
	default:
		err = fmt.Errorf("aggregation function %s is not supported", call.Tp)
	}
	if err == nil && (resultType.Kind != f.argument.Type.Kind || resultType.Kind == sqltype.KindNone) {
		err = sqltype.NewPlanError("Unexpected return field type %s", resultType.GetCodeName())
	}
	return f, err
}

// resolveOrdering takes the collation from the result type. MIN and MAX compare an ENUM by name.
func (f *aggregateFunction) resolveOrdering() (err error) {
	compared := f.argument.Type
	if compared.Kind == sqltype.KindEnum {
		f.ordering = sqltype.Ordering{Kind: sqltype.KindString}
		return nil
	}
	compared.CollationID = f.resultTypes[0].CollationID
	f.ordering, err = sqltype.NewOrdering(&compared)
	return err
}

// castToSummable makes integers decimals, and everything but decimals reals.
func (f *aggregateFunction) castToSummable() (err error) {
	switch source := &f.argument.Type; {
	case source.Kind == sqltype.KindDecimal || source.Kind == sqltype.KindReal:
	case source.Kind == sqltype.KindInt && source.Code != sqltype.TypeBit:
		f.argument, err = f.argument.Cast(sqltype.NewFieldType(sqltype.TypeDecimal, 0))
	default:
		f.argument, err = f.argument.Cast(sqltype.NewFieldType(sqltype.TypeDouble, 0))
	}
	return err
}

func (f *aggregateFunction) accumulate(state *aggregateState, operand *sqltype.Value) (err error) {
	if f.context.Step++; operand.IsNull && f.operation != tipb.ExprType_First {
		return nil
	}
	state.count++
	switch f.operation {
	case tipb.ExprType_Count:
	case tipb.ExprType_First, tipb.ExprType_Min, tipb.ExprType_Max:
		if state.count == 1 || f.isPreferred(operand, &state.value) {
			return retainValue(f.context, &state.value, operand)
		}
	case tipb.ExprType_Agg_BitAnd:
		// The state holds the complement, so that it starts at zero.
		state.value.Int |= ^operand.Int
	case tipb.ExprType_Agg_BitOr:
		state.value.Int |= operand.Int
	case tipb.ExprType_Agg_BitXor:
		state.value.Int ^= operand.Int
	case tipb.ExprType_Sum, tipb.ExprType_Avg:
		return f.addToSum(&state.value, operand)
	default:
		if err = f.addToSum(&state.value, operand); err == nil && state.count > 1 {
			err = f.addDeviation(state, operand)
		}
	}
	return err
}

func (f *aggregateFunction) isPreferred(candidate, selected *sqltype.Value) bool {
	switch f.operation {
	case tipb.ExprType_Min:
		return f.ordering.Compare(candidate, selected) < 0
	case tipb.ExprType_Max:
		return f.ordering.Compare(candidate, selected) > 0
	default:
		return false
	}
}

func (f *aggregateFunction) addToSum(sum, operand *sqltype.Value) error {
	if f.argument.Type.Kind == sqltype.KindReal {
		sum.Real += operand.Real
		return nil
	}
	var status decimal.Status
	sum.Decimal, status = sum.Decimal.Add(operand.Decimal)
	return sqltype.RequireExact(status)
}

// number is a real or a decimal, according to the function's argument.
type number struct {
	real    float64
	decimal decimal.Decimal
}

// varianceScaleIncrement is fixed, whatever the request's div_precision_increment.
const varianceScaleIncrement = 4

// addDeviation adds (count * operand - sum)^2 / (count * (count - 1)), the
// update of Youngs and Cramer, after operand was added to the sum.
func (f *aggregateFunction) addDeviation(state *aggregateState, operand *sqltype.Value) error {
	pairCount := state.count * (state.count - 1)
	if f.argument.Type.Kind == sqltype.KindReal {
		deviation := float64(operand.Real*float64(state.count)) - state.value.Real
		state.squaredDeviations.real += deviation * deviation / float64(pairCount)
		return nil
	}
	scaled, scaledStatus := operand.Decimal.Multiply(decimal.FromInt(state.count))
	deviation, deviationStatus := scaled.Subtract(state.value.Decimal)
	square, squareStatus := deviation.Multiply(deviation)
	term, termStatus := square.Divide(decimal.FromInt(pairCount), varianceScaleIncrement)
	total, totalStatus := state.squaredDeviations.decimal.Add(term)
	state.squaredDeviations.decimal = total
	return sqltype.RequireExact(cmp.Or(scaledStatus, deviationStatus, squareStatus, termStatus, totalStatus))
}

// writeResult fills the first len(f.resultTypes) cells.
func (f *aggregateFunction) writeResult(cells codec.Row, state *aggregateState) error {
	result := state.value
	result.IsNull = result.IsNull || state.count == 0 || math.IsNaN(result.Real)
	switch f.operation {
	case tipb.ExprType_Count:
		cells[0].SetInt(state.count)
	case tipb.ExprType_Agg_BitAnd:
		cells[0].SetInt(^result.Int)
	case tipb.ExprType_Agg_BitOr, tipb.ExprType_Agg_BitXor:
		cells[0].SetInt(result.Int)
	case tipb.ExprType_First, tipb.ExprType_Min, tipb.ExprType_Max, tipb.ExprType_Sum:
		cells[0].SetValue(&result)
	default:
		cells[0].SetInt(state.count)
		cells[1].SetValue(&result)
		if f.operation != tipb.ExprType_Avg {
			return f.writeVariance(&cells[2], state)
		}
	}
	return nil
}

func (f *aggregateFunction) writeVariance(cell *codec.Cell, state *aggregateState) error {
	divisor := state.count
	if f.operation == tipb.ExprType_VarSamp {
		divisor--
	}
	variance := sqltype.Value{IsNull: divisor <= 0}
	var status decimal.Status
	if divisor > 0 {
		variance.Real = state.squaredDeviations.real / float64(divisor)
		variance.Decimal, status = state.squaredDeviations.decimal.Divide(decimal.FromInt(divisor), varianceScaleIncrement)
	}
	cell.SetValue(&variance)
	return sqltype.RequireExact(status)
}
