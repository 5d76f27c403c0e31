package coprocessor_test

import (
	"math/big"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// This file generates random plans, each with a naive evaluator that shares no
// code with the executors. A naive value is NULL or its text, and numbers are
// computed as rationals. Reals stay small multiples of a power of two, so that they are exact.

const null = "NULL"

type naiveRow []string

// valueType is a column type with its signature suffix and its possible values.
type valueType struct {
	suffix    string
	fieldType sqltype.FieldType
	values    []string
}

var (
	integerValues = &valueType{"Int", intType, []string{"-300", "-2", "0", "1", "2", "3", "7", "700"}}
	realValues    = &valueType{"Real", plantest.ParseType("real"), []string{"-1.5", "0", "0.25", "2", "8.5"}}
	decimalValues = &valueType{"Decimal", plantest.ParseType("decimal"), []string{"-10.5", "0.00", "0.1", "0.10", "2", "123456.789"}}
	// Strings use general_ci.
	stringValues   = &valueType{"String", plantest.ParseType("varchar@-45"), []string{"", "a", "A", "a ", "ab", "B", "a long string value"}}
	timeValues     = &valueType{"Time", plantest.ParseType("datetime"), []string{"1999-12-31 23:59:59", "2000-01-01 00:00:00", "2024-02-29 12:00:00"}}
	durationValues = &valueType{"Duration", plantest.ParseType("duration"), []string{"00:00:00", "00:59:59", "25:00:00"}}
	valueTypes     = []*valueType{integerValues, realValues, decimalValues, stringValues, timeValues, durationValues}
)

func (v *valueType) isNumeric() bool { return slices.Index(valueTypes, v) < 3 }

func parseNumber(text string) *big.Rat {
	number, _ := new(big.Rat).SetString(text)
	return number
}

// normalize makes the texts of equal numbers equal.
func (v *valueType) normalize(text string) string {
	if text == null || !v.isNumeric() {
		return text
	}
	return parseNumber(text).RatString()
}

func (v *valueType) compare(left, right string) int {
	switch {
	case left == null || right == null:
		return slices.Index([]bool{true, false}, left == null) - slices.Index([]bool{true, false}, right == null)
	case v.isNumeric():
		return parseNumber(left).Cmp(parseNumber(right))
	}
	return strings.Compare(strings.ToUpper(strings.TrimRight(left, " ")), strings.ToUpper(strings.TrimRight(right, " ")))
}

func formatBool(isTrue bool) string { return map[bool]string{false: "0", true: "1"}[isTrue] }

func isTrue(text string) bool { return text != null && parseNumber(text).Sign() != 0 }

type naiveExpression struct {
	message  *tipb.Expr
	evaluate func(row naiveRow) string
}

type planGenerator struct {
	*rand.Rand
	// schema is the output of the executors generated so far.
	schema []*valueType
	// handleIndex is the index of the handle in schema, or -1.
	handleIndex int
}

func newPlanGenerator(seed uint64) *planGenerator {
	return &planGenerator{Rand: rand.New(rand.NewPCG(seed, 1))}
}

func choose[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func generateValue(random *rand.Rand, kind *valueType) string {
	if random.IntN(8) == 0 {
		return null
	}
	return choose(random, kind.values...)
}

func newNaiveConstant(kind *valueType, text string) naiveExpression {
	return naiveExpression{plan.NewConstant(kind.fieldType, plantest.ParseValue(kind.fieldType, text)), func(naiveRow) string { return text }}
}

func (g *planGenerator) generateLeaf(kind *valueType) naiveExpression {
	for _, index := range g.Perm(len(g.schema)) {
		if g.schema[index] == kind && g.IntN(4) > 0 {
			return naiveExpression{plan.NewColumnReference(index, kind.fieldType), func(row naiveRow) string { return row[index] }}
		}
	}
	return newNaiveConstant(kind, generateValue(g.Rand, kind))
}

// newNaiveCall makes the result NULL for a NULL argument if isStrict is set.
func newNaiveCall(signature string, result *valueType, isStrict bool, apply func(values []string) string, arguments ...naiveExpression) naiveExpression {
	message := plan.NewCall(tipb.ScalarFuncSig(tipb.ScalarFuncSig_value[signature]), result.fieldType)
	message.FieldType.Collate = stringValues.fieldType.CollationID
	for _, argument := range arguments {
		message.Children = append(message.Children, argument.message)
	}
	return naiveExpression{message, func(row naiveRow) string {
		values := make([]string, len(arguments))
		for index, argument := range arguments {
			values[index] = argument.evaluate(row)
		}
		if isStrict && slices.Contains(values, null) {
			return null
		}
		return apply(values)
	}}
}

func (g *planGenerator) generateExpression(kind *valueType, depth int) naiveExpression {
	if depth == 0 {
		return g.generateLeaf(kind)
	}
	first, second := g.generateExpression(kind, g.IntN(depth)), g.generateExpression(kind, g.IntN(depth))
	switch choice := g.IntN(6); {
	case choice < 3 && kind.isNumeric():
		apply := []func(result, left, right *big.Rat) *big.Rat{(*big.Rat).Add, (*big.Rat).Sub, (*big.Rat).Mul}[choice]
		if choice == 2 {
			second = newNaiveConstant(kind, choose(g.Rand, kind.values[1:5]...)) // Keeps products small.
		}
		return newNaiveCall([]string{"Plus", "Minus", "Multiply"}[choice]+kind.suffix, kind, true, func(values []string) string {
			return apply(new(big.Rat), parseNumber(values[0]), parseNumber(values[1])).RatString()
		}, first, second)
	case choice == 3 && kind == decimalValues:
		return newNaiveCall("CastIntAsDecimal", kind, true, func(values []string) string { return values[0] }, g.generateExpression(integerValues, depth-1))
	case choice%2 == 0:
		return newNaiveCall("IfNull"+kind.suffix, kind, false, func(values []string) string {
			return values[slices.Index([]bool{false, true}, values[0] == null)]
		}, first, second)
	}
	return newNaiveCall("If"+kind.suffix, kind, false, func(values []string) string {
		return values[1+slices.Index([]bool{true, false}, isTrue(values[0]))]
	}, g.generatePredicate(depth-1), first, second)
}

func (g *planGenerator) generatePredicate(depth int) naiveExpression {
	kind := choose(g.Rand, valueTypes...)
	left, right := g.generateExpression(kind, g.IntN(depth+1)), g.generateLeaf(kind)
	switch choice := g.IntN(8); {
	case choice < 2 && depth > 0:
		deciding := choice == 1
		return newNaiveCall([]string{"LogicalAnd", "LogicalOr"}[choice], integerValues, false, func(values []string) string {
			if slices.Contains(values, formatBool(deciding)) {
				return formatBool(deciding)
			} else if slices.Contains(values, null) {
				return null
			}
			return formatBool(!deciding)
		}, g.generatePredicate(depth-1), g.generatePredicate(depth-1))
	case choice == 2:
		return newNaiveCall(kind.suffix+"IsNull", integerValues, false, func(values []string) string { return formatBool(values[0] == null) }, left)
	case choice == 3:
		return newNaiveCall("In"+kind.suffix, integerValues, false, func(values []string) string {
			isFound := values[0] != null && slices.ContainsFunc(values[1:], func(value string) bool { return kind.compare(values[0], value) == 0 })
			if !isFound && slices.Contains(values, null) {
				return null
			}
			return formatBool(isFound)
		}, left, right, newNaiveConstant(kind, choose(g.Rand, kind.values...)), newNaiveConstant(kind, generateValue(g.Rand, kind)))
	case choice == 4:
		pattern := choose(g.Rand, "a%", "_", "%b%", "A_")
		matcher := regexp.MustCompile("(?i)^" + strings.NewReplacer("%", ".*", "_", ".").Replace(pattern) + "$")
		return newNaiveCall("LikeSig", integerValues, true, func(values []string) string { return formatBool(matcher.MatchString(values[0])) },
			g.generateLeaf(stringValues), newNaiveConstant(stringValues, pattern), newNaiveConstant(integerValues, "92"))
	}
	operator := choose(g.Rand, "LT", "LE", "GT", "GE", "EQ", "NE", "NullEQ")
	return newNaiveCall(operator+kind.suffix, integerValues, operator != "NullEQ", func(values []string) string {
		order := kind.compare(values[0], values[1])
		return formatBool(map[string]bool{
			"LT": order < 0, "LE": order <= 0, "GT": order > 0, "GE": order >= 0, "EQ": order == 0, "NE": order != 0, "NullEQ": order == 0,
		}[operator])
	}, left, right)
}

// expressionList is the columns of a projection or a key.
type expressionList struct {
	kinds       []*valueType
	messages    []*tipb.Expr
	expressions []naiveExpression
}

func (g *planGenerator) generateList(count int) (list expressionList) {
	for range count {
		kind := choose(g.Rand, g.schema...)
		generated := g.generateExpression(kind, g.IntN(3))
		list.kinds, list.messages = append(list.kinds, kind), append(list.messages, generated.message)
		list.expressions = append(list.expressions, generated)
	}
	return list
}

func (l expressionList) evaluate(row naiveRow) (values naiveRow) {
	for _, expression := range l.expressions {
		values = append(values, expression.evaluate(row))
	}
	return values
}

// compare orders two keys. Bit n of descendingMask reverses column n.
func (l expressionList) compare(left, right naiveRow, descendingMask int) int {
	for index, kind := range l.kinds {
		if order := kind.compare(left[index], right[index]); order != 0 {
			return order * (1 - 2*(descendingMask>>index&1))
		}
	}
	return 0
}
