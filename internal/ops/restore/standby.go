package restore

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv/fdb"
)

// ErrNotStandby means that nothing proves the data to be a complete copy by fdbdr.
var ErrNotStandby = errors.New("the store is not a complete standby of --key-prefix")

// PromoteStandby ends the fdbdr that writes to target, which clusterFile selects, and gives the cluster under
// target's prefix a new identity. It changes nothing unless that replication has a complete copy of the prefix.
//
// Ending a replication deletes the evidence, so the transaction that checks it also stores a
// connect.PendingCopy. With that record, a call that was interrupted can be repeated.
func PromoteStandby(ctx context.Context, target connect.CopyTarget, clusterFile string, fdbdr Tool) (instant Instant, _ error) {
	var pending connect.PendingCopy
	var replication fdb.Replication
	err := runWithTimeout(ctx, func(ctx context.Context) error {
		return target.RunLockAware(ctx, func(transaction fdb.LockAwareTransaction, stored connect.PendingCopy) (err error) {
			if stored != (connect.PendingCopy{}) {
				pending = stored
				replication, err = resumePromotion(transaction, stored)
			} else {
				pending, replication, err = beginPromotion(transaction, target)
			}
			return err
		})
	})
	if err != nil {
		return instant, err
	}
	if replication.HoldsLock && !replication.IsAborted {
		slog.Info("ending the replication", "tag", replication.Tag)
		// With --dstonly, fdbdr sends nothing to --source, but would still open the default cluster file in its place.
		if output, err := fdbdr(ctx, "abort", "--source", clusterFile, "--destination", clusterFile, "--tagname", replication.Tag, "--dstonly"); err != nil {
			return instant, fmt.Errorf("fdbdr abort: %w: %s", err, strings.TrimSpace(output))
		}
	}
	store, err := attachTarget(ctx, target)
	if err == nil {
		instant.Time, err = readStateTime(ctx, store)
	}
	if err == nil {
		_, err = ResetIdentity(ctx, store, ResetOptions{completedCopy: pending})
	}
	return instant, err
}

func beginPromotion(transaction fdb.LockAwareTransaction, target connect.CopyTarget) (pending connect.PendingCopy, replication fdb.Replication, err error) {
	lockID, err := fdb.ReadLockID(transaction)
	if err == nil {
		replication, err = fdb.ReadReplication(transaction, lockID)
	}
	if err != nil {
		return pending, replication, err
	}
	if err := replication.CheckComplete(getRequiredKeys(target.KeyPrefix)); err != nil {
		return pending, replication, fmt.Errorf("%w: %w (see docs/operators/backup.md)", ErrNotStandby, err)
	}
	pending = target.AddKeyPrefix(connect.PendingCopy{
		ReplicationID: hex.EncodeToString(replication.ID), ReplicationRun: hex.EncodeToString(replication.RunCounter),
	})
	return pending, replication, target.MarkCluster(transaction, pending)
}

// resumePromotion refuses a record that another command wrote, or that was copied from another store.
func resumePromotion(transaction fdb.LockAwareTransaction, pending connect.PendingCopy) (fdb.Replication, error) {
	id, decodeErr := hex.DecodeString(pending.ReplicationID)
	replication, err := fdb.ReadReplication(transaction, id)
	if err != nil {
		return replication, err
	}
	if decodeErr != nil || replication.Tag == "" || hex.EncodeToString(replication.RunCounter) != pending.ReplicationRun {
		return replication, fmt.Errorf("%w: its data records that %s, for a copy that is not the last run of an fdbdr into this store",
			ErrNotStandby, pending.Describe())
	}
	replication.ReleaseLock(transaction)
	return replication, nil
}
