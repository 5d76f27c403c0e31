package expression

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// A case is
//
//	SIGNATURE RESULT_TYPE [-OPTION...] TYPE=VALUE... => RESULT [warning=CODE...]
//
// RESULT is a value, ~VALUE for a numerically equal decimal, or error=CODE with an
// optional message. Each case runs with its arguments as constants and as columns,
// unless -constant or -column selects one form.

var (
	flagOptions = map[string]uint64{
		"ignore_truncate": sqltype.FlagIgnoreTruncate, "truncate_warning": sqltype.FlagTruncateAsWarning,
		"overflow_warning": sqltype.FlagOverflowAsWarning, "division_warning": sqltype.FlagDivisionByZeroAsWarning,
		"insert": sqltype.FlagInInsert, "update": sqltype.FlagInUpdateOrDelete,
	}
	modeOptions = map[string]uint64{
		"strict": sqltype.ModeStrictAllTables, "no_zero_date": sqltype.ModeNoZeroDate, "no_zero_in_date": sqltype.ModeNoZeroInDate,
		"allow_invalid_dates": sqltype.ModeAllowInvalidDates, "error_for_division_by_zero": sqltype.ModeErrorForDivisionByZero,
	}
)

// evaluateCase returns the result's text followed by its warnings or its error message.
func evaluateCase(t require.TestingT, inputs []string, usesColumns bool) []string {
	resultType := plantest.ParseType(inputs[1])
	call := plan.NewCall(tipb.ScalarFuncSig(tipb.ScalarFuncSig_value[inputs[0]]), resultType)
	request := &tipb.DAGRequest{SqlMode: new(uint64)}
	var schema []sqltype.FieldType
	var row codec.Row
	for _, input := range inputs[2:] {
		name, text, _ := strings.Cut(input, "=")
		number, _ := strconv.Atoi(text)
		switch option, isOption := strings.CutPrefix(name, "-"); {
		case !isOption:
			argumentType := plantest.ParseType(name)
			literal := plantest.ParseValue(argumentType, text)
			if !usesColumns {
				call.Children = append(call.Children, plan.NewConstant(argumentType, literal))
				continue
			}
			call.Children = append(call.Children, plan.NewColumnReference(len(row), argumentType))
			schema, row = append(schema, argumentType), append(row, codec.Cell{})
			_, err := row[len(row)-1].SetNextDatum(plan.EncodeDatum(argumentType, literal))
			require.NoError(t, err)
		case option == "constant" || option == "column":
			usesColumns = option == "column"
		case option == "in_union":
			call.Val = []byte{8, 1}
		case option == "zone":
			request.TimeZoneName = text
		case option == "offset":
			request.TimeZoneOffset = int64(number)
		case option == "increment":
			request.DivPrecisionIncrement = new(uint32(number))
		default:
			require.NotZero(t, flagOptions[option]|modeOptions[option], "unknown option %s", option)
			request.Flags |= flagOptions[option]
			*request.SqlMode |= modeOptions[option]
		}
	}
	context, err := sqltype.NewRequestContext(request)
	require.NoError(t, err)
	context.GetCurrentTime = plantest.CurrentTime
	compiled, err := Compile(context, call, schema)
	require.NoError(t, err)
	result, err := compiled.Evaluate(row)
	if sqlError, hasCode := errors.AsType[*sqltype.Error](err); hasCode {
		return []string{fmt.Sprint("error=", sqlError.Code), sqlError.Message}
	} else if err != nil {
		return []string{"error=10000", err.Error()}
	}
	outputs := []string{plantest.FormatValue(resultType, result)}
	warnings, _ := context.TakeWarnings()
	for _, warning := range warnings {
		outputs = append(outputs, fmt.Sprint("warning=", warning.Code))
	}
	return outputs
}

func checkCase(t *testing.T, inputs, expected []string) {
	t.Helper()
	for _, usesColumns := range []bool{false, true} {
		actual := evaluateCase(t, inputs, usesColumns)
		resultType := plantest.ParseType(inputs[1])
		switch number, isNumeric := strings.CutPrefix(expected[0], "~"); {
		case strings.HasPrefix(expected[0], "error="):
			actual = actual[:min(len(actual), len(expected))]
		case isNumeric && plantest.ParseValue(resultType, number).Decimal.Compare(plantest.ParseValue(resultType, actual[0]).Decimal) == 0:
			actual[0] = expected[0]
		case resultType.Kind == realKind:
			expected[0] = plantest.FormatValue(resultType, new(plantest.ParseValue(resultType, expected[0])))
		}
		require.Equal(t, expected, actual, "%v, usesColumns=%t", inputs, usesColumns)
	}
}

