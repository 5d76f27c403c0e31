package restore_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/ops/restore/backupfile"
	"github.com/parvane/kvbridge/internal/ops/restore/backupfile/backupfiletest"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

var pendingCopy = kv.Pair{Key: []byte(connect.PendingCopyKey), Value: []byte("\x01{}")}

func newDeletion(version int64, keys kv.Range) backupfile.Mutation {
	return backupfile.Mutation{Version: version, Type: backupfile.TypeClearRange, Key: keys.Begin, Operand: keys.End}
}

func (d *backupDirectory) verifyVersion(selection restore.Selection) (int64, error) {
	selection.AllowsUnrecorded = true
	result, err := d.Verify(d.t.Context(), selection)
	return result.Version, err
}

func TestDamageBeforeTheRecordingIsRefused(t *testing.T) {
	truncateFile := func(name string, byteCount int) func(*backupDirectory) {
		return func(d *backupDirectory) { d.writeFile(name, d.readFile(name)[:byteCount]) }
	}
	for name, test := range map[string]struct {
		damage   func(*backupDirectory)
		expected string
	}{
		"missing log":                  {func(d *backupDirectory) { d.removeFile(middleLog); d.endVersion.Store(19) }, "--version 19"},
		"empty first log":              {truncateFile(firstLog, 0), "7 renewals"},
		"empty middle log":             {truncateFile(middleLog, 0), "5 renewals"},
		"empty last log":               {truncateFile(lastLog, 0), "--allow-empty-logs"},
		"log cut at a block":           {truncateFile(lastLog, backupfiletest.BlockBytes), "after the padding"},
		"log cut in a record":          {truncateFile(lastLog, 30), "exceeds its block"},
		"log cut between commits":      {func(d *backupDirectory) { d.writeLog(middleLog, listCommits(20, 27)...) }, "1 renewals"},
		"empty log of a restore":       {func(d *backupDirectory) { d.writeLog(middleLog); d.writeLog(lastLog, newSet(30, newLease(5))) }, "from 9 to 5"},
		"short duplicate of a log":     {func(d *backupDirectory) { d.writeLog("logs/0/log,20,30,z,1000", listCommits(20, 28)...) }, "has 9 mutations"},
		"log with another's commits":   {func(d *backupDirectory) { d.writeFile(lastLog, d.readFile(middleLog)) }, "outside its range"},
		"empty range file":             {truncateFile(rangeName, 0), "without its end key"},
		"range file cut at a block":    {truncateFile(rangeName, backupfiletest.BlockBytes), "after the padding"},
		"range file cut after a key":   {truncateFile(rangeName, 4+4+1+4+4), "its snapshot's manifest"},
		"missing range file":           {func(d *backupDirectory) { d.removeFile(rangeName) }, "has 1 range files, expected 2"},
		"range file of other keys":     {func(d *backupDirectory) { d.writeRangeFile(rangeName, firstKeys) }, "its snapshot's manifest"},
		"gap between the key ranges":   {writeLastRange(kv.Range{Begin: []byte("s"), End: allKeys.End}), `from "a" to "s"`},
		"no key of a restore's record": {writeLastRange(kv.Range{Begin: lastKeys.Begin, End: []byte(connect.DataEndKey)}), `from "\xfe" to`},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newBackupDirectory(t)
				test.damage(d)
				_, err := d.verifyVersion(restore.Selection{})
				require.ErrorIs(t, err, restore.ErrDamagedBackup)
				require.ErrorContains(t, err, test.expected)
				require.ErrorIs(t, d.recordFiles(), restore.ErrDamagedBackup)
				require.NoDirExists(t, d.path+"/kvbridge")
			})
		})
	}
}

func writeLastRange(keys kv.Range) func(*backupDirectory) {
	return func(d *backupDirectory) {
		d.writeRangeFile(rangeName, keys)
		d.writeManifest(snapshotName, map[string]kv.Range{firstRangeName: firstKeys, rangeName: keys})
	}
}

func TestLogCutAfterItsLastRenewalIsRefused(t *testing.T) {
	d := newBackupDirectory(t)
	d.writeLog(middleLog, listCommits(20, 28)...)
	var violation error
	if d.recordFiles() == nil {
		violation = errors.New("the backup was recorded without the commit at version 29")
	}
	knownbug.Expect(t, "a mutation log that is cut between two commits before its checksum is recorded", violation)
}

func TestVersionBeforeAMissingLogIsRestorable(t *testing.T) {
	d := newBackupDirectory(t)
	d.removeFile(middleLog)
	version, err := d.verifyVersion(restore.Selection{Version: 19})
	require.NoError(t, err)
	require.EqualValues(t, 19, version)
	_, err = d.verifyVersion(restore.Selection{Version: 20})
	require.ErrorIs(t, err, restore.ErrDamagedBackup)
}

func TestVersionBetweenLostCommitsAndTheNextRenewalIsRefused(t *testing.T) {
	d := newBackupDirectory(t)
	d.writeLog(middleLog, listCommits(20, 25)...)
	d.writeLog(lastLog, listCommits(31, 39)...)
	_, err := d.verifyVersion(restore.Selection{Version: 31})
	require.ErrorIs(t, err, restore.ErrDamagedBackup)
	require.ErrorContains(t, err, "(after version 24)")
	_, err = d.verifyVersion(restore.Selection{Version: 24})
	require.NoError(t, err)
}

