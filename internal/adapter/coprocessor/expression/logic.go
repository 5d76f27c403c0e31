package expression

import (
	"maps"
	"strings"
)

var integerOperators = map[string]func(left, right uint64) uint64{
	"BitAndSig":  func(left, right uint64) uint64 { return left & right },
	"BitOrSig":   func(left, right uint64) uint64 { return left | right },
	"BitXorSig":  func(left, right uint64) uint64 { return left ^ right },
	"LeftShift":  func(left, right uint64) uint64 { return left << right },
	"RightShift": func(left, right uint64) uint64 { return left >> right },
	"LogicalXor": func(left, right uint64) uint64 { return min(left, 1) ^ min(right, 1) },
}

func (r registry) addLogic() {
	twoIntegers := []kind{intKind, intKind}
	r.add("LogicalAnd", &function{result: intKind, parameters: twoIntegers, acceptsNull: true, build: withKernel(newConnective(false))})
	r.add("LogicalOr", &function{result: intKind, parameters: twoIntegers, acceptsNull: true, build: withKernel(newConnective(true))})
	for name, apply := range integerOperators {
		r.add(name, &function{result: intKind, parameters: twoIntegers, build: withKernel(func(result *value, arguments []*value) error {
			result.Int = int64(apply(uint64(arguments[0].Int), uint64(arguments[1].Int)))
			return nil
		})})
	}
	r.add("BitNegSig", &function{result: intKind, parameters: []kind{intKind}, build: withKernel(func(result *value, arguments []*value) error {
		result.Int = ^arguments[0].Int
		return nil
	})})
	for _, operandKind := range numericKinds {
		suffix := kindSuffixes[operandKind]
		r.add("UnaryNot"+suffix, newTruthTest(operandKind, false, false))
		r.add(suffix+"IsTrue", newTruthTest(operandKind, true, true))
		r.add(suffix+"IsFalse", newTruthTest(operandKind, false, true))
		r.add(suffix+"IsTrueWithNull", newTruthTest(operandKind, true, false))
		r.add(suffix+"IsFalseWithNull", newTruthTest(operandKind, false, false))
	}
	r.add("UnaryNotJSON", newTruthTest(jsonKind, false, false))
	nullableKinds := map[kind]string{vectorKind: "VectorFloat32"}
	maps.Copy(nullableKinds, kindSuffixes)
	for operandKind, prefix := range nullableKinds {
		r.add(prefix+"IsNull", &function{
			result: intKind, parameters: []kind{operandKind}, acceptsNull: true,
			build: withKernel(func(result *value, arguments []*value) error {
				result.SetBool(arguments[0].IsNull)
				return nil
			}),
		})
	}
}

// newConnective returns three-valued AND or OR: an operand equal to deciding
// decides the result, even if the other is NULL.
func newConnective(deciding bool) kernel {
	return func(result *value, arguments []*value) error {
		for _, operand := range arguments {
			if !operand.IsNull && (operand.Int != 0) == deciding {
				result.SetBool(deciding)
				return nil
			}
		}
		result.IsNull = arguments[0].IsNull || arguments[1].IsNull
		result.SetBool(!deciding)
		return nil
	}
}

func newTruthTest(operandKind kind, expected, isNullFalse bool) *function {
	return &function{
		result: intKind, parameters: []kind{operandKind}, acceptsNull: isNullFalse,
		build: withKernel(func(result *value, arguments []*value) error {
			result.SetBool(!arguments[0].IsNull && isZero(operandKind, arguments[0]) != expected)
			return nil
		}),
	}
}

func (r registry) addControlFlow() {
	r.define("VectorFloat32AnyValue", "nullable {vector} -> vector", returnFirstArgument)
	for resultKind, suffix := range kindSuffixes {
		r.define(strings.Replace(suffix, "Json", "JSON", 1)+"AnyValue", "nullable {"+suffix+"} -> "+suffix, returnFirstArgument)
		r.add("If"+suffix, &function{
			result: resultKind, parameters: []kind{intKind, resultKind, resultKind}, acceptsNull: true, build: withKernel(selectBranch),
		})
		r.add("CaseWhen"+suffix, &function{
			result: resultKind, acceptsNull: true, build: withKernel(selectBranch),
			getVariadicKind: func(index, argumentCount int) kind {
				if index%2 == 0 && index+1 < argumentCount {
					return intKind
				}
				return resultKind
			},
		})
		r.add("IfNull"+suffix, &function{
			result: resultKind, parameters: []kind{resultKind, resultKind}, acceptsNull: true, build: withKernel(selectFirstNonNull),
		})
		r.add("Coalesce"+suffix, &function{
			result: resultKind, getVariadicKind: repeatKind(resultKind), acceptsNull: true, build: withKernel(selectFirstNonNull),
		})
	}
}

// selectBranch takes pairs of a condition and a result, then an optional default.
func selectBranch(result *value, arguments []*value) error {
	for ; len(arguments) >= 2; arguments = arguments[2:] {
		if !arguments[0].IsNull && arguments[0].Int != 0 {
			*result = *arguments[1]
			return nil
		}
	}
	return selectFirstNonNull(result, arguments)
}

func selectFirstNonNull(result *value, arguments []*value) error {
	for _, argument := range arguments {
		if !argument.IsNull {
			*result = *argument
			return nil
		}
	}
	result.IsNull = true
	return nil
}
