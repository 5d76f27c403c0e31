package decimal

import "math/big"

const (
	// maxNarrowScale is the largest scale at which every 128-bit coefficient
	// fits the capacity: four fraction words and five integer words.
	maxNarrowScale        = 4 * digitsPerWord
	maxNarrowIntegerWords = 5
	// A product shows maxVisibleProductScale fraction digits, and keeps the rest of their last word.
	maxVisibleProductScale = MaxScale + 1
	maxProductScale        = 4 * digitsPerWord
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
	if sum.IsZero() && d.isNegative != other.isNegative && status == Exact {
		// Operands that cancel give a zero without stored fraction digits.
		sum.scale, sum.allocatedDigits = 0, 0
	}
	sum.displayScale = max(d.displayScale, other.displayScale)
	return sum.withVisibleScale(max(d.Scale(), other.Scale())), status
}

// Subtract returns d - other.
func (d Decimal) Subtract(other Decimal) (Decimal, Status) {
	// The sign of a zero operand is inverted too: it selects the rules of a subtraction.
	other.isNegative = !other.isNegative
	return d.Add(other)
}

func addCoefficients(left, right Decimal) (Decimal, Status) {
	scale := int(max(left.scale, right.scale))
	isSubtraction := left.isNegative != right.isNegative
	// A difference has the significant words of the larger operand, and a sum its stored words.
	integerWords := countWords(int(max(left.allocatedDigits, right.allocatedDigits)))
	if isSubtraction {
		integerWords = countWords(max(left.CountIntegerDigits(), right.CountIntegerDigits()))
	} else if min(left.scale, right.scale) == 0 {
		integerWords = max(integerWords, 1)
	}
	if leftNarrow, rightNarrow, ok := alignNarrow(left, right, scale); ok && scale <= maxNarrowScale && integerWords <= maxNarrowIntegerWords {
		sum, fits := leftNarrow.add(rightNarrow)
		isNegative := left.isNegative
		if isSubtraction && leftNarrow.compare(rightNarrow) >= 0 {
			sum = leftNarrow.subtract(rightNarrow)
		} else if isSubtraction {
			sum, isNegative = rightNarrow.subtract(leftNarrow), right.isNegative
		}
		for !isSubtraction && sum.fillsLeadingWord(integerWords*digitsPerWord+scale) {
			integerWords++
		}
		if fits {
			return fromNarrow(sum, scale, isNegative).withAllocatedDigits(integerWords * digitsPerWord), Exact
		}
	}
	if !isSubtraction {
		integerWords = countSumWords(left, right)
	} else if compareMagnitudes(left, right) == 0 {
		return Decimal{}, Exact
	}
	if integerWords > wordCapacity {
		return GetMaximum(MaxPrecision, 0, left.isNegative), Overflow
	}
	// The operands lose their excess fraction words before the addition.
	keptScale := min(scale, (wordCapacity-integerWords)*digitsPerWord)
	sum := left.getMagnitude(keptScale)
	if isSubtraction {
		sum.Sub(sum, right.getMagnitude(keptScale))
	} else {
		sum.Add(sum, right.getMagnitude(keptScale))
	}
	isNegative := left.isNegative != (sum.Sign() < 0)
	result := fromBig(sum.Abs(sum), keptScale, isNegative).withAllocatedDigits(integerWords * digitsPerWord)
	if keptScale < scale {
		return result, Truncated
	}
	return result, Exact
}

// countSumWords returns the integer words of a sum of magnitudes. It includes a
// word for the carry whenever the leading words alone do not exclude one.
func countSumWords(left, right Decimal) int {
	wordCount := countWords(max(left.countStoredIntegerDigits(), right.countStoredIntegerDigits()))
	leadingScale := (1 - wordCount) * digitsPerWord
	if left.getMagnitude(leadingScale).Uint64()+right.getMagnitude(leadingScale).Uint64()+1 >= powersOfTen[digitsPerWord] {
		wordCount++
	}
	return wordCount
}

// Multiply returns d * other.
func (d Decimal) Multiply(other Decimal) (Decimal, Status) {
	isNegative := d.isNegative != other.isNegative
	product, status := multiplyCoefficients(d, other, isNegative)
	if isNegative && product.IsZero() {
		return Decimal{}, status
	}
	product.displayScale = uint8(min(int(d.displayScale)+int(other.displayScale), MaxScale))
	// A product keeps one integer word unless neither operand has any.
	if d.allocatedDigits > 0 || other.allocatedDigits > 0 || d.countStoredIntegerDigits()+other.countStoredIntegerDigits() > 0 {
		product.allocatedDigits = digitsPerWord
	}
	return product.withVisibleScale(min(d.Scale()+other.Scale(), maxVisibleProductScale)), status
}

