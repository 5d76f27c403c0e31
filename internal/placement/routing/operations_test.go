package routing_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/routing"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

func encodeKey(key string) []byte { return topology.EncodeKey([]byte(key)) }

func TestQueriesBeforeBootstrap(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{}, func(t *testing.T, c *cluster) {
		require.False(t, c.Router().IsBootstrapped())
		_, found := c.Router().GetRegion(nil)
		require.False(t, found)
		require.Empty(t, c.Router().ScanRegions(nil, nil, 0))
		c.AddAdapter()
		c.WaitUntil(time.Second, "the router is bootstrapped", c.Router().IsBootstrapped)
	})
}

func TestQueries(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
		router, parts := c.Router(), c.Split("g", "p")
		require.Len(t, parts[0].Region.Peers, topology.PeerCount)
		require.Equal(t, parts[1], c.GetRoute("g"))
		previous, _ := router.GetPrevRegion(encodeKey("g"))
		require.Equal(t, parts[0], previous)
		_, found := router.GetPrevRegion(encodeKey("f"))
		require.False(t, found)
		notEncoded, _ := router.GetRegion([]byte("h"))
		require.Equal(t, parts[1], notEncoded)
		require.Equal(t, parts, router.ScanRegions(nil, nil, 0))
		require.Equal(t, parts[:2], router.ScanRegions(encodeKey("a"), encodeKey("p"), 0))
		require.Equal(t, parts[1:2], router.ScanRegions(encodeKey("h"), nil, 1))

		status := router.ListStores()[0]
		require.Equal(t, "Up", status.StateName)
		require.Equal(t, []int{3, 3}, []int{status.LeaderCount, status.RegionCount})
		require.Equal(t, c.ListAdapters()[0].Address, status.Meta.Address)
		require.Equal(t, "zone", status.Meta.Labels[0].Key)
	})
}

func TestInvalidOperationsChangeNothing(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1}, func(t *testing.T, c *cluster) {
		ctx, router, parts := t.Context(), c.Router(), c.Split("g", "p")
		id, storeID, sequence := parts[0].Region.Id, parts[0].Leader.StoreId, router.Topology().Sequence()
		require.ErrorIs(t, router.TransferLeader(ctx, 999, storeID), routing.ErrRegionNotFound)
		require.ErrorIs(t, router.TransferLeader(ctx, id, 999), routing.ErrStoreNotFound)
		require.ErrorIs(t, router.MergeRegions(ctx, id, parts[2].Region.Id), routing.ErrInvalidOperation)
		require.ErrorIs(t, router.MergeRegions(ctx, id, id), routing.ErrInvalidOperation)
		require.ErrorIs(t, router.DrainStore(ctx, storeID), routing.ErrInvalidOperation)
		for _, keys := range [][][]byte{nil, {[]byte("not encoded")}, {encodeKey("z")}, {nil}} {
			_, err := router.SplitRegion(ctx, id, keys)
			require.ErrorIs(t, err, routing.ErrInvalidOperation)
		}
		require.Equal(t, sequence, c.ReadTopology().Sequence())
	})
}

func TestMergeMovesSourceToOwnerOfTarget(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
		c.Split("m")
		c.Split("c", "d")
		c.Transfer("e", c.ListAdapters()[1])
		c.Put("e", "1")
		c.Put("x", "2")
		source, target := c.GetRoute("e"), c.GetRoute("x")
		require.NoError(t, c.Router().MergeRegions(t.Context(), source.Region.Id, target.Region.Id))
		merged := c.GetRoute("e")
		require.Equal(t, target.Region.Id, merged.Region.Id)
		require.Equal(t, source.Region.RegionEpoch.Version+1, merged.Region.RegionEpoch.Version)
		require.Equal(t, []string{"1", "2"}, []string{c.Get("e"), c.Get("x")})
	})
}

func TestTransferToAdapterThatIsNoPeer(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 4}, func(t *testing.T, c *cluster) {
		c.Put("a", "1")
		before := c.Router().Topology().FindRegion(nil)
		c.Transfer("a", c.ListAdapters()[3])
		after := c.Router().Topology().FindRegion(nil)
		require.Len(t, after.Peers, topology.PeerCount)
		require.True(t, after.HasPeer(before.OwnerStoreID))
		require.Greater(t, after.ConfVersion, before.ConfVersion)
		require.Equal(t, "1", c.Get("a"))
	})
}

