package comparison

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/ucd"
)

// tikvDefect describes calls on which TiKV panics or gives a wrong result. docs/reference/coprocessor.md
// lists them. A request that would cause a panic is not sent, because that ends the server.
type tikvDefect struct {
	description string
	pattern     *regexp.Regexp
	// applies receives the call and the values of its arguments.
	applies func(call *tipb.Expr, arguments []sqltype.Value) bool
}

var tikvDefects = []tikvDefect{
	{"panic or wrong type: LAST_DAY of a day 0", regexp.MustCompile(`^LastDay`), func(_ *tipb.Expr, arguments []sqltype.Value) bool {
		fields := arguments[0].GetTime().GetFields()
		return fields.Month > 0 && fields.Day == 0
	}},
	{"panic: ROUND or TRUNCATE of a real to more than 308 digits", regexp.MustCompile(`^(RoundWithFrac|Truncate)Real`), func(call *tipb.Expr, arguments []sqltype.Value) bool {
		digitCount := arguments[1].Int
		if call.Sig == tipb.ScalarFuncSig_TruncateReal {
			return arguments[0].Real == 0 && uint64(digitCount) > 308
		}
		return int32(digitCount) > 308 || int32(digitCount) < -308
	}},
	{"panic or wrong position: INSTR in text whose lower case has another size", regexp.MustCompile(`^InstrUTF8`), func(_ *tipb.Expr, arguments []sqltype.Value) bool {
		return bytes.ContainsFunc(arguments[0].Bytes, func(character rune) bool {
			return len(ucd.AppendLowercase(nil, []byte(string(character)))) != len(string(character))
		})
	}},
	{"panic: a JSON path with a range, on an empty array", regexp.MustCompile(`^Json(Extract|Length|Keys|Contains|ArrayAppend)`), func(call *tipb.Expr, arguments []sqltype.Value) bool {
		var text []byte
		for index, argument := range arguments {
			if text = append(text, argument.Bytes...); !argument.IsNull && call.Children[index].FieldType.Tp == sqltype.TypeJSON {
				text = sqltype.AppendJSONText(text, argument.GetJSON())
			}
		}
		return bytes.Contains(text, []byte("[]")) && bytes.Contains(text, []byte(" to "))
	}},
	{"panic: a JSON string that is not UTF-8", regexp.MustCompile(`^CastStringAsJson`), func(call *tipb.Expr, arguments []sqltype.Value) bool {
		return call.FieldType.Flag&sqltype.FlagParseToJSON == 0 && !utf8.Valid(arguments[0].Bytes)
	}},
	{"panic: LPAD or RPAD with empty padding and nothing to add", regexp.MustCompile(`^[LR]pad`), func(_ *tipb.Expr, arguments []sqltype.Value) bool {
		length, text := int(arguments[1].Int), arguments[0].Bytes
		return len(arguments[2].Bytes) == 0 && length > 0 && (length == len(text) || length == utf8.RuneCount(text))
	}},
	{"panic: a divisor with a long fraction and three more words than the dividend", regexp.MustCompile(`DivideDecimal`), func(_ *tipb.Expr, arguments []sqltype.Value) bool {
		dividend := listWords(arguments[0].Decimal)
		for len(dividend) > 0 && dividend[len(dividend)-1] == 0 {
			dividend = dividend[:len(dividend)-1]
		}
		return len(dividend) > 0 && arguments[1].Decimal.Scale() > 27 && len(listWords(arguments[1].Decimal)) >= len(dividend)+3
	}},
	{"panic: a sum or variance of reals that overflows", regexp.MustCompile(`^(Sum|Avg|VarPop)$`), func(_ *tipb.Expr, arguments []sqltype.Value) bool {
		return math.Abs(arguments[0].Real) > 1e150
	}},
	{"panic: arithmetic on an infinite real", regexp.MustCompile(`^(Plus|Minus|Multiply|Divide|Mod|Truncate)Real`), func(_ *tipb.Expr, arguments []sqltype.Value) bool {
		return math.IsInf(arguments[0].Real, 0) || math.IsInf(arguments[1].Real, 0)
	}},
	{"wrong: a count that overflows 64 bits", regexp.MustCompile(`^SubstringIndex|DateDuration(String|Int|Real|Decimal)$`), func(_ *tipb.Expr, arguments []sqltype.Value) bool {
		count := fmt.Sprintf("%s %d %f %s", arguments[1].Bytes, arguments[1].Int, arguments[1].Real, arguments[1].Decimal)
		return arguments[2].Int == math.MinInt64 || (string(arguments[2].Bytes) == "WEEK" && hugeCountPattern.MatchString(count))
	}},
	{"wrong: a time with a seventh fraction digit and a leading zero", regexp.MustCompile(`As(Time|Duration)|^(Add|Sub).*String|TimeDiff`), func(_ *tipb.Expr, arguments []sqltype.Value) bool {
		return slices.ContainsFunc(arguments, func(argument sqltype.Value) bool {
			return longFractionPattern.MatchString(fmt.Sprintf("%s %s %s", argument.Bytes, argument.Decimal, sqltype.FormatReal(argument.Real)))
		})
	}},
	{"wrong: CAST to CHAR(N) counts U+FFFD as one byte", regexp.MustCompile(`^CastStringAsString`), func(call *tipb.Expr, arguments []sqltype.Value) bool {
		return call.FieldType.Flen >= 0 && bytes.ContainsRune(arguments[0].Bytes, utf8.RuneError)
	}},
	{"panic or wrong digits: a decimal product with a lost carry", regexp.MustCompile(`^MultiplyDecimal`), func(_ *tipb.Expr, arguments []sqltype.Value) bool {
		return productLosesCarry(arguments[0].Decimal, arguments[1].Decimal)
	}},
}

