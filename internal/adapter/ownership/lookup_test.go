package ownership_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

func requireRegionError(t *testing.T, expected, actual *errorpb.Error) {
	t.Helper()
	require.NotEmpty(t, actual.GetMessage())
	expected.Message = actual.Message
	require.Equal(t, expected, actual)
}

// Each step repairs the fault that the previous step reported.
func TestLookupChecksInTiKVOrder(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter) {
		for _, destination := range []*ownershiptest.Adapter{other, owner} {
			c.Transfer("a", destination)
		}
		route := c.GetRoute("a")
		regionErr, err := owner.SetFlashback(t.Context(), ownershiptest.NewContext(route, owner), 50)
		require.NoError(t, err)
		require.Nil(t, regionErr)
		require.NoError(t, c.Router().Refresh(t.Context()))
		route = c.GetRoute("a")
		id, follower := route.Region.Id, ownershiptest.NewContext(route, other).Peer

		adapter := other
		request := &kvrpcpb.Context{RegionId: 999, Term: 1, Peer: &metapb.Peer{Id: 998, StoreId: 997}}
		lookUp := func(options ownership.LookupOptions) *errorpb.Error {
			_, regionErr := adapter.Lookup(t.Context(), request, options)
			return regionErr
		}
		expectError := func(expected *errorpb.Error) {
			t.Helper()
			requireRegionError(t, expected, lookUp(ownership.LookupOptions{}))
		}
		expectError(&errorpb.Error{StoreNotMatch: &errorpb.StoreNotMatch{RequestStoreId: 997, ActualStoreId: other.StoreID()}})
		request.Peer.StoreId = other.StoreID()
		expectError(&errorpb.Error{RegionNotFound: &errorpb.RegionNotFound{RegionId: 999}})
		request.RegionId = id
		expectError(&errorpb.Error{MismatchPeerId: &errorpb.MismatchPeerId{RequestPeerId: 998, StorePeerId: follower.Id}})
		request.Peer = follower
		expectError(&errorpb.Error{NotLeader: &errorpb.NotLeader{RegionId: id, Leader: route.Leader}})
		adapter, request.Peer = owner, route.Leader
		expectError(&errorpb.Error{StaleCommand: &errorpb.StaleCommand{}})
		request.Term = owner.Topology().GetRegion(id).Term - 1
		expectError(&errorpb.Error{EpochNotMatch: &errorpb.EpochNotMatch{CurrentRegions: []*metapb.Region{route.Region}}})
		request.RegionEpoch = &metapb.RegionEpoch{Version: route.Region.RegionEpoch.Version, ConfVer: 996}
		expectError(&errorpb.Error{FlashbackInProgress: &errorpb.FlashbackInProgress{RegionId: id, FlashbackStartTs: 50}})

		require.NotNil(t, lookUp(ownership.LookupOptions{ReadTS: 50}).GetFlashbackInProgress())
		require.Nil(t, lookUp(ownership.LookupOptions{ReadTS: 49}))
		require.Nil(t, lookUp(ownership.LookupOptions{IsFlashback: true}))
		adapter, request = other, nil
		require.NotNil(t, lookUp(ownership.LookupOptions{}).GetStoreNotMatch())
	})
}

func TestFlashbackMarkSurvivesFailoverAndChecksBothEpochFields(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		request := ownershiptest.NewContext(c.GetRoute("a"), owner)
		request.RegionEpoch.ConfVer++
		regionErr, err := owner.SetFlashback(t.Context(), request, 50)
		require.NoError(t, err)
		require.NotNil(t, regionErr.GetEpochNotMatch())
		request.RegionEpoch.ConfVer--
		regionErr, err = owner.SetFlashback(t.Context(), request, 50)
		require.NoError(t, err)
		require.Nil(t, regionErr)

		owner.Kill()
		c.WaitUntil(2*time.Second, "the region fails over", func() bool { return c.GetOwner("a") != owner })
		successor := c.GetOwner("a")
		request = ownershiptest.NewContext(c.GetRoute("a"), successor)
		response, err := successor.SplitRegion(t.Context(), &kvrpcpb.SplitRegionRequest{Context: request, SplitKeys: [][]byte{[]byte("m")}})
		require.NoError(t, err)
		require.EqualValues(t, 50, response.RegionError.GetFlashbackInProgress().GetFlashbackStartTs())
		regionErr, err = successor.ClearFlashback(t.Context(), request)
		require.NoError(t, err)
		require.Nil(t, regionErr)
		mustLookUp(t, c, successor, "a")
	})
}

