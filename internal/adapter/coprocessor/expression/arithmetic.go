package expression

import (
	"fmt"
	"math"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

func (r registry) addArithmetic() {
	r.addIntegerArithmetic()
	addBinary := func(name string, operandKind kind, build func(*Expression) (kernel, error)) {
		r.add(name, &function{result: operandKind, parameters: []kind{operandKind, operandKind}, build: build})
	}
	addBinary("PlusReal", realKind, newRealOperator("DOUBLE", "+", func(left, right float64) float64 { return left + right }))
	addBinary("MinusReal", realKind, newRealOperator("DOUBLE", "-", func(left, right float64) float64 { return left - right }))
	addBinary("MultiplyReal", realKind, newRealOperator("REAL", "*", func(left, right float64) float64 { return left * right }))
	addBinary("DivideReal", realKind, buildRealDivision)
	addBinary("ModReal", realKind, withKernel(computeRealRemainder))
	addBinary("PlusDecimal", decimalKind, newDecimalOperator(decimal.Decimal.Add, decimal.Exact))
	addBinary("MinusDecimal", decimalKind, newDecimalOperator(decimal.Decimal.Subtract, decimal.Exact))
	addBinary("MultiplyDecimal", decimalKind, newDecimalOperator(decimal.Decimal.Multiply, decimal.Truncated))
	addBinary("DivideDecimal", decimalKind, func(call *Expression) (kernel, error) { return newDecimalDivision(call.context, "/"), nil })
	addBinary("ModDecimal", decimalKind, func(call *Expression) (kernel, error) { return newDecimalDivision(call.context, "%"), nil })
	r.add("IntDivideDecimal", &function{result: intKind, parameters: []kind{decimalKind, decimalKind}, build: buildDecimalIntegerDivision})
	for _, operandKind := range []kind{realKind, decimalKind} {
		r.add("UnaryMinus"+kindSuffixes[operandKind], &function{
			result: operandKind, parameters: []kind{operandKind},
			build: withKernel(func(result *value, arguments []*value) error {
				result.Real, result.Decimal = -arguments[0].Real, arguments[0].Decimal.Negate()
				return nil
			}),
		})
	}
}

func formatRealOperation(symbol string, arguments []*value) string {
	return sqltype.FormatReal(arguments[0].Real) + " " + symbol + " " + sqltype.FormatReal(arguments[1].Real)
}

func newRealOperator(typeName, symbol string, apply func(left, right float64) float64) func(*Expression) (kernel, error) {
	return withKernel(func(result *value, arguments []*value) error {
		if result.Real = apply(arguments[0].Real, arguments[1].Real); !isFinite(result.Real) {
			return sqltype.NewOverflowError(typeName, "("+formatRealOperation(symbol, arguments)+")")
		}
		return nil
	})
}

func buildRealDivision(call *Expression) (kernel, error) {
	return func(result *value, arguments []*value) error {
		if arguments[1].Real == 0 {
			result.IsNull = true
			return call.context.HandleDivisionByZero()
		}
		if result.Real = arguments[0].Real / arguments[1].Real; !isFinite(result.Real) {
			result.IsNull = true
			return call.context.HandleOverflow(sqltype.NewOverflowError("DOUBLE", formatRealOperation("/", arguments)))
		}
		return nil
	}, nil
}

func computeRealRemainder(result *value, arguments []*value) error {
	result.Real = math.Mod(arguments[0].Real, arguments[1].Real)
	result.IsNull = math.IsNaN(result.Real)
	return nil
}

// newDecimalOperator returns an operator that fails on a status worse than tolerated.
func newDecimalOperator(
	apply func(left, right decimal.Decimal) (decimal.Decimal, decimal.Status), tolerated decimal.Status,
) func(*Expression) (kernel, error) {
	return withKernel(func(result *value, arguments []*value) error {
		var status decimal.Status
		if result.Decimal, status = apply(arguments[0].Decimal, arguments[1].Decimal); status > tolerated {
			return sqltype.RequireExact(status)
		}
		return nil
	})
}

func newDecimalOverflowError(typeName, symbol string, arguments []*value) *sqltype.Error {
	return sqltype.NewOverflowError(typeName, fmt.Sprintf("(%s %s %s)", arguments[0].Decimal, symbol, arguments[1].Decimal))
}

// newDecimalDivision returns the kernel of "/" or "%".
func newDecimalDivision(context *sqltype.Context, symbol string) kernel {
	return func(result *value, arguments []*value) error {
		dividend, divisor := arguments[0].Decimal, arguments[1].Decimal
		if divisor.IsZero() {
			result.IsNull = true
			return context.HandleDivisionByZero()
		}
		var status decimal.Status
		if symbol == "/" {
			result.Decimal, status = dividend.Divide(divisor, context.ScaleIncrement)
		} else {
			result.Decimal, status = dividend.Remainder(divisor)
		}
		return context.HandleDecimalStatus(status, func() *sqltype.Error { return newDecimalOverflowError("DECIMAL", symbol, arguments) })
	}
}

func buildDecimalIntegerDivision(call *Expression) (kernel, error) {
	divide := newDecimalDivision(call.context, "/")
	isUnsigned := call.arguments[0].declaredType.IsUnsigned() || call.arguments[1].declaredType.IsUnsigned()
	return func(result *value, arguments []*value) error {
		if err := divide(result, arguments); err != nil || result.IsNull {
			return err
		}
		quotient, _ := result.Decimal.Round(0, decimal.TowardZero)
		typeName := "BIGINT"
		var status decimal.Status
		if isUnsigned {
			var unsigned uint64
			unsigned, status = quotient.ToUint()
			result.Int, typeName = int64(unsigned), "BIGINT UNSIGNED"
		} else {
			result.Int, status = quotient.ToInt()
		}
		if status == decimal.Overflow {
			return newDecimalOverflowError(typeName, "/", arguments)
		}
		return nil
	}, nil
}
