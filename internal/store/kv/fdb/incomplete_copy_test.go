package fdb

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func requireIncompleteCopy(t *testing.T, systemKeys map[string]string, key, expected string) {
	t.Helper()
	require.Equal(t, expected, describeIncompleteCopy(t, systemKeys, key))
}

func describeIncompleteCopy(t *testing.T, systemKeys map[string]string, key string) string {
	t.Helper()
	return strings.Join(slices.Sorted(maps.Values(listIncompleteCopies(t, systemKeys, key))), "")
}

func listIncompleteCopies(t *testing.T, systemKeys map[string]string, key string) map[string]string {
	t.Helper()
	actual, err := findIncompleteCopies(func(prefix string) (map[string]string, error) {
		values := map[string]string{}
		for systemKey, value := range systemKeys {
			if rest, hasPrefix := strings.CutPrefix(systemKey, prefix); hasPrefix {
				values[rest] = value
			}
		}
		return values, nil
	}, key)
	require.NoError(t, err)
	return actual
}

func TestAbortedRestoreIsFoundForTheKeysThatItCovers(t *testing.T) {
	const expected = `the fdbrestore with tag "default" did not complete`
	const config = "\xff\x02/restore-agent/uid->config/\xdf\xd8y8\x8a1\xff.\xb3\x9f\x8dHF\xbb\xa6\x00"
	systemKeys := map[string]string{
		"\xff\x02/restore-agent/tag->uid/\x01default\x00": "\x01\xdf\xd8y8\x8a1\xff.\xb3\x9f\x8dHF\xbb\xa6\x00\xff\x00\x14",

		config + "\x01restoreRangeSet\x00\x01kb/\x00\x01kb0\x00": "",
		config + "\x01stateEnum\x00":                             "\x15\x04",
	}
	requireIncompleteCopy(t, nil, "kb/F", "")
	requireIncompleteCopy(t, systemKeys, "kb/F", "")
	systemKeys[config+"\x01stateEnum\x00"] = "\x15\x05"
	requireIncompleteCopy(t, systemKeys, "kb/F", expected)
	requireIncompleteCopy(t, systemKeys, "copy/F", "")
	systemKeys[config+"\x01removePrefix\x00"], systemKeys[config+"\x01addPrefix\x00"] = "\x01kb/\x00", "\x01copy/\x00"
	requireIncompleteCopy(t, systemKeys, "kb/F", "")
	requireIncompleteCopy(t, systemKeys, "copy/F", expected)
}

func TestReplicationIsIncompleteUntilItHasAStopVersion(t *testing.T) {
	const state = "\xff\x02/db-backup-agent/\x01state\x00\x01\x9fZH[\xc1\xddc+v\x1f\xfc\xca\x02\xad\x85\x8c\x00"
	systemKeys := map[string]string{state + "\x01state_status\x00": "has been aborted", state + "\x01config_backup_tag\x00": "default"}
	requireIncompleteCopy(t, systemKeys, "kb/F", `the fdbdr with tag "default" did not complete its first copy`)
	systemKeys[state+"\x01state_stop\x00"] = ",\xf9T\x01\x00\x00\x00\x00"
	requireIncompleteCopy(t, systemKeys, "kb/F", "")
}

// newRestoreRecord returns the system keys of a restore of [begin, end) with the default tag.
func newRestoreRecord(state, begin, end string) map[string]string {
	return map[string]string{
		restoreTagPrefix + "\x01default\x00":        "\x01id\x00\x14",
		restoreConfigPrefix + "id\x01stateEnum\x00": state,

		restoreConfigPrefix + "id\x01restoreRangeSet\x00\x01" + begin + "\x00\x01" + end + "\x00": "",
	}
}

func TestAbortedRestoreOfAPartOfThePrefixIsFound(t *testing.T) {
	systemKeys := newRestoreRecord("\x15\x05", "kb/a", "kb0")
	for _, keyPrefix := range []string{"kb/", ""} {
		requireIncompleteCopy(t, systemKeys, keyPrefix, `the fdbrestore with tag "default" did not complete`)
	}
	for _, keyPrefix := range []string{"kb/`", "kb0"} {
		requireIncompleteCopy(t, systemKeys, keyPrefix, "")
	}
}

func TestRestoreOfAnInconsistentSnapshotIsIncomplete(t *testing.T) {
	const optionKey = restoreConfigPrefix + "id\x01inconsistentSnapshotOnly\x00"
	systemKeys := newRestoreRecord(restoreStateCompleted, "", "\xff")
	systemKeys[optionKey] = "\x14"
	requireIncompleteCopy(t, systemKeys, "kb/", "")
	systemKeys[optionKey] = "\x15\x01"
	requireIncompleteCopy(t, systemKeys, "kb/", `the fdbrestore with tag "default" had --inconsistent-snapshot-only`)
}