func TestEpochNotMatchListsThePartsSplitOff(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		c.Split("b", "c")
		request := ownershiptest.NewContext(c.GetRoute("z"), owner)
		parts := c.Split("m", "n")
		_, regionErr := owner.Lookup(t.Context(), request, ownership.LookupOptions{})
		require.Equal(t, []*metapb.Region{parts[2].Region, parts[1].Region, parts[0].Region}, regionErr.GetEpochNotMatch().GetCurrentRegions())

		c.Split("o", "p", "q", "r", "s", "t", "u", "v", "w", "x", "y")
		_, regionErr = owner.Lookup(t.Context(), request, ownership.LookupOptions{})
		require.Len(t, regionErr.GetEpochNotMatch().GetCurrentRegions(), 11)
	})
}

func TestHintIsCurrentWithoutPlacement(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		route := c.GetRoute("a")
		c.Router().Close()
		require.NoError(t, owner.Shutdown(t.Context()))
		leader := c.ReadTopology().FindRegion(nil).Leader()
		for _, adapter := range c.ListAdapters() {
			_, regionErr := adapter.Lookup(t.Context(), ownershiptest.NewContext(route, adapter), ownership.LookupOptions{})
			if adapter.StoreID() == leader.StoreId {
				require.Nil(t, regionErr)
			} else {
				require.Equal(t, leader, regionErr.GetNotLeader().GetLeader())
			}
		}
	})
}

func TestLookupWaitsThroughHandOverAndThenRedirects(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter) {
		request := ownershiptest.NewContext(c.GetRoute("a"), owner)
		commit := owner.DB.HoldCommit(matchChange, faultkv.BeforeStore)
		transfer := startTransfer(t, c, "a", other)
		<-commit.Reached()
		time.AfterFunc(100*time.Millisecond, commit.Release)
		_, regionErr := owner.Lookup(t.Context(), request, ownership.LookupOptions{})
		require.Equal(t, other.StoreID(), regionErr.GetNotLeader().GetLeader().GetStoreId())
		require.NoError(t, <-transfer)
	})
}

func TestAdapterCutOffFromStoreStopsHoldingRequests(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		request := ownershiptest.NewContext(c.GetRoute("a"), owner)
		mustLookUp(t, c, owner, "a")
		owner.DB.CutOff()
		time.Sleep(3 * leaseDuration)
		startTime := time.Now()
		_, regionErr := owner.Lookup(t.Context(), request, ownership.LookupOptions{})
		requireRegionError(t, &errorpb.Error{NotLeader: &errorpb.NotLeader{RegionId: request.RegionId}}, regionErr)
		require.Zero(t, time.Since(startTime))
	})
}

