package server

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntakeIsThrottledOnlyWhileRunQueueIsLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queueDelay atomic.Int64
		throttle := newIntakeThrottle()
		throttle.slots = make(chan struct{}, 2)
		throttle.yield = func() { time.Sleep(time.Duration(queueDelay.Load())) }
		measureBurst := func() time.Duration {
			startTime := time.Now()
			var streams sync.WaitGroup
			for range 20 {
				streams.Go(func() { throttle.wait(startTime) })
			}
			streams.Wait()
			return time.Since(startTime)
		}
		queueDelay.Store(int64(time.Millisecond))
		require.Equal(t, time.Millisecond, measureBurst(), "only one stream probes")

		// A probe that is still waiting throttles the other streams, two at a time.
		time.Sleep(probeInterval)
		queueDelay.Store(int64(time.Second))
		go throttle.wait(time.Now())
		time.Sleep(2 * maxRunQueueDelay)
		queueDelay.Store(int64(10 * time.Millisecond))
		require.Equal(t, 100*time.Millisecond, measureBurst())

		time.Sleep(time.Second + throttlePeriod)
		require.Equal(t, 10*time.Millisecond, measureBurst())
	})
}
