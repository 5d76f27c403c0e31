package realmath

import (
	"math"
	"math/big"
)

// The functions in this file decide the results that lie too close to the midpoint
// of two float64 values for the extended arithmetic, about one in a thousand.

const (
	precision = 320
	// reliablePrecision is beyond the reach of their errors. A power can be an exact
	// midpoint, and rounding to this precision first restores that.
	reliablePrecision = 240
)

func newPrecise() *big.Float { return new(big.Float).SetPrec(precision) }

func widen(value float64) *big.Float { return newPrecise().SetFloat64(value) }

func add(left, right *big.Float) *big.Float { return newPrecise().Add(left, right) }

func subtract(left, right *big.Float) *big.Float { return newPrecise().Sub(left, right) }

func multiply(left, right *big.Float) *big.Float { return newPrecise().Mul(left, right) }

func divide(dividend, divisor *big.Float) *big.Float { return newPrecise().Quo(dividend, divisor) }

func roundPrecise(value *big.Float) float64 {
	rounded, _ := value.SetPrec(reliablePrecision).Float64()
	return rounded
}

// sumPowersByResidue returns the sums of x^n / n! over the n with each remainder modulo 4, for |x| <= 1.
func sumPowersByResidue(x *big.Float) (sums [4]*big.Float) {
	sums = [4]*big.Float{widen(1), newPrecise(), newPrecise(), newPrecise()}
	term, product, divisor := widen(1), newPrecise(), new(big.Float)
	for index := int64(1); term.Sign() != 0 && (index == 1 || term.MantExp(nil) > x.MantExp(nil)-precision); index++ {
		term.Quo(product.Mul(term, x), divisor.SetInt64(index))
		sums[index%4].Add(sums[index%4], term)
	}
	return sums
}

func computePreciseExponential(x *big.Float) *big.Float {
	const squaringCount = 24
	sums := sumPowersByResidue(newPrecise().SetMantExp(x, -squaringCount))
	power := add(add(sums[0], sums[1]), add(sums[2], sums[3]))
	for range squaringCount {
		power.Mul(power, power)
	}
	return power
}

// computePreciseLogarithm corrects the extended estimate by ln(1 + excess), with an excess below 2^-70.
func computePreciseLogarithm(x float64) *big.Float {
	rough := computeLogarithm(x)
	estimate := add(widen(rough.high), widen(rough.low))
	excess := subtract(divide(widen(x), computePreciseExponential(estimate)), widen(1))
	square := multiply(excess, excess)
	return add(add(estimate, excess), multiply(square, subtract(divide(excess, widen(3)), widen(0.5))))
}

func computePreciseSineAndCosine(angle float64) (sine, cosine *big.Float) {
	rest, quadrant := reduceAnglePrecisely(math.Abs(angle))
	sums := sumPowersByResidue(rest.SetPrec(precision))
	sine, cosine = subtract(sums[1], sums[3]), subtract(sums[0], sums[2])
	for range quadrant {
		sine, cosine = cosine, sine.Neg(sine)
	}
	if angle < 0 {
		sine.Neg(sine)
	}
	return sine, cosine
}

// computePreciseAngle is computeAngle with one more term of the arctangent's series.
func computePreciseAngle(y, x *big.Float, estimate float64) *big.Float {
	sine, cosine := computePreciseSineAndCosine(estimate)
	tangent := divide(subtract(multiply(y, cosine), multiply(x, sine)), add(multiply(x, cosine), multiply(y, sine)))
	return add(widen(estimate), subtract(tangent, divide(multiply(tangent, multiply(tangent, tangent)), widen(3))))
}

func computePreciseComplement(x float64) *big.Float {
	return newPrecise().Sqrt(subtract(widen(1), multiply(widen(x), widen(x))))
}
