package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/parvane/kvbridge/internal/adapter/externalstorage"
)

// The kinds of a backupFile.
const (
	kindRange    = "range"
	kindLog      = "log"
	kindSnapshot = "snapshot"
)

// encryptionTagBytes is what FoundationDB adds to each block of an encrypted file.
const encryptionTagBytes = 16

// filePattern matches the size, name, kind and versions of a file in the output of `fdbbackup dump`.
var filePattern = regexp.MustCompile(`(?m)^\w+ (\d{1,18}) (\S+/(range|log|snapshot),(\d{1,18}),(?:(\d{1,18}),)?\S+)$`)

// ErrDamagedBackup means that a file of a backup is missing, or is not as it was written.
var ErrDamagedBackup = errors.New("the backup is damaged or incomplete")

// Backup is one backup of fdbbackup.
type Backup struct {
	// URL may contain credentials.
	URL       string
	FDBBackup Tool
	Storage   externalstorage.Storage
}

// OpenBackup makes no network request.
func OpenBackup(backupURL string, fdbbackup Tool) (Backup, error) {
	storage, err := openStorage(backupURL)
	if err != nil {
		return Backup{}, fmt.Errorf("the backup is unusable: %w", err)
	}
	return Backup{URL: backupURL, FDBBackup: fdbbackup, Storage: storage}, nil
}

// backupFile is a file that FoundationDB wrote.
type backupFile struct {
	name, kind string
	// byteCount of a snapshot is that of its range files.
	byteCount int64
	// The versions are inclusive.
	firstVersion, lastVersion int64
}

// listFiles returns the files in the order of their first versions.
func (b Backup) listFiles(ctx context.Context) ([]backupFile, error) {
	listing, err := b.inspect(ctx, "dump")
	return parseListing(listing), err
}

func parseListing(listing string) (files []backupFile) {
	for _, match := range filePattern.FindAllStringSubmatch(listing, -1) {
		file := backupFile{name: match[2], kind: match[3]}
		// At most 18 digits cannot overflow.
		file.byteCount, _ = strconv.ParseInt(match[1], 10, 64)
		file.firstVersion, _ = strconv.ParseInt(match[4], 10, 64)
		file.lastVersion, _ = strconv.ParseInt(match[5], 10, 64)
		switch file.kind {
		case kindRange:
			file.lastVersion = file.firstVersion
		case kindLog:
			file.lastVersion--
		}
		files = append(files, file)
	}
	slices.SortStableFunc(files, func(a, b backupFile) int { return cmp.Compare(a.firstVersion, b.firstVersion) })
	return files
}

// selectFiles returns those of the ordered files that a restore to version can read.
func selectFiles(files []backupFile, version int64) (selected []backupFile, _ error) {
	// fdbrestore prefers a snapshot that ends after version, if the range files of the restored keys do not.
	firstVersion, lastRangeVersion := int64(-1), int64(-1)
	for _, file := range files {
		if file.kind == kindSnapshot && file.firstVersion <= version {
			if lastRangeVersion = min(file.lastVersion, version); file.lastVersion <= version {
				firstVersion = file.firstVersion
			}
		}
	}
	if firstVersion < 0 {
		return nil, fmt.Errorf("%w: it has no snapshot at or before version %d", ErrDamagedBackup, version)
	}
	nextLogVersion := firstVersion
	for _, file := range files {
		if file.lastVersion >= firstVersion && file.firstVersion <= version && (file.kind != kindRange || file.firstVersion <= lastRangeVersion) {
			if selected = append(selected, file); file.kind == kindLog && file.firstVersion <= nextLogVersion {
				nextLogVersion = max(nextLogVersion, file.lastVersion+1)
			}
		}
	}
	if nextLogVersion <= version && firstVersion < version {
		return nil, fmt.Errorf("%w: the mutation log of version %d is missing", ErrDamagedBackup, nextLogVersion)
	}
	return selected, nil
}

// countRangeFiles counts those in the versions of snapshot.
func countRangeFiles(files []backupFile, snapshot backupFile) (count int) {
	for _, file := range files {
		if file.kind == kindRange && snapshot.firstVersion <= file.firstVersion && file.firstVersion <= snapshot.lastVersion {
			count++
		}
	}
	return count
}

