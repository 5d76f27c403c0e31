package scheduler

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func listWaitTimes(ctx context.Context) (durations [WaitKindCount]time.Duration) {
	for kind := range WaitKindCount {
		durations[kind] = GetWaitTimes(ctx).Get(kind)
	}
	return durations
}

func sleepInWait(ctx context.Context, kind WaitKind, duration time.Duration) {
	defer BeginWait(ctx, kind).End()
	time.Sleep(duration)
}

func TestOverlappingWaitsAreCountedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := &TimedContext{Context: t.Context()}
		outer := BeginWait(ctx, WaitRegion)
		go sleepInWait(ctx, WaitCommit, time.Second)
		sleepInWait(ctx, WaitStoreRead, 2*time.Second)
		outer.End()
		sleepInWait(WithoutCancel(ctx), WaitStoreRead, 3*time.Second)
		sleepInWait(context.WithoutCancel(ctx), WaitStoreRead, 4*time.Second)
		sleepInWait(t.Context(), WaitLock, time.Second)
		require.Equal(t, [WaitKindCount]time.Duration{WaitRegion: 2 * time.Second, WaitStoreRead: 7 * time.Second}, listWaitTimes(ctx))
	})
}

func TestReusedTaskStartsWithoutWaits(t *testing.T) {
	runWithLoop(t, func(t *testing.T, l *Loop, q *Queue) {
		var recorded [][WaitKindCount]time.Duration
		for range 2 {
			var event Event
			submit(q, func(ctx context.Context) {
				wait := BeginWait(ctx, WaitLatch)
				event.Suspend(ctx)
				wait.End()
				recorded = append(recorded, listWaitTimes(ctx))
			})
			runIteration(l)
			time.Sleep(time.Millisecond)
			event.Set()
			runIteration(l)
		}
		require.Equal(t, [][WaitKindCount]time.Duration{{WaitLatch: time.Millisecond}, {WaitLatch: time.Millisecond}}, recorded)
	})
}

func TestWaitDoesNotAllocate(t *testing.T) {
	ctx := &uncanceledContext{&task{}}
	require.Zero(t, testing.AllocsPerRun(100, func() { BeginWait(ctx, WaitCommit).End() }))
}

func BenchmarkWait(b *testing.B) {
	ctx := &task{}
	for b.Loop() {
		BeginWait(ctx, WaitCommit).End()
	}
}
