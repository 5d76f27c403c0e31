package decimal

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"strconv"
)

// ErrSyntax means that the text does not start with a number.
var ErrSyntax = errors.New("text is not a decimal number")

// ErrExponent means that the exponent of a number does not fit 64 bits.
var ErrExponent = errors.New("exponent of a decimal number is out of range")

const asciiWhitespace = " \t\n\f\r"

// Parse reads the number at the start of text. Trailing characters other than
// whitespace give the status Truncated.
func Parse(text []byte) (Decimal, Status, error) {
	text, isNegative := cutSign(bytes.TrimLeft(text, asciiWhitespace))
	integer, rest := cutDigits(text)
	var fraction []byte
	if len(rest) > 0 && rest[0] == '.' {
		fraction, rest = cutDigits(rest[1:])
	}
	if len(integer)+len(fraction) == 0 {
		return Decimal{}, Exact, ErrSyntax
	}
	status := Exact
	if len(integer) > MaxPrecision {
		integer, fraction, status = integer[len(integer)-MaxPrecision:], nil, Overflow
	} else if limit := MaxPrecision - countWords(len(integer))*digitsPerWord; len(fraction) > limit {
		fraction, status = fraction[:limit], Truncated
	}
	var digits accumulator
	for _, part := range [...][]byte{integer, fraction} {
		for _, digit := range part {
			digits.appendDigits(uint64(digit-'0'), 1)
		}
	}
	value := digits.toDecimal(len(fraction), isNegative).withAllocatedDigits(len(integer))
	if len(rest) > 0 && (rest[0] == 'e' || rest[0] == 'E') {
		return applyExponent(value, status, rest[1:])
	}
	if len(bytes.TrimLeft(rest, asciiWhitespace)) > 0 {
		status = Truncated
	}
	return value, status, nil
}

func cutSign(text []byte) (rest []byte, isNegative bool) {
	if len(text) > 0 && (text[0] == '-' || text[0] == '+') {
		return text[1:], text[0] == '-'
	}
	return text, false
}

func cutDigits(text []byte) (digits, rest []byte) {
	count := 0
	for count < len(text) && '0' <= text[count] && text[count] <= '9' {
		count++
	}
	return text[:count], text[count:]
}

func applyExponent(value Decimal, status Status, text []byte) (Decimal, Status, error) {
	text, isNegative := cutSign(bytes.TrimLeft(text, " \t"))
	digits, _ := cutDigits(text)
	exponent, err := strconv.ParseInt("0"+string(digits), 10, 64)
	if err != nil {
		return Decimal{}, Exact, ErrExponent
	}
	if isNegative {
		exponent = -exponent
	}
	switch {
	case exponent > math.MaxInt32/2:
		return GetMaximum(MaxPrecision, 0, value.isNegative), Overflow, nil
	case status == Overflow || exponent == 0:
		return value, status, nil
	case exponent < math.MinInt32/2:
		return Decimal{}, Truncated, nil
	}
	shifted, shiftStatus := shiftPoint(value, int(exponent))
	return shifted.withAllocatedDigits(shifted.CountIntegerDigits()), max(status, shiftStatus), nil
}

// shiftPoint returns value * 10^exponent without trailing fraction zeros.
func shiftPoint(value Decimal, exponent int) (Decimal, Status) {
	switch {
	case value.IsZero():
		return Decimal{}, Exact
	case exponent > 2*MaxPrecision:
		return GetMaximum(MaxPrecision, 0, value.isNegative), Overflow
	case exponent < -2*MaxPrecision:
		return Decimal{}, Truncated
	}
	digits := value.appendCoefficient(nil, 1)
	zeroCount := len(digits) - len(bytes.TrimRight(digits, "0"))
	scale := max(int(value.scale)-zeroCount-exponent, 0)
	magnitude := value.getMagnitude(scale + exponent)
	limit := MaxPrecision - countWords(countBigDigits(magnitude)-scale)*digitsPerWord
	if limit < 0 || scale <= limit {
		return fitCapacity(magnitude, scale, value.isNegative)
	}
	magnitude = shiftDigits(magnitude, limit+1-scale)
	if magnitude.Cmp(getPowerOfTen(1)) < 0 {
		return Decimal{}, Truncated
	}
	rounded, status := fitCapacity(shiftDigits(magnitude.Add(magnitude, big.NewInt(5)), -1), limit, value.isNegative)
	return rounded, max(status, Truncated)
}