// backupDescription is the output of `fdbbackup describe --json`.
type backupDescription struct {
	Restorable, FileLevelEncryption        bool
	EncryptionBlockSize                    int64
	MinRestorablePoint, MaxRestorablePoint struct{ Version int64 }
	Snapshots                              []snapshotDescription
}

type snapshotDescription struct {
	Start, End struct{ Version int64 }
	Restorable bool
	// TotalBytes is the size of the snapshot's range files when they were written, before encryption.
	TotalBytes int64
}

func (b Backup) describe(ctx context.Context) (description backupDescription, err error) {
	if err := b.readOutput(ctx, &description, "describe", "--json"); err != nil {
		return description, fmt.Errorf("the backup is unusable: %w", err)
	}
	return description, nil
}

// checkRangeFileSizes finds a range file of the newest snapshot that was truncated before its checksum is recorded.
func (b Backup) checkRangeFileSizes(ctx context.Context, description backupDescription) error {
	errTruncated := fmt.Errorf("%w: its range files do not have the size that their snapshot records", ErrDamagedBackup)
	if description.FileLevelEncryption {
		// `fdbbackup query` cannot read an encrypted snapshot's list. The versions also select the files that a retried task has left.
		files, err := b.listFiles(ctx)
		for _, snapshot := range slices.Backward(description.Snapshots) {
			if err == nil && snapshot.Restorable {
				if sumPlaintextBytes(files, snapshot, description.EncryptionBlockSize) < snapshot.TotalBytes {
					return errTruncated
				}
				break
			}
		}
		return err
	}
	var restoreSet struct {
		Error      string `json:"error"`
		RangeBytes int64  `json:"total_range_files_size"`
	}
	if err := b.readOutput(ctx, &restoreSet, "query", "--quiet", "-qrv", fmt.Sprint(description.MaxRestorablePoint.Version)); err != nil {
		return err
	} else if restoreSet.Error != "" {
		return fmt.Errorf("%w: fdbbackup query: %s", ErrDamagedBackup, b.redact(restoreSet.Error))
	}
	if !slices.ContainsFunc(description.Snapshots, func(s snapshotDescription) bool { return s.TotalBytes == restoreSet.RangeBytes }) {
		return errTruncated
	}
	return nil
}

// sumPlaintextBytes returns the size of the range files whose versions lie in snapshot.
func sumPlaintextBytes(files []backupFile, snapshot snapshotDescription, encryptionBlockBytes int64) (totalBytes int64) {
	for _, file := range files {
		if file.kind != kindRange || file.firstVersion < snapshot.Start.Version || file.firstVersion > snapshot.End.Version {
			continue
		}
		if totalBytes += file.byteCount; encryptionBlockBytes > 0 {
			storedBlockBytes := encryptionBlockBytes + encryptionTagBytes
			totalBytes -= encryptionTagBytes * ((file.byteCount + storedBlockBytes - 1) / storedBlockBytes)
		}
	}
	return totalBytes
}

func (b Backup) readOutput(ctx context.Context, result any, action string, arguments ...string) error {
	output, err := b.inspect(ctx, action, arguments...)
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

// inspect returns the output of fdbbackup, which can contain credentials. Its error contains none.
func (b Backup) inspect(ctx context.Context, action string, arguments ...string) (string, error) {
	return b.runTool(ctx, "fdbbackup", b.FDBBackup, append([]string{action, "-d", b.URL}, arguments...))
}

// runTool removes credentials from the error of tool. arguments starts with its action.
func (b Backup) runTool(ctx context.Context, name string, tool Tool, arguments []string) (string, error) {
	output, err := tool(ctx, arguments...)
	if err != nil {
		return "", fmt.Errorf("%s %s: %w: %s", name, arguments[0], err, b.redact(strings.TrimSpace(output)))
	}
	return output, nil
}

func (b Backup) redact(text string) string {
	_, redactor := splitCredentials(b.URL)
	return redactor.Replace(text)
}
