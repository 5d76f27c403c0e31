package decimal_test

import (
	"bytes"
	"math/big"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
)

func parseExact(t require.TestingT, text string) decimal.Decimal {
	value, status, err := decimal.Parse([]byte(text))
	require.NoError(t, err)
	require.Equal(t, decimal.Exact, status, text)
	return value
}

func formatStored(value decimal.Decimal) string { return string(value.AppendText(nil)) }

func applyOperation(t *testing.T, operation string, operands []string) (string, decimal.Status) {
	if operation == "parse" {
		value, status, err := decimal.Parse([]byte(operands[0]))
		require.NoError(t, err)
		return formatStored(value), status
	}
	left, right := parseExact(t, operands[0]), parseExact(t, operands[min(1, len(operands)-1)])
	parameter, _ := strconv.Atoi(operands[len(operands)-1])
	var result decimal.Decimal
	var status decimal.Status
	switch operation {
	case "int":
		integer, status := left.ToInt()
		return strconv.FormatInt(integer, 10), status
	case "uint":
		integer, status := left.ToUint()
		return strconv.FormatUint(integer, 10), status
	case "compare":
		return strconv.Itoa(left.Compare(right)), status
	case "round":
		result, status = left.Round(parameter, decimal.HalfAwayFromZero)
	case "truncate":
		result, status = left.Round(parameter, decimal.TowardZero)
	case "add":
		result, status = left.Add(right)
	case "subtract":
		result, status = left.Subtract(right)
	case "multiply":
		result, status = left.Multiply(right)
	case "divide":
		result, status = left.Divide(right, parameter)
	case "remainder":
		result, status = left.Remainder(right)
	}
	return formatStored(result), status
}

func TestCasesFromTiKV(t *testing.T) {
	plantest.RunCases(t, "testdata/tikv.txt", func(t *testing.T, inputs, expected []string) {
		text, status := applyOperation(t, inputs[0], inputs[1:])
		actual := [][]string{decimal.Exact: {text}, decimal.Truncated: {text, "truncated"}, decimal.Overflow: {"overflow"}}[status]
		if inputs[0] == "divide" && status == decimal.Truncated {
			actual = actual[:1] // TiKV's division cases do not state a status.
		}
		require.Equal(t, expected, actual)
	})
}

func TestBinaryAndChunkLayouts(t *testing.T) {
	// The first encoding is the example in MySQL's description of the format.
	require.Equal(t, []byte{14, 4, 0x81, 0x0d, 0xfb, 0x38, 0xd2, 0x04, 0xd2}, parseExact(t, "1234567890.1234").AppendBinary(nil))
	require.Equal(t, []byte{14, 4, 0x7e, 0xf2, 0x04, 0xc7, 0x2d, 0xfb, 0x2d}, parseExact(t, "-1234567890.1234").AppendBinary(nil))
	chunk := append([]byte{3, 3, 3, 0, 123, 0, 0, 0, 0, 2, 46, 27}, make([]byte, 28)...)
	require.Equal(t, chunk, parseExact(t, "123.456").AppendChunk(nil))
}

func drawText(t *rapid.T, integerDigits, scale int) string {
	digits := func(count int) string {
		return rapid.StringOfN(rapid.RuneFrom([]rune("9901234567")), count, count, -1).Draw(t, "digits")
	}
	return rapid.SampledFrom([]string{"", "-"}).Draw(t, "sign") + digits(integerDigits) + "." + digits(scale)
}

func toRational(value decimal.Decimal) *big.Rat {
	rational, _ := new(big.Rat).SetString(formatStored(value))
	return rational
}

