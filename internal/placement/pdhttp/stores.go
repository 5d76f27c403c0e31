package pdhttp

import (
	"context"
	"errors"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/docker/go-units"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/routing"
)

type storeMeta struct {
	*metapb.Store
	StateName string `json:"state_name"`
}

func (h *handler) registerStores() {
	h.handleOnLeader("GET /stores", listStores)
	h.handleOnLeader("GET /store/{id}", getStore)
	h.handleOnLeader("DELETE /store/{id}", deleteStore)
	h.handleOnLeader("POST /store/{id}/state", setStoreState)
	h.handleOnLeader("GET /min-resolved-ts", getMinResolvedTS)
}

// convertToMiB rounds up, as PD's sizes do: only an unmeasured size is 0.
func convertToMiB(byteCount int64) int64 {
	return (byteCount + units.MiB - 1) / units.MiB
}

func describeStore(store routing.StoreStatus) object {
	return object{
		"store": storeMeta{Store: store.Meta, StateName: store.StateName},
		"status": object{
			"capacity":          units.BytesSize(float64(store.Stats.GetCapacity())),
			"available":         units.BytesSize(float64(store.Stats.GetAvailable())),
			"used_size":         units.BytesSize(float64(store.Stats.GetUsedSize())),
			"leader_count":      store.LeaderCount,
			"leader_weight":     1,
			"leader_score":      store.LeaderCount,
			"leader_size":       convertToMiB(store.LeaderBytes),
			"region_count":      store.RegionCount,
			"region_weight":     1,
			"region_score":      convertToMiB(store.RegionBytes),
			"region_size":       convertToMiB(store.RegionBytes),
			"start_ts":          store.StartTime,
			"last_heartbeat_ts": store.LastHeartbeat,
			"uptime":            max(store.LastHeartbeat.Sub(store.StartTime), 0).Round(time.Second).String(),

			"kvbridge_is_disconnected": store.IsDisconnected,
		},
	}
}

// listStores omits tombstones unless the state parameters ask for them.
func listStores(_ context.Context, request call) (any, error) {
	states := request.URL.Query()["state"]
	stores := []object{}
	for _, store := range request.router.ListStores() {
		state := store.Meta.State
		if len(states) == 0 && state != metapb.StoreState_Tombstone || slices.Contains(states, strconv.Itoa(int(state))) {
			stores = append(stores, describeStore(store))
		}
	}
	return object{"count": len(stores), "stores": stores}, nil
}

func findStore(request call) (routing.StoreStatus, error) {
	id, err := parseID(request.PathValue("id"))
	if err != nil {
		return routing.StoreStatus{}, err
	}
	store, exists := request.router.GetStore(id)
	if !exists {
		return store, newStatusError(http.StatusNotFound, "[PD:core:ErrStoreNotFound]store %d not found", id)
	}
	return store, nil
}

func getStore(_ context.Context, request call) (any, error) {
	store, err := findStore(request)
	if err != nil {
		return nil, err
	}
	return describeStore(store), nil
}

// deleteStore drains an adapter and, if it has stopped, makes it a tombstone.
func deleteStore(ctx context.Context, request call) (any, error) {
	store, err := findStore(request)
	if err != nil {
		return nil, err
	}
	if err := request.router.DrainStore(ctx, store.Meta.Id); err != nil {
		return nil, err
	}
	err = request.router.RemoveStore(ctx, store.Meta.Id)
	if errors.Is(err, routing.ErrInvalidOperation) {
		err = nil // The adapter is still running.
	}
	return "The store is set as Offline.", err
}

// setStoreState drains an adapter (Offline) or lets it own regions again (Up).
func setStoreState(ctx context.Context, request call) (any, error) {
	store, err := findStore(request)
	if err != nil {
		return nil, err
	}
	switch state := request.URL.Query().Get("state"); strings.ToLower(state) {
	case "offline":
		err = request.router.DrainStore(ctx, store.Meta.Id)
	case "up":
		err = request.router.ResumeStore(ctx, store.Meta.Id)
	default:
		err = newStatusError(http.StatusBadRequest, "invalid state %s", state)
	}
	return "The store's state is updated.", err
}

func getMinResolvedTS(ctx context.Context, request call) (any, error) {
	timestamps, err := request.leadership.GetSafeTimestamps(ctx)
	if err != nil {
		return nil, err
	}
	var reported map[uint64]uint64
	switch scope := request.URL.Query().Get("scope"); scope {
	case "":
	case "cluster":
		reported = timestamps
	default:
		if reported, err = selectSafeTimestamps(timestamps, scope); err != nil {
			return nil, err
		}
		timestamps = reported
	}
	var minimum uint64
	if len(timestamps) > 0 {
		minimum = slices.Min(slices.Collect(maps.Values(timestamps)))
	}
	return object{
		"is_real_time": true, "persist_interval": coordinator.SafeTSInterval.String(),
		"min_resolved_ts": minimum, "stores_min_resolved_ts": reported,
	}, nil
}

// selectSafeTimestamps reports, as PD does, the largest value for a store that
// is unknown or owns no region.
func selectSafeTimestamps(timestamps map[uint64]uint64, storeIDs string) (map[uint64]uint64, error) {
	selected := make(map[uint64]uint64)
	for text := range strings.SplitSeq(storeIDs, ",") {
		id, err := parseID(text)
		if err != nil {
			return nil, err
		}
		selected[id] = math.MaxUint64
		if timestamp, exists := timestamps[id]; exists {
			selected[id] = timestamp
		}
	}
	return selected, nil
}
