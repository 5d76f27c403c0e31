package restore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// encryptionTagBytes is what FoundationDB adds to each block of an encrypted file.
const encryptionTagBytes = 16

// rangeFilePattern matches the size and the version of a range file in the output of `fdbbackup dump`.
var rangeFilePattern = regexp.MustCompile(`(?m)^range (\d{1,18}) \S*range,(\d{1,18}),`)

var errTruncatedBackup = errors.New("the backup is damaged: its range files do not have the size that their snapshot records; copy it again")

// backupDescription is the output of `fdbbackup describe --json`.
type backupDescription struct {
	EncryptionBlockSize int64
	Snapshots           []snapshotDescription
}

type snapshotDescription struct {
	Start, End struct{ Version int64 }
	Restorable bool
	// TotalBytes is the size of the snapshot's range files when they were written, before encryption.
	TotalBytes int64
}

// checkRangeFiles refuses a backup with a truncated range file. fdbrestore takes each file's size
// from the directory, and completes if the file ends at a block boundary.
func (r backupRestore) checkRangeFiles(ctx context.Context) error {
	if r.request.EncryptionKeyFile != "" {
		return r.checkEncryptedRangeFiles(ctx)
	}
	// The query comes first, because a running backup can add a snapshot.
	var restoreSet struct {
		Error      string `json:"error"`
		RangeBytes int64  `json:"total_range_files_size"`
	}
	if err := r.readBackupJSON(ctx, &restoreSet, "query", "--quiet"); err != nil {
		return err
	} else if restoreSet.Error != "" {
		return fmt.Errorf("fdbbackup query: %s", r.redactor.Replace(restoreSet.Error))
	}
	var description backupDescription
	if err := r.readBackupJSON(ctx, &description, "describe", "--json"); err != nil {
		return err
	}
	if !slices.ContainsFunc(description.Snapshots, func(s snapshotDescription) bool { return s.TotalBytes == restoreSet.RangeBytes }) {
		return errTruncatedBackup
	}
	return nil
}

// checkEncryptedRangeFiles selects the files by their versions, because `fdbbackup query` cannot
// read an encrypted snapshot's list. Those can include files that a retried backup task has left.
func (r backupRestore) checkEncryptedRangeFiles(ctx context.Context) error {
	var description backupDescription
	if err := r.readBackupJSON(ctx, &description, "describe", "--json"); err != nil {
		return err
	}
	listing, err := r.inspectBackup(ctx, "dump")
	if err != nil {
		return err
	}
	for _, snapshot := range slices.Backward(description.Snapshots) {
		if !snapshot.Restorable {
			continue
		}
		if sumPlaintextBytes(listing, snapshot, description.EncryptionBlockSize) < snapshot.TotalBytes {
			return errTruncatedBackup
		}
		return nil
	}
	return errors.New("the backup has no restorable snapshot")
}

// sumPlaintextBytes returns the size of the range files of listing whose versions lie in snapshot.
func sumPlaintextBytes(listing string, snapshot snapshotDescription, encryptionBlockBytes int64) (totalBytes int64) {
	for _, match := range rangeFilePattern.FindAllStringSubmatch(listing, -1) {
		// Neither can fail for at most 18 digits.
		fileBytes, _ := strconv.ParseInt(match[1], 10, 64)
		version, _ := strconv.ParseInt(match[2], 10, 64)
		if version < snapshot.Start.Version || version > snapshot.End.Version {
			continue
		}
		if totalBytes += fileBytes; encryptionBlockBytes > 0 {
			storedBlockBytes := encryptionBlockBytes + encryptionTagBytes
			totalBytes -= encryptionTagBytes * ((fileBytes + storedBlockBytes - 1) / storedBlockBytes)
		}
	}
	return totalBytes
}

func (r backupRestore) readBackupJSON(ctx context.Context, result any, action string, arguments ...string) error {
	output, err := r.inspectBackup(ctx, action, arguments...)
	if err != nil {
		return err
	}
	// Warnings can precede the document.
	_, document, _ := strings.Cut(output, "{")
	if err := json.NewDecoder(strings.NewReader("{" + document)).Decode(result); err != nil {
		return fmt.Errorf("decode the output of fdbbackup %s: %w", action, err)
	}
	return nil
}

// inspectBackup returns the output of fdbbackup, which can contain credentials. Its error contains none.
func (r backupRestore) inspectBackup(ctx context.Context, action string, arguments ...string) (string, error) {
	return r.runTool(ctx, "fdbbackup", r.tools.FDBBackup, append([]string{action, "-d", r.request.URL}, arguments...))
}
