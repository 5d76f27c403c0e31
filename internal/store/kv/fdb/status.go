package fdb

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

type statusMessage struct {
	Description string `json:"description"`
}

// statusDocument is the part of `status json` that kv.Health needs.
type statusDocument struct {
	Client struct {
		DatabaseStatus struct {
			IsAvailable bool `json:"available"`
		} `json:"database_status"`
		Messages []statusMessage `json:"messages"`
	} `json:"client"`
	Cluster struct {
		Configuration struct {
			RedundancyMode string `json:"redundancy_mode"`
			StorageEngine  string `json:"storage_engine"`
		} `json:"configuration"`
		FaultTolerance struct {
			Availability int `json:"max_zone_failures_without_losing_availability"`
			Data         int `json:"max_zone_failures_without_losing_data"`
		} `json:"fault_tolerance"`
		LockState struct {
			IsLocked bool `json:"locked"`
		} `json:"database_lock_state"`
		Data struct {
			State struct {
				Name string `json:"name"`
			} `json:"state"`
		} `json:"data"`
		QualityOfService struct {
			LimitedBy struct {
				Name string `json:"name"`
			} `json:"performance_limited_by"`
		} `json:"qos"`
		Messages []statusMessage `json:"messages"`
	} `json:"cluster"`
}

// unlimitedReason is the ratekeeper's name for the absence of a limit.
const unlimitedReason = "workload"

func decodeStatus(document []byte) (kv.Health, error) {
	var status statusDocument
	if err := json.Unmarshal(document, &status); err != nil {
		return kv.Health{}, fmt.Errorf("decode FoundationDB's status of %d bytes: %w", len(document), err)
	}
	cluster := status.Cluster
	result := kv.Health{
		IsAvailable:    status.Client.DatabaseStatus.IsAvailable,
		IsLocked:       cluster.LockState.IsLocked,
		RedundancyMode: cluster.Configuration.RedundancyMode,
		StorageEngine:  cluster.Configuration.StorageEngine,
		FaultTolerance: max(min(cluster.FaultTolerance.Availability, cluster.FaultTolerance.Data), 0),
		DataState:      cluster.Data.State.Name,
	}
	if reason := cluster.QualityOfService.LimitedBy.Name; reason != unlimitedReason {
		result.LimitingReason = reason
	}
	for _, message := range slices.Concat(status.Client.Messages, cluster.Messages) {
		result.Problems = append(result.Problems, message.Description)
	}
	return result, nil
}
