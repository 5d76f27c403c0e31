package pdhttp

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/parvane/kvbridge/internal/placement/routing"
)

const (
	defaultScanLimit = 16
	maxScanLimit     = 10240
	// emptyRegionMiB is the size up to which PD calls a region empty.
	emptyRegionMiB = 1
	// reportIntervalSeconds is the period of PD's per-region byte and key counts.
	reportIntervalSeconds = 60
)

type regionInfo struct {
	ID                uint64              `json:"id"`
	StartKey          string              `json:"start_key"`
	EndKey            string              `json:"end_key"`
	Epoch             *metapb.RegionEpoch `json:"epoch,omitempty"`
	Peers             []*metapb.Peer      `json:"peers,omitempty"`
	Leader            *metapb.Peer        `json:"leader,omitempty"`
	DownPeers         []*pdpb.PeerStats   `json:"down_peers,omitempty"`
	WrittenBytes      uint64              `json:"written_bytes"`
	ReadBytes         uint64              `json:"read_bytes"`
	WrittenKeys       uint64              `json:"written_keys"`
	ReadKeys          uint64              `json:"read_keys"`
	ApproximateSize   int64               `json:"approximate_size"`
	ApproximateKeys   int64               `json:"approximate_keys"`
	RequestsPerSecond float64             `json:"kvbridge_requests_per_second"`

	stats routing.RegionStats
}

func (h *handler) registerRegions() {
	h.handleOnLeader("GET /region/id/{id}", getRegionByID)
	h.handleOnLeader("GET /region/key/{key...}", getRegionByKey)
	h.handleOnLeader("GET /regions", func(_ context.Context, request call) (any, error) {
		return newRegionList(describeRegions(request.router, nil, nil, 0)), nil
	})
	h.handleOnLeader("GET /regions/count", func(_ context.Context, request call) (any, error) {
		return object{"count": request.router.GetRegionCount(), "regions": nil}, nil
	})
	h.handleOnLeader("GET /regions/key", scanRegions)
	h.handleOnLeader("GET /regions/store/{id}", listStoreRegions)
	h.handleOnLeader("GET /regions/check/empty-region", listEmptyRegions)
	h.handleOnLeader("GET /stats/region", getRegionStats)
}

func describeRegion(router *routing.Router, route routing.Route) regionInfo {
	stats := router.GetRegionStats(route.Region.Id)
	return regionInfo{
		ID:                route.Region.Id,
		StartKey:          fmt.Sprintf("%X", route.Region.StartKey),
		EndKey:            fmt.Sprintf("%X", route.Region.EndKey),
		Epoch:             route.Region.RegionEpoch,
		Peers:             route.Region.Peers,
		Leader:            route.Leader,
		DownPeers:         route.DownPeers,
		WrittenBytes:      uint64(stats.Load.WrittenBytes * reportIntervalSeconds),
		ReadBytes:         uint64(stats.Load.ReadBytes * reportIntervalSeconds),
		WrittenKeys:       uint64(stats.Load.WrittenKeys * reportIntervalSeconds),
		ReadKeys:          uint64(stats.Load.ReadKeys * reportIntervalSeconds),
		ApproximateSize:   convertToMiB(stats.ApproximateBytes),
		ApproximateKeys:   stats.ApproximateKeys,
		RequestsPerSecond: stats.Load.Requests,
		stats:             stats,
	}
}

func describeRegions(router *routing.Router, startKey, endKey []byte, limit int) []regionInfo {
	routes := router.ScanRegions(startKey, endKey, limit)
	regions := make([]regionInfo, len(routes))
	for index, route := range routes {
		regions[index] = describeRegion(router, route)
	}
	return regions
}

func newRegionList(regions []regionInfo) object {
	return object{"count": len(regions), "regions": regions}
}

// getRegionByID answers an unknown ID with an empty region, as PD does.
func getRegionByID(_ context.Context, request call) (any, error) {
	id, err := parseID(request.PathValue("id"))
	if route, exists := request.router.GetRegionByID(id); exists {
		return describeRegion(request.router, route), err
	}
	return regionInfo{}, err
}

