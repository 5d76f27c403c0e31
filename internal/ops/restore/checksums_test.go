package restore_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/ops/restore/backupfile"
	"github.com/parvane/kvbridge/internal/ops/restore/backupfile/backupfiletest"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	oldRangeName   = "kvranges/s/range,1,a,1000"
	firstRangeName = "kvranges/s/range,5,b,1000"
	rangeName      = "kvranges/s/range,7,c,1000"
	newRangeName   = "kvranges/s/range,39,d,1000"
	snapshotName   = "snapshots/snapshot,5,7,250"
	firstLog       = "logs/0/log,0,20,a,1000"
	middleLog      = "logs/0/log,20,30,b,1000"
	lastLog        = "logs/0/log,30,40,c,1000"
)

var (
	allKeys   = kv.PrefixRange(nil)
	firstKeys = kv.Range{End: []byte("a")}
	lastKeys  = kv.Range{Begin: firstKeys.End, End: allKeys.End}
	marker    = kv.Pair{Key: []byte(connect.FormatKey), Value: []byte("kvbridge format 3")}
)

// newLease returns the lease record of a leader that has renewed it once a second since 1970.
func newLease(sequence int64) kv.Pair {
	return kv.Pair{Key: election.GetLeaseKey(), Value: fmt.Appendf([]byte{1}, `{"sequence":%d,"physical":%d}`, sequence, 1000*sequence)}
}

func newSet(version int64, pair kv.Pair) backupfile.Mutation {
	return backupfile.Mutation{Version: version, Key: pair.Key, Operand: pair.Value}
}

// listCommits renews the lease at each even version from firstVersion to lastVersion, and writes a row at each odd one.
func listCommits(firstVersion, lastVersion int64) (mutations []backupfile.Mutation) {
	for version := firstVersion; version <= lastVersion; version++ {
		pair := newLease(version / 2)
		if version%2 == 1 {
			pair = kv.Pair{Key: []byte("row"), Value: bytes.Repeat([]byte("x"), 250)}
		}
		mutations = append(mutations, newSet(version, pair))
	}
	return mutations
}

// backupDirectory has a snapshot between an older and an unfinished one, and a mock of fdbbackup.
type backupDirectory struct {
	restore.Backup
	t    *testing.T
	path string
	// endVersion is the newest restorable version.
	endVersion atomic.Int64
}

func newBackupDirectory(t *testing.T) *backupDirectory {
	d := &backupDirectory{t: t, path: t.TempDir()}
	var err error
	d.Backup, err = restore.OpenBackup("file://"+d.path, d.runFDBBackup)
	require.NoError(t, err)
	d.endVersion.Store(39)
	var rows []kv.Pair
	for index := range 10 {
		rows = append(rows, kv.Pair{Key: fmt.Append(nil, "row", index), Value: bytes.Repeat([]byte("x"), 250)})
	}
	d.writeRangeFile(oldRangeName, allKeys, marker, newLease(0))
	d.writeManifest("snapshots/snapshot,1,1,984", map[string]kv.Range{oldRangeName: allKeys})
	d.writeRangeFile(firstRangeName, firstKeys, marker, newLease(2))
	d.writeRangeFile(rangeName, lastKeys, rows...)
	d.writeManifest(snapshotName, map[string]kv.Range{firstRangeName: firstKeys, rangeName: lastKeys})
	d.writeRangeFile(newRangeName, allKeys, marker, newLease(19))
	d.writeLog(firstLog, listCommits(0, 19)...)
	d.writeLog(middleLog, listCommits(20, 29)...)
	d.writeLog(lastLog, listCommits(30, 39)...)
	return d
}

func (d *backupDirectory) writeRangeFile(name string, keys kv.Range, pairs ...kv.Pair) {
	d.writeFile(name, string(backupfiletest.EncodeRangeFile(keys, pairs...)))
}

func (d *backupDirectory) writeManifest(name string, files map[string]kv.Range) {
	d.writeFile(name, string(backupfiletest.EncodeManifest(backupfile.Manifest{Files: files})))
}

func (d *backupDirectory) writeLog(name string, mutations ...backupfile.Mutation) {
	d.writeFile(name, string(backupfiletest.EncodeLog(mutations...)))
}