func listCaseFiles(t *testing.T) []string {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	return paths
}

func TestCaseFiles(t *testing.T) {
	for _, path := range listCaseFiles(t) {
		t.Run(filepath.Base(path), func(t *testing.T) { plantest.RunCases(t, path, checkCase) })
	}
}

// orderedLiterals has a type and a lesser and a greater value for each signature suffix.
var orderedLiterals = map[string][3]string{
	"Int": {"int", "-2", "1"}, "Real": {"real", "-1.5", "1.25"}, "Decimal": {"decimal", "1.10", "2"},
	"String": {"varchar", "B", "a"}, "Time": {"datetime", "2019-12-31 23:59:59", "2020-01-01 00:00:00"},
	"Duration": {"duration(6)", "-10:00:00.000000", "01:00:00.000000"},
}

// genericCases apply to every type. % is the suffix, T the type, and L, G and N
// are its lesser value, its greater value and NULL.
var genericCases = []string{
	"LT% int L G 1", "LT% int L L 0", "LT% int G L 0", "LT% int L N NULL",
	"LE% int L G 1", "LE% int L L 1", "LE% int G L 0", "LE% int N L NULL",
	"GT% int L G 0", "GT% int L L 0", "GT% int G L 1", "GT% int N N NULL",
	"GE% int L G 0", "GE% int L L 1", "GE% int G L 1", "GE% int L N NULL",
	"EQ% int L G 0", "EQ% int L L 1", "EQ% int G L 0", "EQ% int N N NULL",
	"NE% int L G 1", "NE% int L L 0", "NE% int G L 1", "NE% int N L NULL",
	"NullEQ% int L G 0", "NullEQ% int L L 1", "NullEQ% int N N 1", "NullEQ% int L N 0", "NullEQ% int N L 0",
	"In% int L 0", "In% int L G 0", "In% int L G L 1", "In% int L G N NULL", "In% int L G N L 1", "In% int N G L NULL",
	"%IsNull int N 1", "%IsNull int L 0",
	"If% T int=1 L G L", "If% T int=0 L G G", "If% T int=NULL L G G", "If% T int=1 N G NULL",
	"IfNull% T L G L", "IfNull% T N G G", "IfNull% T N N NULL",
	"Coalesce% T NULL", "Coalesce% T N N NULL", "Coalesce% T N G L G",
	"CaseWhen% T int=0 L int=2 G G", "CaseWhen% T int=NULL L G G", "CaseWhen% T int=0 L NULL", "CaseWhen% T int=1 N G NULL",
}

func TestGenericSignatures(t *testing.T) {
	for suffix, literals := range orderedLiterals {
		values := map[string]string{"L": literals[1], "G": literals[2], "N": "NULL"}
		for _, template := range genericCases {
			fields := strings.Fields(template)
			last := len(fields) - 1
			fields[0], fields[1] = strings.ReplaceAll(fields[0], "%", suffix), strings.ReplaceAll(fields[1], "T", literals[0])
			for index, field := range fields {
				if literal, isPlaceholder := values[field]; isPlaceholder && index == last {
					fields[index] = literal
				} else if isPlaceholder {
					fields[index] = literals[0] + "=" + literal
				}
			}
			checkCase(t, fields[:last], fields[last:])
		}
	}
}

func TestSignaturesEqualTiKVs(t *testing.T) {
	content, err := os.ReadFile("testdata/tikv_signatures.list")
	require.NoError(t, err)
	_, expected, _ := strings.Cut(string(content), "\n")
	var names []string
	for signature := range functions {
		names = append(names, signature.String())
	}
	slices.Sort(names)
	require.Equal(t, slices.Sorted(strings.FieldsSeq(expected)), names)
}

