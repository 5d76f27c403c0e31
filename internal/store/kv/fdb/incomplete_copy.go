package fdb

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The records that fdbrestore and fdbdr keep in their destination. Each lasts until its tag is used again.
const (
	restoreTagPrefix    = "\xff\x02/restore-agent/tag->uid/"
	restoreConfigPrefix = "\xff\x02/restore-agent/uid->config/"
	// restoreStateCompleted is the tuple of ERestoreState::COMPLETED.
	restoreStateCompleted  = "\x15\x04"
	replicationStatePrefix = "\xff\x02/db-backup-agent/\x01state\x00"
)

// prefixReader returns the values of the system keys that start with prefix, by the rest of their keys.
type prefixReader func(prefix string) (map[string]string, error)

// findIncompleteCopy describes an fdbrestore or fdbdr that may have written key and
// did not reach a consistent state. It returns "" if there is none.
func findIncompleteCopy(readPrefix prefixReader, key string) (string, error) {
	description, err := findIncompleteRestore(readPrefix, key)
	if description != "" || err != nil {
		return description, err
	}
	return findIncompleteReplication(readPrefix)
}

func findIncompleteRestore(readPrefix prefixReader, key string) (string, error) {
	tags, err := readPrefix(restoreTagPrefix)
	if err != nil {
		return "", err
	}
	for _, encodedTag := range slices.Sorted(maps.Keys(tags)) {
		restoreID, _ := cutTupleString(tags[encodedTag])
		// The whole record also lists every file of the backup.
		fields := map[string]map[string]string{}
		for _, name := range []string{"stateEnum", "addPrefix", "removePrefix", "restoreRangeSet"} {
			if fields[name], err = readPrefix(restoreConfigPrefix + restoreID + "\x01" + name + "\x00"); err != nil {
				return "", err
			}
		}
		addedPrefix, _ := cutTupleString(fields["addPrefix"][""])
		removedPrefix, _ := cutTupleString(fields["removePrefix"][""])
		suffix, hasPrefix := strings.CutPrefix(key, addedPrefix)
		state, hasState := fields["stateEnum"][""]
		if hasState && state != restoreStateCompleted && hasPrefix && isKeyInRanges(removedPrefix+suffix, fields["restoreRangeSet"]) {
			tag, _ := cutTupleString(encodedTag)
			return fmt.Sprintf("the fdbrestore with tag %q did not complete", tag), nil
		}
	}
	return "", nil
}

// isKeyInRanges reports whether a key of encodedRanges, a tuple of two bounds, contains key. No ranges means all keys.
func isKeyInRanges(key string, encodedRanges map[string]string) bool {
	for encoded := range encodedRanges {
		begin, rest := cutTupleString(encoded)
		if end, _ := cutTupleString(rest); begin <= key && key < end {
			return true
		}
	}
	return len(encodedRanges) == 0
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
		if _, isConsistent := states[encodedID+"\x01state_stop\x00"]; isStatus && !isConsistent {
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