func TestLogThatWasEmptiedBeforeFollowStartedIsRefused(t *testing.T) {
	for name, version := range map[string]int64{firstLog: 39, middleLog: 29, lastLog: 39} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newBackupDirectory(t)
				// The lease's range file is the snapshot's last, so no renewal precedes the first log.
				const leaseRangeName = "kvranges/s/range,20,b,1000"
				d.writeRangeFile(leaseRangeName, firstKeys, marker, newLease(10))
				d.writeManifest("snapshots/snapshot,7,20,250", map[string]kv.Range{leaseRangeName: firstKeys, rangeName: lastKeys})
				d.writeLog(name)
				b := startFollow(t, d)
				time.Sleep(time.Second)
				b.stop()
				_, err := d.Verify(t.Context(), restore.Selection{Version: version})
				require.ErrorIs(t, err, restore.ErrDamagedBackup)
				require.ErrorContains(t, err, name+" is empty")
				_, err = d.Verify(t.Context(), restore.Selection{Version: version, AllowsEmptyLogs: true})
				require.NoError(t, err)
			})
		})
	}
}

func TestRecordDoesNotProveAnEmptyLogBeforeTheNewestSnapshot(t *testing.T) {
	d := newBackupDirectory(t)
	d.writeManifest("snapshots/snapshot,39,39,984", map[string]kv.Range{newRangeName: allKeys})
	d.writeLog(middleLog)
	require.NoError(t, d.recordFiles())
	_, err := d.Verify(t.Context(), restore.Selection{Version: 29})
	require.ErrorContains(t, err, middleLog+" is empty")
}

func TestEmptyLogDuringARestoreInPlaceIsRefused(t *testing.T) {
	d := newBackupDirectory(t)
	d.writeLog(firstLog, append(listCommits(0, 16), newDeletion(17, allKeys), newSet(17, pendingCopy), newSet(18, marker), newSet(18, newLease(3)))...)
	d.writeLog(middleLog)
	d.writeLog(lastLog, newDeletion(30, kv.KeyRange(pendingCopy.Key)), newSet(31, newLease(4)))
	require.ErrorContains(t, d.recordFiles(), middleLog+" is empty during a restore")
}

func TestEmptyLogThatAppearsDuringFollowIsAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := startFollow(t, newBackupDirectory(t))
		b.writeLog("logs/0/log,40,50,d,1000")
		b.endVersion.Store(49)
		time.Sleep(3 * time.Second)
		b.stop()
		result, err := b.Verify(t.Context(), restore.Selection{})
		require.NoError(t, err)
		require.EqualValues(t, 49, result.Version)
	})
}

func TestEmptyLogsOfAnIdleStoreAreAccepted(t *testing.T) {
	d := newBackupDirectory(t)
	// A recovery of FoundationDB skips versions, and the renewals continue after it.
	d.writeLog(middleLog)
	d.writeLog(lastLog, newSet(30, newLease(10)))
	_, err := d.verifyVersion(restore.Selection{})
	require.NoError(t, err)

	d.writeLog(lastLog)
	_, err = d.Record(t.Context(), restore.Selection{AllowsEmptyLogs: true})
	require.NoError(t, err)
	result, err := d.Verify(t.Context(), restore.Selection{})
	require.NoError(t, err)
	require.Equal(t, "1970-01-01T00:00:09.000Z", result.Renewal.FormatTime())
}

func TestBackupOfAnUnfinishedRestoreIsRefused(t *testing.T) {
	d := newBackupDirectory(t)
	d.writeRangeFile(oldRangeName, allKeys, marker, newLease(0), pendingCopy)
	d.writeRangeFile(rangeName, lastKeys, pendingCopy)
	_, err := d.verifyVersion(restore.Selection{})
	require.ErrorIs(t, err, restore.ErrUnfinishedSource)

	d.writeLog(lastLog, append(listCommits(30, 34), newDeletion(35, kv.KeyRange(pendingCopy.Key)))...)
	_, err = d.verifyVersion(restore.Selection{Version: 34})
	require.ErrorIs(t, err, restore.ErrUnfinishedSource)
	_, err = d.verifyVersion(restore.Selection{Version: 35})
	require.NoError(t, err)
}

func TestBackupThatHasRecordedADeletionYieldsTheStateBeforeIt(t *testing.T) {
	deletion := append(listCommits(30, 32), newDeletion(34, allKeys))
	for name, mutations := range map[string][]backupfile.Mutation{
		"deletion":           deletion,
		"unfinished restore": slices.Concat(deletion, []backupfile.Mutation{newSet(34, pendingCopy), newSet(36, marker), newSet(37, newLease(99))}),
	} {
		t.Run(name, func(t *testing.T) {
			d := newBackupDirectory(t)
			d.writeLog(lastLog, mutations...)
			result, err := d.Record(t.Context(), restore.Selection{})
			require.NoError(t, err)
			require.EqualValues(t, []any{int64(33), uint64(16)}, []any{result.Version, result.Renewal.Sequence})
		})
	}

	d := newBackupDirectory(t)
	d.writeLog(lastLog, deletion...)
	d.writeRangeFile(newRangeName, allKeys)
	d.writeManifest("snapshots/snapshot,39,39,984", map[string]kv.Range{newRangeName: allKeys})
	version, err := d.verifyVersion(restore.Selection{})
	require.NoError(t, err)
	require.EqualValues(t, 33, version, "the newest snapshot follows the deletion")
	_, err = d.verifyVersion(restore.Selection{KeyPrefix: "other/"})
	require.ErrorContains(t, err, "has no cluster")
}

func TestBackupOfANewerFormatIsRefusedBeforeTheRestore(t *testing.T) {
	d := newBackupDirectory(t)
	d.writeLog(lastLog, newSet(30, kv.Pair{Key: marker.Key, Value: []byte("kvbridge format 999")}))
	require.ErrorIs(t, d.recordFiles(), connect.ErrNewerFormat)
}
