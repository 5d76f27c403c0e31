package clock

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends, and returns the error of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	// Go 1.26 fires an expired timer of a synctest bubble on the caller's thread, with a
	// race context that the bubble shares. Two such calls at once crash the race detector.
	if duration <= 0 {
		return ctx.Err()
	}
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}
