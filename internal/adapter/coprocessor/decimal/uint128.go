package decimal

import (
	"cmp"
	"encoding/binary"
	"math/big"
	"math/bits"
)

type uint128 struct{ high, low uint64 }

// maxUint64Exponent is the largest exponent with 10^exponent below 2^64.
const maxUint64Exponent = 19

var powersOfTen = func() (powers [maxUint64Exponent + 1]uint64) {
	powers[0] = 1
	for exponent := 1; exponent < len(powers); exponent++ {
		powers[exponent] = powers[exponent-1] * 10
	}
	return powers
}()

func toUint128(value *big.Int) uint128 {
	var buffer [16]byte
	value.FillBytes(buffer[:])
	return uint128{high: binary.BigEndian.Uint64(buffer[:]), low: binary.BigEndian.Uint64(buffer[8:])}
}

func (u uint128) toBig() *big.Int {
	var buffer [16]byte
	binary.BigEndian.PutUint64(buffer[:], u.high)
	binary.BigEndian.PutUint64(buffer[8:], u.low)
	return new(big.Int).SetBytes(buffer[:])
}

func (u uint128) isZero() bool { return u.high|u.low == 0 }

func (u uint128) compare(other uint128) int {
	if u.high != other.high {
		return cmp.Compare(u.high, other.high)
	}
	return cmp.Compare(u.low, other.low)
}

func (u uint128) add(other uint128) (sum uint128, fits bool) {
	low, carry := bits.Add64(u.low, other.low, 0)
	high, carry := bits.Add64(u.high, other.high, carry)
	return uint128{high, low}, carry == 0
}

// subtract requires u >= other.
func (u uint128) subtract(other uint128) uint128 {
	low, borrow := bits.Sub64(u.low, other.low, 0)
	return uint128{u.high - other.high - borrow, low}
}

func (u uint128) multiply(factor uint64) (product uint128, fits bool) {
	carried, low := bits.Mul64(u.low, factor)
	excess, high := bits.Mul64(u.high, factor)
	high, carry := bits.Add64(high, carried, 0)
	return uint128{high, low}, excess|carry == 0
}

func (u uint128) multiplyByPowerOfTen(exponent int) (product uint128, fits bool) {
	fits = true
	for ; exponent > 0 && fits; exponent -= maxUint64Exponent {
		u, fits = u.multiply(powersOfTen[min(exponent, maxUint64Exponent)])
	}
	return u, fits
}

func (u uint128) divide(divisor uint64) (quotient uint128, remainder uint64) {
	quotient.high = u.high / divisor
	quotient.low, remainder = bits.Div64(u.high%divisor, u.low, divisor)
	return quotient, remainder
}

// countDigits returns 0 for zero.
func (u uint128) countDigits() int {
	count := 0
	for u.high != 0 {
		u, _ = u.divide(powersOfTen[maxUint64Exponent])
		count += maxUint64Exponent
	}
	estimate := bits.Len64(u.low) * 1233 >> 12 // 1233/4096 approximates log10(2).
	if u.low >= powersOfTen[estimate] {
		estimate++
	}
	return count + estimate
}

// leadingNines has 999999999 * 10^index, as far as that fits 128 bits.
var leadingNines = func() (bounds [30]uint128) {
	for index := range bounds {
		bounds[index], _ = uint128{low: powersOfTen[digitsPerWord] - 1}.multiplyByPowerOfTen(index)
	}
	return bounds
}()

// fillsLeadingWord reports whether u, written with digitCount digits, starts with nine nines or overflows.
func (u uint128) fillsLeadingWord(digitCount int) bool {
	index := digitCount - digitsPerWord
	return 0 <= index && index < len(leadingNines) && u.compare(leadingNines[index]) >= 0
}
