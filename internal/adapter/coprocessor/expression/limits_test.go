package expression

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// newCall takes each argument as a call, a string or an integer.
func newCall(signatureName, resultType string, arguments ...any) *tipb.Expr {
	call := plan.NewCall(tipb.ScalarFuncSig(tipb.ScalarFuncSig_value[signatureName]), plantest.ParseType(resultType))
	call.FieldType.Flag |= sqltype.FlagParseToJSON
	for _, argument := range arguments {
		switch typed := argument.(type) {
		case string:
			argument = plan.NewConstant(plantest.ParseType("varchar"), value{Bytes: []byte(typed)})
		case int:
			argument = plan.NewConstant(plantest.ParseType("int"), value{Int: int64(typed)})
		}
		call.Children = append(call.Children, argument.(*tipb.Expr))
	}
	return call
}

func evaluateConstantCall(t *testing.T, context *sqltype.Context, call *tipb.Expr) error {
	compiled, err := Compile(context, call, nil)
	require.NoError(t, err)
	_, err = compiled.Evaluate(nil)
	return err
}

func TestHugeResultsAreRefusedBeforeTheirAllocation(t *testing.T) {
	const memoryLimit, inflatedBytes = 2 << 20, 32 << 20
	compressed := bytes.NewBuffer(binary.LittleEndian.AppendUint32(nil, inflatedBytes))
	compressor, _ := zlib.NewWriterLevel(compressed, zlib.BestSpeed)
	_, err := compressor.Write(make([]byte, inflatedBytes))
	require.NoError(t, errors.Join(err, compressor.Close()))
	text, doubled := strings.Repeat("a", 20000), newCall("HexStrArg", "varchar", "a")
	for range 30 {
		doubled = newCall("HexStrArg", "varchar", doubled)
	}
	errMemoryLimit := errors.New("memory limit")
	for _, call := range []*tipb.Expr{
		doubled, newCall("Repeat", "varchar", text, math.MaxInt64), newCall("Space", "varchar", 16<<20), newCall("Lpad", "varchar", "a", 16<<20, "b"),
		newCall("Replace", "varchar", text, "a", text), newCall("RegexpReplaceSig", "varchar", text, "a", text),
		newCall("Uncompress", "varchar", compressed.String()),
		newCall("RegexpLikeSig", "int", "a", newCall("Concat", "varchar", ")", strings.Repeat("\n", 1<<19))), // The error numbers each line.
		newCall("JsonExtractSig", "json", append([]any{newCall("CastStringAsJson", "json", `"`+text+`"`)}, slices.Repeat([]any{"$"}, 5000)...)...),
	} {
		context, reservedBytes := sqltype.NewContext(), 0
		context.ReserveMemory = func(byteCount int) error {
			if reservedBytes += byteCount; reservedBytes > memoryLimit {
				return errMemoryLimit
			}
			return nil
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.ErrorIs(t, evaluateConstantCall(t, context, call), errMemoryLimit, call.Sig.String())
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(7*memoryLimit), call.Sig.String())
	}
}

func TestQuadraticFunctionsCanBeInterrupted(t *testing.T) {
	const length = 50000
	text := strings.Repeat("a", length)
	newArray := func(element string) *tipb.Expr {
		return newCall("CastStringAsJson", "json", "["+strings.Repeat(element+",", length/5)+"1]")
	}
	errInterrupted := errors.New("interrupted")
	for _, call := range []*tipb.Expr{
		newCall("RegexpLikeSig", "int", text, "a{30000}b"), newCall("RegexpReplaceSig", "varchar", text, "a.*b|a", ""),
		newCall("JsonContainsSig", "int", newArray("0"), newArray("1")),
		newCall("FindInSet", "int", "a"+strings.Repeat(" ", length), strings.Repeat(",", length)),
	} {
		context, checkCount := sqltype.NewContext(), 0
		context.CheckInterrupt = func() error {
			if checkCount++; checkCount > 3 {
				return errInterrupted
			}
			return nil
		}
		require.ErrorIs(t, evaluateConstantCall(t, context, call), errInterrupted, call.Sig.String())
	}
}

// An error does not end its batch, so each row can repeat the compilation.
func TestFailedPatternCompilationCanBeInterrupted(t *testing.T) {
	context, errInterrupted := sqltype.NewContext(), errors.New("interrupted")
	context.CheckInterrupt = func() error { return errInterrupted }
	call := newCall("RegexpLikeSig", "int", "a", newCall("Repeat", "varchar", `(?i)\w`, 1000))
	require.ErrorIs(t, evaluateConstantCall(t, context, call), errInterrupted)
}

// FuzzCalls passes arbitrary strings and numbers to each signature. A call must
// not panic, and a result must be well-formed.
func FuzzCalls(f *testing.F) {
	prototypes := ListPrototypes(4)
	signatures := slices.Sorted(maps.Keys(prototypes))
	for index := range signatures {
		f.Add(uint16(index), "[1]", "$[0]", int64(-1), 1e300)
	}
	typeNames := map[kind]string{
		anyKind: "varchar", stringKind: "varchar", intKind: "int", realKind: "real", decimalKind: "decimal",
		timeKind: "datetime(6)", durationKind: "duration(6)", jsonKind: "json", vectorKind: "vector",
	}
	f.Fuzz(func(t *testing.T, index uint16, firstText, otherText string, integer int64, number float64) {
		signature := signatures[int(index)%len(signatures)]
		for _, prototype := range prototypes[signature] {
			call := newCall(signature.String(), typeNames[prototype.Result])
			for position, parameter := range prototype.Parameters {
				operand := value{Int: integer >> (16 * position), Real: number, Bytes: []byte([]string{firstText, otherText}[min(position, 1)])}
				operand.Decimal, _, _ = decimal.Parse(operand.Bytes)
				if parameter == timeKind {
					operand.Int = int64(operand.GetTime().WithTypeCode(sqltype.TypeDatetime))
				}
				call.Children = append(call.Children, plan.NewConstant(plantest.ParseType(typeNames[parameter]), operand))
			}
			context := sqltype.NewContext()
			context.ReserveMemory = func(byteCount int) error {
				if byteCount > 2<<20 {
					return errors.New("memory limit")
				}
				return nil
			}
			if compiled, err := Compile(context, call, nil); err == nil {
				if result, err := compiled.Evaluate(nil); err == nil {
					require.NoError(t, result.ValidateEncoding(compiled.Type.Kind))
				}
			}
		}
	})
}
