// Package atomicmax provides an integer that concurrent callers can only raise.
package atomicmax

import "sync/atomic"

// Value holds the maximum of 0 and every value passed to Raise. Its operations
// are sequentially consistent, as those of sync/atomic are.
type Value[T ~int64 | ~uint64] struct {
	bits atomic.Uint64
}

// Load returns the maximum so far.
func (v *Value[T]) Load() T {
	return T(v.bits.Load())
}

// Raise sets the value to candidate if that is greater.
func (v *Value[T]) Raise(candidate T) {
	for {
		if bits := v.bits.Load(); T(bits) >= candidate || v.bits.CompareAndSwap(bits, uint64(candidate)) {
			return
		}
	}
}
