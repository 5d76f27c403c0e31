package placement_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/pd/client/clients/router"
	pdhttp "github.com/tikv/pd/client/http"
	"github.com/tikv/pd/client/opt"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
)

func encodeKey(key string) []byte {
	return topology.EncodeKey([]byte(key))
}

// send makes a request of one member and returns the status and the body.
func (h *harness) send(index int, method, path, body string) (int, string) {
	h.t.Helper()
	request, err := http.NewRequestWithContext(h.ctx, method, "http://"+h.Addresses()[index]+"/pd/api/v1"+path, strings.NewReader(body))
	require.NoError(h.t, err)
	response, err := h.security.NewHTTPClient(testTimeout).Do(request)
	require.NoError(h.t, err)
	content, err := io.ReadAll(response.Body)
	require.NoError(h.t, err)
	require.NoError(h.t, response.Body.Close())
	return response.StatusCode, string(content)
}

func (h *harness) getRegion(key string) *router.Region {
	h.t.Helper()
	found, err := h.pd.GetRegion(h.ctx, encodeKey(key))
	require.NoError(h.t, err)
	return found
}

func listRegionIDs(regions []*router.Region) (ids []uint64) {
	for _, found := range regions {
		ids = append(ids, found.Meta.Id)
	}
	return ids
}

func TestRegionAndStoreQueries(t *testing.T) {
	h := startHarness(t, placementtest.Options{MemberCount: 3})
	storeIDs := h.startAdapters()
	split, err := h.pd.SplitAndScatterRegions(h.ctx, [][]byte{encodeKey("d"), encodeKey("b b"), encodeKey("f")})
	require.NoError(t, err)
	require.EqualValues(t, 100, split.SplitFinishedPercentage)
	require.EqualValues(t, 100, split.ScatterFinishedPercentage)
	ids := append([]uint64{h.getRegion("a").Meta.Id}, split.RegionsId...)
	before := h.getRegion("e")

	h.failOver()

	require.Equal(t, before.Meta, h.getRegion("e").Meta)
	require.Equal(t, ids[2], before.Meta.Id)
	previous, err := h.pd.GetPrevRegion(h.ctx, encodeKey("e"))
	require.NoError(t, err)
	require.Equal(t, ids[1], previous.Meta.Id)
	missing, err := h.pd.GetRegionByID(h.ctx, 1<<40)
	require.NoError(t, err)
	require.Nil(t, missing)
	scanned, err := h.pd.ScanRegions(h.ctx, encodeKey("c"), nil, 2) //nolint:staticcheck // client-go still calls it.
	require.NoError(t, err)
	require.Equal(t, ids[1:3], listRegionIDs(scanned))
	ranges := []router.KeyRange{
		{StartKey: nil, EndKey: encodeKey("a")}, {StartKey: encodeKey("a1"), EndKey: encodeKey("a2")},
		{StartKey: encodeKey("a3"), EndKey: encodeKey("c")}, {StartKey: encodeKey("g")},
	}
	for limit, expected := range map[int][]uint64{0: {ids[0], ids[1], ids[3]}, 2: ids[:2]} {
		scanned, err = h.pd.BatchScanRegions(h.ctx, ranges, limit, opt.WithOutputMustContainAllKeyRange())
		require.NoError(t, err)
		require.Equal(t, expected, listRegionIDs(scanned))
	}
	_, err = h.pd.BatchScanRegions(h.ctx, []router.KeyRange{ranges[1], ranges[0]}, 0)
	require.ErrorContains(t, err, "ranges overlapped")

	require.NoError(t, h.pd.ScatterRegion(h.ctx, ids[0]))
	require.ErrorContains(t, h.pd.ScatterRegion(h.ctx, 1<<40), "REGION_NOT_FOUND")
	operator, err := h.pd.GetOperator(h.ctx, ids[0])
	require.NoError(t, err)
	require.Equal(t, pdpb.ErrorType_REGION_NOT_FOUND, operator.Header.Error.Type)
	stores, err := h.pd.GetAllStores(h.ctx)
	require.NoError(t, err)
	require.Len(t, stores, 3)
	_, err = h.pd.GetStore(h.ctx, 999999)
	require.ErrorContains(t, err, "invalid store ID 999999, not found")

	checkHTTPQueries(t, h, ids, storeIDs)
}

