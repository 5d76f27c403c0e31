package externalstorage

import (
	"context"

	"golang.org/x/time/rate"
)

const rateBurstBytes = 256 << 10

// RateLimiter limits the bytes that are read from or written to storage.
type RateLimiter struct {
	limiter *rate.Limiter
}

// NewRateLimiter returns a limiter that is safe for concurrent use. 0 is unlimited.
func NewRateLimiter(bytesPerSecond uint64) RateLimiter {
	l := RateLimiter{rate.NewLimiter(rate.Inf, rateBurstBytes)}
	l.SetLimit(bytesPerSecond)
	return l
}

// SetLimit replaces the limit. 0 is unlimited.
func (l RateLimiter) SetLimit(bytesPerSecond uint64) {
	limit := rate.Inf
	if bytesPerSecond > 0 {
		limit = rate.Limit(bytesPerSecond)
	}
	l.limiter.SetLimit(limit)
}

// Wait returns once byteCount more bytes are within the limit.
func (l RateLimiter) Wait(ctx context.Context, byteCount int) (err error) {
	for ; byteCount > 0 && err == nil; byteCount -= rateBurstBytes {
		err = l.limiter.WaitN(ctx, min(byteCount, rateBurstBytes))
	}
	if err != nil {
		<-ctx.Done() // WaitN fails at once if the deadline is too near, with an error that would pass for the storage's.
		return ctx.Err()
	}
	return nil
}
