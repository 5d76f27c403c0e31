package restore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/fdb"
)

// BackupRequest selects the data that RestoreBackup copies.
type BackupRequest struct {
	Backup Backup
	Selection
	// ReplacesCluster deletes a stopped cluster under the target's prefix, once the backup is verified.
	ReplacesCluster bool
	// StallTimeout is how long the backup agents may make no progress; 0 selects DefaultStallTimeout.
	StallTimeout time.Duration
}

// Instant describes the state that a copy holds.
type Instant struct {
	// Version is that of the source's FoundationDB, or 0 if it is unknown.
	Version int64
	Time    string
}

// BackupTools holds the programs that RestoreBackup runs.
type BackupTools struct {
	FDBRestore Tool
	// Check, unless nil, fails if the restored data in db is inconsistent or does not match its checksums.
	Check func(ctx context.Context, db kv.DB) error
	// FlashBack returns every key of the cluster in store to its value at timestamp, and leaves no node running.
	FlashBack func(ctx context.Context, store connect.Config, timestamp uint64) error
}

// backupRestore is one call of RestoreBackup.
type backupRestore struct {
	target      connect.CopyTarget
	clusterFile string
	tools       BackupTools
	request     BackupRequest
	// source describes request without credentials. It covers every field that changes the restored data.
	source string
}

// RestoreBackup verifies a backup, restores a cluster from it under the prefix of target, which clusterFile selects,
// and gives it a new identity once FoundationDB reports that this restore has completed and the data has passed its check.
//
// From before the first restored key until the new identity, a connect.PendingCopy refuses nodes. After an
// interruption the backup agents continue, and a repeated call waits for them or starts the restore again.
func RestoreBackup(ctx context.Context, target connect.CopyTarget, clusterFile string, tools BackupTools, request BackupRequest) (Instant, error) {
	publicURL, _ := splitCredentials(request.Backup.URL)
	r := backupRestore{target, clusterFile, tools, request, fmt.Sprintf("%q under the prefix %q", publicURL, request.KeyPrefix)}
	if request.Timestamp != 0 {
		r.source += fmt.Sprintf(" at --timestamp %d", request.Timestamp)
	}
	if request.Version != 0 {
		r.source += fmt.Sprintf(" at --version %d", request.Version)
	}
	pending, err := r.startOrResume(ctx)
	if err == nil {
		var status restoreStatus
		status, err = r.waitForStatus(ctx, pending.RestoreTag, func(status restoreStatus) bool { return status.state == stateCompleted })
		if err == nil {
			restoredTime, err := r.finish(ctx, pending)
			return Instant{Version: status.version, Time: restoredTime}, err
		} else if errors.Is(err, errRestoreFailed) {
			return Instant{}, r.discard(ctx, pending, err)
		}
	} else if ctx.Err() == nil || pending.RestoreTag == "" {
		return Instant{}, err
	}
	return Instant{}, fmt.Errorf("%w; the backup agents continue, and keep FoundationDB locked until they finish: "+
		"run this command again, or `fdbrestore abort --tagname %s`", err, pending.RestoreTag)
}

// finish turns the data of the completed pending into a cluster, and returns the time of its state.
func (r backupRestore) finish(ctx context.Context, pending connect.PendingCopy) (restoredTime string, err error) {
	store, err := attachTarget(ctx, r.target)
	if err == nil && r.tools.Check != nil {
		slog.Info("checking the restored data")
		if err := r.tools.Check(ctx, store); err != nil {
			return "", fmt.Errorf("check the restored data: %w; FoundationDB is unlocked, and nodes refuse the data: run this command again, "+
				"with --skip-check to accept the data as it is, or delete it and restore another backup", err)
		}
	}
	if err == nil && r.request.Timestamp != 0 {
		restoredTime, err = FormatTimestamp(r.request.Timestamp), r.flashBack(ctx, store, pending)
	} else if err == nil {
		restoredTime, err = readStateTime(ctx, store)
	}
	if err == nil {
		_, err = ResetIdentity(ctx, store, ResetOptions{completedCopy: pending})
	}
	switch {
	case errors.Is(err, connect.ErrNoCluster):
		return "", r.discard(ctx, pending, fmt.Errorf("the backup has no cluster under --source-key-prefix %q", r.request.KeyPrefix))
	case errors.Is(err, ErrNotCovered):
		return "", r.discard(ctx, pending, err)
	case err != nil:
		return "", fmt.Errorf("%w; to continue, run this command again", err)
	}
	return restoredTime, nil
}

