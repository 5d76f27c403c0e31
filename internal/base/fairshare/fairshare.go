// Package fairshare divides a budget among clients without knowing their number.
//
// A client may hold at most shareFactor times the part of the budget that is free
// (the dynamic threshold of Choudhury and Hahne). One greedy client then gets 2/3,
// n of them leave 1/(2n+1) free, and a client that holds nothing is refused only
// when nothing is free. See journal/shared-budgets.md.
package fairshare

import "sync/atomic"

const shareFactor = 2

// Budget is a quantity that clients share. Capacity must not change during use.
type Budget struct {
	Capacity int64
	used     atomic.Int64
}

// Share is one client's part of one Budget. A nil Share is limited only by the capacity.
type Share struct {
	used atomic.Int64
}

// GetUsed returns the amount that the client holds.
func (s *Share) GetUsed() int64 {
	if s == nil {
		return 0
	}
	return s.used.Load()
}

// Add changes the amount that the client holds, and returns the result. A nil Share holds only that amount.
func (s *Share) Add(amount int64) int64 {
	if s == nil {
		return amount
	}
	return s.used.Add(amount)
}

// GetLimit returns the amount from which a client may take no more of a budget that has free left.
func GetLimit(free int64) int64 { return shareFactor * free }

// IsAtLimit reports whether a client that holds own may take no more of a budget that has free left.
func IsAtLimit(own, free int64) bool { return own >= shareFactor*free }

// GetUsed returns the amount that all clients hold.
func (b *Budget) GetUsed() int64 { return b.used.Load() }

// TryAcquire takes amount unless the client was at its limit before the call. So one
// request can cross the limit, and none is too large to be admitted.
func (b *Budget) TryAcquire(share *Share, amount int64) bool {
	total, own := b.Add(share, amount)
	if IsAtLimit(own-amount, b.Capacity-(total-amount)) {
		b.Release(share, amount)
		return false
	}
	return true
}

// Add takes amount regardless of any limit, and returns the new amounts of the budget and of share.
func (b *Budget) Add(share *Share, amount int64) (total, own int64) {
	return b.used.Add(amount), share.Add(amount)
}

// Release returns amount.
func (b *Budget) Release(share *Share, amount int64) {
	b.Add(share, -amount)
}
