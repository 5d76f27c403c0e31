package routing_test

import (
	"flag"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
)

var (
	scaleAdapterCount = flag.Int("scale-adapters", 3, "adapter count of TestScale")
	scaleRegionCount  = flag.Int("scale-regions", 0, "region count of TestScale, which 0 skips")
)

func readProcessCPU(t *testing.T) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// TestScale logs, in real time, how long each step takes on a large topology.
func TestScale(t *testing.T) {
	if *scaleRegionCount == 0 {
		t.Skip("set -scale-regions to run")
	}
	c := ownershiptest.Start(t, ownershiptest.Options{AdapterCount: *scaleAdapterCount})
	measure := func(name string, step func()) {
		startTime := time.Now()
		step()
		t.Logf("%-22s %v", name, time.Since(startTime).Round(time.Millisecond))
	}
	meanCount := *scaleRegionCount / *scaleAdapterCount
	measure("split", func() { c.SplitEvenly(*scaleRegionCount) })
	measure("balance", func() {
		require.NoError(t, c.Router().SetSchedulingPaused(t.Context(), false))
		c.WaitUntil(5*time.Minute, "regions and peers are spread", func() bool {
			for _, store := range c.Router().ListStores() {
				if store.LeaderCount > 1+meanCount*11/10 || store.RegionCount > 5*meanCount+16 {
					return false
				}
			}
			return true
		})
	})
	time.Sleep(2 * time.Second)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	startCPU := readProcessCPU(t)
	time.Sleep(5 * time.Second)
	t.Logf("without load: %v of CPU a second, %d MB of heap, for all nodes and the store", (readProcessCPU(t)-startCPU)/5, memory.HeapAlloc>>20)

	measure("placement start", c.RestartRouter)
	measure("adapter start", func() { c.AddAdapter() })
	failed := c.ListAdapters()[1]
	measure("failover", func() {
		failed.Kill()
		c.WaitUntil(time.Minute, "the regions fail over", func() bool { return countOwned(c, failed) == 0 })
	})
	measure("shutdown", func() { require.NoError(t, c.ListAdapters()[2].Shutdown(t.Context())) })

	key := ownershiptest.FormatKey(*scaleRegionCount / 2)
	c.Put(key, "1")
	owner := c.GetOwner(key)
	ctx, request, options := t.Context(), ownershiptest.NewContext(c.GetRoute(key), owner), ownership.LookupOptions{Key: []byte(key)}
	measure("10 million lookups", func() {
		for range 10_000_000 {
			_, _ = owner.Lookup(ctx, request, options)
		}
	})
}