// readStateTime returns when the source's placement leader last wrote the data in db. A reset does not change that.
func readStateTime(ctx context.Context, db kv.DB) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	renewal, err := election.ReadRenewal(ctx, db)
	return renewal.FormatTime(), err
}

// flashBack undoes the commits after the timestamp, while pending still refuses all other nodes.
func (r backupRestore) flashBack(ctx context.Context, store *connect.LocatedStore, pending connect.PendingCopy) error {
	// The data decides, since the recorded points could be those of another cluster.
	if err := runWithTimeout(ctx, func(ctx context.Context) error {
		// An earlier call has passed this check, and its flashback can have raised the first covered timestamp since.
		if binding, _, err := store.LoadBinding(ctx); err != nil || binding.ResetRestoreTag == pending.RestoreTag {
			return err
		}
		point, err := readRestorePoint(ctx, store, 0)
		if err == nil && !point.contains(r.request.Timestamp) {
			return fmt.Errorf("%w: the restored data covers %v, so `kvbridge backup follow` has read another cluster", ErrNotCovered, point.Interval)
		}
		return err
	}); err != nil {
		return err
	}
	if _, err := ResetIdentity(ctx, store, ResetOptions{completedCopy: pending, keepsPendingCopy: true}); err != nil {
		return err
	}
	slog.Info("undoing the later commits", "timestamp", FormatTimestamp(r.request.Timestamp))
	return r.tools.FlashBack(ctx, connect.Config{FDBClusterFile: r.clusterFile, KeyPrefix: r.target.KeyPrefix, RestoreTag: pending.RestoreTag}, r.request.Timestamp)
}

// startOrResume returns the record of a submitted restore of r.source.
func (r backupRestore) startOrResume(ctx context.Context) (connect.PendingCopy, error) {
	var previous connect.PendingCopy
	err := runWithTimeout(ctx, func(ctx context.Context) error {
		return r.target.RunLockAware(ctx, func(_ fdb.LockAwareTransaction, stored connect.PendingCopy) error {
			previous = stored
			return nil
		})
	})
	switch {
	case err != nil:
		return previous, err
	case previous.ReplicationID != "":
		return previous, fmt.Errorf("--key-prefix %q is in use: %s", r.target.KeyPrefix, previous.Describe())
	case previous.RestoreTag != "":
		status, err := r.readStatus(ctx, previous.RestoreTag)
		if err != nil {
			return previous, err
		} else if status.state != stateUnsubmitted && status.state != stateAborted {
			if previous.RestoreSource != r.source {
				return previous, fmt.Errorf("%s: repeat that command, or abort its tag and delete its data", previous.Describe())
			}
			slog.Info("resuming an interrupted restore", "tag", previous.RestoreTag)
			return previous, nil
		}
	}
	pending := r.target.AddKeyPrefix(connect.PendingCopy{RestoreTag: "kvbridge-" + rand.Text(), RestoreSource: r.source})
	if r.request.ReplacesCluster {
		if err := r.abort(ctx, probeTag); err != nil {
			return previous, err
		}
	}
	verified, err := r.request.Backup.Verify(ctx, r.request.Selection)
	if err != nil {
		return connect.PendingCopy{}, err
	}
	slog.Info("the backup is complete", "files", verified.FileCount, "bytes", verified.ByteCount, "version", verified.Version, "time", verified.Renewal.FormatTime())
	err = r.replaceCopy(ctx, previous, pending)
	if errors.Is(err, connect.ErrForeignData) && r.request.ReplacesCluster {
		if err = r.replaceCluster(ctx, pending, verified.Version); errors.Is(err, connect.ErrForeignData) {
			return previous, fmt.Errorf("--replace deletes only a kvbridge cluster, and --key-prefix %q holds other data", r.target.KeyPrefix)
		}
	}
	if errors.Is(err, connect.ErrForeignData) {
		return previous, fmt.Errorf("--key-prefix %q is not empty: choose an unused one, or stop its nodes and pass --replace to delete its data", r.target.KeyPrefix)
	} else if err != nil {
		return previous, err
	}
	slog.Info("starting the restore; FoundationDB needs a running backup_agent", "tag", pending.RestoreTag)
	if err := r.start(ctx, pending.RestoreTag, "", verified.Version); err != nil {
		return pending, r.discard(ctx, pending, err)
	}
	return pending, nil
}

