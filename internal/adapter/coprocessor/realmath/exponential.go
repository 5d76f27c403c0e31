package realmath

import "math"

// tableSteps is the count of table entries per unit of the argument.
const tableSteps = 64

var ln2 = extended{math.Ln2, math.Ln2 - 0x1.62e42fefa39efp-1}

// fractionalPowersOfTwo has 2^(index/tableSteps).
var fractionalPowersOfTwo = func() (powers [tableSteps]extended) {
	for index := range powers {
		powers[index] = sumTaylorSeries(ln2.multiply(extend(float64(index)/tableSteps)), [4]float64{1, 1, 1, 1})
	}
	return powers
}()

// maxExponentialArgument is beyond both overflow and underflow.
const maxExponentialArgument = 800

// computeExponential returns e^x as significand * 2^exponent.
func computeExponential(x extended) (significand extended, exponent int) {
	step := math.RoundToEven(x.high * (tableSteps / math.Ln2))
	rest := x.add(ln2.multiply(extend(-step / tableSteps)))
	r := rest.high
	tail := r * r * r * (1.0/6 + r*(1.0/24+r*(1.0/120+r*(1.0/720+r*(1.0/5040+r/40320)))))
	series := extend(1).add(rest.add(rest.multiply(rest).halve().add(extend(tail))))
	return series.multiply(fractionalPowersOfTwo[int(step)&(tableSteps-1)]), int(math.Floor(step / tableSteps))
}

func roundExponential(x extended) float64 {
	significand, exponent := computeExponential(x)
	result := math.Ldexp(significand.high, exponent)
	if result < 0x1p-1022 {
		// A subnormal result has fewer bits. Adding the least normal value rounds it only once.
		offset := math.Ldexp(1, -1022-exponent)
		return math.Ldexp(significand.add(extend(offset)).high-offset, exponent)
	}
	return result
}

// Exp returns e^x.
func Exp(x float64) float64 {
	if math.Abs(x) < maxExponentialArgument {
		return roundExponential(extend(x))
	}
	return math.Exp(x)
}

func isPositiveAndFinite(x float64) bool { return x > 0 && x <= math.MaxFloat64 }

func computeLogarithm(x float64) extended {
	significand, exponent := math.Frexp(x)
	if significand < math.Sqrt2/2 {
		significand, exponent = 2*significand, exponent-1
	}
	var logarithm extended
	if f := significand - 1; math.Abs(f) < 0x1p-24 {
		logarithm = addExactly(f, f*f*(f/3-0.5))
	} else {
		// One step of Newton's method corrects the estimate.
		estimate := math.Log(significand)
		inverse, inverseExponent := computeExponential(extend(-estimate))
		logarithm = inverse.multiply(extend(math.Ldexp(significand, inverseExponent))).add(extend(-1)).add(extend(estimate))
	}
	return ln2.multiply(extend(float64(exponent))).add(logarithm)
}

// Log returns the natural logarithm of x.
func Log(x float64) float64 {
	if !isPositiveAndFinite(x) {
		return math.Log(x)
	}
	return computeLogarithm(x).high
}

// Log2 returns the binary logarithm of x.
func Log2(x float64) float64 {
	if !isPositiveAndFinite(x) {
		return math.Log(x)
	}
	return computeLogarithm(x).divide(ln2).high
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
	if base < 0 && math.Mod(exponent, 2) != 0 {
		return -roundExponential(logarithm)
	}
	return roundExponential(logarithm)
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
