package log

import (
	"log/slog"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// diskFillTime is the time in which the limited commit rate would use the writable space.
const diskFillTime = 5 * time.Minute

// diskLimiter is a token bucket for commit bytes while a storage node is short of
// space. Its rate falls to zero with that space. Read versions are not limited.
type diskLimiter struct {
	isLimited bool
	// budgetBytes is negative after a commit that was larger than the budget.
	budgetBytes    float64
	lastRefillTime time.Time
}

// refill adds the budget since the last call, and keeps at most that of one second.
func (d *diskLimiter) refill(writableBytes int64, isLimited bool, now time.Time) {
	if isLimited != d.isLimited {
		slog.Warn("commit limit for storage disk space changed", "is_limited", isLimited)
		*d = diskLimiter{isLimited: isLimited, lastRefillTime: now}
	}
	bytesPerSecond := float64(writableBytes) / diskFillTime.Seconds()
	d.budgetBytes = min(d.budgetBytes+bytesPerSecond*now.Sub(d.lastRefillTime).Seconds(), bytesPerSecond)
	d.lastRefillTime = now
}

func (d *diskLimiter) isDelayed(priority kv.Priority) bool {
	return d.isLimited && d.budgetBytes <= 0 && priority != kv.PriorityImmediate
}

// chargeBudget exempts immediate commits, so that lease renewals cannot starve the others.
func (d *diskLimiter) chargeBudget(byteCount int, priority kv.Priority) {
	if d.isLimited && priority != kv.PriorityImmediate {
		d.budgetBytes -= float64(byteCount)
	}
}
