package realmath

import (
	"math"
	"math/big"
	"sync"
)

// circleTable has the sine and cosine of index/tableSteps, up to π/4.
var circleTable = func() (table [52]struct{ sine, cosine extended }) {
	for index := range table {
		angle := extend(float64(index) / tableSteps)
		table[index].sine, table[index].cosine = sumTaylorSeries(angle, [4]float64{0, 1, 0, -1}), sumTaylorSeries(angle, [4]float64{1, 0, -1, 0})
	}
	return table
}()

// reductionPrecision leaves 384 fraction bits in the quotient of any float64 and π/2.
const reductionPrecision = 1408

// getHalfPi sums Euler's series, of which each term adds one bit.
var getHalfPi = sync.OnceValue(func() *big.Float {
	sum, term := new(big.Float).SetPrec(reductionPrecision), big.NewFloat(1).SetPrec(reductionPrecision)
	for index := 1.0; index <= reductionPrecision; index++ {
		sum.Add(sum, term)
		term.Quo(term.Mul(term, big.NewFloat(index)), big.NewFloat(2*index+1))
	}
	return sum
})

// reduceAngle writes a non-negative angle as quadrant * π/2 + rest, with |rest| <= π/4.
func reduceAngle(angle float64) (rest extended, quadrant uint64) {
	const halfPiHigh, halfPiMiddle = 0x1.921fb54442d18p0, 0x1.1a62633145c07p-54
	const halfPiLow = math.Pi/2 - halfPiHigh - halfPiMiddle
	if angle < 0x1p40 {
		count := math.RoundToEven(angle * (2 / math.Pi))
		rest = extend(math.FMA(count, -halfPiHigh, angle)).add(multiplyExactly(count, -halfPiMiddle))
		// A rest near zero has lost too many bits to cancellation.
		if rest = rest.add(extend(count * -halfPiLow)); math.Abs(rest.high) >= count*0x1p-80 {
			return rest, uint64(count)
		}
	}
	exact, quadrant := reduceAnglePrecisely(angle)
	rest.high, _ = exact.Float64()
	rest.low, _ = exact.Sub(exact, big.NewFloat(rest.high)).Float64()
	return rest, quadrant
}

func reduceAnglePrecisely(angle float64) (rest *big.Float, quadrant uint64) {
	rest = big.NewFloat(angle).SetPrec(reductionPrecision)
	quotient := new(big.Float).Quo(rest, getHalfPi())
	count, _ := quotient.Add(quotient, big.NewFloat(0.5)).Int(nil)
	return rest.Sub(rest, quotient.Mul(quotient.SetInt(count), getHalfPi())), uint64(count.Bit(1)<<1 | count.Bit(0))
}

func computeSineAndCosine(angle float64) (sine, cosine extended) {
	rest, quadrant := reduceAngle(math.Abs(angle))
	step := math.RoundToEven(rest.high * tableSteps)
	entry := circleTable[int(math.Abs(step))]
	if step < 0 {
		entry.sine = entry.sine.negate()
	}
	rest = rest.add(extend(-step / tableSteps))
	square := rest.multiply(rest)
	s := square.high
	restSine := rest.add(extend(rest.high * s * (-1.0/6 + s*(1.0/120-s/5040))))
	restCosine := extend(1).add(square.halve().negate().add(extend(s * s * (1.0/24 + s*(-1.0/720+s/40320)))))
	sine = entry.sine.multiply(restCosine).add(entry.cosine.multiply(restSine))
	cosine = entry.cosine.multiply(restCosine).add(entry.sine.multiply(restSine).negate())
	for range quadrant % 4 {
		sine, cosine = cosine, sine.negate()
	}
	if angle < 0 {
		sine = sine.negate()
	}
	return sine, cosine
}

// Sin returns the sine of angle.
func Sin(angle float64) float64 {
	if !isPositiveAndFinite(math.Abs(angle)) {
		return math.Sin(angle)
	}
	if sine, _ := computeSineAndCosine(angle); sine.hasKnownRounding(maxRelativeError) {
		return sine.high
	}
	sine, _ := computePreciseSineAndCosine(angle)
	return roundPrecise(sine)
}

// Cos returns the cosine of angle.
func Cos(angle float64) float64 {
	if !isPositiveAndFinite(math.Abs(angle)) {
		return math.Cos(angle)
	}
	if _, cosine := computeSineAndCosine(angle); cosine.hasKnownRounding(maxRelativeError) {
		return cosine.high
	}
	_, cosine := computePreciseSineAndCosine(angle)
	return roundPrecise(cosine)
}

// Tan returns the tangent of angle.
func Tan(angle float64) float64 {
	if !isPositiveAndFinite(math.Abs(angle)) {
		return math.Tan(angle)
	}
	sine, cosine := computeSineAndCosine(angle)
	if tangent := sine.divide(cosine); tangent.hasKnownRounding(maxRelativeError) {
		return tangent.high
	}
	return roundPrecise(divide(computePreciseSineAndCosine(angle)))
}

// computeAngle corrects the estimate of package math by the angle that remains
// after the point (x, y) is rotated back by it.
func computeAngle(y, x extended) extended {
	estimate := math.Atan2(y.high, x.high)
	sine, cosine := computeSineAndCosine(estimate)
	return addExactly(estimate, y.multiply(cosine).add(x.multiply(sine).negate()).high/(x.high*cosine.high+y.high*sine.high))
}

// negligibleRatio is an angle that equals its sine and its tangent in every bit.
const negligibleRatio = 0x1p-200

// Atan2 returns the angle of the point (x, y).
func Atan2(y, x float64) float64 {
	if ratio := math.Abs(y / x); !(negligibleRatio < ratio && ratio < 1/negligibleRatio) {
		return math.Copysign(math.Atan2(y, x), y)
	}
	_, exponent := math.Frexp(x)
	angle := computeAngle(extend(math.Ldexp(y, -exponent)), extend(math.Ldexp(x, -exponent)))
	if angle.hasKnownRounding(maxRelativeError) {
		return angle.high
	}
	return roundPrecise(computePreciseAngle(widen(y), widen(x), angle.high))
}

// Atan returns the arctangent of x.
func Atan(x float64) float64 { return Atan2(x, 1) }

// computeComplement returns the square root of 1 - x².
func computeComplement(x float64) extended {
	return addExactly(1, x).multiply(addExactly(1, -x)).getSquareRoot()
}

// Asin returns the arcsine of x.
func Asin(x float64) float64 {
	if magnitude := math.Abs(x); !(negligibleRatio < magnitude && magnitude < 1) {
		return math.Asin(x)
	}
	angle := computeAngle(extend(x), computeComplement(x))
	if angle.hasKnownRounding(maxRelativeError) {
		return angle.high
	}
	return roundPrecise(computePreciseAngle(widen(x), computePreciseComplement(x), angle.high))
}

// Acos returns the arccosine of x.
func Acos(x float64) float64 {
	if !(math.Abs(x) < 1) {
		return math.Acos(x)
	}
	angle := computeAngle(computeComplement(x), extend(x))
	if angle.hasKnownRounding(maxRelativeError) {
		return angle.high
	}
	return roundPrecise(computePreciseAngle(computePreciseComplement(x), widen(x), angle.high))
}
