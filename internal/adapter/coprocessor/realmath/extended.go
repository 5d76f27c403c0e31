// Package realmath computes correctly rounded elementary functions: each result is the
// float64 nearest to the true value. It works with about 67 significant bits, and repeats
// with 320 bits where those do not determine the rounding.
//
// TiKV calls the host's C library, which rounds nearly all results correctly, and the
// others according to its version and the CPU. Package math misrounds far more: its
// Log10(1000) is below 3, and a filter on that would select other rows.
package realmath

import "math"

// extended is the unevaluated sum of a rounded value and its rounding error.
// Explicit conversions keep the compiler from fusing operations whose rounding matters.
type extended struct{ high, low float64 }

// maxRelativeError bounds the error of each function's extended result.
const maxRelativeError = 0x1p-64

// hasKnownRounding reports whether every value within relativeError of e rounds to e.high.
func (e extended) hasKnownRounding(relativeError float64) bool {
	margin := float64(e.high * relativeError)
	return e.high+(e.low+margin) == e.high+(e.low-margin)
}

func extend(value float64) extended { return extended{high: value} }

func addExactly(left, right float64) extended {
	sum := left + right
	rightPart := sum - left
	return extended{sum, (left - (sum - rightPart)) + (right - rightPart)}
}

func multiplyExactly(left, right float64) extended {
	product := float64(left * right)
	return extended{product, math.FMA(left, right, -product)}
}

func (e extended) negate() extended { return extended{-e.high, -e.low} }

func (e extended) add(other extended) extended {
	sum := addExactly(e.high, other.high)
	return addExactly(sum.high, sum.low+(e.low+other.low))
}

func (e extended) multiply(other extended) extended {
	product := multiplyExactly(e.high, other.high)
	return addExactly(product.high, product.low+(e.high*other.low+e.low*other.high))
}

func (e extended) divide(divisor extended) extended {
	quotient := e.high / divisor.high
	remainder := e.add(divisor.multiply(extend(-quotient)))
	return addExactly(quotient, remainder.high/divisor.high)
}

func (e extended) halve() extended { return extended{e.high / 2, e.low / 2} }

func (e extended) getSquareRoot() extended {
	root := math.Sqrt(e.high)
	return addExactly(root, e.add(multiplyExactly(root, -root)).high/(2*root))
}

// sumTaylorSeries returns the sum of signs[n%4] * x^n / n!, for |x| <= 1.
func sumTaylorSeries(x extended, signs [4]float64) (sum extended) {
	const termCount = 32
	term := extend(1)
	for index := range termCount {
		sum = sum.add(term.multiply(extend(signs[index%4])))
		term = term.multiply(x).divide(extend(float64(index + 1)))
	}
	return sum
}
