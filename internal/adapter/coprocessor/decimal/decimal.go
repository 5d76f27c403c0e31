// Package decimal implements MySQL's DECIMAL arithmetic as TiKV evaluates it.
//
// A value is a binary coefficient and a scale. Coefficients below 2^128 need no
// allocation. MySQL stores nine words of nine digits, with the decimal point on
// a word boundary; that capacity decides when a result overflows or is truncated.
package decimal

import (
	"math"
	"math/big"
	"strconv"
)

const (
	digitsPerWord = 9
	wordCapacity  = 9
	// MaxPrecision is the largest digit count of a value.
	MaxPrecision = digitsPerWord * wordCapacity
	// MaxScale is the largest scale that rounding and formatting produce.
	MaxScale = 30
)

// Status reports whether a result is exact.
type Status uint8

const (
	// Exact means that the result fits the capacity.
	Exact Status = iota
	// Truncated means that fraction digits were dropped.
	Truncated
	// Overflow means that the integer part does not fit.
	Overflow
)

// Decimal is an immutable decimal number. The zero value is 0.
type Decimal struct {
	// narrow is the magnitude of the coefficient if wide is nil.
	narrow uint128
	// wide is set only for magnitudes of at least 2^128, and is never modified.
	wide *big.Int
	// scale is the count of stored fraction digits.
	scale uint8
	// displayScale is the count of fraction digits that SQL shows. It differs
	// from scale after a division, which computes whole words.
	displayScale uint8
	// hiddenDigits is the count of fraction digits, included in scale, that a
	// product has after its 31st. They take part in arithmetic and comparisons, but
	// not in the text or the binary encoding.
	hiddenDigits uint8
	// allocatedDigits is a lower bound of the integer digits that MySQL stores,
	// which can include leading zeros. See countStoredIntegerDigits.
	allocatedDigits uint8
	// isNegative is never set for zero.
	isNegative bool
}

// FromInt returns value as a decimal.
func FromInt(value int64) Decimal {
	if value < 0 {
		return Decimal{narrow: uint128{low: -uint64(value)}, allocatedDigits: digitsPerWord, isNegative: true}
	}
	return FromUint(uint64(value))
}

// FromUint returns value as a decimal.
func FromUint(value uint64) Decimal {
	return Decimal{narrow: uint128{low: value}, allocatedDigits: digitsPerWord}
}

// FromFloat returns the shortest decimal that converts back to value.
func FromFloat(value float64) (result Decimal, isExact bool) {
	var buffer [32]byte
	result, status, err := Parse(AppendShortestFloat(buffer[:0], value, 64))
	return result, err == nil && status == Exact
}

// GetMaximum returns the largest value of DECIMAL(precision, scale), or its negation.
// The precision must not be below the scale.
func GetMaximum(precision, scale int, isNegative bool) Decimal {
	integerDigits := min(precision-scale, MaxPrecision)
	scale = min(scale, MaxPrecision-countWords(integerDigits)*digitsPerWord)
	return fromBig(new(big.Int).Sub(getPowerOfTen(integerDigits+scale), big.NewInt(1)), scale, isNegative).withAllocatedDigits(integerDigits)
}

func fromNarrow(magnitude uint128, scale int, isNegative bool) Decimal {
	return Decimal{
		narrow: magnitude, scale: uint8(scale), displayScale: uint8(scale),
		isNegative: isNegative && !magnitude.isZero(),
	}
}

// fromBig takes ownership of magnitude.
func fromBig(magnitude *big.Int, scale int, isNegative bool) Decimal {
	if magnitude.BitLen() <= 128 {
		return fromNarrow(toUint128(magnitude), scale, isNegative)
	}
	return Decimal{wide: magnitude, scale: uint8(scale), displayScale: uint8(scale), isNegative: isNegative}
}

// getMagnitude returns a new integer with |d| * 10^scale, rounded toward zero.
func (d Decimal) getMagnitude(scale int) *big.Int {
	magnitude := d.wide
	if magnitude == nil {
		magnitude = d.narrow.toBig()
	}
	return shiftDigits(magnitude, scale-int(d.scale))
}

// shiftDigits returns a new integer with magnitude * 10^exponent, rounded toward zero.
func shiftDigits(magnitude *big.Int, exponent int) *big.Int {
	if exponent < 0 {
		return new(big.Int).Quo(magnitude, getPowerOfTen(-exponent))
	}
	return new(big.Int).Mul(magnitude, getPowerOfTen(exponent))
}

var bigPowersOfTen = func() (powers [4*MaxPrecision + 1]*big.Int) {
	powers[0] = big.NewInt(1)
	for exponent := 1; exponent < len(powers); exponent++ {
		powers[exponent] = new(big.Int).Mul(powers[exponent-1], big.NewInt(10))
	}
	return powers
}()

func getPowerOfTen(exponent int) *big.Int { return bigPowersOfTen[exponent] }

func countWords(digitCount int) int {
	return (max(digitCount, 0) + digitsPerWord - 1) / digitsPerWord
}

func countBigDigits(magnitude *big.Int) int {
	count := max(magnitude.BitLen()-1, 0) * 3 / 10 // Lower bound: log10(2) > 0.3.
	for magnitude.Cmp(getPowerOfTen(count)) >= 0 {
		count++
	}
	return count
}

// CountIntegerDigits returns the count of significant digits before the point.
func (d Decimal) CountIntegerDigits() int {
	if d.wide != nil {
		return max(countBigDigits(d.wide)-int(d.scale), 0)
	}
	return max(d.narrow.countDigits()-int(d.scale), 0)
}

