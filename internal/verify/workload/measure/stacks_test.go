package measure

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The ballast depends on how the runtime sizes stacks, so a Go release could silently defeat it.
func TestBallastRaisesTheInitialStackSize(t *testing.T) {
	for range 1000 {
		go func() { <-t.Context().Done() }()
	}
	go KeepLargeInitialStacks(t.Context())
	require.Eventually(t, func() bool {
		runtime.GC()
		sample := []metrics.Sample{{Name: "/gc/stack/starting-size:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64() == 2*targetStackBytes
	}, time.Minute, 10*time.Millisecond)
}
