package fdb

import (
	"maps"
	"slices"
	"strings"

	"github.com/parvane/kvbridge/internal/store/kv"
)

type statusProcess struct {
	Address string `json:"address"`
	Release string `json:"version"`
	// IsDegraded is set by a log whose disk has stalled.
	IsDegraded bool    `json:"degraded"`
	BusyRatio  float64 `json:"run_loop_busy"`
	Disk       struct {
		BusyRatio float64 `json:"busy"`
	} `json:"disk"`
	Memory struct {
		ResidentBytes int64 `json:"rss_bytes"`
		LimitBytes    int64 `json:"limit_bytes"`
	} `json:"memory"`
	Roles []statusRole `json:"roles"`
}

// statusRole has only Name unless the role keeps data and has answered the status request.
type statusRole struct {
	Name    string `json:"role"`
	Version int64  `json:"data_version"`
	// The ratekeeper compares AvailableBytes with TotalBytes, for logs too.
	TotalBytes     int64         `json:"kvstore_total_bytes"`
	AvailableBytes int64         `json:"kvstore_available_bytes"`
	UsedBytes      int64         `json:"kvstore_used_bytes"`
	QueueFileBytes int64         `json:"queue_disk_used_bytes"`
	InputBytes     statusCounter `json:"input_bytes"`
	DurableBytes   statusCounter `json:"durable_bytes"`
	Lag            struct {
		Seconds float64 `json:"seconds"`
	} `json:"data_lag"`
}

type statusCounter struct {
	Value int64 `json:"counter"`
}

// getNewestVersion returns the newest version that a log or storage role reports, or 0.
func getNewestVersion(processes map[string]statusProcess) (version int64) {
	for _, process := range processes {
		for _, role := range process.Roles {
			version = max(version, role.Version)
		}
	}
	return version
}

func listProcesses(processesByID map[string]statusProcess) (processes []kv.StoreProcess) {
	for _, id := range slices.Sorted(maps.Keys(processesByID)) {
		processes = append(processes, convertProcess(processesByID[id]))
	}
	slices.SortStableFunc(processes, func(a, b kv.StoreProcess) int { return strings.Compare(a.Address, b.Address) })
	return slices.CompactFunc(processes, func(a, b kv.StoreProcess) bool { return a.Address == b.Address })
}

func convertProcess(status statusProcess) kv.StoreProcess {
	process := kv.StoreProcess{
		Address: status.Address, Release: status.Release, BusyRatio: status.BusyRatio, DiskBusyRatio: status.Disk.BusyRatio,
		MemoryBytes: status.Memory.ResidentBytes, MemoryLimitBytes: status.Memory.LimitBytes,
	}
	for _, role := range status.Roles {
		process.Roles = append(process.Roles, role.Name)
		if role.TotalBytes <= 0 || role.Name != kv.RoleLog && role.Name != kv.RoleStorage {
			continue
		}
		if process.Disks == nil {
			process.Disks = make(map[string]kv.StoreDisk)
		}
		// After a recovery a process has several log roles, which share their files.
		previous := process.Disks[role.Name]
		process.Disks[role.Name] = kv.StoreDisk{
			TotalBytes: role.TotalBytes, AvailableBytes: min(max(role.AvailableBytes, 0), role.TotalBytes),
			UsedBytes:  max(previous.UsedBytes, role.UsedBytes+role.QueueFileBytes),
			QueueBytes: previous.QueueBytes + max(role.InputBytes.Value-role.DurableBytes.Value, 0),
			LagSeconds: max(previous.LagSeconds, role.Lag.Seconds),
		}
	}
	slices.Sort(process.Roles)
	process.Roles = slices.Compact(process.Roles)
	return process
}
