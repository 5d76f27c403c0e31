package restore

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/ops/restore/backupfile"
)

// FoundationDB records no checksum of a backup's file, so only a fileRecord, which is written once,
// reveals a changed byte. See journal/point-in-time-restore.md.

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
	// IsLate marks a mutation log that Follow found at its start or that Record did not verify, so the checksum may be that of an emptied file.
	IsLate bool `json:"late,omitempty"`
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

// computeChecksum passes the file to inspect, which may stop early. It returns the error of inspect separately.
func (b Backup) computeChecksum(ctx context.Context, name string, inspect func(io.Reader) error) (record fileRecord, inspectErr, _ error) {
	file, err := b.Storage.OpenFile(ctx, name)
	if err != nil {
		return record, nil, err
	}
	defer file.Close()
	digest := sha256.New()
	content := bufio.NewReaderSize(io.TeeReader(io.NewSectionReader(file, 0, file.GetSize()), digest), int(min(file.GetSize(), readBytes)))
	inspectErr = inspect(content)
	for err == nil {
		_, err = content.Discard(readBytes)
	}
	if !errors.Is(err, io.EOF) {
		return record, nil, err
	}
	return fileRecord{ByteCount: file.GetSize(), SHA256: hex.EncodeToString(digest.Sum(nil))}, inspectErr, nil
}

// readFile passes the plaintext of file to decode, and compares the stored bytes with their record.
// isOriginal is false if the file has no record or a late one.
func (v *verifier) readFile(ctx context.Context, file backupFile, decode func(io.Reader) error) (isOriginal bool, _ error) {
	var expected fileRecord
	err := v.readRecord(ctx, file.name, &expected)
	for errors.Is(err, ErrNoChecksum) && !v.AllowsUnrecorded && time.Now().Before(v.recordDeadline) && clock.Sleep(ctx, statusPollInterval) == nil {
		err = v.readRecord(ctx, file.name, &expected)
	}
	isRecorded := err == nil
	if !isRecorded && (!v.AllowsUnrecorded || !errors.Is(err, ErrNoChecksum)) {
		return false, err
	}
	actual, decodeErr, err := v.computeChecksum(ctx, file.name, func(stored io.Reader) error { return decode(v.cipher.NewReader(file.name, stored)) })
	switch {
	case err != nil:
		return false, err
	case isRecorded && actual.SHA256 != expected.SHA256:
		return false, fmt.Errorf("%w: %s has %d bytes with SHA-256 %.16s, expected %d bytes with %.16s",
			ErrDamagedBackup, file.name, actual.ByteCount, actual.SHA256, expected.ByteCount, expected.SHA256)
	case errors.Is(decodeErr, backupfile.ErrMalformed):
		return false, fmt.Errorf("%w: %s: %w", ErrDamagedBackup, file.name, decodeErr)
	case decodeErr != nil:
		return false, fmt.Errorf("read %s: %w", file.name, decodeErr)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.checksums[file.name] = actual
	return isRecorded && !expected.IsLate, nil
}

const recordRemedy = "accept the backup's original files with `kvbridge backup record` or --allow-unrecorded, which see missing data but not every changed byte"
