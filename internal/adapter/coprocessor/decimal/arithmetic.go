package decimal

import "math/big"

const (
	// maxNarrowScale is the largest scale at which every 128-bit coefficient
	// fits the capacity: four fraction words and five integer words.
	maxNarrowScale = 4 * digitsPerWord
	// maxProductScale is the count of fraction digits that a product keeps.
	maxProductScale = MaxScale + 1
)

// fitCapacity drops the fraction words that exceed the capacity.
func fitCapacity(magnitude *big.Int, scale int, isNegative bool) (Decimal, Status) {
	freeWords := wordCapacity - countWords(countBigDigits(magnitude)-scale)
	switch {
	case freeWords < 0:
		return GetMaximum(MaxPrecision, 0, isNegative), Overflow
	case countWords(scale) > freeWords:
		keptScale := freeWords * digitsPerWord
		return fromBig(shiftDigits(magnitude, keptScale-scale), keptScale, isNegative), Truncated
	}
	return fromBig(magnitude, scale, isNegative), Exact
}

// Add returns d + other.
func (d Decimal) Add(other Decimal) (Decimal, Status) {
	sum, status := addCoefficients(d, other)
	if sum.IsZero() && !d.IsZero() {
		// Operands that cancel give a zero without stored fraction digits.
		sum.scale = 0
	}
	sum.displayScale = max(d.displayScale, other.displayScale)
	return sum, status
}

// Subtract returns d - other.
func (d Decimal) Subtract(other Decimal) (Decimal, Status) {
	difference, status := d.Add(other.Negate())
	if difference.IsZero() {
		difference.scale = 0
	}
	return difference, status
}

func addCoefficients(left, right Decimal) (Decimal, Status) {
	scale := int(max(left.scale, right.scale))
	if leftNarrow, rightNarrow, ok := alignNarrow(left, right, scale); ok && scale <= maxNarrowScale {
		if left.isNegative != right.isNegative {
			if leftNarrow.compare(rightNarrow) >= 0 {
				return fromNarrow(leftNarrow.subtract(rightNarrow), scale, left.isNegative), Exact
			}
			return fromNarrow(rightNarrow.subtract(leftNarrow), scale, right.isNegative), Exact
		}
		if sum, fits := leftNarrow.add(rightNarrow); fits {
			return fromNarrow(sum, scale, left.isNegative), Exact
		}
	}
	// The operands lose their excess fraction words before the addition.
	integerWords := countWords(max(left.CountIntegerDigits(), right.CountIntegerDigits()))
	keptScale := min(scale, (wordCapacity-integerWords)*digitsPerWord)
	sum := left.getMagnitude(keptScale)
	if left.isNegative == right.isNegative {
		sum.Add(sum, right.getMagnitude(keptScale))
	} else {
		sum.Sub(sum, right.getMagnitude(keptScale))
	}
	isNegative := left.isNegative != (sum.Sign() < 0)
	result, status := fitCapacity(sum.Abs(sum), keptScale, isNegative)
	if keptScale < scale {
		status = max(status, Truncated)
	}
	return result, status
}

// Multiply returns d * other.
func (d Decimal) Multiply(other Decimal) (Decimal, Status) {
	isNegative := d.isNegative != other.isNegative
	product, status := multiplyCoefficients(d, other, isNegative)
	if isNegative && product.IsZero() {
		return Decimal{}, status
	}
	product.displayScale = uint8(min(int(d.displayScale)+int(other.displayScale), MaxScale))
	return product, status
}

func multiplyCoefficients(left, right Decimal, isNegative bool) (Decimal, Status) {
	scale := int(left.scale) + int(right.scale)
	if left.wide == nil && right.wide == nil && right.narrow.high == 0 && scale <= maxProductScale {
		if product, fits := left.narrow.multiply(right.narrow.low); fits {
			return fromNarrow(product, scale, isNegative), Exact
		}
	}
	freeWords := wordCapacity - countWords(left.CountIntegerDigits()+right.CountIntegerDigits())
	if freeWords < 0 {
		return GetMaximum(MaxPrecision, 0, isNegative), Overflow
	}
	// The operands share the loss of excess fraction words; the longer fraction
	// takes the odd word.
	if countWords(int(left.scale)) > countWords(int(right.scale)) {
		left, right = right, left
	}
	shortWords, longWords := countWords(int(left.scale)), countWords(int(right.scale))
	status := Exact
	if excess := shortWords + longWords - freeWords; excess > 0 {
		shortWords = max(shortWords-excess/2, 0)
		longWords = freeWords - shortWords
		status = Truncated
	}
	product := left.getMagnitude(shortWords * digitsPerWord)
	product.Mul(product, right.getMagnitude(longWords*digitsPerWord))
	productScale := (shortWords + longWords) * digitsPerWord
	keptScale := min(scale, maxProductScale, productScale)
	return fromBig(shiftDigits(product, keptScale-productScale), keptScale, isNegative), status
}