func TestScatterRotatesAcrossCalls(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(9)
		for _, route := range c.Router().ScanRegions(nil, nil, 0) {
			require.NoError(t, c.Router().ScatterRegions(t.Context(), []uint64{route.Region.Id}))
		}
		for _, adapter := range c.ListAdapters() {
			require.Equal(t, 3, countOwned(c, adapter))
		}
	})
}

// countTopologyReads returns the running count of the reads of the topology's change log through db.
func countTopologyReads(db *faultkv.DB) *atomic.Int64 {
	var readCount atomic.Int64
	db.FailRead(func(queries []kv.Query) bool {
		if bytes.HasPrefix(queries[0].Begin, []byte("Rc")) {
			readCount.Add(1)
		}
		return false
	}, nil)
	return &readCount
}

func TestScatterReadsTheTopologyOnlyAfterEachMove(t *testing.T) {
	const regionCount, moveCount = 30, 20
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(regionCount)
		ownerReadCount, routerReadCount := countTopologyReads(c.GetOwner("").DB), countTopologyReads(c.RouterDB)
		for _, route := range c.Router().ScanRegions(nil, nil, 0) {
			require.NoError(t, c.Router().ScatterRegions(t.Context(), []uint64{route.Region.Id}))
			synctest.Wait()
		}
		require.Zero(t, ownerReadCount.Load())
		// The owner's answer and its answer to a poll can each start a read.
		require.LessOrEqual(t, routerReadCount.Load(), int64(2*moveCount))
		for _, adapter := range c.ListAdapters() {
			require.Equal(t, regionCount/3, countOwned(c, adapter))
		}
	})
}

func TestScatterFindsARegionThatTheRouterHasNotSeen(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
		var parts []*topology.Region
		// No adapter reports this change to the router.
		_, err := topology.NewCatalog(c.Store, nil).Update(t.Context(), func(change *topology.Change) (err error) {
			parts, err = change.Split(c.GetRoute("").Region.Id, [][]byte{encodeKey("b"), encodeKey("c")})
			return err
		})
		require.NoError(t, err)
		require.NoError(t, c.Router().ScatterRegions(t.Context(), []uint64{parts[0].ID, parts[1].ID, parts[2].ID}))
		for _, adapter := range c.ListAdapters() {
			require.Equal(t, 1, countOwned(c, adapter))
		}
	})
}

func TestDrainOutlivesRestartsUntilResumed(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3, IsSchedulingEnabled: true}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(30)
		drained := c.ListAdapters()[0]
		require.NoError(t, c.Router().DrainStore(t.Context(), drained.StoreID()))
		require.Zero(t, countOwned(c, drained))
		drained.Kill()
		_, err := c.StartAdapter(drained.Address)
		require.NoError(t, err)
		c.RestartRouter()
		time.Sleep(5 * time.Second)
		status, _ := c.Router().GetStore(drained.StoreID())
		require.Equal(t, "Offline", status.StateName)
		require.Zero(t, status.RegionCount)
		require.ErrorIs(t, c.Router().TransferLeader(t.Context(), c.GetRoute("a").Region.Id, drained.StoreID()), routing.ErrInvalidOperation)

		require.NoError(t, c.Router().ResumeStore(t.Context(), drained.StoreID()))
		c.WaitUntil(5*time.Second, "regions return", func() bool { return countOwned(c, drained) >= 9 })
	})
}

func TestPauseAndIDsOutliveTheLeader(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *cluster) {
		c.SplitEvenly(30)
		first, err := c.Router().AllocateID(t.Context())
		require.NoError(t, err)
		c.RestartRouter()
		time.Sleep(5 * time.Second)
		require.True(t, c.Router().IsSchedulingPaused())
		require.Equal(t, 30, countOwned(c, c.ListAdapters()[0]))
		second, err := c.Router().AllocateID(t.Context())
		require.NoError(t, err)
		require.Greater(t, second, first)
	})
}