// parseKey decodes a key as the request's format parameter says.
func parseKey(request call, text string) ([]byte, error) {
	if request.URL.Query().Get("format") != "hex" {
		return []byte(text), nil
	}
	key, err := hex.DecodeString(text)
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "key is not hexadecimal: %v", err)
	}
	return key, nil
}

func getRegionByKey(_ context.Context, request call) (any, error) {
	// Clients escape the key as a query value, in which "+" is a space.
	text, err := url.QueryUnescape(strings.TrimPrefix(request.URL.EscapedPath(), apiPrefix+"/region/key/"))
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "%v", err)
	}
	key, err := parseKey(request, text)
	if route, exists := request.router.GetRegion(key); exists {
		return describeRegion(request.router, route), err
	}
	return regionInfo{}, err
}

func scanRegions(_ context.Context, request call) (any, error) {
	query := request.URL.Query()
	startKey, err := parseKey(request, query.Get("key"))
	if err != nil {
		return nil, err
	}
	endKey, err := parseKey(request, query.Get("end_key"))
	if err != nil {
		return nil, err
	}
	limit, err := parseLimit(request)
	if err != nil {
		return nil, err
	}
	return newRegionList(describeRegions(request.router, startKey, endKey, limit)), nil
}

func parseLimit(request call) (int, error) {
	query := request.URL.Query()
	if !query.Has("limit") {
		return defaultScanLimit, nil
	}
	limit, err := strconv.Atoi(query.Get("limit"))
	if err != nil {
		return 0, newStatusError(http.StatusBadRequest, "limit %q is not an integer", query.Get("limit"))
	}
	return min(limit, maxScanLimit), nil
}

func listStoreRegions(_ context.Context, request call) (any, error) {
	storeID, err := parseID(request.PathValue("id"))
	return newRegionList(slices.DeleteFunc(describeRegions(request.router, nil, nil, 0), func(region regionInfo) bool {
		return !slices.ContainsFunc(region.Peers, func(peer *metapb.Peer) bool { return peer.StoreId == storeID })
	})), err
}

func listEmptyRegions(_ context.Context, request call) (any, error) {
	return newRegionList(slices.DeleteFunc(describeRegions(request.router, nil, nil, 0), func(region regionInfo) bool {
		return region.ApproximateSize > emptyRegionMiB
	})), nil
}

type regionStats struct {
	Count            int              `json:"count"`
	EmptyCount       int              `json:"empty_count"`
	StorageSize      int64            `json:"storage_size"`
	StorageKeys      int64            `json:"storage_keys"`
	StoreLeaderCount map[uint64]int   `json:"store_leader_count"`
	StorePeerCount   map[uint64]int   `json:"store_peer_count"`
	StorePeerSize    map[uint64]int64 `json:"store_peer_size"`
	StorePeerKeys    map[uint64]int64 `json:"store_peer_keys"`
}

func getRegionStats(_ context.Context, request call) (any, error) {
	query := request.URL.Query()
	regions := describeRegions(request.router, []byte(query.Get("start_key")), []byte(query.Get("end_key")), 0)
	if query.Has("count") {
		return regionStats{Count: len(regions)}, nil
	}
	stats := regionStats{
		Count: len(regions), StoreLeaderCount: map[uint64]int{}, StorePeerCount: map[uint64]int{},
		StorePeerSize: map[uint64]int64{}, StorePeerKeys: map[uint64]int64{},
	}
	for _, region := range regions {
		if region.ApproximateSize <= emptyRegionMiB {
			stats.EmptyCount++
		}
		stats.StorageSize += region.ApproximateSize
		stats.StorageKeys += region.ApproximateKeys
		if region.Leader != nil {
			stats.StoreLeaderCount[region.Leader.StoreId]++
		}
		for _, peer := range region.Peers {
			stats.StorePeerCount[peer.StoreId]++
			stats.StorePeerSize[peer.StoreId] += region.ApproximateSize
			stats.StorePeerKeys[peer.StoreId] += region.ApproximateKeys
		}
	}
	return stats, nil
}
