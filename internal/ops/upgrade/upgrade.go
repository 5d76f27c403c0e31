package upgrade

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// ErrOutdatedNode means that a node last started with a release that lacks the format.
var ErrOutdatedNode = errors.New("restart that node with this release, then repeat the command")

// ErrStoreTooDistant means that the round trips of one transaction do not fit between two renewals of the placement lease.
var ErrStoreTooDistant = errors.New("repeat the command on a machine within 10 ms of FoundationDB")

const maxExclusionAttempts = 100

// DialFunc connects to the adapter at address.
type DialFunc func(address string) (*grpc.ClientConn, error)

// migration is one run of RaiseFormat.
type migration struct {
	db      kv.DB
	catalog *topology.Catalog
	dial    DialFunc
}

// steps are idempotent, and each leaves a state that this release serves, also if it is
// interrupted. An interrupted migration therefore starts again at the first step.
var steps = []struct {
	name string
	// format is the first one whose data does not need the step.
	format uint64
	run    func(*migration, context.Context) error
}{
	{"exclude older releases", topology.SupportedFormat, (*migration).excludeOlderReleases},
	{"merge the regions at long bounds", mvcc.FormatVersion3, (*migration).mergeLongBounds},
	{"rewrite long keys", mvcc.FormatVersion3, (*migration).rewriteLongKeys},
	{"activate the format", topology.SupportedFormat, (*migration).activateFormat},
}

// RaiseFormat migrates the cluster in db to topology.SupportedFormat. The cluster can be
// running. It must be if it has long keys or bounds, which only their adapters may change.
func RaiseFormat(ctx context.Context, db kv.DB, dial DialFunc) error {
	catalog, err := loadCatalog(ctx, db)
	if err != nil {
		return err
	}
	m, activeFormat := &migration{db: db, catalog: catalog, dial: dial}, catalog.Topology().ClusterFormat()
	for _, step := range steps {
		if activeFormat >= step.format {
			continue
		} else if err := step.run(m, ctx); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

// excludeOlderReleases commits one transaction, so a refusal leaves a downgrade possible.
func (m *migration) excludeOlderReleases(ctx context.Context) error {
	if isAdopted, err := isStoreAdopted(ctx, m.db); err != nil {
		return err
	} else if !isAdopted {
		return errors.New("no node of this release has started on the data; restart the nodes with it, then repeat the command")
	}
	attemptCount := 0
	return record.Transact(ctx, m.db, func(transaction *kv.Transaction) error {
		if attemptCount++; attemptCount > maxExclusionAttempts {
			return fmt.Errorf("%d attempts failed, usually in conflict with a lease renewal: %w", maxExclusionAttempts, ErrStoreTooDistant)
		}
		if err := m.catalog.UpdateInTransaction(ctx, transaction, requireSupportedFormat); err != nil {
			return err
		}
		names, err := etcdmember.ListMembersBelowFormat(ctx, transaction, topology.SupportedFormat)
		if err != nil {
			return err
		}
		if len(names) > 0 {
			return fmt.Errorf("placement members %q last started with a release without format %d: %w", names, topology.SupportedFormat, ErrOutdatedNode)
		}
		return raiseMarkerAndLease(ctx, transaction, topology.SupportedFormat)
	})
}

// loadCatalog runs before a transaction, because a large topology takes longer to load than one may last.
func loadCatalog(ctx context.Context, db kv.DB) (*topology.Catalog, error) {
	catalog := topology.NewCatalog(db, nil)
	_, err := catalog.Refresh(ctx)
	return catalog, err
}

func requireSupportedFormat(change *topology.Change) error {
	if err := change.RequireFormat(topology.SupportedFormat); err != nil {
		return fmt.Errorf("%w: %w", err, ErrOutdatedNode)
	}
	return nil
}

func raiseMarkerAndLease(ctx context.Context, transaction *kv.Transaction, format uint8) error {
	if err := connect.RaiseFormatMarker(ctx, transaction, format); err != nil {
		return err
	}
	return election.RaiseLeaseFormat(ctx, transaction, format)
}

func (m *migration) activateFormat(ctx context.Context) error {
	return record.Transact(ctx, m.db, func(transaction *kv.Transaction) error {
		connect.ClearFormat2Records(transaction)
		if err := connect.AddControlSentinels(ctx, m.db, transaction); err != nil {
			return err
		}
		return m.catalog.UpdateInTransaction(ctx, transaction, func(change *topology.Change) error {
			change.ActivateFormat(topology.SupportedFormat)
			return nil
		})
	})
}