// start submits a restore of the keys from beginKey on, below the prefixes.
func (r backupRestore) start(ctx context.Context, tag, beginKey string, version int64) error {
	sourcePrefix := r.request.KeyPrefix
	keyRange := fmt.Sprintf(`"%s" %s`, escapeKey(sourcePrefix+beginKey), escapeKey(sourcePrefix+connect.DataEndKey))
	arguments := []string{"-r", r.request.Backup.URL, "-k", keyRange, "-v", fmt.Sprint(version)}
	for _, option := range [][2]string{
		{"--remove-prefix", escapeKey(sourcePrefix)}, {"--add-prefix", escapeKey(r.target.KeyPrefix)}, {"--encryption-key-file", r.request.EncryptionKeyFile},
	} {
		if option[1] != "" {
			arguments = append(arguments, option[:]...)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, max(RequestTimeout, r.getStallTimeout()))
	defer cancel()
	_, err := r.runAction(ctx, "start", tag, arguments...)
	return err
}

// abort unlocks FoundationDB if the restore with tag runs, and waits for its last mutations, which follow the change of its state.
func (r backupRestore) abort(ctx context.Context, tag string) error {
	return runWithTimeout(ctx, func(ctx context.Context) error {
		_, err := r.runAction(ctx, "abort", tag)
		return err
	})
}

// discard leaves the prefix unused after a restore that failed with cause, which it returns.
func (r backupRestore) discard(ctx context.Context, pending connect.PendingCopy, cause error) error {
	if ctx.Err() != nil {
		return cause
	}
	if err := r.replaceCopy(ctx, pending, connect.PendingCopy{}); err != nil {
		return fmt.Errorf("%w; cannot delete its data: %w", cause, err)
	}
	return fmt.Errorf("%w; nothing was restored, and the prefix is empty", cause)
}

// replaceCopy is CopyTarget.ReplaceCopy after the last write of previous.
func (r backupRestore) replaceCopy(ctx context.Context, previous, next connect.PendingCopy) error {
	if previous.RestoreTag != "" {
		if err := r.abort(ctx, previous.RestoreTag); err != nil {
			return err
		}
	}
	return runWithTimeout(ctx, func(ctx context.Context) error { return r.target.ReplaceCopy(ctx, previous, next) })
}

// runAction returns the output of fdbrestore, which can contain credentials. Its error contains none.
func (r backupRestore) runAction(ctx context.Context, action, tag string, arguments ...string) (string, error) {
	return r.request.Backup.runTool(ctx, "fdbrestore", r.tools.FDBRestore, append([]string{action, "--dest-cluster-file", r.clusterFile, "--tagname", tag}, arguments...))
}

func runWithTimeout(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	return run(ctx)
}

func attachTarget(ctx context.Context, target connect.CopyTarget) (*connect.LocatedStore, error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	return connect.AttachLocated(ctx, target.BackEnd, target.KeyPrefix)
}
