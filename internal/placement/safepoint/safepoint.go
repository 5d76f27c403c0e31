// Package safepoint stores the timestamps that bound garbage collection, and the
// external timestamp.
package safepoint

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// gcWorkerID is the SQL layer's own service. It always exists and never expires.
	gcWorkerID = "gc_worker"
	// maxServiceCount and maxServiceIDBytes bound the services; an update past
	// either is refused.
	maxServiceCount   = 1024
	maxServiceIDBytes = 512

	gcCell       = record.Cell[uint64]("gc-safe-point")
	externalCell = record.Cell[uint64]("external-timestamp")
	serviceTable = record.Table[Service]("service-safe-point")
)

// ErrExternalNotIncreasing is the error of SetExternalTimestamp, in PD's words.
var ErrExternalNotIncreasing = errors.New("the external timestamp should be larger than current external timestamp")

// Service is the timestamp from which one service needs all versions.
type Service struct {
	ID string `json:"service_id"`
	// ExpiredAt is in Unix seconds of the timestamps' physical time.
	ExpiredAt int64  `json:"expired_at"`
	SafePoint uint64 `json:"safe_point"`
}

// GetGC returns the GC safe point.
func GetGC(ctx context.Context, db kv.DB) (uint64, error) {
	return gcCell.Load(ctx, db)
}

// UpdateGC raises the GC safe point to safePoint and returns the value in force.
func UpdateGC(ctx context.Context, db kv.DB, safePoint uint64) (uint64, error) {
	return gcCell.Update(ctx, db, func(current *uint64) error {
		*current = max(*current, safePoint)
		return nil
	})
}

// GetExternalTimestamp returns the external timestamp, or 0 if none was set.
func GetExternalTimestamp(ctx context.Context, db kv.DB) (uint64, error) {
	return externalCell.Load(ctx, db)
}

// SetExternalTimestamp stores timestamp if it exceeds the current value.
func SetExternalTimestamp(ctx context.Context, db kv.DB, timestamp uint64) error {
	// A retry after an unknown result may read what its first attempt wrote.
	wasAccepted := false
	_, err := externalCell.Update(ctx, db, func(current *uint64) error {
		if timestamp <= *current && !wasAccepted {
			return ErrExternalNotIncreasing
		}
		*current, wasAccepted = max(*current, timestamp), true
		return nil
	})
	return err
}

// ListServices returns the stored services in ID order, expired ones included.
func ListServices(ctx context.Context, db kv.DB) (services []Service, err error) {
	err = record.Transact(ctx, db, func(tx *kv.Transaction) error {
		services, err = serviceTable.List(ctx, tx)
		return err
	})
	return services, err
}

// UpdateService sets a service's safe point for ttlSeconds from nowSeconds, or
// removes the service if ttlSeconds is not positive. A safePoint below the
// current minimum is not stored. It returns the service with the new minimum.
func UpdateService(ctx context.Context, db kv.DB, id string, safePoint uint64, ttlSeconds, nowSeconds int64) (minimum Service, err error) {
	update := Service{ID: id, SafePoint: safePoint, ExpiredAt: nowSeconds + min(ttlSeconds, math.MaxInt64-nowSeconds)}
	if ttlSeconds <= 0 && id == gcWorkerID {
		return Service{}, errors.New("cannot remove service safe point of gc_worker")
	}
	if len(id) > maxServiceIDBytes {
		return Service{}, fmt.Errorf("service id has %d bytes, limit %d", len(id), maxServiceIDBytes)
	}
	err = record.Transact(ctx, db, func(tx *kv.Transaction) error {
		services, err := loadLiveServices(ctx, tx, nowSeconds)
		if err != nil {
			return err
		}
		if ttlSeconds <= 0 {
			delete(services, id)
			serviceTable.Delete(tx, id)
		}
		if minimum, err = resolveMinimum(tx, services); err != nil || ttlSeconds <= 0 || safePoint < minimum.SafePoint {
			return err
		}
		services[id] = update
		if err = storeService(tx, update, len(services)); err == nil && id == minimum.ID {
			minimum, err = resolveMinimum(tx, services)
		}
		return err
	})
	return minimum, err
}

// loadLiveServices removes the expired services and returns the others.
func loadLiveServices(ctx context.Context, tx *kv.Transaction, nowSeconds int64) (map[string]Service, error) {
	stored, err := serviceTable.List(ctx, tx)
	if err != nil {
		return nil, err
	}
	services := make(map[string]Service, len(stored))
	for _, service := range stored {
		if service.ExpiredAt < nowSeconds {
			serviceTable.Delete(tx, service.ID)
		} else {
			services[service.ID] = service
		}
	}
	return services, nil
}

func storeService(tx *kv.Transaction, service Service, serviceCount int) error {
	switch {
	case service.ID == "":
		return errors.New("service id of service safepoint cannot be empty")
	case service.ID == gcWorkerID && service.ExpiredAt != math.MaxInt64:
		return errors.New("TTL of gc_worker's service safe point must be infinity")
	case serviceCount > maxServiceCount:
		return fmt.Errorf("there are already %d service safe points", maxServiceCount)
	}
	return serviceTable.Set(tx, service.ID, service)
}

// resolveMinimum returns the service with the lowest safe point; ties go to the
// lowest ID. If none is below math.MaxUint64, it sets gcWorkerID's to 0, as PD does.
func resolveMinimum(tx *kv.Transaction, services map[string]Service) (Service, error) {
	minimum := Service{SafePoint: math.MaxUint64}
	for _, id := range slices.Sorted(maps.Keys(services)) {
		if services[id].SafePoint < minimum.SafePoint {
			minimum = services[id]
		}
	}
	if minimum.SafePoint < math.MaxUint64 {
		return minimum, nil
	}
	services[gcWorkerID] = Service{ID: gcWorkerID, ExpiredAt: math.MaxInt64}
	return services[gcWorkerID], serviceTable.Set(tx, gcWorkerID, services[gcWorkerID])
}