func multiplyCoefficients(left, right Decimal, isNegative bool) (Decimal, Status) {
	scale := int(left.scale) + int(right.scale)
	if left.wide == nil && right.wide == nil && right.narrow.high == 0 && scale <= maxProductScale-digitsPerWord &&
		max(left.allocatedDigits, right.allocatedDigits) <= 2*digitsPerWord && left.narrow.high == 0 {
		if product, fits := left.narrow.multiply(right.narrow.low); fits {
			return fromNarrow(product, scale, isNegative), Exact
		}
	}
	freeWords := wordCapacity - countWords(left.countStoredIntegerDigits()+right.countStoredIntegerDigits())
	if freeWords < 0 {
		return GetMaximum(MaxPrecision, 0, isNegative), Overflow
	}
	// The operands share the loss of excess fraction words; the longer fraction
	// takes the odd word. An operand without enough fraction words loses integer words.
	if countWords(int(left.scale)) > countWords(int(right.scale)) {
		left, right = right, left
	}
	shortWords, longWords := countWords(int(left.scale)), countWords(int(right.scale))
	status := Exact
	if excess := shortWords + longWords - freeWords; excess > 0 {
		shortWords -= excess / 2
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
		countWords(d.Scale()+divisor.Scale()+scaleIncrement))
	integerWords, status := countQuotientWords(d, divisor), Exact
	if integerWords+words > wordCapacity {
		words, status = wordCapacity-integerWords, Truncated
	}
	quotient := divideCoefficients(d, divisor, words*digitsPerWord)
	if integerWords > wordCapacity {
		integerWords, status = wordCapacity, Overflow
	}
	quotient.allocatedDigits = uint8(integerWords * digitsPerWord)
	quotient.displayScale = uint8(displayScale)
	return quotient, status
}

// countQuotientWords estimates the integer words from the leading words of nonzero operands.
func countQuotientWords(dividend, divisor Decimal) int {
	dividendWord, dividendPosition := dividend.getLeadingWord()
	divisorWord, divisorPosition := divisor.getLeadingWord()
	if dividendWord >= divisorWord {
		dividendPosition++
	}
	return max(dividendPosition-divisorPosition, 0)
}

// divideCoefficients keeps only the leading digits of the quotient if scale is negative.
func divideCoefficients(dividend, divisor Decimal, scale int) Decimal {
	isNegative := dividend.isNegative != divisor.isNegative
	dividendScale := scale + int(divisor.scale)
	if dividend.wide == nil && divisor.wide == nil && divisor.narrow.high == 0 && scale >= int(dividend.scale) {
		if scaled, fits := dividend.narrow.multiplyByPowerOfTen(dividendScale - int(dividend.scale)); fits {
			quotient, _ := scaled.divide(divisor.narrow.low)
			return fromNarrow(quotient, scale, isNegative)
		}
	}
	quotient := dividend.getMagnitude(dividendScale)
	quotient.Quo(quotient, divisor.getMagnitude(int(divisor.scale)))
	return fromBig(quotient, max(scale, 0), isNegative)
}

// Remainder returns d MOD divisor, which has the sign of d. The divisor must not be zero.
func (d Decimal) Remainder(divisor Decimal) (Decimal, Status) {
	if d.IsZero() {
		return fromNarrow(uint128{}, int(max(d.displayScale, divisor.displayScale)), false), Exact
	}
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
	// A long division leaves at least the words after the divisor's first.
	integerWords := max(countWords(remainder.CountIntegerDigits()), min(countWords(d.CountIntegerDigits()), countWords(divisor.CountIntegerDigits())-1))
	remainder.allocatedDigits = uint8(min(integerWords*digitsPerWord, divisor.countStoredIntegerDigits()))
	return remainder.withVisibleScale(max(d.Scale(), divisor.Scale())), status
}

// RoundingMode selects the direction of Round.
type RoundingMode uint8

const (
	// HalfAwayFromZero is the rounding of ROUND and of casts.
	HalfAwayFromZero RoundingMode = iota
	// TowardZero drops the excess digits.
	TowardZero
	// AwayFromZero increases the magnitude if any excess digit is not zero.
	AwayFromZero
)

// Round returns d with min(scale, MaxScale) fraction digits. A negative scale
// rounds to a multiple of 10^-scale.
func (d Decimal) Round(scale int, mode RoundingMode) (Decimal, Status) {
	scale = max(min(scale, MaxScale), -2*MaxPrecision)
	integerWords, status := countWords(d.countStoredIntegerDigits()), Exact
	if integerWords+countWords(scale) > wordCapacity {
		scale, status = (wordCapacity-integerWords)*digitsPerWord, Truncated
	}
	rounded, carryStatus := d.roundCoefficient(scale, mode)
	rounded.allocatedDigits = uint8(max(integerWords*digitsPerWord, rounded.CountIntegerDigits()))
	if rounded.IsZero() && scale < d.Scale() {
		return rounded.withAllocatedDigits(1), Exact
	}
	return rounded, max(status, carryStatus)
}

func (d Decimal) roundCoefficient(scale int, mode RoundingMode) (Decimal, Status) {
	dropped := int(d.scale) - scale
	switch {
	case d.wide != nil || scale < 0 || dropped > maxUint64Exponent:
	case dropped <= 0:
		if magnitude, fits := d.narrow.multiplyByPowerOfTen(-dropped); fits {
			return fromNarrow(magnitude, scale, d.isNegative), Exact
		}
	default:
		magnitude, remainder := d.narrow.divide(powersOfTen[dropped])
		if (mode == HalfAwayFromZero && remainder >= powersOfTen[dropped]/2) || (mode == AwayFromZero && remainder > 0) {
			magnitude, _ = magnitude.add(uint128{low: 1})
		}
		return fromNarrow(magnitude, scale, d.isNegative), Exact
	}
	magnitude := d.getMagnitude(max(scale, int(d.scale)))
	if dropped > 0 {
		unit, remainder := getPowerOfTen(dropped), new(big.Int)
		magnitude.QuoRem(magnitude, unit, remainder)
		if (mode == HalfAwayFromZero && remainder.Lsh(remainder, 1).Cmp(unit) >= 0) || (mode == AwayFromZero && remainder.Sign() > 0) {
			magnitude.Add(magnitude, big.NewInt(1))
		}
	}
	return fitCapacity(shiftDigits(magnitude, max(-scale, 0)), max(scale, 0), d.isNegative)
}