func TestReverseReplicationOfASwitchNeedsNoFirstCopy(t *testing.T) {
	const state, versionMap = replicationStatePrefix + "\x01id\x00\xff\x00", "\xff/applyMutationsKeyVersionMap/id\x00"
	systemKeys := map[string]string{state + "\x01state_status\x00": "has been aborted", versionMap: "\x94}\x03\x07\x00\x00\x00\x00"}
	requireIncompleteCopy(t, systemKeys, "kb/", "")
	systemKeys[versionMap+"\xff"] = strings.Repeat("\xff", 8)
	require.Contains(t, describeIncompleteCopy(t, systemKeys, "kb/"), "first copy")
}

// addWaitingTask adds the task that a run with the default tag under tagPrefix leaves when it is aborted in a batch.
func addWaitingTask(systemKeys map[string]string, tagPrefix, runID string) map[string]string {
	taskKey := waitingTaskPrefix + "\x01" + runID + "\x00\x01cb\x00\x01task\x00"
	systemKeys[taskKey+"\x01_validkey\x00"] = tagPrefix + "\x01default\x00"
	systemKeys[taskKey+"\x01_validvalue\x00"] = "\x01" + runID + "\x00\x14"
	return systemKeys
}

func TestWaitingTaskRevealsAnAbortedRestoreAfterItsTagIsReused(t *testing.T) {
	const description = `an earlier fdbrestore with tag "default", of unknown keys, did not complete`
	for name, testCase := range map[string]struct {
		begin, end, expected string
		otherKeys            map[string]string
	}{
		"other prefix":       {begin: "other/", end: "other0", expected: description},
		"part of the prefix": {begin: "kb/a", end: "kb0", expected: description},
		"whole prefix":       {begin: "kb/", end: "kb/\xff"},
		"only mutation logs": {
			begin: "kb/", end: "kb0", expected: description,
			otherKeys: map[string]string{restoreConfigPrefix + "id\x01onlyApplyMutationLogs\x00": encodedTrue},
		},
		"complete replication": {begin: "other/", end: "other0", otherKeys: map[string]string{
			replicationStatePrefix + "\x01id\x00\x01state_status\x00": "has been aborted",
			replicationStatePrefix + "\x01id\x00\x01state_stop\x00":   "version",
		}},
	} {
		systemKeys := addWaitingTask(newRestoreRecord(restoreStateCompleted, testCase.begin, testCase.end), restoreTagPrefix, "aborted")
		maps.Copy(systemKeys, testCase.otherKeys)
		require.Equal(t, map[string]string{"aborted": testCase.expected}, listIncompleteCopies(t, systemKeys, "kb/"), name)
	}
}

func TestWaitingTaskOfABackupOrOfAnotherPrefixIsIgnored(t *testing.T) {
	systemKeys := addWaitingTask(newRestoreRecord("\x15\x05", "other/", "other0"), restoreTagPrefix, "id")
	require.Empty(t, listIncompleteCopies(t, addWaitingTask(systemKeys, "\xff\x02/backup-agent/tag->uid/", "backup"), "kb/"))
}

func TestEachRunOfAReplicationTagHasItsOwnID(t *testing.T) {
	const state = replicationStatePrefix + "\x01id\x00"
	systemKeys := map[string]string{state + "\x01state_status\x00": "has been aborted"}
	descriptions := map[string]string{}
	for _, run := range [][2]string{{"0", "100"}, {"0", "100"}, {"1", "100"}, {"1", "200"}} {
		systemKeys[state+"\x01config_folderid\x00"], systemKeys[replicationVersionsPrefix+"idkb/"] = run[0], run[1]
		maps.Copy(descriptions, listIncompleteCopies(t, systemKeys, "kb/"))
	}
	require.Len(t, descriptions, 3)
}

func TestAbortedRestoreIsFoundAfterItsTagIsReused(t *testing.T) {
	require.NotEmpty(t, describeIncompleteCopy(t, newRestoreRecord("\x15\x05", "kb/", "kb0"), "kb/"))
	// fdbrestore replaces the whole record of its tag, and an abort outside a batch leaves no waiting task.
	var violation error
	if describeIncompleteCopy(t, newRestoreRecord(restoreStateCompleted, "other/", "other0"), "kb/") == "" {
		violation = errors.New("the partial data under kb/ is accepted")
	}
	knownbug.Expect(t, "a reused tag hides an aborted restore", violation)
}

func TestCompleteRestoreSupersedesAnAbortedReplication(t *testing.T) {
	systemKeys := newRestoreRecord(restoreStateCompleted, "", "\xff")
	systemKeys[replicationStatePrefix+"\x01id\x00\x01state_status\x00"] = "has been aborted"
	var violation error
	if description := describeIncompleteCopy(t, systemKeys, "kb/"); description != "" {
		violation = errors.New(description)
	}
	knownbug.Expect(t, "the record of an abort outlives its data", violation)
}

func FuzzCutTupleString(f *testing.F) {
	f.Add("\x01a\x00\xff\x00\x14")
	f.Fuzz(func(t *testing.T, input string) {
		value, rest := cutTupleString(input)
		require.LessOrEqual(t, len(value)+len(rest), len(input))
		value, rest = cutTupleString("\x01" + strings.ReplaceAll(input, "\x00", "\x00\xff") + "\x00\x14")
		require.Equal(t, []string{input, "\x14"}, []string{value, rest})
	})
}