func TestIntegerArithmeticMatchesBigIntegers(t *testing.T) {
	operations := map[string]func(result, left, right *big.Int) *big.Int{
		"PlusInt": (*big.Int).Add, "MinusInt": (*big.Int).Sub, "MultiplyInt": (*big.Int).Mul,
		"IntDivideInt": (*big.Int).Quo, "ModInt": (*big.Int).Rem,
	}
	typeNames := map[bool]string{false: "int", true: "uint"}
	patterns := rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64, -1, 1}))
	drawOperand := func(t *rapid.T) (*big.Int, bool) {
		pattern := patterns.Filter(func(pattern int64) bool { return pattern != 0 }).Draw(t, "pattern")
		if rapid.Bool().Draw(t, "isUnsigned") {
			return new(big.Int).SetUint64(uint64(pattern)), true
		}
		return big.NewInt(pattern), false
	}
	rapid.Check(t, func(t *rapid.T) {
		left, isLeftUnsigned := drawOperand(t)
		right, isRightUnsigned := drawOperand(t)
		for name, apply := range operations {
			isUnsigned := isLeftUnsigned || (isRightUnsigned && name != "ModInt")
			exact := apply(new(big.Int), left, right)
			expected := exact.String()
			if (isUnsigned && !exact.IsUint64()) || (!isUnsigned && !exact.IsInt64()) {
				expected = "error=1690"
			}
			inputs := []string{name, typeNames[isUnsigned], typeNames[isLeftUnsigned] + "=" + left.String(), typeNames[isRightUnsigned] + "=" + right.String()}
			require.Equal(t, expected, evaluateCase(t, inputs, true)[0], inputs)
		}
	})
}

func TestCompileRefusesInvalidExpressions(t *testing.T) {
	integer, text := plantest.ParseType("int"), plantest.ParseType("varchar")
	one, column := plan.NewConstant(integer, value{Int: 1}), plan.NewColumnReference(0, text)
	for expected, message := range map[string]*tipb.Expr{
		"ScalarFunction Sleep is not supported in batch mode": plan.NewCall(tipb.ScalarFuncSig_Sleep, text, column),
		"Expect 2 arguments, received 1":                      plan.NewCall(tipb.ScalarFuncSig_PlusInt, integer, one),
		"Expect `Int`, received `Bytes`":                      plan.NewCall(tipb.ScalarFuncSig_PlusInt, integer, one, column),
		"error: Expect `Int`, received `Bytes`":               plan.NewCall(tipb.ScalarFuncSig_PlusInt, text, one, one),
		"UnsupportedCollation { code: -250 }":                 plan.NewCall(tipb.ScalarFuncSig_EQString, plantest.ParseType("int@-250"), column, column),
		"unsupported cast from Int to Vector":                 plan.NewCall(tipb.ScalarFuncSig_CastIntAsInt, plantest.ParseType("vector"), one),
		"Invalid fsp 7":                                       plan.NewCall(tipb.ScalarFuncSig_CastIntAsTime, plantest.ParseType("datetime(7)"), one),
		"schema has 1 columns, access index 1":                plan.NewColumnReference(1, text),
		"Unable to decode int64":                              {Tp: tipb.ExprType_Int64, FieldType: one.FieldType},
		"Unexpected ExprType String and EvalType Int":         {Tp: tipb.ExprType_String, FieldType: one.FieldType},
	} {
		_, err := Compile(sqltype.NewContext(), message, []sqltype.FieldType{text})
		require.ErrorContains(t, err, expected)
	}
}

// FuzzCastString covers the parsers of numbers, times and durations. A valid
// result must convert to itself through its text.
func FuzzCastString(f *testing.F) {
	for _, seed := range []string{"2020-12-23 15:59:23.5+08:00", "- 1 10:11:12.5", "1.5e-3x", "190916101112.999", "\xff"} {
		f.Add(seed, uint8(3))
	}
	f.Fuzz(func(t *testing.T, text string, fsp uint8) {
		precision := fmt.Sprintf("(%d)", fsp%7)
		for _, target := range []string{"int", "real", "decimal(65,30)", "date", "datetime" + precision, "duration" + precision} {
			inputs := []string{"CastStringAsInt", target, "-ignore_truncate", "-overflow_warning", "varchar=" + text}
			first := evaluateCase(t, inputs, true)
			// A zero datetime converts to a TIME without fraction digits, as in TiKV.
			if len(first) == 1 && first[0] != "NULL" && first[0] != "00:00:00" {
				second := evaluateCase(t, append(slices.Clone(inputs[:4]), "varchar="+first[0]), true)
				require.Equal(t, first[0], second[0], inputs)
			}
		}
	})
}
