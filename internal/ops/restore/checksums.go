package restore

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
)

// FoundationDB records no checksum of a backup's file, and fdbrestore completes on a truncated one. So a restore
// reads only files that match a fileRecord, which is written once. See journal/point-in-time-restore.md.

const (
	// recordDirectory, in the backup, has a fileRecord under each file's name, and endRecordName.
	recordDirectory = "kvbridge/"
	endRecordName   = "end"
	maxRecordBytes  = 16 << 20

	readBytes = 4 << 20
	// recordTimeout is how long a verification waits for Follow to record the newest files.
	recordTimeout = 10 * time.Second
)

// ErrNoChecksum means that nothing can show a file of a backup to be intact.
var ErrNoChecksum = errors.New("no checksum was recorded")

// fileRecord describes a backupFile.
type fileRecord struct {
	ByteCount int64  `json:"bytes"`
	SHA256    string `json:"sha256"`
	// RangeFileCount is that of a snapshot.
	RangeFileCount int `json:"range_files,omitempty"`
	// Points holds those in the versions of a mutation log, for the cluster under KeyPrefix.
	Points    []restorePoint `json:"points,omitempty"`
	KeyPrefix []byte         `json:"key_prefix,omitempty"`
}

// endRecord reveals the loss of the newest files.
type endRecord struct {
	// Version has been restorable.
	Version int64 `json:"version"`
}

// readRecord fails with ErrNoChecksum if the record does not exist.
func (b Backup) readRecord(ctx context.Context, name string, record any) error {
	file, err := b.Storage.OpenFile(ctx, recordDirectory+name+".json")
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w for %s", ErrNoChecksum, name)
	} else if err != nil {
		return err
	}
	defer file.Close()
	content := make([]byte, min(file.GetSize(), maxRecordBytes))
	if _, err := file.ReadAt(content, 0); err != nil {
		return err
	}
	if err := json.Unmarshal(content, record); err != nil {
		return fmt.Errorf("%w: %s%s.json: %w", ErrDamagedBackup, recordDirectory, name, err)
	}
	return nil
}

func (b Backup) writeRecord(ctx context.Context, name string, record any) error {
	upload, err := b.Storage.CreateFile(ctx, recordDirectory+name+".json")
	if err != nil {
		return err
	}
	defer upload.Abort()
	if err := json.NewEncoder(upload).Encode(record); err != nil {
		return err
	}
	return upload.Commit()
}

func (b Backup) computeChecksum(ctx context.Context, name string) (fileRecord, error) {
	file, err := b.Storage.OpenFile(ctx, name)
	if err != nil {
		return fileRecord{}, err
	}
	defer file.Close()
	digest := sha256.New()
	byteCount, err := io.CopyBuffer(digest, io.NewSectionReader(file, 0, file.GetSize()), make([]byte, min(file.GetSize()+1, readBytes)))
	return fileRecord{ByteCount: byteCount, SHA256: hex.EncodeToString(digest.Sum(nil))}, err
}

// Verification is the result of Backup.Verify.
type Verification struct {
	// Version is the FoundationDB version to restore.
	Version              int64
	FileCount, ByteCount int64
}

// Verify compares each file that a restore needs with its checksum. The restore is of the cluster under keyPrefix
// to timestamp or, if that is 0, to the end of the backup.
func (b Backup) Verify(ctx context.Context, keyPrefix string, timestamp uint64) (result Verification, err error) {
	if timestamp == 0 {
		result.Version, err = b.findEndVersion(ctx)
	} else {
		result.Version, err = b.findVersion(ctx, keyPrefix, timestamp)
	}
	if err != nil {
		return result, err
	}
	files, err := b.listFiles(ctx)
	if err == nil {
		files, err = selectFiles(files, result.Version)
	}
	if err != nil {
		return result, err
	}
	var byteCount atomic.Int64
	deadline := time.Now().Add(recordTimeout)
	err = visitConcurrently(ctx, "verifying checksums", len(files), func(ctx context.Context, index int) error {
		var expected fileRecord
		name := files[index].name
		err := b.readRecord(ctx, name, &expected)
		for errors.Is(err, ErrNoChecksum) && time.Now().Before(deadline) && clock.Sleep(ctx, statusPollInterval) == nil {
			err = b.readRecord(ctx, name, &expected)
		}
		if err != nil {
			return err
		}
		if file := files[index]; file.kind == kindSnapshot && file.lastVersion <= result.Version {
			if count := countRangeFiles(files, file); count < expected.RangeFileCount {
				return fmt.Errorf("%w: %s has %d range files, expected %d", ErrDamagedBackup, name, count, expected.RangeFileCount)
			}
		}
		actual, err := b.computeChecksum(ctx, name)
		if byteCount.Add(actual.ByteCount); err == nil && actual.SHA256 != expected.SHA256 {
			return fmt.Errorf("%w: %s has %d bytes with SHA-256 %.16s, expected %d bytes with %.16s",
				ErrDamagedBackup, name, actual.ByteCount, actual.SHA256, expected.ByteCount, expected.SHA256)
		}
		return err
	})
	if errors.Is(err, ErrNoChecksum) {
		err = fmt.Errorf("%w; choose an earlier --timestamp, or %s", err, recordRemedy)
	}
	result.FileCount, result.ByteCount = int64(len(files)), byteCount.Load()
	return result, err
}

const recordRemedy = "run `kvbridge backup record` on the backup's original files, which accepts them as they are now"

// findEndVersion returns the newest restorable version, which must not be below the recorded one.
func (b Backup) findEndVersion(ctx context.Context) (int64, error) {
	// The record is read first, because a running backup raises both versions.
	var end endRecord
	recordErr := b.readRecord(ctx, endRecordName, &end)
	description, err := b.describe(ctx)
	switch version := description.MaxRestorablePoint.Version; {
	case err != nil:
		return 0, err
	case version < end.Version:
		return 0, fmt.Errorf("%w: its files are restorable up to version %d, expected %d", ErrDamagedBackup, version, end.Version)
	case !description.Restorable:
		return 0, errNotRestorable
	case errors.Is(recordErr, ErrNoChecksum):
		return 0, fmt.Errorf("%w for the backup; %s", ErrNoChecksum, recordRemedy)
	default:
		return version, recordErr
	}
}

var errNotRestorable = errors.New("the backup is not restorable: its first snapshot, or the mutation logs of that period, are not complete yet or missing")
