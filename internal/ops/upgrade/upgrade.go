// Package upgrade raises a cluster's stored format once all its nodes support it.
//
// An earlier release checks the format marker only at its start. One that is
// frozen or cut off meanwhile is kept out by two records that it cannot decode:
// the placement lease, so that it cannot lead, and the topology header, so that
// it cannot register as an adapter.
package upgrade

import (
	"context"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// ErrOutdatedNode means that a node last started with a release that lacks the format.
var ErrOutdatedNode = errors.New("restart that node with this release, then repeat the command")

// step is one part of the migration. It is idempotent and leaves a state that this release
// serves, also if it is interrupted, so an interrupted migration starts again at the first step.
type step struct {
	name string
	run  func(context.Context, kv.DB) error
}

var steps = []step{
	{"exclude older releases", excludeOlderReleases},
}

// RaiseFormat raises the cluster in db to topology.SupportedFormat. The cluster can be running.
func RaiseFormat(ctx context.Context, db kv.DB) error {
	for _, step := range steps {
		if err := step.run(ctx, db); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

// excludeOlderReleases commits one transaction, so a refusal leaves a downgrade possible.
func excludeOlderReleases(ctx context.Context, db kv.DB) error {
	catalog := topology.NewCatalog(db, nil)
	// A large topology takes longer to load than a transaction may last.
	if _, err := catalog.Refresh(ctx); err != nil {
		return err
	}
	return record.Transact(ctx, db, func(transaction *kv.Transaction) error {
		if err := catalog.UpdateInTransaction(ctx, transaction, raiseHeader); err != nil {
			return err
		}
		names, err := etcdmember.ListMembersBelowFormat(ctx, transaction, topology.SupportedFormat)
		if err != nil {
			return err
		}
		if len(names) > 0 {
			return fmt.Errorf("placement members %q last started with a release without format %d: %w", names, topology.SupportedFormat, ErrOutdatedNode)
		}
		connect.RaiseFormatMarker(transaction)
		return election.RaiseLeaseFormat(ctx, transaction)
	})
}

func raiseHeader(change *topology.Change) error {
	if err := change.RaiseClusterFormat(); err != nil {
		return fmt.Errorf("%w: %w", err, ErrOutdatedNode)
	}
	return nil
}
