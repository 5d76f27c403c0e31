package restore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"time"

	"golang.org/x/time/rate"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv/fdb"
)

const (
	statusPollInterval = 500 * time.Millisecond
	// lastDataKey follows every table, and precedes connect.DataEndKey.
	lastDataKey = "\xfd\xff"

	stateCompleted = "completed"
	stateAborted   = "aborted"
	// stateUnsubmitted is the state of a tag that no fdbrestore has used.
	stateUnsubmitted = "uninitialized"
)

// statusPattern matches the progress in the output of `fdbrestore status`, up to the backup's URL.
var statusPattern = regexp.MustCompile(`(?ms)^Tag: (\S*)  UID: \w+  (State: (\w+)\s.*?)\s+URL: `)

// BackupRequest selects the data that RestoreBackup copies.
type BackupRequest struct {
	Backup Backup
	// KeyPrefix is the cluster's prefix in the backup.
	KeyPrefix         string
	EncryptionKeyFile string
	// Timestamp, unless 0, selects the commits at or before it.
	Timestamp uint64
}

// BackupTools holds the programs that RestoreBackup runs.
type BackupTools struct {
	FDBRestore Tool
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

// RestoreBackup restores a cluster into the unused prefix of target, which clusterFile selects,
// and gives it a new identity once FoundationDB reports that this restore has completed.
//
// From before the first restored key until the new identity, a connect.PendingCopy refuses nodes. After an
// interruption the backup agents continue, and a repeated call waits for them or starts the restore again.
func RestoreBackup(ctx context.Context, target connect.CopyTarget, clusterFile string, tools BackupTools, request BackupRequest) error {
	publicURL, _ := splitCredentials(request.Backup.URL)
	r := backupRestore{target, clusterFile, tools, request, fmt.Sprintf("%q under the prefix %q", publicURL, request.KeyPrefix)}
	if request.Timestamp != 0 {
		r.source += fmt.Sprintf(" at --timestamp %d", request.Timestamp)
	}
	pending, err := r.startOrResume(ctx)
	if err == nil {
		err = r.waitUntilCompleted(ctx, pending)
	}
	if err == nil {
		return r.finish(ctx, pending)
	}
	if ctx.Err() != nil && pending.RestoreTag != "" {
		return fmt.Errorf("%w; the backup agents continue, and keep FoundationDB locked until they finish: "+
			"run this command again, or `fdbrestore abort --tagname %s`", err, pending.RestoreTag)
	}
	return err
}

// finish turns the data of the completed pending into a cluster.
func (r backupRestore) finish(ctx context.Context, pending connect.PendingCopy) (err error) {
	if r.request.Timestamp != 0 {
		err = r.flashBack(ctx, pending)
	}
	if err == nil {
		err = resetCopy(ctx, r.target, ResetOptions{completedCopy: pending})
	}
	switch {
	case errors.Is(err, connect.ErrNoCluster):
		return r.discard(ctx, pending, fmt.Errorf("the backup has no cluster under --source-key-prefix %q", r.request.KeyPrefix))
	case errors.Is(err, ErrNotCovered):
		return r.discard(ctx, pending, err)
	case err != nil:
		return fmt.Errorf("%w; to continue, run this command again", err)
	}
	return nil
}

// flashBack undoes the commits after the timestamp, while pending still refuses all other nodes.
func (r backupRestore) flashBack(ctx context.Context, pending connect.PendingCopy) error {
	// The data decides, since the recorded points could be those of another cluster.
	if err := runWithTimeout(ctx, func(ctx context.Context) error {
		store, err := connect.AttachLocated(ctx, r.target.BackEnd, r.target.KeyPrefix)
		if err != nil {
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
	if err := resetCopy(ctx, r.target, ResetOptions{completedCopy: pending, keepsPendingCopy: true}); err != nil {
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
		state, _, err := r.readStatus(ctx, previous.RestoreTag)
		if err != nil {
			return previous, err
		} else if state != stateUnsubmitted && state != stateAborted {
			if previous.RestoreSource != r.source {
				return previous, fmt.Errorf("%s: repeat that command, or abort its tag and delete its data", previous.Describe())
			}
			slog.Info("resuming an interrupted restore", "tag", previous.RestoreTag)
			return previous, nil
		}
	}
	pending := r.target.AddKeyPrefix(connect.PendingCopy{RestoreTag: "kvbridge-" + rand.Text(), RestoreSource: r.source})
	verified, err := r.request.Backup.Verify(ctx, r.request.KeyPrefix, r.request.Timestamp)
	if err != nil {
		return previous, err
	}
	slog.Info("the files match their checksums", "files", verified.FileCount, "bytes", verified.ByteCount, "version", verified.Version)
	if err := r.checkBackupBounds(ctx, pending.RestoreTag, verified.Version); err != nil {
		return previous, err
	}
	if err := r.replaceCopy(ctx, previous, pending); errors.Is(err, connect.ErrForeignData) {
		return previous, fmt.Errorf("--key-prefix %q is not empty: choose an unused one, or delete its data (see docs/operators/backup.md)", r.target.KeyPrefix)
	} else if err != nil {
		return previous, err
	}
	slog.Info("starting the restore; FoundationDB needs a running backup_agent", "tag", pending.RestoreTag)
	if _, err := r.runAction(ctx, "start", pending.RestoreTag, append(r.listStartArguments("", connect.DataEndKey), "-v", fmt.Sprint(verified.Version))...); err != nil {
		return pending, r.discard(ctx, pending, err)
	}
	return pending, nil
}

// checkBackupBounds requires that the backup covers the first and the last keys of its prefix. fdbrestore completes
// with whatever a backup has of its range, and fails only if it has none of it.
func (r backupRestore) checkBackupBounds(ctx context.Context, tag string, version int64) error {
	options := []string{"--dryrun"}
	// With a version, the dry run of FoundationDB 7.4.11 does not load the encryption block size, and fails an assertion.
	if r.request.EncryptionKeyFile == "" {
		options = append(options, "-v", fmt.Sprint(version))
	}
	for _, bounds := range [][2]string{{"", "\x00"}, {lastDataKey, connect.DataEndKey}} {
		if _, err := r.runAction(ctx, "start", tag, append(r.listStartArguments(bounds[0], bounds[1]), options...)...); err != nil {
			return fmt.Errorf("the backup is unusable, or does not cover all of --source-key-prefix %q: %w", r.request.KeyPrefix, err)
		}
	}
	return nil
}

// listStartArguments selects the keys from beginKey to endKey below the prefixes.
func (r backupRestore) listStartArguments(beginKey, endKey string) []string {
	sourcePrefix := r.request.KeyPrefix
	arguments := []string{"-r", r.request.Backup.URL, "-k", fmt.Sprintf(`"%s" %s`, escapeKey(sourcePrefix+beginKey), escapeKey(sourcePrefix+endKey))}
	for _, option := range [][2]string{
		{"--remove-prefix", escapeKey(sourcePrefix)}, {"--add-prefix", escapeKey(r.target.KeyPrefix)}, {"--encryption-key-file", r.request.EncryptionKeyFile},
	} {
		if option[1] != "" {
			arguments = append(arguments, option[:]...)
		}
	}
	return arguments
}

func (r backupRestore) waitUntilCompleted(ctx context.Context, pending connect.PendingCopy) error {
	progressLog := rate.Sometimes{Interval: maxSilentDuration}
	for {
		state, progress, err := r.readStatus(ctx, pending.RestoreTag)
		if err != nil || state == stateCompleted {
			return err
		} else if state == stateAborted || state == stateUnsubmitted {
			return r.discard(ctx, pending, fmt.Errorf("the fdbrestore with tag %s is %s", pending.RestoreTag, state))
		}
		progressLog.Do(func() { slog.Info("restoring", "progress", progress) })
		if err := clock.Sleep(ctx, statusPollInterval); err != nil {
			return err
		}
	}
}

// discard leaves the prefix unused after a restore that failed with cause, which it returns.
func (r backupRestore) discard(ctx context.Context, pending connect.PendingCopy, cause error) error {
	if ctx.Err() != nil {
		return cause
	}
	if err := r.replaceCopy(ctx, pending, connect.PendingCopy{}); err != nil {
		return fmt.Errorf("%w; cannot delete its data: %w", cause, err)
	}
	return fmt.Errorf("%w; nothing was restored", cause)
}

// replaceCopy is CopyTarget.ReplaceCopy after the last write of previous.
func (r backupRestore) replaceCopy(ctx context.Context, previous, next connect.PendingCopy) error {
	return runWithTimeout(ctx, func(ctx context.Context) error {
		// The state changes before an aborted restore's last mutations are applied. An abort waits for those.
		if previous.RestoreTag != "" {
			if _, err := r.runAction(ctx, "abort", previous.RestoreTag); err != nil {
				return err
			}
		}
		return r.target.ReplaceCopy(ctx, previous, next)
	})
}

func (r backupRestore) readStatus(ctx context.Context, tag string) (state, progress string, err error) {
	output, err := r.runAction(ctx, "status", tag)
	if err != nil {
		return "", "", err
	}
	match := statusPattern.FindStringSubmatch(output)
	if match == nil || match[1] != tag && match[3] != stateUnsubmitted {
		// The output can have the credentials of an earlier call, which redact does not know.
		return "", "", fmt.Errorf("`fdbrestore status --tagname %s` printed no state for that tag", tag)
	}
	return match[3], r.request.Backup.redact(match[2]), nil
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

// resetCopy gives a new identity to the data of options.completedCopy.
func resetCopy(ctx context.Context, target connect.CopyTarget, options ResetOptions) error {
	var store *connect.LocatedStore
	err := runWithTimeout(ctx, func(ctx context.Context) (err error) {
		store, err = connect.AttachLocated(ctx, target.BackEnd, target.KeyPrefix)
		return err
	})
	if err == nil {
		_, err = ResetIdentity(ctx, store, options)
	}
	return err
}
