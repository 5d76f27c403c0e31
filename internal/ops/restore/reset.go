// Package restore turns restored data into a cluster of its own, and saves and
// loads the contents of etcd, which a backup of the store lacks.
package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// minIdleDuration exceeds the placement leader's lease.
const minIdleDuration = 2 * time.Second

// ErrClusterRunning means that nodes write to the store.
var ErrClusterRunning = errors.New("a cluster is running on this store; check --fdb-cluster-file, --log-addresses and --key-prefix, or stop its nodes")

// ResetIdentity gives the data in store a new cluster ID, which it returns, and
// removes every address of the cluster that wrote it. It contacts no node. If it
// is interrupted, nodes refuse the store until it has been repeated.
func ResetIdentity(ctx context.Context, store *connect.LocatedStore) (uint64, error) {
	catalog := topology.NewCatalog(store, nil)
	heartbeats, err := waitForLeaseExpiry(ctx, store, catalog)
	if err != nil {
		return 0, err
	}
	if err := store.BlockNodes(ctx, "a reset of the identity has not finished"); err != nil {
		return 0, err
	}
	if err := retireAdapters(ctx, catalog, heartbeats); err != nil {
		return 0, fmt.Errorf("retire the adapters: %w", err)
	}
	clusterID, err := placement.ResetIdentity(ctx, store)
	if err != nil {
		return 0, fmt.Errorf("reset placement: %w", err)
	}
	return clusterID, store.ResetBinding(ctx)
}

// renewals holds the records that running nodes keep changing.
type renewals struct {
	heartbeats    map[uint64][]byte
	leaseSequence uint64
}

func readRenewals(ctx context.Context, db kv.DB) (renewals, error) {
	heartbeats, err := topology.ReadHeartbeats(ctx, db)
	if err != nil {
		return renewals{}, err
	}
	progress, err := election.ReadProgress(ctx, db)
	return renewals{heartbeats: heartbeats, leaseSequence: progress.Sequence}, err
}

// waitForLeaseExpiry returns the adapters' heartbeats once they have been
// unchanged for every adapter's revocation delay, or ErrClusterRunning.
func waitForLeaseExpiry(ctx context.Context, db kv.DB, catalog *topology.Catalog) (map[uint64][]byte, error) {
	before, err := readRenewals(ctx, db)
	if err != nil {
		return nil, err
	}
	view, err := catalog.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	delay := minIdleDuration
	for _, adapter := range view.ListAdapters() {
		if adapter.HoldsFence() {
			delay = max(delay, adapter.RevocationDelay())
		}
	}
	if err := clock.Sleep(ctx, delay); err != nil {
		return nil, err
	}
	after, err := readRenewals(ctx, db)
	if err == nil && (after.leaseSequence != before.leaseSequence || !maps.EqualFunc(before.heartbeats, after.heartbeats, bytes.Equal)) {
		err = ErrClusterRunning
	}
	return before.heartbeats, err
}

func retireAdapters(ctx context.Context, catalog *topology.Catalog, heartbeats map[uint64][]byte) error {
	_, err := catalog.Update(ctx, func(change *topology.Change) error {
		for _, adapter := range change.Base().ListAdapters() {
			if adapter.HoldsFence() {
				change.Revoke(adapter.StoreID, heartbeats[adapter.StoreID])
			}
			if !adapter.IsRetired() {
				change.Retire(adapter.StoreID)
			}
		}
		return nil
	})
	return err
}
