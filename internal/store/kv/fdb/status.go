package fdb

import (
	"encoding/json"
	"fmt"
	"maps"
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
			LogicalBytes int64 `json:"total_kv_size_bytes"`
			DiskBytes    int64 `json:"total_disk_used_bytes"`
			Movement     *struct {
				MovingBytes int64 `json:"in_flight_bytes"`
				QueuedBytes int64 `json:"in_queue_bytes"`
				MovedBytes  int64 `json:"total_written_bytes"`
			} `json:"moving_data"`
		} `json:"data"`
		QualityOfService struct {
			LimitedBy struct {
				Name string `json:"name"`
			} `json:"performance_limited_by"`
		} `json:"qos"`
		Processes   map[string]statusProcess `json:"processes"`
		GrayFailure struct {
			ExcludedServers []statusProcess `json:"excluded_servers"`
		} `json:"gray_failure"`
		Layers struct {
			Backup json.RawMessage `json:"backup"`
		} `json:"layers"`
		Messages []statusMessage `json:"messages"`
	} `json:"cluster"`
}

// statusBackupLayer is written by the backup agents every 40 s, and expires 120 s after the last one has stopped.
type statusBackupLayer struct {
	AgentCount int `json:"instances_running"`
	// Tags holds a statusBackupTag for each tag. In release 8.0 it also has "timestamp": a number, or with several agents an object.
	Tags map[string]json.RawMessage `json:"tags"`
}

type statusBackupTag struct {
	IsRunning         *bool  `json:"running_backup"`
	RestorableVersion *int64 `json:"last_restorable_version"`
	// AgeSeconds was the age of RestorableVersion when the agent wrote the report.
	AgeSeconds float64 `json:"last_restorable_seconds_behind"`
}

const (
	// unlimitedReason is the ratekeeper's name for the absence of a limit.
	unlimitedReason   = "workload"
	versionsPerSecond = 1e6
)

// listBackups computes ages at currentVersion, so that they grow between the agents' reports.
func (l statusBackupLayer) listBackups(currentVersion int64) (backups []kv.StoreBackup) {
	for _, name := range slices.Sorted(maps.Keys(l.Tags)) {
		var tag statusBackupTag
		if json.Unmarshal(l.Tags[name], &tag) != nil || tag.IsRunning == nil {
			continue
		}
		backup := kv.StoreBackup{Tag: name, IsRunning: *tag.IsRunning}
		if tag.RestorableVersion != nil {
			backup.AgeSeconds = new(max(float64(currentVersion-*tag.RestorableVersion)/versionsPerSecond, tag.AgeSeconds, 0))
		}
		backups = append(backups, backup)
	}
	return backups
}

func decodeStatus(document []byte) (kv.Health, error) {
	var status statusDocument
	if err := json.Unmarshal(document, &status); err != nil {
		return kv.Health{}, fmt.Errorf("decode FoundationDB's status of %d bytes: %w", len(document), err)
	}
	cluster := status.Cluster
	// Clients write the layers, so a malformed one counts as missing and does not hide the rest of the status.
	var backupLayer statusBackupLayer
	if json.Unmarshal(cluster.Layers.Backup, &backupLayer) != nil {
		backupLayer = statusBackupLayer{}
	}
	result := kv.Health{
		IsAvailable:    status.Client.DatabaseStatus.IsAvailable,
		IsLocked:       cluster.LockState.IsLocked,
		RedundancyMode: cluster.Configuration.RedundancyMode,
		StorageEngine:  cluster.Configuration.StorageEngine,
		FaultTolerance: max(min(cluster.FaultTolerance.Availability, cluster.FaultTolerance.Data), 0),
		DataState:      cluster.Data.State.Name,
		Processes:      listProcesses(cluster.Processes),

		BackupAgentCount: backupLayer.AgentCount,
		Backups:          backupLayer.listBackups(getNewestVersion(cluster.Processes)),
	}
	if movement := cluster.Data.Movement; movement != nil {
		result.Data = &kv.StoreData{
			LogicalBytes: cluster.Data.LogicalBytes, DiskBytes: cluster.Data.DiskBytes,
			MovingBytes: movement.MovingBytes, QueuedBytes: movement.QueuedBytes, MovedBytes: movement.MovedBytes,
		}
	}
	if reason := cluster.QualityOfService.LimitedBy.Name; reason != unlimitedReason {
		result.LimitingReason = reason
	}
	for _, process := range cluster.Processes {
		if process.IsDegraded {
			result.DegradedProcesses = append(result.DegradedProcesses, process.Address)
		}
	}
	for _, process := range cluster.GrayFailure.ExcludedServers {
		result.DegradedProcesses = append(result.DegradedProcesses, process.Address)
	}
	slices.Sort(result.DegradedProcesses)
	result.DegradedProcesses = slices.Compact(result.DegradedProcesses)
	for _, message := range slices.Concat(status.Client.Messages, cluster.Messages) {
		result.Problems = append(result.Problems, message.Description)
	}
	return result, nil
}