func checkHTTPQueries(t *testing.T, h *harness, regionIDs, storeIDs []uint64) {
	byKey, err := h.http.GetRegionByKey(h.ctx, encodeKey("b b"))
	require.NoError(t, err)
	require.EqualValues(t, regionIDs[1], byKey.ID)
	require.Equal(t, strings.ToUpper(hex.EncodeToString(encodeKey("b b"))), byKey.StartKey)
	require.Len(t, byKey.Peers, 3)
	regions, err := h.http.GetRegionsByKeyRange(h.ctx, pdhttp.NewKeyRange(encodeKey("c"), encodeKey("e")), -1)
	require.NoError(t, err)
	require.EqualValues(t, 2, regions.Count)
	regions, err = h.http.GetRegionsByStoreID(h.ctx, storeIDs[0])
	require.NoError(t, err)
	require.EqualValues(t, 4, regions.Count)
	stats, err := h.http.GetRegionStatusByKeyRange(h.ctx, pdhttp.NewKeyRange(encodeKey("c"), nil), false)
	require.NoError(t, err)
	require.Equal(t, 3, stats.Count)
	require.Equal(t, 3, stats.StorePeerCount[storeIDs[1]])
	store, err := h.http.GetStore(h.ctx, storeIDs[2])
	require.NoError(t, err)
	require.Equal(t, "Up", store.Store.StateName)
	require.EqualValues(t, 4, store.Status.RegionCount)

	ownerID := h.getRegion("a").Leader.StoreId
	const safeTS = uint64(1000)
	require.NoError(t, topology.RaiseClusterSafeTS(h.ctx, h.db, safeTS))
	minimum, byStoreID, err := h.http.GetMinResolvedTSByStoresIDs(h.ctx, []uint64{ownerID})
	require.NoError(t, err)
	require.Equal(t, map[uint64]uint64{ownerID: safeTS}, byStoreID)
	require.Equal(t, safeTS, minimum)
	clusterMinimum, _, err := h.http.GetMinResolvedTSByStoresIDs(h.ctx, nil)
	require.NoError(t, err)
	require.Equal(t, safeTS, clusterMinimum)

	version, err := h.http.GetClusterVersion(h.ctx)
	require.NoError(t, err)
	require.Equal(t, "8.5.8", version)
	replication, err := h.http.GetReplicateConfig(h.ctx)
	require.NoError(t, err)
	require.EqualValues(t, 3, replication["max-replicas"])
	health, err := h.http.GetHealthStatus(h.ctx)
	require.NoError(t, err)
	for index, member := range health {
		require.Equal(t, h.Node(index) != nil, member.Health)
	}
}

func TestOperatorsThroughFollower(t *testing.T) {
	h := startHarness(t, placementtest.Options{MemberCount: 3})
	storeIDs := h.startAdapters()
	followerIndex := (h.WaitForLeader() + 1) % 3
	post := func(path string, expectedStatus int, body map[string]any) {
		t.Helper()
		encoded, err := json.Marshal(body)
		require.NoError(t, err)
		status, content := h.send(followerIndex, http.MethodPost, path, string(encoded))
		require.Equal(t, expectedStatus, status, content)
	}
	post("/operators", http.StatusOK, map[string]any{
		"name": "split-region", "region_id": h.getRegion("a").Meta.Id, "policy": "usekey", "keys": []string{hex.EncodeToString(encodeKey("m"))},
	})
	left, right := h.getRegion("a").Meta, h.getRegion("z").Meta
	require.True(t, bytes.Equal(left.EndKey, encodeKey("m")))
	post("/operators", http.StatusOK, map[string]any{"name": "transfer-leader", "region_id": left.Id, "to_store_id": storeIDs[2]})
	require.Equal(t, storeIDs[2], h.getRegion("a").Leader.StoreId)
	post("/operators", http.StatusOK, map[string]any{"name": "merge-region", "source_region_id": right.Id, "target_region_id": left.Id})
	require.Equal(t, h.getRegion("a").Meta.Id, h.getRegion("z").Meta.Id)
	post("/operators", http.StatusNotFound, map[string]any{"name": "transfer-leader", "region_id": 1 << 40, "to_store_id": storeIDs[2]})
	post("/operators", http.StatusBadRequest, map[string]any{"name": "add-peer"})
	post("/operators", http.StatusBadRequest, map[string]any{"name": "split-region", "region_id": "one"})

	ownerID := h.getRegion("a").Leader.StoreId
	post(fmt.Sprintf("/store/%d/state?state=Offline", ownerID), http.StatusOK, nil)
	require.NotEqual(t, ownerID, h.getRegion("a").Leader.StoreId)
	post(fmt.Sprintf("/store/%d/state?state=Up", ownerID), http.StatusOK, nil)
	store, err := h.pd.GetStore(h.ctx, ownerID)
	require.NoError(t, err)
	require.Equal(t, metapb.StoreState_Up, store.State)

	require.NoError(t, h.http.TransferLeader(h.ctx, fmt.Sprintf("placement-%d", followerIndex)))
	h.waitForTimestamp()
	isPaused := func() bool {
		status, content := h.send(followerIndex, http.MethodGet, "/schedulers?status=paused", "")
		return status != http.StatusOK || strings.Contains(content, "balance-leader-scheduler")
	}
	require.True(t, isPaused())
	require.NoError(t, h.http.SetSchedulerDelay(h.ctx, "balance-leader-scheduler", 1))
	require.Eventually(t, func() bool { return !isPaused() }, testTimeout, pollInterval)
}
