package admin

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	throttleBurstBytes = 64 << 10
	// maxReadDelay lets a reader make progress within the 5 s life of its version.
	// GetReadVersion waits for the rest of a longer delay.
	maxReadDelay = 250 * time.Millisecond
)

type throttledDB struct {
	kv.DB
	limiter *rate.Limiter
}

// ThrottleReads limits the average rate of the keys and values that are read from db.
func ThrottleReads(db kv.DB, bytesPerSecond int) kv.DB {
	return throttledDB{db, rate.NewLimiter(rate.Limit(bytesPerSecond), throttleBurstBytes)}
}

// GetThrottledPageBytes returns the size of reads at which readerCount concurrent readers
// keep to bytesPerSecond at all times, because each waits for less than maxReadDelay.
func GetThrottledPageBytes(bytesPerSecond, readerCount int) int {
	return max(1, int(float64(bytesPerSecond)*maxReadDelay.Seconds())/(2*readerCount))
}

// Unwrap implements kv.Wrapper.
func (d throttledDB) Unwrap() kv.DB {
	return d.DB
}

// GetReadVersion implements kv.DB.
func (d throttledDB) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	if err := d.limiter.Wait(ctx); err != nil {
		return 0, err
	}
	return d.DB.GetReadVersion(ctx, priority)
}

// Read implements kv.DB.
func (d throttledDB) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	results, err := d.DB.Read(ctx, version, queries)
	if err != nil {
		return nil, err
	}
	byteCount := 0
	for _, result := range results {
		for _, pair := range result.Pairs {
			byteCount += len(pair.Key) + len(pair.Value)
		}
	}
	var delay time.Duration
	for ; byteCount > 0; byteCount -= throttleBurstBytes {
		delay = d.limiter.ReserveN(time.Now(), min(byteCount, throttleBurstBytes)).Delay()
	}
	return results, clock.Sleep(ctx, min(delay, maxReadDelay))
}
