package retry

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayDoublesUpToMaxDelay(t *testing.T) {
	backoff := Backoff{ImmediateCount: 2, InitialDelay: 3, MaxDelay: 20}
	for attempt, expected := range []time.Duration{0, 0, 3, 6, 12, 20, 20} {
		require.Equal(t, expected, backoff.GetDelay(attempt), "attempt %d", attempt)
	}
	for _, attempt := range []int{63, 64, 65, 66, 1 << 30} {
		require.Equal(t, backoff.MaxDelay, backoff.GetDelay(attempt), "attempt %d", attempt)
	}
}

func TestJitterStaysBelowTheDelay(t *testing.T) {
	backoff := Backoff{InitialDelay: time.Second, MaxDelay: time.Minute, HasJitter: true}
	delays := make(map[time.Duration]bool)
	for range 100 {
		delay := backoff.GetDelay(1)
		require.Less(t, delay, 2*time.Second)
		delays[delay] = true
	}
	require.Greater(t, len(delays), 1)
}

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backoff := Backoff{ImmediateCount: 1, InitialDelay: 2 * time.Second, MaxDelay: time.Minute}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		start := time.Now()
		require.NoError(t, backoff.Sleep(ctx, 1))
		require.Equal(t, 2*time.Second, time.Since(start))
		require.ErrorIs(t, backoff.Sleep(ctx, 2), context.DeadlineExceeded)
		require.Equal(t, 3*time.Second, time.Since(start))
		require.ErrorIs(t, backoff.Sleep(ctx, 0), context.DeadlineExceeded)
	})
}