// Divide returns d / divisor with at least scaleIncrement more fraction digits
// than d, rounded toward zero. The divisor must not be zero.
func (d Decimal) Divide(divisor Decimal, scaleIncrement int) (Decimal, Status) {
	displayScale := min(int(d.displayScale)+scaleIncrement, MaxScale)
	if d.IsZero() {
		return fromNarrow(uint128{}, displayScale, false), Exact
	}
	words := max(
		countWords(int(d.scale))+countWords(int(divisor.scale)),
		countWords(int(d.scale)+int(divisor.scale)+scaleIncrement))
	scale := min(words, wordCapacity+1) * digitsPerWord
	quotient, status := divideCoefficients(d, divisor, scale)
	quotient.displayScale = uint8(displayScale)
	return quotient, status
}

func divideCoefficients(dividend, divisor Decimal, scale int) (Decimal, Status) {
	isNegative := dividend.isNegative != divisor.isNegative
	dividendScale := scale + int(divisor.scale)
	if dividend.wide == nil && divisor.wide == nil && divisor.narrow.high == 0 && scale <= maxNarrowScale {
		if scaled, fits := dividend.narrow.multiplyByPowerOfTen(dividendScale - int(dividend.scale)); fits {
			quotient, _ := scaled.divide(divisor.narrow.low)
			return fromNarrow(quotient, scale, isNegative), Exact
		}
	}
	quotient := dividend.getMagnitude(dividendScale)
	quotient.Quo(quotient, divisor.getMagnitude(int(divisor.scale)))
	return fitCapacity(quotient, scale, isNegative)
}

// Remainder returns d MOD divisor, which has the sign of d. The divisor must not be zero.
func (d Decimal) Remainder(divisor Decimal) (Decimal, Status) {
	scale := int(max(d.scale, divisor.scale))
	var remainder Decimal
	status := Exact
	if left, right, ok := alignNarrow(d, divisor, scale); ok && right.high == 0 && scale <= maxNarrowScale {
		_, low := left.divide(right.low)
		remainder = fromNarrow(uint128{low: low}, scale, d.isNegative)
	} else {
		magnitude := d.getMagnitude(scale)
		remainder, status = fitCapacity(magnitude.Rem(magnitude, divisor.getMagnitude(scale)), scale, d.isNegative)
	}
	remainder.displayScale = max(d.displayScale, divisor.displayScale)
	return remainder, status
}

// RoundingMode selects the direction of Round.
type RoundingMode uint8

const (
	// HalfAwayFromZero is the rounding of ROUND and of casts.
	HalfAwayFromZero RoundingMode = iota
	// TowardZero drops the excess digits.
	TowardZero
)

// Round returns d with min(scale, MaxScale) fraction digits. The scale must not be negative.
func (d Decimal) Round(scale int, mode RoundingMode) (Decimal, Status) {
	scale = min(scale, MaxScale)
	dropped := int(d.scale) - scale
	if d.wide == nil && dropped <= 0 {
		if magnitude, fits := d.narrow.multiplyByPowerOfTen(-dropped); fits {
			return fromNarrow(magnitude, scale, d.isNegative), Exact
		}
	} else if d.wide == nil && dropped <= maxUint64Exponent {
		magnitude, remainder := d.narrow.divide(powersOfTen[dropped])
		if mode == HalfAwayFromZero && remainder >= powersOfTen[dropped]/2 {
			magnitude, _ = magnitude.add(uint128{low: 1})
		}
		return fromNarrow(magnitude, scale, d.isNegative), Exact
	}
	magnitude := d.getMagnitude(scale + 1)
	if mode == HalfAwayFromZero {
		magnitude.Add(magnitude, big.NewInt(5))
	}
	return fitCapacity(shiftDigits(magnitude, -1), scale, d.isNegative)
}