func TestSplitRegionReplies(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, other *ownershiptest.Adapter) {
		original := c.GetRoute("z")
		split := func(adapter *ownershiptest.Adapter, request *kvrpcpb.Context, keys ...string) *kvrpcpb.SplitRegionResponse {
			var rawKeys [][]byte
			for _, key := range keys {
				rawKeys = append(rawKeys, []byte(key))
			}
			response, err := adapter.SplitRegion(t.Context(), &kvrpcpb.SplitRegionRequest{Context: request, SplitKeys: rawKeys})
			require.NoError(t, err)
			return response
		}
		response := split(owner, ownershiptest.NewContext(original, owner), "m", "c", "m", "")
		require.Len(t, response.Regions, 3)
		for index, startKey := range []string{"", "c", "m"} {
			part := response.Regions[index]
			require.Equal(t, topology.EncodeKey([]byte(startKey)), part.StartKey)
			require.Equal(t, original.Region.RegionEpoch.Version+2, part.RegionEpoch.Version)
			require.Equal(t, index == 2, part.Id == original.Region.Id)
			require.Equal(t, part, c.GetRoute(startKey).Region, "placement lacks a region that the reply names")
		}

		route := c.GetRoute("z")
		request := ownershiptest.NewContext(route, owner)
		require.Equal(t, route.Leader, split(other, request, "x").RegionError.GetNotLeader().GetLeader())
		requireRegionError(t, &errorpb.Error{EpochNotMatch: &errorpb.EpochNotMatch{CurrentRegions: []*metapb.Region{route.Region}}},
			split(owner, ownershiptest.NewContext(original, owner), "a").RegionError)
		requireRegionError(t, &errorpb.Error{KeyNotInRegion: &errorpb.KeyNotInRegion{
			Key: topology.EncodeKey([]byte("a")), RegionId: route.Region.Id, StartKey: route.Region.StartKey,
		}}, split(owner, request, "x", "a").RegionError)
		requireRegionError(t, &errorpb.Error{}, split(owner, request).RegionError)
		requireRegionError(t, &errorpb.Error{}, split(owner, request, "m").RegionError)
		requireRegionError(t, &errorpb.Error{RaftEntryTooLarge: &errorpb.RaftEntryTooLarge{RegionId: route.Region.Id}},
			split(owner, request, "x"+string(make([]byte, 200_000))).RegionError)
		require.NotNil(t, split(owner, nil, "x").RegionError.GetRegionNotFound())

		response = split(owner, request, "x")
		require.Equal(t, response.Regions, []*metapb.Region{response.Left, response.Right})
	})
}

func TestSplitWithUnknownOutcomeFailsTheTransport(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		reply := owner.DB.HoldCommit(matchChange, faultkv.AfterStore)
		request := &kvrpcpb.SplitRegionRequest{Context: ownershiptest.NewContext(c.GetRoute("a"), owner), SplitKeys: [][]byte{[]byte("m")}}
		split := runAsync(func() error {
			_, err := owner.SplitRegion(t.Context(), request)
			return err
		})
		<-reply.Reached()
		owner.Kill()
		reply.Release()
		require.Error(t, <-split)
	})
}

func TestLookupOfOpenRegionDoesNotAllocate(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		c.SplitEvenly(500)
		key := ownershiptest.FormatKey(400)
		ctx, request, options := t.Context(), ownershiptest.NewContext(c.GetRoute(key), owner), ownership.LookupOptions{Key: []byte(key), WriteBytes: 10}
		lookUpRepeatedly := func() {
			for range 10_000 {
				if _, regionErr := owner.Lookup(ctx, request, options); regionErr != nil {
					t.Fatal(regionErr)
				}
			}
		}
		lookUpRepeatedly()
		synctest.Wait()
		// The count covers the whole process, so a few allocations can be the runtime's.
		require.Less(t, testing.AllocsPerRun(5, lookUpRepeatedly), 100.0)
	})
}

func TestListHotKeysRanksByFrequency(t *testing.T) {
	runWithThreeAdapters(t, func(t *testing.T, c *cluster, owner, _ *ownershiptest.Adapter) {
		request := ownershiptest.NewContext(c.GetRoute("a"), owner)
		for index := range 5000 {
			key := []string{"hot", "hot", "hot", "warm", ownershiptest.FormatKey(index)}[index%5]
			_, regionErr := owner.Lookup(t.Context(), request, ownership.LookupOptions{Key: []byte(key)})
			require.Nil(t, regionErr)
			time.Sleep(time.Millisecond)
		}
		hotKeys := owner.ListHotKeys(10)
		require.Len(t, hotKeys, 2)
		require.Equal(t, "hot", string(hotKeys[0].Key))
		require.InDelta(t, 600, hotKeys[0].RequestsPerSecond, 200)
		require.Equal(t, "warm", string(hotKeys[1].Key))
	})
}
