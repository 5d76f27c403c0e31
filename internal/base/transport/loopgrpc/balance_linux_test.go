package loopgrpc

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/transport"
)

func TestConnectionsKeepTheirStreamsAndPostsWhileTheyMove(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		client := f.dial()
		require.NoError(t, checkEcho(f.openStream(client, loopMethod), nil))
		handler := readOnLoop(f, func(*Loop) *echoHandler { return f.service.handlers[0] })
		var isDone atomic.Bool
		var group errgroup.Group
		for seed, method := range []string{loopMethod, loopMethod, relayedMethod} {
			stream, random := f.openStream(client, method), rand.New(rand.NewPCG(uint64(seed), 0))
			require.NoError(t, checkEcho(stream, nil))
			group.Go(func() (err error) {
				for err == nil && !isDone.Load() {
					err = checkEcho(stream, makeRandomBytes(random, random.IntN(1<<random.IntN(22))))
				}
				return err
			})
		}
		for arrivalCount, arrivalCounts := 0, make(chan int); arrivalCount < 500; arrivalCount = <-arrivalCounts {
			source, target := f.server.loops[arrivalCount%2], f.server.loops[1-arrivalCount%2]
			source.Post(func() { source.moveTarget, source.movePart = target, 1 })
			handler.stream.Post(func() { arrivalCounts <- handler.arrivalCount })
		}
		isDone.Store(true)
		require.NoError(t, group.Wait())
	})
}

func TestSaturatedLoopSharesItsConnectionsUntilItIsIdle(t *testing.T) {
	f := newFixture(t, transport.Security{})
	first, second := f.server.loops[0], f.server.loops[1]
	for range 4 {
		require.NoError(t, checkEcho(f.openStream(f.dial(), loopMethod), nil))
	}
	// runWindow ends a window in which the loops had these utilizations.
	runWindow := func(firstUtilization, secondUtilization float64, expectedCount int64) {
		first.Post(func() {
			first.busyTime.Store(int64(firstUtilization * float64(time.Hour)))
			second.busyTime.Store(int64(secondUtilization * float64(time.Hour)))
			(&balancer{loops: f.server.loops, windowStart: time.Now().Add(-time.Hour)}).balanceLoops(time.Now())
		})
		f.waitOnLoop(func(*Loop) bool {
			return second.connectionCount.Load() == expectedCount && int64(len(first.connections)) == 4-expectedCount
		})
	}
	runWindow(1, 0, 2)
	runWindow(0.5, 1, 1)
	runWindow(0.3, 0.3, 0)
}
