package measure

import (
	"context"
	"runtime"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	// targetStackBytes is the average stack use that makes new goroutines start with 16 KiB.
	targetStackBytes = 8 << 10
	// ballastBytes is below the 128 KiB from which the compiler moves a variable to the heap.
	ballastBytes = 120 << 10
	// maxBallastCount bounds the ballast. Past it, goroutines start with smaller stacks.
	maxBallastCount = 2048
)

// KeepLargeInitialStacks makes new goroutines start with a stack that fits one
// client-go request, until ctx ends.
//
// client-go starts a goroutine for each prewrite and commit request, and each
// would copy its stack as it grows. The runtime has no setting for the initial
// size: it uses the average over all goroutines. So this keeps enough parked
// goroutines with large frames to hold that average up. The frames have no
// pointers, so the collector skips them. See journal/load-generator.md.
func KeepLargeInitialStacks(ctx context.Context) {
	release := make(chan struct{})
	defer close(release)
	for count := 0; ; {
		expected := min(runtime.NumGoroutine()*targetStackBytes/ballastBytes+1, maxBallastCount)
		for ; count < expected; count++ {
			go holdBallast(release)
		}
		for ; count > expected; count-- {
			release <- struct{}{}
		}
		if clock.Sleep(ctx, 100*time.Millisecond) != nil {
			return
		}
	}
}

func holdBallast(release <-chan struct{}) {
	var ballast [ballastBytes]byte
	<-release
	runtime.KeepAlive(&ballast)
}
