package loopgrpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyManyWaitingRequestsArePaced(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount      int
		latency, expected time.Duration
	}{
		"idle":                         {0, 0, 0},
		"fast serial client":           {200, 50 * time.Microsecond, 0},
		"eight serial clients":         {80, time.Millisecond, 0},
		"many cached reads":            {2000, 10 * time.Microsecond, 0},
		"waiters of one lock":          {40, time.Second, 0},
		"many commits":                 {100, 3 * time.Millisecond, maxPacingInterval},
		"many requests that wait less": {400, 800 * time.Microsecond, 200 * time.Microsecond},
	} {
		startTime := time.Now()
		p := pacer{windowStart: startTime}
		for range test.requestCount {
			p.recordLatency(test.latency)
		}
		p.updateInterval(startTime.Add(pacingWindow))
		require.Equal(t, test.expected, p.interval, name)
		p.updateInterval(startTime.Add(2 * pacingWindow))
		require.Zero(t, p.interval, name)
	}
}
