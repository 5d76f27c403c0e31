package expression

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// wideInteger is a sign and a magnitude, which hold both signed and unsigned
// operands. Each operator computes the exact result and then checks its range.
type wideInteger struct {
	magnitude  uint64
	isNegative bool
}

func widen(pattern int64, isUnsigned bool) wideInteger {
	if pattern < 0 && !isUnsigned {
		return wideInteger{magnitude: -uint64(pattern), isNegative: true}
	}
	return wideInteger{magnitude: uint64(pattern)}
}

func (w wideInteger) negate() wideInteger {
	return wideInteger{magnitude: w.magnitude, isNegative: !w.isNegative}
}

func (w wideInteger) getPattern() int64 {
	if w.isNegative {
		return int64(-w.magnitude)
	}
	return int64(w.magnitude)
}

func (w wideInteger) fits(isUnsigned bool) bool {
	switch {
	case isUnsigned:
		return !w.isNegative || w.magnitude == 0
	case w.isNegative:
		return w.magnitude <= 1<<63
	}
	return w.magnitude <= math.MaxInt64
}

func addIntegers(left, right wideInteger) (sum wideInteger, hasOverflow bool) {
	switch {
	case left.isNegative == right.isNegative:
		magnitude, carry := bits.Add64(left.magnitude, right.magnitude, 0)
		return wideInteger{magnitude, left.isNegative}, carry != 0
	case left.magnitude >= right.magnitude:
		return wideInteger{left.magnitude - right.magnitude, left.isNegative}, false
	}
	return wideInteger{right.magnitude - left.magnitude, right.isNegative}, false
}

// integerOperator describes one of +, -, *, DIV and MOD.
type integerOperator struct {
	symbol string
	apply  func(left, right wideInteger) (result wideInteger, hasOverflow bool)
}

var (
	integerAddition    = integerOperator{"+", addIntegers}
	integerSubtraction = integerOperator{"-", func(left, right wideInteger) (wideInteger, bool) {
		return addIntegers(left, right.negate())
	}}
	integerMultiplication = integerOperator{"*", func(left, right wideInteger) (wideInteger, bool) {
		high, low := bits.Mul64(left.magnitude, right.magnitude)
		return wideInteger{low, left.isNegative != right.isNegative}, high != 0
	}}
	integerDivision = integerOperator{"/", func(left, right wideInteger) (wideInteger, bool) {
		return wideInteger{left.magnitude / right.magnitude, left.isNegative != right.isNegative}, false
	}}
	integerRemainder = integerOperator{"%", func(left, right wideInteger) (wideInteger, bool) {
		return wideInteger{left.magnitude % right.magnitude, left.isNegative}, false
	}}
)

func (r registry) addIntegerArithmetic() {
	twoIntegers := []kind{intKind, intKind}
	for name, operator := range map[string]integerOperator{
		"PlusInt": integerAddition, "MinusInt": integerSubtraction, "MultiplyInt": integerMultiplication,
		"IntDivideInt": integerDivision, "ModInt": integerRemainder,
	} {
		r.add(name, &function{result: intKind, parameters: twoIntegers, build: func(call *Expression) (kernel, error) {
			return operator.newKernel(call.arguments[0].declaredType.IsUnsigned(), call.arguments[1].declaredType.IsUnsigned()), nil
		}})
	}
	addFixed := func(name string, compute kernel) {
		r.add(name, &function{result: intKind, parameters: twoIntegers, build: withKernel(compute)})
	}
	signNames := map[bool]string{false: "Signed", true: "Unsigned"}
	for isLeftUnsigned, leftName := range signNames {
		for isRightUnsigned, rightName := range signNames {
			addFixed("PlusInt"+leftName+rightName, integerAddition.newKernel(isLeftUnsigned, isRightUnsigned))
			addFixed("ModInt"+leftName+rightName, integerRemainder.newKernel(isLeftUnsigned, isRightUnsigned))
		}
	}
	addFixed("MultiplyIntUnsigned", integerMultiplication.newKernel(true, true))
	r.add("UnaryMinusInt", &function{result: intKind, parameters: []kind{intKind}, build: buildIntegerNegation})
}

func (o integerOperator) newKernel(isLeftUnsigned, isRightUnsigned bool) kernel {
	isDivision, isMultiplication := o.symbol == "/" || o.symbol == "%", o.symbol == "*"
	isResultUnsigned := isLeftUnsigned || (isRightUnsigned && o.symbol != "%")
	return func(result *value, arguments []*value) error {
		left, right := widen(arguments[0].Int, isLeftUnsigned), widen(arguments[1].Int, isRightUnsigned)
		if isDivision && right.magnitude == 0 {
			result.IsNull = true
			return nil
		}
		exact, hasOverflow := o.apply(left, right)
		// TiKV refuses a negative factor of an unsigned product even if the other is zero.
		if hasOverflow || !exact.fits(isResultUnsigned) || (isMultiplication && isResultUnsigned && exact.isNegative) {
			return o.newOverflowError(arguments[0].Int, isLeftUnsigned, arguments[1].Int, isRightUnsigned)
		}
		result.Int = exact.getPattern()
		return nil
	}
}

// newOverflowError reproduces TiKV's messages, which differ by operator in the
// type name, in the order of the operands and in how unsigned operands print.
func (o integerOperator) newOverflowError(left int64, isLeftUnsigned bool, right int64, isRightUnsigned bool) error {
	if o.symbol == "/" {
		return sqltype.NewOverflowError("UNSIGNED BIGINT", fmt.Sprintf("(%s / %s)",
			appendInteger(nil, left, isLeftUnsigned), appendInteger(nil, right, isRightUnsigned)))
	}
	typeName := "BIGINT"
	if (isLeftUnsigned && isRightUnsigned) || (o.symbol != "-" && (isLeftUnsigned || isRightUnsigned)) {
		typeName = "BIGINT UNSIGNED"
	}
	if o.symbol != "-" && isLeftUnsigned && !isRightUnsigned {
		left, right = right, left
	}
	return sqltype.NewOverflowError(typeName, fmt.Sprintf("(%d %s %d)", left, o.symbol, right))
}

func buildIntegerNegation(call *Expression) (kernel, error) {
	isUnsigned := call.arguments[0].declaredType.IsUnsigned()
	return func(result *value, arguments []*value) error {
		negated := widen(arguments[0].Int, isUnsigned).negate()
		if !negated.fits(false) {
			return sqltype.NewOverflowError("BIGINT", string(appendInteger([]byte("-"), arguments[0].Int, isUnsigned)))
		}
		result.Int = negated.getPattern()
		return nil
	}, nil
}