// Scale returns the count of fraction digits in the text and the binary encoding.
func (d Decimal) Scale() int { return int(d.scale - d.hiddenDigits) }

// countStoredIntegerDigits returns the integer digits that count against the
// capacity. An integer part that outgrows allocatedDigits grows by whole words.
func (d Decimal) countStoredIntegerDigits() int {
	if count := d.CountIntegerDigits(); count > int(d.allocatedDigits) {
		return countWords(count) * digitsPerWord
	}
	if d.allocatedDigits == 0 && d.scale == 0 {
		return 1
	}
	return int(d.allocatedDigits)
}

func (d Decimal) withAllocatedDigits(count int) Decimal {
	d.allocatedDigits = uint8(count)
	return d
}

// withVisibleScale hides the fraction digits after the first visibleScale.
func (d Decimal) withVisibleScale(visibleScale int) Decimal {
	d.hiddenDigits = uint8(max(int(d.scale)-visibleScale, 0))
	return d
}

func (d Decimal) dropHiddenDigits() Decimal {
	if d.hiddenDigits == 0 {
		return d
	}
	return fromBig(d.getMagnitude(d.Scale()), d.Scale(), d.isNegative)
}

// getLeadingWord returns the most significant word of a nonzero value and its
// position: 1 is the word before the point, and 0 the word after it.
func (d Decimal) getLeadingWord() (word uint64, position int) {
	digitCount := d.narrow.countDigits()
	if d.wide != nil {
		digitCount = countBigDigits(d.wide)
	}
	position = countWords(digitCount-int(d.scale)+2*MaxPrecision) - 2*wordCapacity
	scale := (1 - position) * digitsPerWord
	switch dropped := int(d.scale) - scale; {
	case d.wide != nil || d.narrow.high != 0:
		return d.getMagnitude(scale).Uint64(), position
	case dropped < 0:
		return d.narrow.low * powersOfTen[-dropped], position
	default:
		return d.narrow.low / powersOfTen[dropped], position
	}
}

// IsZero reports whether d is 0.
func (d Decimal) IsZero() bool { return d.wide == nil && d.narrow.isZero() }

// IsNegative reports whether d is below 0.
func (d Decimal) IsNegative() bool { return d.isNegative }

// Negate returns -d.
func (d Decimal) Negate() Decimal {
	d.isNegative = !d.isNegative && !d.IsZero()
	return d
}

// Compare returns -1, 0 or 1 as d is less than, equal to or greater than other.
func (d Decimal) Compare(other Decimal) int {
	switch {
	case d.isNegative && other.isNegative:
		return compareMagnitudes(other, d)
	case d.isNegative:
		return -1
	case other.isNegative:
		return 1
	}
	return compareMagnitudes(d, other)
}

func compareMagnitudes(left, right Decimal) int {
	scale := int(max(left.scale, right.scale))
	if leftNarrow, rightNarrow, ok := alignNarrow(left, right, scale); ok {
		return leftNarrow.compare(rightNarrow)
	}
	return left.getMagnitude(scale).Cmp(right.getMagnitude(scale))
}

// alignNarrow returns both magnitudes at scale, if they fit 128 bits.
func alignNarrow(left, right Decimal, scale int) (leftNarrow, rightNarrow uint128, ok bool) {
	if left.wide != nil || right.wide != nil {
		return uint128{}, uint128{}, false
	}
	if left.scale == right.scale {
		return left.narrow, right.narrow, true
	}
	leftNarrow, leftFits := left.narrow.multiplyByPowerOfTen(scale - int(left.scale))
	rightNarrow, rightFits := right.narrow.multiplyByPowerOfTen(scale - int(right.scale))
	return leftNarrow, rightNarrow, leftFits && rightFits
}

// getIntegerMagnitude returns the integer part of |d|.
func (d Decimal) getIntegerMagnitude() (uint64, Status) {
	integer := d
	if d.scale > 0 {
		integer, _ = d.Round(0, TowardZero)
	}
	switch {
	case integer.wide != nil || integer.narrow.high != 0:
		return math.MaxUint64, Overflow
	case compareMagnitudes(integer, d) != 0:
		return integer.narrow.low, Truncated
	}
	return integer.narrow.low, Exact
}

// ToInt returns the integer part, saturated on overflow.
func (d Decimal) ToInt() (int64, Status) {
	magnitude, status := d.getIntegerMagnitude()
	switch {
	case d.isNegative && magnitude > 1<<63:
		return math.MinInt64, Overflow
	case d.isNegative:
		return int64(-magnitude), status
	case magnitude > math.MaxInt64:
		return math.MaxInt64, Overflow
	}
	return int64(magnitude), status
}

// ToUint returns the integer part, saturated on overflow. Every negative value overflows.
func (d Decimal) ToUint() (uint64, Status) {
	if d.isNegative {
		return 0, Overflow
	}
	return d.getIntegerMagnitude()
}

// ToFloat returns the nearest float64.
func (d Decimal) ToFloat() float64 {
	// Both operands are exact in this range, so the quotient is correctly rounded.
	if d.wide == nil && d.narrow.high == 0 && d.narrow.low < 1<<53 && d.scale <= 22 && d.hiddenDigits == 0 {
		value := float64(d.narrow.low) / math.Pow10(int(d.scale))
		if d.isNegative {
			return -value
		}
		return value
	}
	// The text is always a valid number within the range of float64.
	value, _ := strconv.ParseFloat(string(d.AppendText(nil)), 64)
	return value
}
