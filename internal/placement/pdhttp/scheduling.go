package pdhttp

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"

	"github.com/parvane/kvbridge/internal/placement/routing"
)

// schedulerNames are PD's names for what the routing table does. They share one
// switch: pausing any of them, or "all", pauses all.
var schedulerNames = []string{"balance-leader-scheduler", "balance-hot-region-scheduler"}

// operatorRequest holds the fields of all operators.
type operatorRequest struct {
	Name           string   `json:"name"`
	RegionID       uint64   `json:"region_id"`
	ToStoreID      uint64   `json:"to_store_id"`
	SourceRegionID uint64   `json:"source_region_id"`
	TargetRegionID uint64   `json:"target_region_id"`
	Policy         string   `json:"policy"`
	Keys           []string `json:"keys"`
}

func (h *handler) registerScheduling() {
	h.handleOnLeader("POST /operators", createOperator)
	// An operator ends within the call that creates it, so none is ever pending.
	h.handleOnLeader("GET /operators", replyWith([]string{}))
	h.handleOnLeader("DELETE /operators", replyWith("All pending operator are canceled."))
	h.handleOnLeader("GET /schedulers", listSchedulers)
	h.handleOnLeader("POST /schedulers/{name}", pauseScheduler)
}

func createOperator(ctx context.Context, request call) (any, error) {
	operator, err := decodeBody[operatorRequest](request)
	if err != nil {
		return nil, err
	}
	switch operator.Name {
	case "transfer-leader":
		err = request.router.TransferLeader(ctx, operator.RegionID, operator.ToStoreID)
	case "split-region":
		err = splitRegion(ctx, request.router, operator)
	case "merge-region":
		err = request.router.MergeRegions(ctx, operator.SourceRegionID, operator.TargetRegionID)
	case "scatter-region":
		err = request.router.ScatterRegions(ctx, []uint64{operator.RegionID})
	default:
		err = newStatusError(http.StatusBadRequest, "unknown operator %q", operator.Name)
	}
	return "The operator is created.", err
}

func splitRegion(ctx context.Context, router *routing.Router, operator operatorRequest) error {
	var keys [][]byte
	switch operator.Policy {
	case "scan", "approximate":
	case "usekey":
		for index, text := range operator.Keys {
			key, err := hex.DecodeString(text)
			if err != nil {
				return newStatusError(http.StatusBadRequest, "keys[%d] is not hexadecimal: %v", index, err)
			}
			keys = append(keys, key)
		}
		if len(keys) == 0 {
			return newStatusError(http.StatusBadRequest, "policy usekey needs keys")
		}
	default:
		return newStatusError(http.StatusBadRequest, "split policy %q is not scan, approximate or usekey", operator.Policy)
	}
	_, err := router.SplitRegion(ctx, operator.RegionID, keys)
	return err
}

func listSchedulers(_ context.Context, request call) (any, error) {
	status := request.URL.Query().Get("status")
	if status == "" || status == "paused" && request.router.IsSchedulingPaused() {
		return schedulerNames, nil
	}
	return []string{}, nil
}

func pauseScheduler(ctx context.Context, request call) (any, error) {
	if name := request.PathValue("name"); name != "all" && !slices.Contains(schedulerNames, name) {
		return nil, newStatusError(http.StatusNotFound, "[PD:scheduler:ErrSchedulerNotFound]scheduler not found")
	}
	body, err := decodeBody[map[string]int64](request)
	if err != nil {
		return nil, err
	}
	seconds, exists := body["delay"]
	if !exists || seconds < 0 {
		return nil, newStatusError(http.StatusBadRequest, "missing pause time: delay must be 0 or more seconds")
	}
	return "Pause or resume the scheduler successfully.", request.leadership.PauseScheduling(ctx, seconds)
}
