package expression

import (
	"math"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/realmath"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

func (r registry) addRounding() {
	r.define("CeilIntToInt FloorIntToInt RoundInt", "int -> int", returnFirstArgument)
	r.define("CeilIntToDec FloorIntToDec", "int -> decimal", func(call *Expression, arguments []*value) error {
		return call.setExactDecimal(decimal.FromInt(arguments[0].Int), decimal.Exact)
	})
	for name, isUpward := range map[string]bool{"Ceil": true, "Floor": false} {
		r.define(name+"DecToDec", "decimal -> decimal", newDirectedRounding(isUpward))
		r.define(name+"DecToInt", "decimal -> int", newDirectedRounding(isUpward))
	}
	r.define("RoundDec", "decimal -> decimal", func(call *Expression, arguments []*value) error {
		return call.setExactDecimal(arguments[0].Decimal.Round(0, decimal.HalfAwayFromZero))
	})
	// ROUND keeps only the low bits of its digit count, as in TiKV.
	r.define("RoundWithFracDec", "decimal int -> decimal", func(call *Expression, arguments []*value) error {
		return call.setExactDecimal(arguments[0].Decimal.Round(int(int8(arguments[1].Int)), decimal.HalfAwayFromZero))
	})
	r.define("RoundWithFracReal", "real int -> real", func(call *Expression, arguments []*value) error {
		return call.setReal(roundReal(arguments[0].Real, int32(arguments[1].Int)))
	})
	r.define("RoundWithFracInt", "int int -> int", func(call *Expression, arguments []*value) error {
		if arguments[1].Int >= 0 {
			return call.setInt64(arguments[0].Int)
		} else if realmath.RaiseTenBySquaring(-int32(arguments[1].Int)) == 0 {
			return call.setInt(0)
		}
		return call.setInt64(saturateToInt(roundReal(float64(arguments[0].Int), int32(arguments[1].Int))))
	})
	r.define("TruncateInt", "int int -> int", newIntegerTruncation(false))
	r.define("TruncateUint", "int int -> int", newIntegerTruncation(true))
	r.define("TruncateReal", "real int -> real", truncateReal)
	r.define("TruncateDecimal", "decimal int -> decimal", func(call *Expression, arguments []*value) error {
		return call.setExactDecimal(arguments[0].Decimal.Round(int(getKeptDigits(call, arguments)), decimal.TowardZero))
	})
}

// newDirectedRounding returns CEIL or FLOOR of a decimal.
func newDirectedRounding(isUpward bool) method {
	return func(call *Expression, arguments []*value) error {
		mode := decimal.TowardZero
		if arguments[0].Decimal.IsNegative() != isUpward {
			mode = decimal.AwayFromZero
		}
		var status decimal.Status
		call.result.Decimal, status = arguments[0].Decimal.Round(0, mode)
		if err := call.context.HandleDecimalStatus(status, newDecimalRangeError); err != nil || call.Type.Kind == decimalKind {
			return err
		}
		call.result.Int, status = call.result.Decimal.ToInt()
		return sqltype.RequireExact(status)
	}
}

// saturateToInt drops the fraction of number, which must not be NaN.
func saturateToInt(number float64) int64 {
	if number >= 0x1p63 {
		return math.MaxInt64
	}
	return int64(max(number, -0x1p63))
}

func roundReal(number float64, digitCount int32) float64 {
	switch unit := realmath.RaiseTenBySquaring(-digitCount); {
	case unit == 0:
		return number
	case math.IsInf(unit, 0):
		return 0
	default:
		return math.Round(number/unit) * unit
	}
}

// getKeptDigits returns the second argument of TRUNCATE, saturated to 32 bits.
func getKeptDigits(call *Expression, arguments []*value) int32 {
	if arguments[1].Int < 0 && call.arguments[1].declaredType.IsUnsigned() {
		return math.MaxInt32
	}
	return int32(max(min(arguments[1].Int, math.MaxInt32), math.MinInt32))
}

func newIntegerTruncation(isUnsigned bool) method {
	return func(call *Expression, arguments []*value) error {
		number, unit := widen(arguments[0].Int, isUnsigned), uint64(1)
		for digitCount := getKeptDigits(call, arguments); digitCount < 0 && number.magnitude > 0; digitCount++ {
			number.magnitude, unit = number.magnitude/10, unit*10
		}
		number.magnitude *= unit
		return call.setInt64(number.getPattern())
	}
}

func truncateReal(call *Expression, arguments []*value) error {
	factor := realmath.RaiseTenBySquaring(getKeptDigits(call, arguments))
	switch scaled := arguments[0].Real * factor; {
	case scaled == 0:
		return call.setReal(0)
	case !isFinite(scaled):
		return call.setReal(arguments[0].Real)
	default:
		return call.setReal(math.Trunc(scaled) / factor)
	}
}
