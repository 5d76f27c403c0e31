package routing_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/placement/routing"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

var seedCount = flag.Uint64("seeds", 4, "number of seeds of the random fault test")

const counterCount = 16

// counter bounds the value of a key that clients only increment.
type counter struct {
	key                 string
	acknowledged, begun atomic.Int64
}

// Clients increment and read counters, through stale regions too, while regions
// split, merge and move, and adapters and the router fail.
func TestCountersStayExactUnderRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			options := ownershiptest.Options{AdapterCount: 4, IsSchedulingEnabled: true, Routing: routing.Config{MergeDelay: 3 * time.Second}}
			ownershiptest.Run(t, options, func(t *testing.T, c *cluster) { runRandomFaults(t, c, seed) })
		})
	}
}

func runRandomFaults(t *testing.T, c *cluster, seed uint64) {
	for index, db := range listConnections(c) {
		injectStoreFaults(db, seed*100+uint64(index))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	counters := make([]counter, counterCount)
	for index := range counters {
		counters[index].key = ownershiptest.FormatKey(index)
		for range 2 {
			clients.Go(func() { runCounterClient(ctx, t, c, &counters[index]) })
		}
	}
	clients.Go(func() { checkEpochs(ctx, t, c) })
	random := rand.New(rand.NewPCG(seed, 0))
	for range 60 {
		time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
		runRandomStep(t, c, random)
	}
	time.Sleep(10 * time.Second)
	cancel()
	clients.Wait()
	for index := range counters {
		value, acknowledged := parseCount(c.Get(counters[index].key)), counters[index].acknowledged.Load()
		require.Positive(t, acknowledged)
		require.GreaterOrEqual(t, value, acknowledged)
		require.LessOrEqual(t, value, counters[index].begun.Load())
	}
	for _, db := range listConnections(c) {
		db.SetFaults(faultkv.Faults{})
	}
	// The delayed commits arrive.
	time.Sleep(3 * time.Second)
}

func injectStoreFaults(db *faultkv.DB, seed uint64) {
	db.SetFaults(faultkv.Faults{
		Seed: seed, Conflict: 0.03, CommitTooOld: 0.02, UnknownApplied: 0.03, UnknownNotApplied: 0.03,
		LateCommit: 0.03, MaxLateDelay: 2 * time.Second, FutureVersion: 0.02, ShortBatch: 0.1,
		MaxReadLatency: 5 * time.Millisecond, MaxCommitLatency: 10 * time.Millisecond, MaxReadVersionLatency: 5 * time.Millisecond,
	})
}

func parseCount(value string) int64 {
	// An absent key counts as 0.
	count, _ := strconv.ParseInt(value, 10, 64)
	return count
}

func runCounterClient(ctx context.Context, t *testing.T, c *cluster, counter *counter) {
	var stale *ownership.Region
	checkRead := func(found *ownership.Region) {
		acknowledged := counter.acknowledged.Load()
		if value, err := c.Read(ctx, found, counter.key); err == nil {
			assert.GreaterOrEqual(t, parseCount(value), acknowledged, "stale read of %s", counter.key)
		}
	}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		counter.begun.Add(1)
		err := c.RunInRegion(ctx, counter.key, 1, func(found *ownership.Region) error {
			err := c.Update(ctx, found, counter.key, func(value string) string { return strconv.FormatInt(parseCount(value)+1, 10) })
			if err == nil {
				counter.acknowledged.Add(1)
				checkRead(found)
				if stale != nil && stale != found {
					checkRead(stale)
				}
				stale = found
			}
			return err
		})
		if err != nil {
			t.Logf("increment of %s has an unknown outcome: %v", counter.key, err)
		}
	}
}

// checkEpochs verifies that routing never goes back, across routers too.
func checkEpochs(ctx context.Context, t *testing.T, c *cluster) {
	var previous [counterCount]*metapb.Region
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for index := range previous {
			current := c.GetRoute(ownershiptest.FormatKey(index)).Region
			assert.GreaterOrEqual(t, current.RegionEpoch.Version, previous[index].GetRegionEpoch().GetVersion())
			if current.Id == previous[index].GetId() {
				assert.GreaterOrEqual(t, current.RegionEpoch.ConfVer, previous[index].RegionEpoch.ConfVer)
			}
			previous[index] = current
		}
	}
}

// runRandomStep ignores the errors of operations, which faults can cause.
func runRandomStep(t *testing.T, c *cluster, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	router, stores := c.Router(), c.Router().ListStores()
	adapter := c.GetAdapter(stores[random.IntN(len(stores))].Meta.Id)
	key := ownershiptest.FormatKey(random.IntN(counterCount))
	id := c.GetRoute(key).Region.Id
	switch choice := random.IntN(20); {
	case choice < 6:
		_ = router.TransferLeader(ctx, id, adapter.StoreID())
	case choice < 11:
		_, _ = router.SplitRegion(ctx, id, [][]byte{encodeKey(key)})
	case choice < 14:
		if previous, found := router.GetPrevRegion(encodeKey(key)); found {
			_ = router.MergeRegions(ctx, id, previous.Region.Id)
		}
	case choice < 16:
		adapter.DB.CutOff()
		time.AfterFunc(time.Duration(random.IntN(4000))*time.Millisecond, adapter.DB.Reconnect)
	case choice < 18:
		if choice == 16 {
			_ = adapter.Shutdown(ctx)
		}
		adapter.Kill()
		restarted, err := c.StartAdapter(adapter.Address)
		require.NoError(t, err)
		injectStoreFaults(restarted.DB, random.Uint64())
	case choice < 19:
		c.RestartRouter()
	default:
		require.NoError(t, adapter.DB.StartRecovery(ctx, 100*time.Millisecond))
	}
}