func (d *backupDirectory) writeFile(name, content string) {
	path := filepath.Join(d.path, name)
	require.NoError(d.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(d.t, os.WriteFile(path, []byte(content), 0o600))
}

func (d *backupDirectory) readFile(name string) string {
	content, err := os.ReadFile(filepath.Join(d.path, name))
	require.NoError(d.t, err)
	return string(content)
}

func (d *backupDirectory) removeFile(name string) {
	require.NoError(d.t, os.RemoveAll(filepath.Join(d.path, name)))
}

func (d *backupDirectory) recordFiles() error {
	_, err := d.Record(d.t.Context(), restore.Selection{})
	return err
}

func (d *backupDirectory) runFDBBackup(_ context.Context, arguments ...string) (string, error) {
	var listing strings.Builder
	err := fs.WalkDir(os.DirFS(d.path), ".", func(name string, entry fs.DirEntry, err error) error {
		if name == "kvbridge" {
			return fs.SkipDir
		} else if err == nil && !entry.IsDir() {
			fmt.Fprintf(&listing, "kind 1 %s\n", name)
		}
		return err
	})
	return map[string]string{
		"dump": listing.String(),
		"describe": fmt.Sprintf(`a warning
			{"Restorable":true,"MinRestorablePoint":{"Version":1},"MaxRestorablePoint":{"Version":%d}}`, d.endVersion.Load()),
	}[arguments[0]], err
}

func TestOpenBackupRefusesADestination(t *testing.T) {
	destination := t.TempDir()
	const newestName = "backup-2027-01-10-10-03-48.170110"
	for _, name := range []string{"backup-2027-01-09-22-00-00.000001", newestName, "lost+found"} {
		require.NoError(t, os.Mkdir(filepath.Join(destination, name), 0o700))
	}
	newestURL := "file://" + filepath.Join(destination, newestName)
	_, err := restore.OpenBackup("file://"+destination, nil)
	require.ErrorContains(t, err, "its newest is "+newestURL)
	// A backup is empty until an agent has started it.
	_, err = restore.OpenBackup(newestURL, nil)
	require.NoError(t, err)
}

func TestRestoreRefusesEachDamageAndWritesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		damage   func(*backupDirectory)
		expected error
	}{
		"truncated log":    {func(d *backupDirectory) { d.writeFile(middleLog, d.readFile(middleLog)[:200]) }, restore.ErrDamagedBackup},
		"empty last log":   {func(d *backupDirectory) { d.writeFile(lastLog, "") }, restore.ErrDamagedBackup},
		"changed range":    {func(d *backupDirectory) { d.writeFile(rangeName, strings.ReplaceAll(d.readFile(rangeName), "x", "y")) }, restore.ErrDamagedBackup},
		"changed snapshot": {func(d *backupDirectory) { d.writeFile(snapshotName, d.readFile(snapshotName)+" ") }, restore.ErrDamagedBackup},
		"missing range":    {func(d *backupDirectory) { d.removeFile(rangeName) }, restore.ErrDamagedBackup},
		"missing log":      {func(d *backupDirectory) { d.removeFile(middleLog) }, restore.ErrDamagedBackup},
		"missing last log": {func(d *backupDirectory) { d.removeFile(lastLog); d.endVersion.Store(29) }, restore.ErrDamagedBackup},
		"truncated record": {func(d *backupDirectory) { d.writeFile("kvbridge/"+lastLog+".json", "") }, restore.ErrDamagedBackup},
		"missing record":   {func(d *backupDirectory) { d.removeFile("kvbridge/" + lastLog + ".json") }, restore.ErrNoChecksum},
		"missing end":      {func(d *backupDirectory) { d.removeFile("kvbridge/end.json") }, restore.ErrNoChecksum},
		"duplicate log":    {func(d *backupDirectory) { d.writeFile("logs/0/log,20,30,other,1000", "") }, restore.ErrNoChecksum},
		"changed fallback": {func(d *backupDirectory) { d.removeFile(snapshotName); d.writeFile(oldRangeName, "") }, restore.ErrDamagedBackup},
		"changed later snapshot that starts before the end": {func(d *backupDirectory) {
			d.writeManifest("snapshots/snapshot,39,42,984", map[string]kv.Range{newRangeName: allKeys})
			require.NoError(d.t, d.recordFiles())
			d.writeFile(newRangeName, "")
		}, restore.ErrDamagedBackup},
		"changed range before a restart of follow": {func(d *backupDirectory) {
			d.writeFile(rangeName, strings.ReplaceAll(d.readFile(rangeName), "x", "y"))
			startFollow(d.t, d).stop()
		}, restore.ErrDamagedBackup},
		"recorded again": {func(d *backupDirectory) {
			d.writeFile(middleLog, "")
			require.ErrorIs(d.t, d.recordFiles(), restore.ErrDamagedBackup)
		}, restore.ErrDamagedBackup},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newCopyFixture(t, "")
				test.damage(f.files)
				require.ErrorIs(t, f.restoreBackup("file:///backup"), test.expected)
				require.Empty(t, readAllPairs(t, f.store))
			})
		})
	}
}

func TestVerifyReadsOnlyTheFilesOfTheRestore(t *testing.T) {
	d := newBackupDirectory(t)
	require.NoError(t, d.recordFiles())
	d.writeFile(oldRangeName, "")
	result, err := d.Verify(t.Context(), restore.Selection{})
	require.NoError(t, err)
	expected := restore.Verification{Version: 39, Renewal: election.Renewal{Sequence: 19, UnixMilli: 19000}, FileCount: 6}
	for _, name := range []string{snapshotName, firstRangeName, rangeName, firstLog, middleLog, lastLog} {
		expected.ByteCount += int64(len(d.readFile(name)))
	}
	require.Equal(t, expected, result)
}
