package dataset

import (
	"math"
	"math/bits"
	"math/rand/v2"
)

// The Zipf exponents of the keys that the workloads read and write.
const (
	ReadSkew  = 0.99
	WriteSkew = 0.6
)

// Zipf draws row ids from 1 to a count so that the id of rank k has a
// probability proportional to k^-exponent. The standard library's generator
// does not support exponents below 1.
//
// Ranks are scattered over the ids by a permutation that depends only on the
// count, so all front ends, readers and writers agree on the popular rows.
type Zipf struct {
	count, stride uint64
	exponent      float64
	lower, upper  float64
	squeeze       float64
}

// NewZipf returns a generator for a positive count and an exponent other than 1.
func NewZipf(count int64, exponent float64) *Zipf {
	z := &Zipf{count: uint64(count), exponent: exponent, stride: FindCoprimeStride(uint64(count), 1/math.Phi)}
	z.lower, z.upper = z.integrate(1.5)-1, z.integrate(float64(count)+0.5)
	z.squeeze = 2 - z.invertIntegral(z.integrate(2.5)-math.Pow(2, -exponent))
	return z
}

// FindCoprimeStride returns a number near fraction*count that is coprime to
// count, so that multiplying by it permutes the residues modulo count.
func FindCoprimeStride(count uint64, fraction float64) uint64 {
	for stride := uint64(float64(count)*fraction) + 1; ; stride++ {
		a, b := stride, count
		for b != 0 {
			a, b = b, a%b
		}
		if a == 1 {
			return stride
		}
	}
}

// DrawID returns a row id.
func (z *Zipf) DrawID(random *rand.Rand) int64 {
	high, low := bits.Mul64(z.drawRank(random), z.stride)
	return int64(bits.Rem64(high, low, z.count)) + 1
}

// drawRank uses Hörmann and Derflinger's rejection-inversion method, which is
// exact and needs no table.
func (z *Zipf) drawRank(random *rand.Rand) uint64 {
	for {
		area := z.upper + random.Float64()*(z.lower-z.upper)
		x := z.invertIntegral(area)
		rank := min(max(math.Floor(x+0.5), 1), float64(z.count))
		if rank-x <= z.squeeze || area >= z.integrate(rank+0.5)-math.Pow(rank, -z.exponent) {
			return uint64(rank)
		}
	}
}

// integrate returns the integral of t^-exponent from 1 to x.
func (z *Zipf) integrate(x float64) float64 {
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z *Zipf) invertIntegral(area float64) float64 {
	return math.Exp(math.Log1p(area*(1-z.exponent)) / (1 - z.exponent))
}