var (
	longFractionPattern = regexp.MustCompile(`\d\.0\d{6}`)
	hugeCountPattern    = regexp.MustCompile(`\d{19}`)
)

// listWords returns the words of nine digits, starting with the least significant.
func listWords(number decimal.Decimal) (words []uint64) {
	chunk := number.AppendChunk(nil)
	for index := int((chunk[0]+8)/9 + (chunk[1]+8)/9); index > 0; index-- {
		words = append(words, uint64(binary.LittleEndian.Uint32(chunk[4*index:])))
	}
	return words
}

func productLosesCarry(leftFactor, rightFactor decimal.Decimal) bool {
	left, right := listWords(leftFactor), listWords(rightFactor)
	// The operands of a product that may not fit nine words share the loss of their last words.
	for excess := range max(len(left)+len(right)-7, 1) {
		smaller, larger := excess/2, excess-excess/2
		if losesCarry(left, right, smaller, larger) || losesCarry(left, right, larger, smaller) {
			return true
		}
	}
	return false
}

// losesCarry reports whether a long multiplication that carries at most 1 from
// each sum of three words leaves a word of ten digits.
func losesCarry(left, right []uint64, leftStart, rightStart int) bool {
	const base = 1e9
	product := make([]uint64, len(left)+len(right))
	for row := leftStart; row < len(left); row++ {
		var carry uint64
		for column := rightStart; column < len(right); column++ {
			sum := product[row+column] + left[row]*right[column]%base + carry
			product[row+column], carry = sum-min(sum/base, 1)*base, min(sum/base, 1)+left[row]*right[column]/base
		}
		product[row+len(right)] = carry
	}
	return slices.Max(product) >= base
}

// hasUnencodableTimestamp reports whether a value is a TIMESTAMP that TiKV fails
// to encode, because it checks the UTC reading against the session's time zone.
func (c *testCase) hasUnencodableTimestamp(message *tipb.Expr) bool {
	context, _ := sqltype.NewRequestContext(c.dag)
	context.SQLMode = 0
	if slices.ContainsFunc(message.Children, c.hasUnencodableTimestamp) {
		return true
	}
	return getResultTypes(message)[0].Kind == sqltype.KindTime && slices.ContainsFunc(c.evaluateOnRows(message), func(row []sqltype.Value) bool {
		packed, _ := context.PackTime(row[0].GetTime())
		reading, _ := context.UnpackTime(packed, sqltype.TypeDatetime, 0)
		_, isValid := context.ValidateTime(reading.GetFields(), sqltype.TypeTimestamp, 0)
		return row[0].GetTime().GetTypeCode() == sqltype.TypeTimestamp && !isValid
	})
}

// findTiKVDefect returns the description of a defect with that prefix which the case meets, or "".
func (c *testCase) findTiKVDefect(prefix string) string {
	var pending []*tipb.Expr
	for _, message := range c.dag.GetExecutors() {
		pending = append(pending, listExpressions(message)...)
	}
	for ; len(pending) > 0; pending = append(pending[1:], pending[0].Children...) {
		call, name := pending[0], pending[0].Sig.String()
		if call.Tp != tipb.ExprType_ScalarFunc && len(call.Children) == 1 {
			name, call = call.Tp.String(), &tipb.Expr{Children: []*tipb.Expr{plan.NewCall(tipb.ScalarFuncSig_CastRealAsReal, plantest.ParseType("real"), call.Children[0])}}
		}
		for _, defect := range tikvDefects {
			if strings.HasPrefix(defect.description, prefix) && defect.pattern.MatchString(name) && slices.ContainsFunc(c.evaluateOnRows(call.Children...),
				func(arguments []sqltype.Value) bool {
					return len(arguments) > 0 && !arguments[0].IsNull && defect.applies(call, arguments)
				}) {
				return defect.description
			}
		}
	}
	return ""
}