// The sizes straddle the boundary between 128-bit and wide coefficients.
func TestArithmeticMatchesRationals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func(maxDigits int) decimal.Decimal {
			return parseExact(t, drawText(t, rapid.IntRange(1, maxDigits).Draw(t, "integerDigits"), rapid.IntRange(0, 9).Draw(t, "scale")))
		}
		left, right := draw(40), draw(14)
		x, y := toRational(left), toRational(right)
		requireExact := func(expected *big.Rat, operation func(decimal.Decimal) (decimal.Decimal, decimal.Status)) {
			actual, status := operation(right)
			require.Equal(t, decimal.Exact, status)
			require.Equal(t, expected.String(), toRational(actual).String())
		}
		requireExact(new(big.Rat).Add(x, y), left.Add)
		requireExact(new(big.Rat).Sub(x, y), left.Subtract)
		requireExact(new(big.Rat).Mul(x, y), left.Multiply)
		require.Equal(t, x.Cmp(y), left.Compare(right))
		nearest, _ := x.Float64()
		require.Zero(t, nearest-left.ToFloat())
		rounded, _ := left.Round(2, decimal.HalfAwayFromZero)
		require.Equal(t, strings.Replace(x.FloatString(2), "-0.00", "0.00", 1), formatStored(rounded))
		if right.IsZero() {
			return
		}
		truncate := func(value *big.Rat, scale int) *big.Rat {
			factor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)
			numerator := new(big.Int).Mul(value.Num(), factor)
			return new(big.Rat).SetFrac(numerator.Quo(numerator, value.Denom()), factor)
		}
		quotient, _ := left.Divide(right, 4)
		require.GreaterOrEqual(t, quotient.Scale(), left.Scale()+4)
		require.Equal(t, truncate(new(big.Rat).Quo(x, y), quotient.Scale()).String(), toRational(quotient).String())
		multiple := truncate(new(big.Rat).Quo(x, y), 0)
		requireExact(new(big.Rat).Sub(x, multiple.Mul(multiple, y)), left.Remainder)
	})
}

func TestBinaryEncodingRoundTripsAndSorts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		integerDigits, scale := rapid.IntRange(1, 35).Draw(t, "integerDigits"), rapid.IntRange(0, 30).Draw(t, "scale")
		left, right := parseExact(t, drawText(t, integerDigits, scale)), parseExact(t, drawText(t, integerDigits, scale))
		encoded := left.AppendBinaryWithPrecision(nil, integerDigits+scale)
		require.Equal(t, left.Compare(right), bytes.Compare(encoded, right.AppendBinaryWithPrecision(nil, integerDigits+scale)))
		decoded, err := decimal.Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, formatStored(left), formatStored(decoded))
	})
}

func FuzzDecodeAndParse(f *testing.F) {
	f.Add([]byte{14, 4, 0x81, 0x0d, 0xfb, 0x38, 0xd2, 0x04, 0xd2}, "-12.5e-70")
	f.Fuzz(func(t *testing.T, encoded []byte, text string) {
		left, _ := decimal.Decode(encoded)
		right, _, _ := decimal.Parse([]byte(text))
		results := []decimal.Decimal{left, right}
		collect := func(result decimal.Decimal, _ decimal.Status) { results = append(results, result) }
		collect(left.Add(right))
		collect(left.Multiply(right))
		collect(right.Round(len(encoded), decimal.HalfAwayFromZero))
		if !right.IsZero() {
			collect(left.Divide(right, len(text)%256))
			collect(left.Remainder(right))
		}
		for _, result := range results {
			decoded, err := decimal.Decode(result.AppendBinary(nil))
			require.NoError(t, err)
			require.Equal(t, formatStored(result), formatStored(decoded))
			require.Len(t, result.AppendChunk(nil), decimal.ChunkSize)
			require.NotEmpty(t, result.String())
		}
	})
}

func TestProductKeepsItsFourthFractionWord(t *testing.T) {
	left, right := parseExact(t, "1.123456789012345678"), parseExact(t, "2.987654321098765432")
	product, _ := left.Multiply(right)
	exact := new(big.Rat).Mul(toRational(left), toRational(right)).FloatString(36)
	require.Zero(t, product.Compare(parseExact(t, exact)))
	require.Equal(t, exact[:2+31], formatStored(product))
	quotient, _ := product.Divide(right, 4)
	require.Zero(t, quotient.Compare(left))
	difference, _ := product.Subtract(parseExact(t, exact))
	require.True(t, difference.IsZero())
}

func TestEncodingOfAProductKeepsTheSignOfItsHiddenDigits(t *testing.T) {
	factor, _, err := decimal.Parse([]byte("0.0000000000000001"))
	require.NoError(t, err)
	product, _ := factor.Multiply(factor.Negate())
	require.Equal(t, append([]byte{31, 31, 0x7f}, bytes.Repeat([]byte{0xff}, 13)...), product.AppendBinary(nil))
}
