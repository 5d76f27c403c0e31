package upgrade

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// minServedFormat is the oldest format in which this release writes.
const minServedFormat = 2

var (
	// ErrUnsupportedNode means that a node of release c28cc45 or 4bdd5e7 is running.
	ErrUnsupportedNode = errors.New("this release cannot run beside releases before 955d00c: " +
		"stop all their adapters and placement members, or upgrade them to 955d00c first (see docs/operators/upgrade.md)")

	errLivenessUnknown = errors.New("an adapter's heartbeat has not been observed yet")
)

// AdoptStore prepares data of an older format for a node of this release, which must call it after
// connect.Config.OpenForNode and before any other write. The first call commits one transaction
// that excludes releases c28cc45 and 4bdd5e7, raises format 1 to 2, and leaves 955d00c able to run.
// It returns ErrUnsupportedNode, and changes nothing, if it sees a node of those two running.
func AdoptStore(ctx context.Context, db kv.DB, security transport.Security) error {
	if isAdopted, err := isStoreAdopted(ctx, db); err != nil {
		return err
	} else if isAdopted {
		return keepCreatorFormat(ctx, db)
	}
	if address, err := placement.FindUnsupportedMember(ctx, db, security); err != nil {
		return err
	} else if address != "" {
		return fmt.Errorf("placement member %s is running: %w", address, ErrUnsupportedNode)
	}
	catalog, err := loadCatalog(ctx, db)
	if err != nil {
		return err
	}
	for a := (adoption{db: db, catalog: catalog}); ; {
		err := record.Transact(ctx, db, func(transaction *kv.Transaction) error { return a.buildTransaction(ctx, transaction) })
		if !errors.Is(err, errLivenessUnknown) && !errors.Is(err, topology.ErrHeartbeatChanged) {
			return err
		}
		a.expiredHeartbeats = a.heartbeats
		if err := clock.Sleep(ctx, a.revocationDelay); err != nil {
			return err
		}
	}
}

// keepCreatorFormat gives an empty topology the format of the release that created the data, whose nodes may be running.
func keepCreatorFormat(ctx context.Context, db kv.DB) error {
	format, err := connect.ReadFormatMarker(ctx, db)
	if err != nil || format == topology.SupportedFormat {
		return err
	}
	_, err = topology.NewCatalog(db, nil).Update(ctx, func(change *topology.Change) error {
		change.SetInitialFormat(uint8(format))
		return nil
	})
	return err
}

func isStoreAdopted(ctx context.Context, db kv.DB) (bool, error) {
	if format, err := connect.ReadFormatMarker(ctx, db); err != nil || format > minServedFormat {
		return true, err
	}
	_, isRecorded, err := topology.ReadCollectedSafePoint(ctx, db)
	return isRecorded, err
}

// adoption is the state of AdoptStore between its attempts.
type adoption struct {
	db      kv.DB
	catalog *topology.Catalog
	// heartbeats holds those of the last attempt, by store id, and revocationDelay the longest of their adapters.
	heartbeats      map[uint64][]byte
	revocationDelay time.Duration
	// expiredHeartbeats were read at least one revocation delay ago.
	expiredHeartbeats map[uint64][]byte
}

func (a *adoption) buildTransaction(ctx context.Context, transaction *kv.Transaction) error {
	// A concurrent adoption that commits after this check causes a conflict on the binding.
	if isAdopted, err := isStoreAdopted(ctx, a.db); isAdopted || err != nil {
		return err
	}
	if err := topology.RecordCollectedSafePoint(ctx, transaction); err != nil {
		return err
	}
	err := a.catalog.UpdateInTransaction(ctx, transaction, func(change *topology.Change) error {
		if err := a.revokeUnsupportedAdapters(ctx, change); err != nil {
			return err
		}
		finishRetirements(change)
		change.ActivateFormat(minServedFormat)
		return change.RequireFormat(minServedFormat)
	})
	if err != nil {
		return err
	}
	if err := connect.AdoptBinding(ctx, transaction); err != nil {
		return err
	}
	return raiseMarkerAndLease(ctx, transaction, minServedFormat)
}

// revokeUnsupportedAdapters takes the fence from each stopped adapter that may be of a release before
// 955d00c. Later ones mark every heartbeat after their registration.
func (a *adoption) revokeUnsupportedAdapters(ctx context.Context, change *topology.Change) (err error) {
	if a.heartbeats, err = topology.ReadHeartbeats(ctx, a.db); err != nil {
		return err
	}
	for _, adapter := range change.Base().ListAdapters() {
		heartbeat, expired := a.heartbeats[adapter.StoreID], a.expiredHeartbeats[adapter.StoreID]
		if !adapter.HoldsFence() || topology.IsMarkedHeartbeat(heartbeat) && adapter.SupportedFormat >= minServedFormat {
			continue
		}
		a.revocationDelay = max(a.revocationDelay, adapter.RevocationDelay())
		switch {
		case expired != nil && bytes.Equal(heartbeat, expired):
			change.Revoke(adapter.StoreID, heartbeat)
		case expired == nil || heartbeat == nil || bytes.Equal(heartbeat, topology.HeartbeatValue(adapter.Incarnation, 0)):
			err = errLivenessUnknown
		default:
			return fmt.Errorf("adapter %s is running: %w", adapter.Address, ErrUnsupportedNode)
		}
	}
	return err
}

// finishRetirements removes the adapters that an identity reset of c28cc45 left revoked.
func finishRetirements(change *topology.Change) {
	for _, adapter := range change.Base().ListAdapters() {
		if adapter.IsRetired() && adapter.State != topology.AdapterRemoved {
			change.Retire(adapter.StoreID)
		}
	}
}
