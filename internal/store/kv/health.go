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
	// Problems holds the store's diagnostic messages.
	Problems []string `json:"problems,omitempty"`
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
