package log

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestDiskLimiterNeverAdmitsMoreThanTheWritableBytes(t *testing.T) {
	const initialBytes, commitBytes = 1 << 30, 1 << 16
	var limiter diskLimiter
	writableBytes, now := int64(initialBytes), time.Now()
	runFor := func(duration time.Duration) {
		for endTime := now.Add(duration); now.Before(endTime); now = now.Add(tickInterval) {
			limiter.refill(max(writableBytes, 0), true, now)
			for ; !limiter.isDelayed(kv.PriorityDefault); writableBytes -= commitBytes {
				limiter.chargeBudget(commitBytes, kv.PriorityDefault)
			}
		}
	}
	runFor(diskFillTime)
	require.InEpsilon(t, 0.37*initialBytes, writableBytes, 0.05)
	runFor(20 * diskFillTime)
	require.GreaterOrEqual(t, writableBytes, int64(-commitBytes))
	require.True(t, limiter.isDelayed(kv.PriorityBatch))
	require.False(t, limiter.isDelayed(kv.PriorityImmediate))
	limiter.refill(0, false, now)
	require.False(t, limiter.isDelayed(kv.PriorityBatch))
}
