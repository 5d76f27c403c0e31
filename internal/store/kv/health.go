package kv

import (
	"context"
	"errors"
	"fmt"
)

// Health is a store's own report of its state, for operators. The strings are
// the store's own names. Only IsAvailable and Problems are set if the store's
// status service is unreachable.
type Health struct {
	// IsAvailable is true if the store accepts transactions, apart from IsLocked.
	IsAvailable bool `json:"is_available"`
	// IsLocked is true while an operator, a restore or replication has locked the database.
	IsLocked bool `json:"is_locked"`
	// RedundancyMode is, for example, "single" or "triple".
	RedundancyMode string `json:"redundancy_mode"`
	// StorageEngine is, for example, "ssd-redwood-1" or "memory-2".
	StorageEngine string `json:"storage_engine"`
	// FaultTolerance is the count of further zones that can fail without a loss
	// of data or availability.
	FaultTolerance int `json:"fault_tolerance"`
	// DataState is the state of replication, for example "healthy" or "healing".
	DataState string `json:"data_state"`
	// LimitingReason names the resource for which the store delays foreground
	// work, for example "storage_server_write_queue_size". It is empty if there is none.
	LimitingReason string `json:"limiting_reason,omitempty"`
	// DegradedProcesses lists, in order, the addresses of the processes that the store avoids because they are slow or cut off from others.
	DegradedProcesses []string `json:"degraded_processes,omitempty"`
	// Problems holds the store's diagnostic messages.
	Problems []string `json:"problems,omitempty"`
	// Processes is ordered by address, and has each address once.
	Processes []StoreProcess `json:"processes,omitempty"`
	// Data is nil while the store does not report it, as during a recovery.
	Data *StoreData `json:"data,omitempty"`
	// BackupAgentCount is the count of running backup agents. Only they report Backups.
	BackupAgentCount int `json:"backup_agent_count"`
	// Backups is ordered by tag.
	Backups []StoreBackup `json:"backups,omitempty"`
}

// The roles of a StoreProcess that keep data on disk.
const (
	RoleLog     = "log"
	RoleStorage = "storage"
)

// StoreProcess is one server process of the store.
type StoreProcess struct {
	Address string `json:"address"`
	Release string `json:"release"`
	// Roles is sorted, and empty for a spare process.
	Roles []string `json:"roles"`
	// BusyRatio is the utilization of the process's main thread, and DiskBusyRatio that of its disk.
	BusyRatio     float64 `json:"busy_ratio"`
	DiskBusyRatio float64 `json:"disk_busy_ratio"`
	// The process exits when MemoryBytes exceeds MemoryLimitBytes.
	MemoryBytes      int64 `json:"memory_bytes"`
	MemoryLimitBytes int64 `json:"memory_limit_bytes"`
	// Disks has an entry for RoleLog and for RoleStorage if the process has that role.
	Disks map[string]StoreDisk `json:"disks,omitempty"`
}

// StoreDisk is one role's use of a file system, which other processes may share.
type StoreDisk struct {
	// TotalBytes is positive. AvailableBytes includes the reusable space inside the role's files.
	TotalBytes     int64 `json:"total_bytes"`
	AvailableBytes int64 `json:"available_bytes"`
	// UsedBytes is the size of the role's data.
	UsedBytes int64 `json:"used_bytes"`
	// QueueBytes is the size of the writes that the role has received and holds in memory.
	QueueBytes int64 `json:"queue_bytes"`
	// LagSeconds is how far a storage role's readable version is behind the logs.
	LagSeconds float64 `json:"lag_seconds"`
}

// GetAvailableRatio returns AvailableBytes as a fraction of TotalBytes.
func (d StoreDisk) GetAvailableRatio() float64 {
	return float64(d.AvailableBytes) / float64(d.TotalBytes)
}

// StoreData is the size of the stored data and of its movement between storage processes.
type StoreData struct {
	// LogicalBytes estimates one copy of the keys and values, and DiskBytes is the size of all copies on disk.
	LogicalBytes int64 `json:"logical_bytes"`
	DiskBytes    int64 `json:"disk_bytes"`
	MovingBytes  int64 `json:"moving_bytes"`
	QueuedBytes  int64 `json:"queued_bytes"`
	// MovedBytes counts completed moves. It restarts from 0 with the process that directs them.
	MovedBytes int64 `json:"moved_bytes"`
}

// StoreBackup is the last backup with one tag.
type StoreBackup struct {
	Tag       string `json:"tag"`
	IsRunning bool   `json:"is_running"`
	// AgeSeconds is the age of the tag's newest restorable point, or nil if it has none.
	AgeSeconds *float64 `json:"age_seconds"`
}

// HealthReporter is implemented by a DB whose store reports its health.
type HealthReporter interface {
	// ReadHealth may contact every process of the store and take seconds. An
	// unavailable store is a result, not an error.
	ReadHealth(ctx context.Context) (Health, error)
}

// Wrapper is implemented by a DB that forwards its requests to another.
type Wrapper interface {
	Unwrap() DB
}

// ReadHealth calls the first HealthReporter in the chain of db's wrappers. The
// error matches errors.ErrUnsupported if there is none.
func ReadHealth(ctx context.Context, db DB) (Health, error) {
	switch current := db.(type) {
	case HealthReporter:
		return current.ReadHealth(ctx)
	case Wrapper:
		return ReadHealth(ctx, current.Unwrap())
	}
	return Health{}, fmt.Errorf("%T reports no health: %w", db, errors.ErrUnsupported)
}