// accumulator builds a coefficient from its most significant digits.
type accumulator struct {
	narrow uint128
	wide   *big.Int
}

func (a *accumulator) appendDigits(digits uint64, digitCount int) {
	if a.wide == nil {
		product, productFits := a.narrow.multiply(powersOfTen[digitCount])
		sum, sumFits := product.add(uint128{low: digits})
		if productFits && sumFits {
			a.narrow = sum
			return
		}
		a.wide = a.narrow.toBig()
	}
	a.wide.Mul(a.wide, getPowerOfTen(digitCount)).Add(a.wide, new(big.Int).SetUint64(digits))
}

func (a *accumulator) toDecimal(scale int, isNegative bool) Decimal {
	if a.wide != nil {
		return fromBig(a.wide, scale, isNegative)
	}
	return fromNarrow(a.narrow, scale, isNegative)
}

// digitBuffer holds the digits of any coefficient, padded to whole words.
type digitBuffer [MaxPrecision + digitsPerWord]byte

// appendCoefficient appends the magnitude's digits, left-padded with zeros to minimumCount.
func (d Decimal) appendCoefficient(output []byte, minimumCount int) []byte {
	var buffer digitBuffer
	start := len(buffer)
	if d.wide != nil {
		text := d.wide.String()
		start -= len(text)
		copy(buffer[start:], text)
	}
	for rest := d.narrow; !rest.isZero(); {
		var digit uint64
		if rest.high == 0 {
			rest.low, digit = rest.low/10, rest.low%10
		} else {
			rest, digit = rest.divide(10)
		}
		start--
		buffer[start] = '0' + byte(digit)
	}
	for count := len(buffer) - start; count < minimumCount; count++ {
		output = append(output, '0')
	}
	return append(output, buffer[start:]...)
}

// AppendText appends d with Scale fraction digits.
func (d Decimal) AppendText(output []byte) []byte {
	return d.dropHiddenDigits().appendAllDigits(output)
}

func (d Decimal) appendAllDigits(output []byte) []byte {
	if d.isNegative {
		output = append(output, '-')
	}
	output = d.appendCoefficient(output, int(d.scale)+1)
	if d.scale > 0 {
		point := len(output) - int(d.scale)
		output = append(output, 0)
		copy(output[point+1:], output[point:])
		output[point] = '.'
	}
	return output
}

// AppendCanonicalText appends text that is equal exactly for equal values.
func (d Decimal) AppendCanonicalText(output []byte) []byte {
	output = d.appendAllDigits(output)
	if d.scale > 0 {
		output = bytes.TrimSuffix(bytes.TrimRight(output, "0"), []byte("."))
	}
	return output
}

// String returns d as SQL displays it.
func (d Decimal) String() string {
	rounded, _ := d.Round(int(d.displayScale), HalfAwayFromZero)
	return string(rounded.AppendText(nil))
}

// AppendShortestFloat appends the shortest text without an exponent that converts
// back to value. Of two equally near texts, TiKV takes the one of greater magnitude,
// and package strconv the even one.
func AppendShortestFloat(output []byte, value float64, bitSize int) []byte {
	start := len(output)
	output = strconv.AppendFloat(output, value, 'f', -1, bitSize)
	_, fraction, hasFraction := bytes.Cut(output[start:], []byte("."))
	// In a tie, the exact text has one more digit, which is 5.
	if _, excess := math.Modf(math.Ldexp(value, len(fraction))); hasFraction && math.Abs(excess) == 0.5 &&
		bytes.HasPrefix(strconv.AppendFloat(nil, value, 'f', len(fraction)+1, 64), output[start:]) {
		output[len(output)-1]++
	}
	return output
}
