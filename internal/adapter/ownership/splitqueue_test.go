package ownership_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

type splitResult struct {
	*kvrpcpb.SplitRegionResponse
	err error
}

// startSplit returns once the split at key waits or has ended.
func startSplit(ctx context.Context, c *cluster, key string) <-chan splitResult {
	owner, result := c.GetOwner(key), make(chan splitResult, 1)
	request := &kvrpcpb.SplitRegionRequest{Context: ownershiptest.NewContext(c.GetRoute(key), owner), SplitKeys: [][]byte{[]byte(key)}}
	go func() {
		response, err := owner.SplitRegion(ctx, request)
		result <- splitResult{response, err}
	}()
	synctest.Wait()
	return result
}

// holdTransitionLock makes regions that start at b to f, and holds the commit of a split of the first region.
func holdTransitionLock(t *testing.T, c *cluster, owner *ownershiptest.Adapter) *faultkv.Hold {
	c.Split("b", "c", "d", "e", "f")
	commit := owner.DB.HoldCommit(matchChange, faultkv.BeforeStore)
	startSplit(t.Context(), c, "a")
	return commit
}

func requireSplitAt(t *testing.T, key string, result splitResult) {
	t.Helper()
	require.NoError(t, result.err)
	require.Nil(t, result.RegionError, key)
	require.Len(t, result.Regions, 2)
	require.Equal(t, topology.EncodeKey([]byte(key)), result.Regions[1].StartKey)
}

func TestConcurrentSplitsOfEmptyRegionsShareOneChange(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		commit := holdTransitionLock(t, c, owner)
		c.Put("e0", "left")
		c.Put("e2", "right")
		sequence := owner.Topology().Sequence()
		results := map[string]<-chan splitResult{}
		for _, key := range []string{"b1", "c1", "c2", "d", "d1", "e1", "f1"} {
			results[key] = startSplit(t.Context(), c, key)
		}
		ctx, cancel := context.WithCancel(t.Context())
		canceled := startSplit(ctx, c, "f2")
		cancel()
		require.NotNil(t, (<-canceled).RegionError)
		commit.Release()

		for _, key := range []string{"b1", "c1", "d1", "e1", "f1"} {
			requireSplitAt(t, key, <-results[key])
		}
		for _, key := range []string{"c2", "d"} {
			require.NotNil(t, (<-results[key]).RegionError, key)
		}
		require.Equal(t, sequence+3, owner.Topology().Sequence(), "the held split, the empty regions, and the region with rows")
		require.Equal(t, 6+1+5, owner.Topology().RegionCount())
		require.Equal(t, "left right", c.Get("e0")+" "+c.Get("e2"))
	})
}

func TestSharedSplitKeepsAWriteInFlight(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter) {
		commit := holdTransitionLock(t, c, owner)
		first, second := startSplit(t.Context(), c, "b1"), startSplit(t.Context(), c, "c1")
		rowCommit := owner.DB.HoldCommit(faultkv.MatchWrittenData([]byte("row")), faultkv.BeforeStore)
		write := runAsync(func() error { c.Put("c2", "row"); return nil })
		<-rowCommit.Reached()
		commit.Release()
		synctest.Wait()
		require.Empty(t, second)
		rowCommit.Release()
		require.NoError(t, <-write)
		requireSplitAt(t, "b1", <-first)
		requireSplitAt(t, "c1", <-second)
		c.Transfer("c2", other)
		require.Equal(t, "row", c.Get("c2"))
	})
}

func TestSharedSplitWithAnUnknownOutcomeFailsEveryCall(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		commit := holdTransitionLock(t, c, owner)
		first, second := startSplit(t.Context(), c, "b1"), startSplit(t.Context(), c, "c1")
		reply := owner.DB.HoldCommit(matchChange, faultkv.AfterStore)
		commit.Release()
		<-reply.Reached()
		owner.Kill()
		require.ErrorIs(t, (<-first).err, kv.ErrUnknownResult)
		require.ErrorIs(t, (<-second).err, kv.ErrUnknownResult)
	})
}
