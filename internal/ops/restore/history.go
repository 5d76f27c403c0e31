package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parvane/kvbridge/internal/ops/restore/backupfile"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// ErrUnfinishedSource means that a backup was taken of data that nodes refused.
var ErrUnfinishedSource = errors.New("the backup holds the data of an unfinished `kvbridge restore` or `kvbridge promote-standby`, which may be partial")

// The indexes of the keys whose values a history follows.
const (
	markerIndex = iota
	pendingCopyIndex
	leaseIndex
	trackedKeyCount
)

// observation states the value of a tracked key from a version on.
type observation struct {
	version  int64
	keyIndex int
	isSet    bool
	// markerErr is that of a marker which this build cannot open.
	markerErr error
	renewal   election.Renewal
}

// history holds what the files of a restoreSet say about the tracked keys.
type history struct {
	// observations are in the order of their versions.
	observations []observation
	// emptyLogs holds those that have no recorded checksum, or a late one.
	emptyLogs []backupFile
}

// fileHistory is the part of a history in one file.
type fileHistory struct {
	keys                [trackedKeyCount][]byte
	observations        []observation
	mutationCount       int
	isOriginal          bool
	firstObservationErr error
}

func (h *fileHistory) observeValue(version int64, key, value []byte) {
	keyIndex := slices.IndexFunc(h.keys[:], func(tracked []byte) bool { return bytes.Equal(tracked, key) })
	if keyIndex < 0 {
		return
	}
	observed := observation{version: version, keyIndex: keyIndex, isSet: true}
	switch keyIndex {
	case markerIndex:
		observed.markerErr = connect.CheckFormatMarker(value)
	case leaseIndex:
		var err error
		observed.renewal, err = election.DecodeRenewal(value)
		h.firstObservationErr = cmp.Or(h.firstObservationErr, err)
	}
	h.observations = append(h.observations, observed)
}

// observeAbsence skips the keys that already have an observation, if isInitial.
func (h *fileHistory) observeAbsence(version int64, keys kv.Range, isInitial bool) {
	for keyIndex, key := range h.keys {
		if keys.Contains(key) && (!isInitial || !slices.ContainsFunc(h.observations, func(o observation) bool { return o.keyIndex == keyIndex })) {
			h.observations = append(h.observations, observation{version: version, keyIndex: keyIndex})
		}
	}
}

func (h *fileHistory) readRangeFile(content io.Reader, file backupFile, expected kv.Range) error {
	keys, err := backupfile.ReadRangeFile(content, file.blockBytes, func(key, value []byte) { h.observeValue(file.firstVersion, key, value) })
	if err == nil && (!bytes.Equal(keys.Begin, expected.Begin) || !bytes.Equal(keys.End, expected.End)) {
		return fmt.Errorf("%w: its first or last key is not the one in its snapshot's manifest", backupfile.ErrMalformed)
	}
	h.observeAbsence(file.firstVersion, keys, true)
	return cmp.Or(err, h.firstObservationErr)
}

func (h *fileHistory) readLog(content io.Reader, file backupFile) error {
	err := backupfile.ReadLog(content, file.blockBytes, func(mutation backupfile.Mutation) {
		switch h.mutationCount++; {
		case mutation.Version < file.firstVersion || mutation.Version > file.lastVersion:
			h.firstObservationErr = fmt.Errorf("%w: version %d is outside its range", backupfile.ErrMalformed, mutation.Version)
		case mutation.Type == backupfile.TypeSet:
			h.observeValue(mutation.Version, mutation.Key, mutation.Operand)
		case mutation.Type == backupfile.TypeClearRange:
			h.observeAbsence(mutation.Version, kv.Range{Begin: mutation.Key, End: mutation.Operand}, false)
		}
	})
	return cmp.Or(err, h.firstObservationErr)
}

// readHistory verifies and decodes every file of set.
func (v *verifier) readHistory(ctx context.Context, set restoreSet) (result history, _ error) {
	// A range file holds the result of the mutations at its version, so it follows them.
	files := slices.Concat(set.logs, set.rangeFiles)
	parts := make([]fileHistory, len(files))
	keys := [trackedKeyCount][]byte{
		markerIndex: []byte(v.KeyPrefix + connect.FormatKey), pendingCopyIndex: []byte(v.KeyPrefix + connect.PendingCopyKey),
		leaseIndex: append([]byte(v.KeyPrefix), election.GetLeaseKey()...),
	}
	if err := visitConcurrently(ctx, "verifying the files", len(files), func(ctx context.Context, index int) (err error) {
		file, part := files[index], &parts[index]
		part.keys = keys
		part.isOriginal, err = v.readFile(ctx, file, func(content io.Reader) error {
			if file.kind == kindLog {
				return part.readLog(content, file)
			}
			return part.readRangeFile(content, file, set.keys[file.name])
		})
		return err
	}); err != nil {
		return result, err
	}
	for index, file := range files {
		// A repeated task writes its log again, and fdbrestore may read either one.
		if previous := files[max(index-1, 0)]; index > 0 && file.kind == kindLog && file.firstVersion == previous.firstVersion && file.lastVersion == previous.lastVersion {
			if parts[index].mutationCount != parts[index-1].mutationCount {
				return result, fmt.Errorf("%w: %s has %d mutations, and %s has %d",
					ErrDamagedBackup, file.name, parts[index].mutationCount, previous.name, parts[index-1].mutationCount)
			}
			continue
		}
		result.observations = append(result.observations, parts[index].observations...)
		if file.kind == kindLog && parts[index].mutationCount == 0 && !parts[index].isOriginal {
			result.emptyLogs = append(result.emptyLogs, file)
		}
	}
	slices.SortStableFunc(result.observations, func(a, b observation) int { return cmp.Compare(a.version, b.version) })
	return result, nil
}

