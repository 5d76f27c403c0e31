package fdb

import (
	"fmt"
	"strings"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// The records that fdbrestore and fdbdr keep in their destination. Each lasts until its tag is used again.
const (
	restoreTagPrefix    = "\xff\x02/restore-agent/tag->uid/"
	restoreConfigPrefix = "\xff\x02/restore-agent/uid->config/"
	// restoreStateCompleted is the tuple of ERestoreState::COMPLETED.
	restoreStateCompleted  = "\x15\x04"
	replicationStatePrefix = "\xff\x02/db-backup-agent/\x01state\x00"
	// replicationVersionsPrefix, with a replication's ID, maps each range's start to the version of its copy.
	replicationVersionsPrefix = "\xff/applyMutationsKeyVersionMap/"
	encodedInvalidVersion     = "\xff\xff\xff\xff\xff\xff\xff\xff"
	encodedTrue               = "\x15\x01"
)

// waitingTaskPrefix holds the parameters of the backup agents' tasks that wait for other tasks.
const waitingTaskPrefix = "\xff\x02/backup-agent/\x01futures\x00"

// prefixReader returns the values of the system keys that start with prefix, by the rest of their keys.
type prefixReader func(prefix string) (map[string]string, error)

// findIncompleteCopies describes each fdbrestore or fdbdr that may have written under keyPrefix and did not reach
// a consistent state, by an ID of that run. The description is empty if a complete copy accounts for the data.
func findIncompleteCopies(readPrefix prefixReader, keyPrefix string) (map[string]string, error) {
	descriptions, hasCompleteCopy, err := findIncompleteReplications(readPrefix)
	if err != nil {
		return nil, err
	}
	unrecordedTags, err := readTagsOfWaitingRestores(readPrefix)
	if err != nil {
		return nil, err
	}
	tags, err := readPrefix(restoreTagPrefix)
	if err != nil {
		return nil, err
	}
	for encodedTag, encodedID := range tags {
		restoreID, _ := cutTupleString(encodedID)
		delete(unrecordedTags, restoreID)
		// The whole record also lists every file of the backup.
		fields := map[string]map[string]string{}
		for _, name := range []string{"stateEnum", "addPrefix", "removePrefix", "restoreRangeSet", "inconsistentSnapshotOnly", "onlyApplyMutationLogs"} {
			if fields[name], err = readPrefix(restoreConfigPrefix + restoreID + "\x01" + name + "\x00"); err != nil {
				return nil, err
			}
		}
		addedPrefix, _ := cutTupleString(fields["addPrefix"][""])
		removedPrefix, _ := cutTupleString(fields["removePrefix"][""])
		overlaps, covers := compareRestoredRanges(keyPrefix, fields["restoreRangeSet"], removedPrefix, addedPrefix)
		tag, _ := cutTupleString(encodedTag)
		switch state, hasState := fields["stateEnum"][""]; {
		case !overlaps:
		case hasState && state != restoreStateCompleted:
			descriptions[restoreID] = fmt.Sprintf("the fdbrestore with tag %q did not complete", tag)
		case fields["inconsistentSnapshotOnly"][""] == encodedTrue:
			descriptions[restoreID] = fmt.Sprintf("the fdbrestore with tag %q had --inconsistent-snapshot-only", tag)
		case covers && fields["onlyApplyMutationLogs"][""] != encodedTrue:
			hasCompleteCopy = true
		}
	}
	// These restores have neither ranges nor a time. Every abort that was followed by a retry leaves one.
	for restoreID, tag := range unrecordedTags {
		descriptions[restoreID] = ""
		if !hasCompleteCopy {
			descriptions[restoreID] = fmt.Sprintf("an earlier fdbrestore with tag %q, of unknown keys, did not complete", tag)
		}
	}
	return descriptions, nil
}

// readTagsOfWaitingRestores returns, by restore ID, the tag of each restore with a task that waits for a batch of
// blocks. The batch of an aborted restore never ends, and FoundationDB keeps that task when the tag is reused.
func readTagsOfWaitingRestores(readPrefix prefixReader) (map[string]string, error) {
	parameters, err := readPrefix(waitingTaskPrefix)
	tags := map[string]string{}
	for key, value := range parameters {
		taskKey, isValidationKey := strings.CutSuffix(key, "\x01_validkey\x00")
		if encodedTag, isRestore := strings.CutPrefix(value, restoreTagPrefix); isValidationKey && isRestore {
			restoreID, _ := cutTupleString(parameters[taskKey+"\x01_validvalue\x00"])
			tags[restoreID], _ = cutTupleString(encodedTag)
		}
	}
	return tags, err
}

// compareRestoredRanges reports whether a restore includes any and all of the keys under keyPrefix. Each key of
// encodedRanges is a tuple of two bounds that start with removedPrefix. No ranges means all keys.
func compareRestoredRanges(keyPrefix string, encodedRanges map[string]string, removedPrefix, addedPrefix string) (overlaps, covers bool) {
	compareRange := func(begin, end string) {
		begin, end = addedPrefix+begin, addedPrefix+end
		overlaps = overlaps || begin < string(kv.PrefixEnd([]byte(keyPrefix))) && keyPrefix < end
		covers = covers || begin <= keyPrefix && keyPrefix+"\xff" <= end
	}
	for encoded := range encodedRanges {
		begin, rest := cutTupleString(encoded)
		end, _ := cutTupleString(rest)
		compareRange(strings.TrimPrefix(begin, removedPrefix), strings.TrimPrefix(end, removedPrefix))
	}
	if len(encodedRanges) == 0 {
		compareRange("", "\xff")
	}
	return overlaps, covers
}

// findIncompleteReplications cannot select by key, because fdbdr abort deletes the record of the ranges.
func findIncompleteReplications(readPrefix prefixReader) (descriptions map[string]string, hasCompleteCopy bool, err error) {
	states, err := readPrefix(replicationStatePrefix)
	if err != nil {
		return nil, false, err
	}
	descriptions = map[string]string{}
	for key := range states {
		encodedID, isStatus := strings.CutSuffix(key, "\x01state_status\x00")
		if !isStatus {
			continue
		}
		// state_stop is the version from which the destination is consistent.
		if _, isConsistent := states[encodedID+"\x01state_stop\x00"]; isConsistent {
			hasCompleteCopy = true
			continue
		}
		replicationID, _ := cutTupleString(encodedID)
		versions, err := readPrefix(replicationVersionsPrefix + replicationID)
		if err != nil {
			return nil, false, err
		}
		// The reverse replication of a switch copies nothing, and starts with one valid version for all keys.
		if version, hasVersion := versions[""]; hasVersion && len(versions) == 1 && version != encodedInvalidVersion {
			hasCompleteCopy = true
			continue
		}
		// All runs of a tag share replicationID. config_folderid counts them, but repeats after a disk rollback.
		runID := fmt.Sprintf("%q %q %q", replicationID, states[encodedID+"\x01config_folderid\x00"], versions)
		descriptions[runID] = fmt.Sprintf("the fdbdr with tag %q did not complete its first copy", states[encodedID+"\x01config_backup_tag\x00"])
	}
	return descriptions, hasCompleteCopy, nil
}

// cutTupleString decodes the byte string at the start of a FoundationDB tuple. Both results are empty for other input.
func cutTupleString(encoded string) (value, rest string) {
	if !strings.HasPrefix(encoded, "\x01") {
		return "", ""
	}
	for index := 1; index < len(encoded); index++ {
		if encoded[index] == 0 && !strings.HasPrefix(encoded[index+1:], "\xff") {
			return strings.ReplaceAll(encoded[1:index], "\x00\xff", "\x00"), encoded[index+1:]
		}
	}
	return "", ""
}
