package restore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/parvane/kvbridge/internal/ops/restore/backupfile"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const maxVersion = math.MaxInt64

var (
	errNoSnapshot = fmt.Errorf("%w: it has no snapshot", ErrDamagedBackup)
	errMissingLog = fmt.Errorf("%w: a mutation log is missing", ErrDamagedBackup)
)

// restoreSet holds the files that fdbrestore reads for one version of one prefix.
type restoreSet struct {
	rangeFiles, logs []backupFile
	// keys holds the manifest's range for each range file.
	keys map[string]kv.Range
	// The range files have versions from firstVersion to consistentVersion, which is the first restorable one.
	firstVersion, consistentVersion int64
}

// selectRestoreSet chooses as fdbrestore does: the newest snapshot whose files of the prefix are not after version.
func (v *verifier) selectRestoreSet(ctx context.Context, version int64) (set restoreSet, _ error) {
	for _, snapshot := range slices.Backward(v.files) {
		if snapshot.kind != kindSnapshot || snapshot.firstVersion > version {
			continue
		}
		set, err := v.readSnapshot(ctx, snapshot, version)
		if err != nil {
			return set, err
		} else if set.consistentVersion > version {
			continue
		}
		if err := set.checkCoverage(v.KeyPrefix); err != nil || set.firstVersion == version {
			return set, err
		}
		var missingVersion int64
		if set.logs, missingVersion = selectLogs(v.files, set.firstVersion, version); missingVersion <= version {
			return set, fmt.Errorf("%w at version %d", errMissingLog, missingVersion)
		}
		return set, nil
	}
	return set, fmt.Errorf("%w at or before version %d", errNoSnapshot, version)
}

// readSnapshot returns a set without logs.
func (v *verifier) readSnapshot(ctx context.Context, snapshot backupFile, version int64) (set restoreSet, _ error) {
	var manifest backupfile.Manifest
	if _, err := v.readFile(ctx, snapshot, func(content io.Reader) (err error) {
		manifest, err = backupfile.ReadManifest(content)
		return err
	}); err != nil {
		return set, err
	}
	set = restoreSet{keys: manifest.Files, firstVersion: maxVersion}
	restoredKeys := kv.Range{Begin: []byte(v.KeyPrefix), End: []byte(v.KeyPrefix + connect.DataEndKey)}
	fileCount := 0
	for _, file := range v.files {
		keys, isListed := manifest.Files[file.name]
		if !isListed {
			continue
		}
		fileCount++
		if keys.Overlaps(restoredKeys) {
			set.firstVersion, set.consistentVersion = min(set.firstVersion, file.firstVersion), max(set.consistentVersion, file.firstVersion)
		}
		if keys.Overlaps(getRequiredKeys(v.KeyPrefix)) && file.firstVersion <= version {
			set.rangeFiles = append(set.rangeFiles, file)
		}
	}
	if fileCount != len(manifest.Files) {
		return set, fmt.Errorf("%w: %s has %d range files, expected %d", ErrDamagedBackup, snapshot.name, fileCount, len(manifest.Files))
	}
	return set, nil
}

// getRequiredKeys includes the key that marks an unfinished restore, which is not restored.
func getRequiredKeys(keyPrefix string) kv.Range {
	return kv.Range{Begin: []byte(keyPrefix), End: kv.KeyAfter([]byte(keyPrefix + connect.PendingCopyKey))}
}

// checkCoverage finds keys that the backup omits, for which fdbrestore completes without an error.
func (s restoreSet) checkCoverage(keyPrefix string) error {
	missing := getRequiredKeys(keyPrefix)
	slices.SortFunc(s.rangeFiles, func(a, b backupFile) int { return bytes.Compare(s.keys[a.name].Begin, s.keys[b.name].Begin) })
	for _, file := range s.rangeFiles {
		if keys := s.keys[file.name]; bytes.Compare(keys.Begin, missing.Begin) > 0 {
			missing.End = keys.Begin
			break
		} else if keys.Contains(missing.Begin) {
			missing.Begin = keys.End
		}
	}
	if missing.IsEmpty() {
		return nil
	}
	return fmt.Errorf("%w: it does not cover all of the prefix %q, and lacks the keys from %q to %q", ErrDamagedBackup, keyPrefix, missing.Begin, missing.End)
}

// selectLogs returns the contiguous logs among the ordered files from firstVersion up to lastVersion, and the first version after them.
func selectLogs(files []backupFile, firstVersion, lastVersion int64) (logs []backupFile, missingVersion int64) {
	missingVersion = firstVersion
	for _, file := range files {
		if file.kind == kindLog && file.lastVersion >= firstVersion && file.firstVersion <= min(lastVersion, missingVersion) {
			logs, missingVersion = append(logs, file), max(missingVersion, file.lastVersion+1)
		}
	}
	return logs, missingVersion
}
