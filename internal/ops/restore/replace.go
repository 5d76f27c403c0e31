package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/connect"
)

const (
	// lastDataKey follows every table, and precedes connect.DataEndKey.
	lastDataKey = "\xfd\xff"
	// probeTag is constant, so that a repeated command finds the probe of one that was killed.
	probeTag = "kvbridge-probe"
)

// replaceCluster deletes the cluster under the target's prefix, and stores pending in the same transaction.
// Every lease has ended before that, so no node answers from the deleted state afterwards.
func (r backupRestore) replaceCluster(ctx context.Context, pending connect.PendingCopy, version int64) error {
	store, err := attachTarget(ctx, r.target)
	if errors.Is(err, connect.ErrNoCluster) {
		return connect.ErrForeignData
	} else if err != nil {
		return err
	}
	idle, err := waitUntilIdle(ctx, store, topology.NewCatalog(store, nil), func() {})
	if err != nil && !errors.Is(err, ErrClusterRunning) && ctx.Err() == nil {
		return fmt.Errorf("cannot tell whether nodes run: %w; the backup is intact, so you may stop them and delete the data yourself (see docs/operators/backup.md)", err)
	} else if err != nil {
		return err
	}
	if err := r.probeAgents(ctx, version); err != nil {
		return fmt.Errorf("%w; nothing was deleted", err)
	}
	slog.Warn("deleting the present data", "key_prefix", r.target.KeyPrefix)
	return runWithTimeout(ctx, func(ctx context.Context) error { return store.ReplaceData(ctx, pending, idle.check) })
}

// probeAgents starts a restore of a range without keys, and aborts it once an agent has read the snapshot's manifest.
func (r backupRestore) probeAgents(ctx context.Context, version int64) error {
	err := r.start(ctx, probeTag, lastDataKey, version)
	if err == nil {
		_, err = r.waitForStatus(ctx, probeTag, func(status restoreStatus) bool { return status.state != stateQueued && status.state != stateStarting })
	}
	return errors.Join(err, r.abort(context.WithoutCancel(ctx), probeTag))
}
