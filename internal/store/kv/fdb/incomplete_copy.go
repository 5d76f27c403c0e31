package fdb

import (
	"fmt"
	"maps"
	"slices"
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

// prefixReader returns the values of the system keys that start with prefix, by the rest of their keys.
type prefixReader func(prefix string) (map[string]string, error)

// findIncompleteCopy describes an fdbrestore or fdbdr that may have written under keyPrefix and
// did not reach a consistent state. It returns "" if there is none.
func findIncompleteCopy(readPrefix prefixReader, keyPrefix string) (string, error) {
	description, err := findIncompleteRestore(readPrefix, keyPrefix)
	if description != "" || err != nil {
		return description, err
	}
	return findIncompleteReplication(readPrefix)
}

func findIncompleteRestore(readPrefix prefixReader, keyPrefix string) (string, error) {
	tags, err := readPrefix(restoreTagPrefix)
	if err != nil {
		return "", err
	}
	for _, encodedTag := range slices.Sorted(maps.Keys(tags)) {
		restoreID, _ := cutTupleString(tags[encodedTag])
		// The whole record also lists every file of the backup.
		fields := map[string]map[string]string{}
		for _, name := range []string{"stateEnum", "addPrefix", "removePrefix", "restoreRangeSet", "inconsistentSnapshotOnly"} {
			if fields[name], err = readPrefix(restoreConfigPrefix + restoreID + "\x01" + name + "\x00"); err != nil {
				return "", err
			}
		}
		addedPrefix, _ := cutTupleString(fields["addPrefix"][""])
		removedPrefix, _ := cutTupleString(fields["removePrefix"][""])
		if !overlapsRestoredRanges(keyPrefix, fields["restoreRangeSet"], removedPrefix, addedPrefix) {
			continue
		}
		tag, _ := cutTupleString(encodedTag)
		if state, hasState := fields["stateEnum"][""]; hasState && state != restoreStateCompleted {
			return fmt.Sprintf("the fdbrestore with tag %q did not complete", tag), nil
		}
		if fields["inconsistentSnapshotOnly"][""] == encodedTrue {
			return fmt.Sprintf("the fdbrestore with tag %q had --inconsistent-snapshot-only", tag), nil
		}
	}
	return "", nil
}

// overlapsRestoredRanges reports whether a restore writes under keyPrefix. Each key of
// encodedRanges is a tuple of two bounds that start with removedPrefix. No ranges means all keys.
func overlapsRestoredRanges(keyPrefix string, encodedRanges map[string]string, removedPrefix, addedPrefix string) bool {
	overlapsRange := func(begin, end string) bool {
		return addedPrefix+begin < string(kv.PrefixEnd([]byte(keyPrefix))) && keyPrefix < addedPrefix+end
	}
	for encoded := range encodedRanges {
		begin, rest := cutTupleString(encoded)
		if end, _ := cutTupleString(rest); overlapsRange(strings.TrimPrefix(begin, removedPrefix), strings.TrimPrefix(end, removedPrefix)) {
			return true
		}
	}
	return len(encodedRanges) == 0 && overlapsRange("", "\xff")
}

// findIncompleteReplication cannot select by key, because fdbdr abort deletes the record of the ranges.
func findIncompleteReplication(readPrefix prefixReader) (string, error) {
	states, err := readPrefix(replicationStatePrefix)
	if err != nil {
		return "", err
	}
	for _, key := range slices.Sorted(maps.Keys(states)) {
		encodedID, isStatus := strings.CutSuffix(key, "\x01state_status\x00")
		// state_stop is the version from which the destination is consistent.
		if _, isConsistent := states[encodedID+"\x01state_stop\x00"]; !isStatus || isConsistent {
			continue
		}
		replicationID, _ := cutTupleString(encodedID)
		versions, err := readPrefix(replicationVersionsPrefix + replicationID)
		if err != nil {
			return "", err
		}
		// The reverse replication of a switch copies nothing, and starts with one valid version for all keys.
		if version, hasVersion := versions[""]; !hasVersion || len(versions) > 1 || version == encodedInvalidVersion {
			return fmt.Sprintf("the fdbdr with tag %q did not complete its first copy", states[encodedID+"\x01config_backup_tag\x00"]), nil
		}
	}
	return "", nil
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