// clusterState holds the tracked keys at one version.
type clusterState struct {
	version   int64
	isSet     [trackedKeyCount]bool
	markerErr error
	renewal   election.Renewal
}

func (s clusterState) checkWhole(keyPrefix string) error {
	if s.isSet[pendingCopyIndex] {
		return ErrUnfinishedSource
	} else if !s.isSet[markerIndex] {
		return fmt.Errorf("the backup has no cluster under --source-key-prefix %q", keyPrefix)
	}
	return nil
}

// replay returns the state at lastVersion, and the newest whole one from firstVersion on, or the zero value.
func (h history) replay(firstVersion, lastVersion int64) (state, lastWhole clusterState) {
	advanceTo := func(version int64) {
		if state.version = version; version >= firstVersion && state.isSet[markerIndex] && !state.isSet[pendingCopyIndex] {
			lastWhole = state
		}
	}
	previousVersion := int64(0)
	for _, observed := range h.observations {
		if observed.version > lastVersion {
			break
		} else if observed.version > previousVersion {
			advanceTo(observed.version - 1)
			previousVersion = observed.version
		}
		switch observed.keyIndex {
		case markerIndex:
			state.markerErr = observed.markerErr
		case leaseIndex:
			state.renewal = observed.renewal
		}
		state.isSet[observed.keyIndex] = observed.isSet
	}
	advanceTo(lastVersion)
	return state, lastWhole
}

// checkRenewals fails if renewals or a deletion of the lease are missing after a renewal that precedes lastVersion,
// because any commit after that one may be missing too. The next renewal may follow lastVersion.
func (h history) checkRenewals(lastVersion int64) error {
	var previous observation
	for _, observed := range h.observations {
		if observed.keyIndex != leaseIndex {
			continue
		} else if previous.isSet && previous.version < lastVersion && observed.renewal.Sequence > previous.renewal.Sequence+1 {
			return fmt.Errorf("%w: its mutation logs lack commits between %s (after version %d) and %s (before version %d), among them %d renewals of placement's lease",
				ErrDamagedBackup, previous.renewal.FormatTime(), previous.version, observed.renewal.FormatTime(), observed.version,
				observed.renewal.Sequence-previous.renewal.Sequence-1)
		} else if previous.isSet && previous.version < lastVersion && observed.isSet && observed.renewal.Sequence < previous.renewal.Sequence {
			return fmt.Errorf("%w: its mutation logs lack a restore in place between versions %d and %d, where the sequence of placement's lease falls from %d to %d",
				ErrDamagedBackup, previous.version, observed.version, previous.renewal.Sequence, observed.renewal.Sequence)
		}
		previous = observed
	}
	return nil
}

// checkEmptyLogs refuses an empty log up to lastVersion unless it lies between two renewals, which checkRenewals has compared,
// and outside a restore in place, whose writes no renewal counts.
func (h history) checkEmptyLogs(lastVersion int64) error {
	firstRenewalVersion, lastRenewalVersion := int64(maxVersion), int64(0)
	for _, observed := range h.observations {
		if observed.keyIndex == leaseIndex && observed.isSet && observed.version <= lastVersion {
			firstRenewalVersion, lastRenewalVersion = min(firstRenewalVersion, observed.version), observed.version
		}
	}
	remaining, isCopyPending := h.observations, false
	for _, log := range h.emptyLogs {
		for ; len(remaining) > 0 && remaining[0].version < log.firstVersion; remaining = remaining[1:] {
			if remaining[0].keyIndex == pendingCopyIndex {
				isCopyPending = remaining[0].isSet
			}
		}
		if log.firstVersion <= lastVersion && isCopyPending {
			return fmt.Errorf("%w: %s is empty during a restore in place, and no checksum was recorded when it was written; "+
				"if that restore wrote nothing at that time, pass --allow-empty-logs", ErrDamagedBackup, log.name)
		} else if log.firstVersion <= lastVersion && (log.firstVersion <= firstRenewalVersion || log.lastVersion > lastRenewalVersion) {
			return fmt.Errorf("%w: %s is empty, and no checksum was recorded when it was written; if no node ran at that time, pass --allow-empty-logs", ErrDamagedBackup, log.name)
		}
	}
	return nil
}
