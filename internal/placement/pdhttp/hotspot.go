package pdhttp

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	pdclient "github.com/tikv/pd/client/http"

	"github.com/parvane/kvbridge/internal/placement/routing"
)

// regionMeasures holds what the paths below /regions order by, largest first.
var regionMeasures = map[string]func(routing.RegionStats) float64{
	"readflow":   func(stats routing.RegionStats) float64 { return stats.Load.ReadBytes },
	"writeflow":  func(stats routing.RegionStats) float64 { return stats.Load.WrittenBytes },
	"readquery":  func(stats routing.RegionStats) float64 { return stats.Load.ReadRequests },
	"writequery": func(stats routing.RegionStats) float64 { return stats.Load.WriteRequests },
	"size":       func(stats routing.RegionStats) float64 { return float64(stats.ApproximateBytes) },
}

var directionNames = map[routing.Direction]string{routing.Reads: "read", routing.Writes: "write"}

func (h *handler) registerHotspots() {
	for direction, name := range directionNames {
		h.handleOnLeader("GET /hotspot/regions/"+name, func(_ context.Context, request call) (any, error) { return listHotRegions(request, direction) })
	}
	h.handleOnLeader("GET /hotspot/stores", listStoreRates)
	for name, measure := range regionMeasures {
		h.handleOnLeader("GET /regions/"+name, func(_ context.Context, request call) (any, error) { return listTopRegions(request, measure) })
	}
}

// listHotRegions covers the stores of the store_id parameters, or all. Only
// a region's owner does any work for it, so no other peer is ever hot.
func listHotRegions(request call, direction routing.Direction) (any, error) {
	var storeIDs []uint64
	for _, text := range request.URL.Query()["store_id"] {
		store, err := findStoreByID(request.router, text)
		if err != nil {
			return nil, err
		}
		storeIDs = append(storeIDs, store)
	}
	stores := pdclient.StoreHotPeersStat{}
	for _, flow := range request.router.ListStoreFlows(direction) {
		if storeIDs == nil || slices.Contains(storeIDs, flow.StoreID) {
			stores[flow.StoreID] = describeHotRegions(flow)
		}
	}
	return pdclient.StoreHotPeersInfos{AsPeer: stores, AsLeader: stores}, nil
}

func findStoreByID(router *routing.Router, text string) (uint64, error) {
	id, err := parseID(text)
	if _, exists := router.GetStore(id); err == nil && !exists {
		err = newStatusError(http.StatusNotFound, "[PD:core:ErrStoreNotFound]store %d not found", id)
	}
	return id, err
}

func describeHotRegions(flow routing.StoreFlow) *pdclient.HotPeersStat {
	store := &pdclient.HotPeersStat{
		StoreByteRate: flow.Total.Bytes, StoreKeyRate: flow.Total.Keys, StoreQueryRate: flow.Total.Requests,
		Count: len(flow.HotRegions), Stats: make([]pdclient.HotPeerStatShow, len(flow.HotRegions)),
	}
	for index, region := range flow.HotRegions {
		store.TotalBytesRate += region.Bytes
		store.TotalKeysRate += region.Keys
		store.TotalQueryRate += region.Requests
		store.Stats[index] = pdclient.HotPeerStatShow{
			StoreID: flow.StoreID, IsLeader: true, RegionID: region.Record.ID, HotDegree: region.Degree,
			ByteRate: region.Bytes, KeyRate: region.Keys, QueryRate: region.Requests, LastUpdateTime: flow.ReportTime,
		}
		for _, peer := range region.Record.Peers {
			store.Stats[index].Stores = append(store.Stats[index].Stores, peer.StoreID)
		}
	}
	return store
}

func listStoreRates(_ context.Context, request call) (any, error) {
	rates := object{}
	for direction, name := range directionNames {
		bytes, keys, requests := map[uint64]float64{}, map[uint64]float64{}, map[uint64]float64{}
		for _, flow := range request.router.ListStoreFlows(direction) {
			bytes[flow.StoreID], keys[flow.StoreID], requests[flow.StoreID] = flow.Total.Bytes, flow.Total.Keys, flow.Total.Requests
		}
		rates["bytes-"+name+"-rate"], rates["keys-"+name+"-rate"], rates["query-"+name+"-rate"] = bytes, keys, requests
	}
	return rates, nil
}

func listTopRegions(request call, measure func(routing.RegionStats) float64) (any, error) {
	limit, err := parseLimit(request)
	if err != nil {
		return nil, err
	}
	regions := describeRegions(request.router, nil, nil, 0)
	slices.SortStableFunc(regions, func(a, b regionInfo) int { return cmp.Compare(measure(b.stats), measure(a.stats)) })
	return newRegionList(regions[:min(max(limit, 0), len(regions))]), nil
}
