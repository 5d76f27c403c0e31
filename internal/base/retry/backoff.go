// Package retry computes the delays between the attempts of an operation.
package retry

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
)

// Backoff is an exponential schedule of delays. It has no state: the caller
// counts its attempts, from 0.
type Backoff struct {
	// ImmediateCount is the number of failed attempts that no delay follows.
	ImmediateCount int
	// The delay starts at InitialDelay and doubles up to MaxDelay.
	InitialDelay, MaxDelay time.Duration
	// HasJitter replaces each delay by a uniformly random shorter one, so that
	// callers whose attempts conflicted do not retry together.
	HasJitter bool
}

// GetDelay returns the delay that follows the failure of attempt.
func (b Backoff) GetDelay(attempt int) time.Duration {
	if attempt < b.ImmediateCount {
		return 0
	}
	delay := b.MaxDelay
	if doublingCount := attempt - b.ImmediateCount; b.InitialDelay <= b.MaxDelay>>doublingCount {
		delay = b.InitialDelay << doublingCount
	}
	if b.HasJitter && delay > 0 {
		return rand.N(delay)
	}
	return delay
}

// Sleep waits for GetDelay(attempt) or until ctx ends, and returns the error of ctx.
func (b Backoff) Sleep(ctx context.Context, attempt int) error {
	if delay := b.GetDelay(attempt); delay > 0 {
		return clock.Sleep(ctx, delay)
	}
	return ctx.Err()
}
