package ownership_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// handOverTimeout is that of `kvbridge adapter` at SIGTERM.
const handOverTimeout = 10 * time.Second

var distantStoreOptions = ownershiptest.Options{AdapterCount: 2, StoreLatency: 200 * time.Millisecond}

func TestShutdownOnADistantStoreHandsOverACheckpointBacklog(t *testing.T) {
	const rowCount = 4000
	ownershiptest.Run(t, distantStoreOptions, func(t *testing.T, c *ownershiptest.Cluster) {
		value := strings.Repeat("v", 4000)
		c.Put("a", value)
		var writes sync.WaitGroup
		for index := range rowCount {
			writes.Go(func() { c.Put(ownershiptest.FormatKey(index), value) })
		}
		writes.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), handOverTimeout)
		defer cancel()
		require.NoError(t, c.GetOwner("a").Shutdown(ctx))
		require.Equal(t, value, c.Get(ownershiptest.FormatKey(rowCount-1)))
	})
}

func TestShutdownOnADistantStoreHandsOverBesideTopologyChanges(t *testing.T) {
	// The jitter of a retry can let one hand-over pass.
	var violation error
	for trial := 0; trial < 20 && violation == nil; trial++ {
		violation = shutDownBesideTopologyChanges(t)
	}
	knownbug.Expect(t, "a hand-over on a distant store can time out", violation)
}

func shutDownBesideTopologyChanges(t *testing.T) (err error) {
	ownershiptest.Run(t, distantStoreOptions, func(t *testing.T, c *ownershiptest.Cluster) {
		c.Put("a", "1")
		var changes sync.WaitGroup
		defer changes.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), handOverTimeout)
		defer cancel()
		changes.Go(func() {
			// The router has no store latency.
			for isPaused := false; clock.Sleep(ctx, 300*time.Millisecond) == nil; isPaused = !isPaused {
				if err := c.Router().SetSchedulingPaused(t.Context(), isPaused); err != nil {
					t.Error(err)
				}
			}
		})
		err = c.GetOwner("a").Shutdown(ctx)
	})
	return err
}
