package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/ops/restore/backupfile"
	"github.com/parvane/kvbridge/internal/placement/election"
)

// Selection is one state of one cluster in a backup.
type Selection struct {
	// KeyPrefix is the cluster's prefix in the backup.
	KeyPrefix string
	// EncryptionKeyFile is an absolute path, because the backup agents have another working directory.
	EncryptionKeyFile string
	// Timestamp selects the commits at or before it, and Version a version of FoundationDB.
	// If both are 0, the state is the newest one in which the prefix holds a whole cluster.
	Timestamp uint64
	Version   int64
	// AllowsUnrecorded accepts a file that has no checksum, if its content is consistent.
	AllowsUnrecorded bool
	// AllowsEmptyLogs is the operator's statement that no node ran during an empty mutation log that has no checksum, or a late one.
	AllowsEmptyLogs bool
}

// Verification is the result of Backup.Verify.
type Verification struct {
	// Version is the FoundationDB version to restore, and Renewal dates it.
	Version              int64
	Renewal              election.Renewal
	FileCount, ByteCount int64
}

// verifier is one verification of a backup.
type verifier struct {
	Backup
	Selection
	description backupDescription
	files       []backupFile
	cipher      backupfile.Cipher
	// recordDeadline ends the wait for the records of the newest files.
	recordDeadline time.Time

	mutex sync.Mutex
	// checksums holds those of the files that were read, by name.
	checksums map[string]fileRecord
}

// Verify reads each file that a restore of selection needs, and fails unless together they hold that whole state.
func (b Backup) Verify(ctx context.Context, selection Selection) (Verification, error) {
	return (&verifier{Backup: b, Selection: selection}).verify(ctx)
}

func (v *verifier) verify(ctx context.Context) (result Verification, err error) {
	v.checksums = map[string]fileRecord{}
	endVersion, err := v.selectVersion(ctx)
	if err == nil {
		v.cipher, err = v.loadCipher()
	}
	if err != nil {
		return result, err
	}
	v.recordDeadline = time.Now().Add(recordTimeout)
	state, err := v.findWholeState(ctx, endVersion)
	if errors.Is(err, ErrNoChecksum) {
		return result, fmt.Errorf("%w; choose an earlier --timestamp, or %s", err, recordRemedy)
	} else if err != nil {
		return result, err
	}
	if state.version < endVersion {
		slog.Warn("the backup has recorded a deletion or a restore of the cluster; using the last state before that", "time", state.renewal.FormatTime())
	}
	result = Verification{Version: state.version, Renewal: state.renewal, FileCount: int64(len(v.checksums))}
	for _, checksum := range v.checksums {
		result.ByteCount += checksum.ByteCount
	}
	return result, nil
}

// selectVersion also sets description and files.
func (v *verifier) selectVersion(ctx context.Context) (version int64, err error) {
	switch {
	case v.Timestamp != 0 && v.Version != 0 || v.Version < 0:
		return 0, fmt.Errorf("--version is %d, expected a positive version of FoundationDB and no --timestamp", v.Version)
	case v.Timestamp != 0:
		version, err = v.findVersion(ctx, v.KeyPrefix, v.Timestamp)
	case v.Version != 0:
		version = v.Version
	default:
		return v.findEndVersion(ctx)
	}
	if err == nil {
		err = v.loadListing(ctx)
	}
	return version, err
}

func (v *verifier) loadListing(ctx context.Context) (err error) {
	if v.description, err = v.describe(ctx); err == nil {
		v.files, err = v.listFiles(ctx)
	}
	return err
}

// findEndVersion returns the newest restorable version, provided that nothing shows the backup to have reached a later one.
func (v *verifier) findEndVersion(ctx context.Context) (int64, error) {
	// The record is read first, because a running backup raises both versions.
	var end endRecord
	recordErr := v.readRecord(ctx, endRecordName, &end)
	// The agents of a running backup can finish several logs out of order.
	for deadline := time.Now().Add(recordTimeout); ; {
		if err := v.loadListing(ctx); err != nil {
			return 0, err
		}
		version := v.description.MaxRestorablePoint.Version
		_, missingVersion := selectLogs(v.files, version+1, maxVersion)
		hasGap := slices.ContainsFunc(v.files, func(file backupFile) bool { return file.kind == kindLog && file.firstVersion > missingVersion })
		switch {
		case version < end.Version:
			return 0, fmt.Errorf("%w: its files are restorable up to version %d, expected %d", ErrDamagedBackup, version, end.Version)
		case !v.description.Restorable:
			return 0, errNotRestorable
		case hasGap && time.Now().After(deadline):
			return 0, fmt.Errorf("%w: the mutation log of version %d is missing, and later ones exist; if a backup agent has just failed, "+
				"repeat the command in 2 minutes; `kvbridge restore --version %d` gives up the later commits",
				ErrDamagedBackup, missingVersion, missingVersion-1)
		case hasGap:
		case !errors.Is(recordErr, ErrNoChecksum):
			return version, recordErr
		case v.AllowsUnrecorded:
			return version, nil
		default:
			return 0, fmt.Errorf("%w for the backup; %s", ErrNoChecksum, recordRemedy)
		}
		if err := clock.Sleep(ctx, minRoundInterval); err != nil {
			return 0, err
		}
	}
}

func (v *verifier) loadCipher() (cipher backupfile.Cipher, _ error) {
	switch isEncrypted := v.description.FileLevelEncryption; {
	case isEncrypted && v.EncryptionKeyFile == "":
		return cipher, errors.New("the backup is encrypted, so --encryption-key-file is required")
	case !isEncrypted && v.EncryptionKeyFile != "":
		return cipher, errors.New("the backup is not encrypted; omit --encryption-key-file")
	case !isEncrypted:
		return cipher, nil
	}
	key, err := os.ReadFile(v.EncryptionKeyFile)
	if err == nil {
		cipher, err = backupfile.NewCipher(key, v.description.EncryptionBlockSize)
	}
	if err != nil {
		return cipher, fmt.Errorf("--encryption-key-file: %w", err)
	}
	return cipher, nil
}

// findWholeState returns the newest state up to endVersion in which the prefix holds a whole cluster.
// A backup that runs during a restore in place has later ones in which it does not.
func (v *verifier) findWholeState(ctx context.Context, endVersion int64) (clusterState, error) {
	var endErr error
	for version := endVersion; ; {
		set, err := v.selectRestoreSet(ctx, version)
		if endErr != nil && (errors.Is(err, errNoSnapshot) || errors.Is(err, errMissingLog)) {
			return clusterState{}, endErr
		} else if err != nil {
			return clusterState{}, err
		}
		history, err := v.readHistory(ctx, set)
		if err != nil {
			return clusterState{}, err
		}
		if err := history.checkRenewals(version); err != nil {
			return clusterState{}, err
		}
		last, lastWhole := history.replay(set.consistentVersion, version)
		if endErr == nil {
			endErr = last.checkWhole(v.KeyPrefix)
		}
		if endErr != nil && (v.Timestamp != 0 || v.Version != 0) {
			return last, endErr
		} else if lastWhole.version == 0 {
			version = set.consistentVersion - 1
			continue
		}
		if lastWhole.markerErr != nil {
			return last, fmt.Errorf("the cluster in the backup: %w", lastWhole.markerErr)
		} else if !v.AllowsEmptyLogs {
			err = history.checkEmptyLogs(lastWhole.version)
		}
		return lastWhole, err
	}
}

var errNotRestorable = errors.New("the backup is not restorable: its first snapshot, or the mutation logs of that period, are not complete yet or missing")
