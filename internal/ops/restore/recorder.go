package restore

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	pointInterval = time.Second
	// maxPendingPointCount bounds the points that wait for their mutation log. The oldest is dropped.
	maxPendingPointCount = 100_000
	// minRoundInterval separates two listings of the backup.
	minRoundInterval = 2 * time.Second
	// stallDuration is how long the safe timestamp stays unchanged before expired locks are resolved.
	stallDuration      = 10 * time.Second
	versionLogInterval = 10 * time.Minute
)

// recorder writes the records of a backup. Several may run at once.
type recorder struct {
	Backup
	keyPrefix string
	// isRecorded holds the names of the last listing's files that have a record. It is nil during the first listing.
	isRecorded map[string]bool
	// verifiedChecksums holds those of the files that need not be read again. It is nil in Follow.
	verifiedChecksums map[string]fileRecord

	mutex         sync.Mutex
	pendingPoints []restorePoint
}

// Record stores the checksum of each file that has none, provided that the backup holds the whole state of selection.
func (b Backup) Record(ctx context.Context, selection Selection) (Verification, error) {
	selection.AllowsUnrecorded = true
	v := &verifier{Backup: b, Selection: selection}
	result, err := v.verify(ctx)
	if err != nil {
		return result, err
	}
	return result, (&recorder{Backup: b, verifiedChecksums: v.checksums}).recordFiles(ctx, v.description, v.files)
}

// recordFiles takes a description that precedes the listing of files.
func (r *recorder) recordFiles(ctx context.Context, description backupDescription, files []backupFile) error {
	newFiles := slices.DeleteFunc(slices.Clone(files), func(file backupFile) bool { return r.isRecorded[file.name] })
	if err := visitConcurrently(ctx, "recording checksums", len(newFiles), func(ctx context.Context, index int) error {
		return r.recordFile(ctx, newFiles[index])
	}); err != nil {
		return err
	}
	r.isRecorded = make(map[string]bool, len(files))
	for _, file := range files {
		r.isRecorded[file.name] = true
	}
	version := description.MaxRestorablePoint.Version
	r.mutex.Lock()
	r.pendingPoints = slices.DeleteFunc(r.pendingPoints, func(point restorePoint) bool { return point.Version <= version })
	r.mutex.Unlock()
	var end endRecord
	if err := r.readRecord(ctx, endRecordName, &end); err != nil && !errors.Is(err, ErrNoChecksum) {
		return err
	} else if version <= end.Version {
		return nil
	}
	return r.writeRecord(ctx, endRecordName, endRecord{Version: version})
}

// recordFile never replaces a record, even a damaged one.
func (r *recorder) recordFile(ctx context.Context, file backupFile) error {
	if err := r.readRecord(ctx, file.name, &fileRecord{}); errors.Is(err, ErrDamagedBackup) {
		slog.Error("a restore cannot use this file", "error", err)
		return nil
	} else if !errors.Is(err, ErrNoChecksum) {
		return err
	}
	record, isVerified := r.verifiedChecksums[file.name]
	if !isVerified {
		var err error
		if record, _, err = r.computeChecksum(ctx, file.name, func(io.Reader) error { return nil }); err != nil {
			return err
		}
		record.IsLate = file.kind == kindLog && r.isRecorded == nil
	}
	r.mutex.Lock()
	for _, point := range r.pendingPoints {
		if file.kind == kindLog && file.firstVersion <= point.Version && point.Version <= file.lastVersion {
			record.Points, record.KeyPrefix = append(record.Points, point), []byte(r.keyPrefix)
		}
	}
	r.mutex.Unlock()
	return r.writeRecord(ctx, file.name, record)
}

// Source is the running cluster of a backup.
type Source struct {
	// DB is the view under KeyPrefix.
	DB        kv.DB
	KeyPrefix string
	// ResolveExpiredLocks releases the safe timestamp from the locks of clients that have crashed.
	ResolveExpiredLocks func(context.Context) error
}

// Follow records the files of a running backup as they appear, and the restore points of source, until ctx ends.
// Only a failure of its first round ends it earlier.
func (b Backup) Follow(ctx context.Context, source Source) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &recorder{Backup: b, keyPrefix: source.KeyPrefix}
	tasks.Go(func() { r.samplePoints(ctx, source.DB) })
	tasks.Go(func() { resolveStalls(ctx, source) })
	versionLog := rate.Sometimes{Interval: versionLogInterval}
	for isFirst := true; ctx.Err() == nil; isFirst = false {
		startTime := time.Now()
		description, err := b.describe(ctx)
		var files []backupFile
		if err == nil {
			files, err = b.listFiles(ctx)
		}
		// Listing a large backup takes at most half of the time.
		interval := max(minRoundInterval, time.Since(startTime))
		if err == nil {
			err = r.recordFiles(ctx, description, files)
		}
		switch {
		case ctx.Err() != nil:
		case err != nil && isFirst:
			return err
		case err != nil:
			slog.Warn("cannot record the backup's files; retrying", "error", err)
		case description.Restorable:
			versionLog.Do(func() {
				slog.Info("the backup is restorable", "version", description.MaxRestorablePoint.Version, "files", len(files))
			})
		case isFirst:
			slog.Info("recording; the backup is not restorable until its first snapshot is complete")
		}
		_ = clock.Sleep(ctx, interval) // The loop tests ctx.
	}
	return nil
}

func (r *recorder) samplePoints(ctx context.Context, db kv.DB) {
	failureLog := rate.Sometimes{Interval: maxSilentDuration}
	for firstTS := uint64(0); ctx.Err() == nil; _ = clock.Sleep(ctx, pointInterval) {
		point, err := readSourcePoint(ctx, db, firstTS)
		if err == nil {
			firstTS = point.FirstTS
			r.mutex.Lock()
			r.pendingPoints = append(r.pendingPoints[max(0, len(r.pendingPoints)+1-maxPendingPointCount):], point)
			r.mutex.Unlock()
		} else if ctx.Err() == nil {
			failureLog.Do(func() { slog.Warn("cannot read the cluster's timestamps; retrying", "error", err) })
		}
	}
}

// resolveStalls removes the abandoned locks that hold the safe timestamp. Garbage collection would remove
// them too, but would raise the safe point in the same step and so leave the meantime without a restore point.
func resolveStalls(ctx context.Context, source Source) {
	for previousTS := uint64(0); ctx.Err() == nil; _ = clock.Sleep(ctx, stallDuration) {
		safeTS, err := topology.ReadClusterSafeTS(ctx, source.DB)
		if err == nil && safeTS == previousTS && safeTS != 0 {
			slog.Info("the safe timestamp does not advance; resolving expired locks", "safe_ts", FormatTimestamp(safeTS))
			err = source.ResolveExpiredLocks(ctx)
		}
		if previousTS = safeTS; err != nil && ctx.Err() == nil {
			slog.Warn("cannot resolve expired locks; retrying", "error", txnclient.RedactError(err))
		}
	}
}