// explainDifference returns why expected, which describes TiKV's response, may differ from actual, or "".
func (c *testCase) explainDifference(response *wire.Response, expected, actual string) string {
	if c.analysis.GetIdxReq().GetBucketSize() == 1 {
		return "wrong: a histogram of one bucket loses rows"
	}
	if transcendentalPattern.MatchString(c.family) {
		var expectedNumber, actualNumber float64
		_, expectedError := fmt.Sscanf(expected, "row %g", &expectedNumber)
		_, actualError := fmt.Sscanf(actual, "row %g", &actualNumber)
		distance := int64(math.Float64bits(expectedNumber) - math.Float64bits(actualNumber))
		if expectedError == nil && actualError == nil && distance != 0 && -2 <= distance && distance <= 2 {
			return outcomeLastBit
		}
	}
	for _, message := range c.dag.GetExecutors() {
		if message.TopN != nil && slices.ContainsFunc(listExpressions(message), c.hasUnorderedStrings) {
			return "undefined: invalid UTF-8 has no order under a case-insensitive collation"
		}
		if c.differsOnlyInWrongVariances(message, response) {
			return "wrong: a variance whose squares include a decimal product with a lost carry"
		}
		encodesDatums := c.dag.EncodeType == tipb.EncodeType_TypeDefault || len(message.Aggregation.GetGroupBy()) > 1
		if encodesDatums && slices.ContainsFunc(listExpressions(message), c.hasUnencodableTimestamp) {
			return "wrong: a valid TIMESTAMP is refused or zeroed when it is encoded"
		}
	}
	return c.findTiKVDefect("wrong")
}

// differsOnlyInWrongVariances reports whether TiKV's response equals kvbridge's without the variances that lose a carry.
func (c *testCase) differsOnlyInWrongVariances(aggregation *tipb.Executor, response *wire.Response) bool {
	masked, columnCount := *c, 0
	for _, call := range aggregation.Aggregation.GetAggFunc() {
		columnCount += max(map[tipb.ExprType]int{tipb.ExprType_Avg: 2, tipb.ExprType_VarPop: 3}[call.Tp], 1)
		if c.losesCarryInVariance(aggregation, call) {
			masked.ignoredColumns = append(masked.ignoredColumns, columnCount-1)
		}
	}
	return masked.ignoredColumns != nil && masked.describeAnswer(response) == masked.describeAnswer(c.evaluateLocally())
}

// listAggregatedRows returns the values of expressions for the rows that reach the plan's last executor.
func (c *testCase) listAggregatedRows(expressions []*tipb.Expr) [][]sqltype.Value {
	dag := *c.dag
	dag.Executors = append(slices.Clone(dag.Executors[:len(dag.Executors)-1]), plan.NewProjection(expressions...))
	dag.OutputOffsets, dag.EncodeType = plan.NewDAG(len(expressions)).OutputOffsets, tipb.EncodeType_TypeChunk
	projected := testCase{request: &wire.Request{Ranges: c.request.Ranges}, dag: &dag}
	return plantest.DecodeRows(decodeMessage[tipb.SelectResponse](projected.evaluateLocally().Data), getResultTypes(expressions...))
}

// losesCarryInVariance applies productLosesCarry to each square that a decimal VAR_POP computes.
func (c *testCase) losesCarryInVariance(aggregation *tipb.Executor, call *tipb.Expr) bool {
	if call.Tp != tipb.ExprType_VarPop || getResultTypes(call)[0].Kind != sqltype.KindDecimal {
		return false
	}
	operand, keyTypes := call.Children[0], getResultTypes(aggregation.Aggregation.GroupBy...)
	if getResultTypes(operand)[0].Kind == sqltype.KindInt {
		operand = plan.NewCall(tipb.ScalarFuncSig_CastIntAsDecimal, plantest.ParseType("decimal"), operand)
	}
	sums, counts := map[string]decimal.Decimal{}, map[string]int64{}
	for _, row := range c.listAggregatedRows(append([]*tipb.Expr{operand}, aggregation.Aggregation.GroupBy...)) {
		var key string
		for index := range keyTypes {
			ordering, _ := sqltype.NewOrdering(&keyTypes[index])
			key += string(ordering.AppendHashKey(nil, &row[1+index]))
		}
		if aggregation.Tp == tipb.ExecType_TypeStreamAgg && counts[key] == 0 {
			clear(sums)
			clear(counts)
		}
		if row[0].IsNull {
			continue
		}
		counts[key]++
		sums[key], _ = sums[key].Add(row[0].Decimal)
		scaled, _ := row[0].Decimal.Multiply(decimal.FromInt(counts[key]))
		if deviation, _ := scaled.Subtract(sums[key]); productLosesCarry(deviation, deviation) {
			return true
		}
	}
	return false
}

func (c *testCase) hasUnorderedStrings(key *tipb.Expr) bool {
	ordering, _ := sqltype.NewOrdering(&getResultTypes(key)[0])
	return ordering.Collation.IsCaseInsensitive() && slices.ContainsFunc(c.evaluateOnRows(key), func(row []sqltype.Value) bool { return !utf8.Valid(row[0].Bytes) })
}
