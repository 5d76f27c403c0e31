package queuedelay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyQueueThatNeverEmptiesHasDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Meter
		endFirst, endSecond, endThird := meter.BeginWait(), meter.BeginWait(), meter.BeginWait()
		time.Sleep(time.Second)
		endFirst()
		require.Zero(t, meter.TakeDelay(), "the interval began with an empty queue")
		require.Equal(t, time.Second, meter.TakeDelay(), "an interval without a departure keeps the last wait")
		time.Sleep(time.Second)
		endSecond()
		require.Equal(t, time.Second, meter.TakeDelay())
		require.Equal(t, 2*time.Second, meter.TakeDelay())
		endThird()
		require.Zero(t, meter.TakeDelay())
		require.Zero(t, meter.TakeDelay())
	})
}
