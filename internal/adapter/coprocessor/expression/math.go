package expression

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"strings"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/realmath"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

func (r registry) addMathematics() {
	for name, apply := range map[string]func(float64) float64{
		"AbsReal": math.Abs, "CeilReal": math.Ceil, "FloorReal": math.Floor, "RoundReal": math.Round, "Sqrt": math.Sqrt,
		"Sin": realmath.Sin, "Cos": realmath.Cos, "Tan": realmath.Tan, "Asin": realmath.Asin, "Acos": realmath.Acos, "Atan1Arg": realmath.Atan,
		"Radians": func(degrees float64) float64 { return degrees * (math.Pi / 180) },
	} {
		r.define(name, "real -> real", func(call *Expression, arguments []*value) error { return call.setReal(apply(arguments[0].Real)) })
	}
	for name, apply := range map[string]func(float64) float64{"Log1Arg": realmath.Log, "Log2": realmath.Log2, "Log10": realmath.Log10} {
		r.define(name, "real -> real", func(call *Expression, arguments []*value) error {
			return call.setRealIfFinite(apply(arguments[0].Real))
		})
	}
	for name, apply := range map[string]func(float64) float64{
		"Exp":     realmath.Exp,
		"Cot":     func(angle float64) float64 { return 1 / realmath.Tan(angle) },
		"Degrees": func(radians float64) float64 { return radians * (180 / math.Pi) },
	} {
		r.define(name, "real -> real", func(call *Expression, arguments []*value) error {
			return call.setRealUnlessInfinite(apply(arguments[0].Real), name, arguments)
		})
	}
	r.define("Pow", "real real -> real", func(call *Expression, arguments []*value) error {
		return call.setRealUnlessInfinite(realmath.Pow(arguments[0].Real, arguments[1].Real), "Pow", arguments)
	})
	r.define("Atan2Args", "real real -> real", func(call *Expression, arguments []*value) error {
		return call.setReal(realmath.Atan2(arguments[0].Real, arguments[1].Real))
	})
	r.define("Log2Args", "real real -> real", func(call *Expression, arguments []*value) error {
		if arguments[0].Real <= 0 {
			return call.setNull()
		}
		return call.setRealIfFinite(realmath.Log(arguments[1].Real) / realmath.Log(arguments[0].Real))
	})
	r.define("PI", "-> real", func(call *Expression, _ []*value) error { return call.setReal(math.Pi) })
	r.define("Rand", "-> real", func(call *Expression, _ []*value) error { return call.setReal(rand.Float64()) })
	r.define("RandWithSeedFirstGen", "nullable int -> real", computeSeededRandom)
	r.define("Sign", "real -> int", func(call *Expression, arguments []*value) error {
		return call.setInt(cmp.Compare(arguments[0].Real, 0))
	})
	r.define("BitCount", "int -> int", func(call *Expression, arguments []*value) error {
		return call.setInt(bits.OnesCount64(uint64(arguments[0].Int)))
	})
	r.define("AbsUInt", "int -> int", returnFirstArgument)
	r.define("AbsInt", "int -> int", func(call *Expression, arguments []*value) error {
		if arguments[0].Int == math.MinInt64 {
			return sqltype.NewOverflowError("BIGINT", fmt.Sprintf("abs(%d)", arguments[0].Int))
		}
		return call.setInt64(max(arguments[0].Int, -arguments[0].Int))
	})
	r.define("AbsDecimal", "decimal -> decimal", func(call *Expression, arguments []*value) error {
		if call.result.Decimal = arguments[0].Decimal; call.result.Decimal.IsNegative() {
			call.result.Decimal = call.result.Decimal.Negate()
		}
		return nil
	})
}

// setRealIfFinite stores NULL for NaN and for an infinity.
func (e *Expression) setRealIfFinite(number float64) error {
	e.result.Real, e.result.IsNull = number, !isFinite(number)
	return nil
}

func (e *Expression) setRealUnlessInfinite(number float64, functionName string, arguments []*value) error {
	if !math.IsInf(number, 0) {
		return e.setReal(number)
	}
	texts := make([]string, len(arguments))
	for index, argument := range arguments {
		texts[index] = sqltype.FormatReal(argument.Real)
	}
	return sqltype.NewOverflowError("DOUBLE", strings.ToLower(functionName)+"("+strings.Join(texts, ", ")+")")
}

// computeSeededRandom returns the first number of MySQL's generator.
func computeSeededRandom(call *Expression, arguments []*value) error {
	const modulus = 1<<30 - 1
	var seed uint32
	if !arguments[0].IsNull {
		seed = uint32(arguments[0].Int)
	}
	first, second := (seed*0x10001+55555555)%modulus, seed*0x10000001%modulus
	return call.setReal(float64((3*first+second)%modulus) / modulus)
}
