package realmath

import "math"

// tableSteps is the count of table entries per unit of the argument.
const tableSteps = 64

var ln2 = extended{math.Ln2, math.Ln2 - 0x1.62e42fefa39efp-1}

var exponentialSigns = [4]float64{1, 1, 1, 1}

// fractionalPowersOfTwo has 2^(index/tableSteps).
var fractionalPowersOfTwo = func() (powers [tableSteps]extended) {
	for index := range powers {
		powers[index] = sumTaylorSeries(ln2.multiply(extend(float64(index)/tableSteps)), exponentialSigns)
	}
	return powers
}()

// maxExponentialArgument is beyond both overflow and underflow.
const maxExponentialArgument = 800

// computeExponential returns e^x as significand * 2^exponent.
func computeExponential(x extended) (significand extended, exponent int) {
	step := math.RoundToEven(x.high * (tableSteps / math.Ln2))
	rest := addExactly(math.FMA(step, -ln2.high/tableSteps, x.high), x.low-step*ln2.low/tableSteps)
	r, square := rest.high, rest.high*rest.high
	tail := rest.low*(1+r) + square*((0.5+r*(1.0/6))+square*((1.0/24+r*(1.0/120))+square*(1.0/720+r*(1.0/5040))))
	index := int(step) & (tableSteps - 1)
	power := fractionalPowersOfTwo[index]
	linear := multiplyExactly(power.high, r)
	sum := addExactly(power.high, linear.high)
	return addExactly(sum.high, sum.low+linear.low+power.low*(1+r)+power.high*tail), (int(step) - index) / tableSteps
}

func roundExponential(x extended, relativeError float64) (result float64, isKnown bool) {
	significand, exponent := computeExponential(x)
	if -1000 < exponent && exponent < 1000 {
		return significand.high * math.Float64frombits(uint64(1023+exponent)<<52), significand.hasKnownRounding(relativeError)
	}
	if result = math.Ldexp(significand.high, exponent); result <= 0x1p-1022 {
		// A subnormal result has fewer bits. Adding the least normal value rounds it only once.
		offset := math.Ldexp(1, -1022-exponent)
		sum := significand.add(extend(offset))
		return math.Ldexp(sum.high-offset, exponent), result < 0x1p-1022 && sum.hasKnownRounding(relativeError)
	}
	return result, significand.hasKnownRounding(relativeError)
}

// Exp returns e^x.
func Exp(x float64) float64 {
	if !(math.Abs(x) < maxExponentialArgument) {
		return math.Exp(x)
	}
	if result, isKnown := roundExponential(extend(x), maxRelativeError); isKnown {
		return result
	}
	return roundPrecise(computePreciseExponential(widen(x)))
}

func isPositiveAndFinite(x float64) bool { return x > 0 && x <= math.MaxFloat64 }

// logarithmSteps is the count of entries of logarithmTable per unit.
const logarithmSteps = 256

// logarithmTable has the rounded inverse of index/logarithmSteps, from √½ to √2, and the negated logarithm of that inverse.
var logarithmTable = func() (table [logarithmSteps * 3 / 2]struct {
	inverse   float64
	logarithm extended
}) {
	for index := logarithmSteps / 2; index < len(table); index++ {
		inverse := logarithmSteps / float64(index)
		// One step of Newton's method corrects the estimate.
		estimate := extend(-math.Log(inverse))
		excess := sumTaylorSeries(estimate, exponentialSigns).multiply(extend(inverse)).add(extend(-1))
		table[index].inverse, table[index].logarithm = inverse, estimate.add(excess.negate())
	}
	return table
}()

// maxLogarithmError bounds the absolute error of computeLogarithm.
const maxLogarithmError = 0x1p-75

func computeLogarithm(x float64) extended {
	significand, exponent := math.Frexp(x)
	if significand < math.Sqrt2/2 {
		significand, exponent = 2*significand, exponent-1
	}
	entry := &logarithmTable[int(significand*logarithmSteps+0.5)]
	ratio := multiplyExactly(significand, entry.inverse)
	z := ratio.high - 1
	square := multiplyExactly(z, z)
	s := square.high
	series := addExactly(z, -s/2)
	series.low += ratio.low*(1-z+s) - square.low/2 + z*s*((1.0/3-z/4)+s*((1.0/5-z*(1.0/6))+s*(1.0/7-z/8)))
	return ln2.multiply(extend(float64(exponent))).add(entry.logarithm).add(series)
}

// Log returns the natural logarithm of x.
func Log(x float64) float64 {
	if !isPositiveAndFinite(x) {
		return math.Log(x)
	}
	if result := computeLogarithm(x); result.hasKnownRounding(maxRelativeError) {
		return result.high
	}
	return roundPrecise(computePreciseLogarithm(x))
}

// Log2 returns the binary logarithm of x.
func Log2(x float64) float64 {
	if !isPositiveAndFinite(x) {
		return math.Log(x)
	}
	if result := computeLogarithm(x).divide(ln2); result.hasKnownRounding(maxRelativeError) {
		return result.high
	}
	return roundPrecise(divide(computePreciseLogarithm(x), computePreciseLogarithm(2)))
}

// Log10 returns the decimal logarithm of x. The GNU C library rounds the parts
// for the exponent and the significand separately, so this does too.
func Log10(x float64) float64 {
	const log10Of2High, log10Of2Low = 0x1.34413509f6p-2, math.Ln2/math.Ln10 - 0x1.34413509f6p-2
	if !isPositiveAndFinite(x) {
		return math.Log(x)
	}
	significand, exponent := math.Frexp(x)
	if exponent > 0 {
		significand, exponent = 2*significand, exponent-1
	}
	scale := float64(exponent)
	return float64(scale*log10Of2Low) + float64(math.Log10E*Log(significand)) + float64(scale*log10Of2High)
}

// Pow returns base^exponent.
func Pow(base, exponent float64) float64 {
	magnitude := math.Abs(base)
	switch {
	case exponent == 2:
		return base * base
	case !isPositiveAndFinite(magnitude) || (base < 0 && exponent != math.Trunc(exponent)):
		return math.Pow(base, exponent)
	}
	logarithm := computeLogarithm(magnitude).multiply(extend(exponent))
	if !(math.Abs(logarithm.high) < maxExponentialArgument) {
		return math.Pow(base, exponent)
	}
	inheritedError := min(math.Abs(exponent)*maxLogarithmError, math.Abs(logarithm.high)*maxRelativeError)
	result, isKnown := roundExponential(logarithm, maxRelativeError+inheritedError)
	if !isKnown {
		result = roundPrecise(computePreciseExponential(multiply(computePreciseLogarithm(magnitude), widen(exponent))))
	}
	if base < 0 && math.Mod(exponent, 2) != 0 {
		return -result
	}
	return result
}

// RaiseTenBySquaring returns 10^exponent with the rounding errors of repeated
// squaring, which is how TiKV scales the argument of ROUND and TRUNCATE.
func RaiseTenBySquaring(exponent int32) float64 {
	power, square := 1.0, 10.0
	for remaining := exponent; remaining != 0; remaining /= 2 {
		if remaining&1 != 0 {
			power *= square
		}
		square *= square
	}
	if exponent < 0 {
		return 1 / power
	}
	return power
}
