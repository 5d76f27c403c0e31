package restore_test

import (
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
)

const (
	oldRangeName = "kvranges/s/range,1,a,100"
	rangeName    = "kvranges/s/range,7,c,100"
	snapshotName = "snapshots/snapshot,5,7,250"
	middleLog    = "logs/0/log,8,9,b,100"
	lastLog      = "logs/0/log,9,10,c,100"
)

// backupDirectory has a snapshot of 250 bytes between an older and an unfinished one, and a mock of fdbbackup.
type backupDirectory struct {
	restore.Backup
	t           *testing.T
	path        string
	isEncrypted bool
	// endVersion is the newest restorable version.
	endVersion atomic.Int64
}

func newBackupDirectory(t *testing.T) *backupDirectory {
	d := &backupDirectory{t: t, path: t.TempDir()}
	var err error
	d.Backup, err = restore.OpenBackup("file://"+d.path, d.runFDBBackup)
	require.NoError(t, err)
	d.endVersion.Store(9)
	for name, byteCount := range map[string]int{
		oldRangeName: 984, "snapshots/snapshot,1,1,984": 9, "kvranges/s/range,5,b,100": 30, rangeName: 220, snapshotName: 9, "kvranges/s/range,9,d,100": 984,
		"logs/0/log,0,8,a,100": 0, middleLog: 300, lastLog: 300,
	} {
		d.writeFile(name, strings.Repeat("x", byteCount))
	}
	return d
}

func (d *backupDirectory) writeFile(name, content string) {
	path := filepath.Join(d.path, name)
	require.NoError(d.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(d.t, os.WriteFile(path, []byte(content), 0o600))
}

func (d *backupDirectory) removeFile(name string) {
	require.NoError(d.t, os.RemoveAll(filepath.Join(d.path, name)))
}

func (d *backupDirectory) runFDBBackup(_ context.Context, arguments ...string) (string, error) {
	var listing strings.Builder
	var rangeBytes int64
	err := fs.WalkDir(os.DirFS(d.path), ".", func(name string, entry fs.DirEntry, err error) error {
		if name == "kvbridge" {
			return fs.SkipDir
		} else if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			fmt.Fprintf(&listing, "kind %d %s\n", info.Size(), name)
			if name == rangeName {
				rangeBytes = 30 + info.Size()
			}
		}
		return err
	})
	return map[string]string{
		"dump": listing.String(), "query": fmt.Sprintf(`{"total_range_files_size":%d}`, rangeBytes),
		"describe": fmt.Sprintf(`a warning
			{"Restorable":true,"FileLevelEncryption":%t,"EncryptionBlockSize":100,"MinRestorablePoint":{"Version":1},"MaxRestorablePoint":{"Version":%d},"Snapshots":[
			{"Start":{"Version":1},"End":{"Version":1},"Restorable":true,"TotalBytes":984},
			{"Start":{"Version":5},"End":{"Version":7},"Restorable":true,"TotalBytes":250},
			{"Start":{"Version":9},"End":{"Version":9},"Restorable":false,"TotalBytes":984}]}`, d.isEncrypted, d.endVersion.Load()),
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

func TestRecordRefusesATruncatedRangeFile(t *testing.T) {
	for isEncrypted, byteCount := range map[bool]int{false: 220, true: 284} {
		d := newBackupDirectory(t)
		d.isEncrypted = isEncrypted
		d.writeFile(rangeName, strings.Repeat("x", byteCount-1))
		require.ErrorIs(t, d.Record(t.Context()), restore.ErrDamagedBackup)
		d.writeFile(rangeName, strings.Repeat("x", byteCount))
		require.NoError(t, d.Record(t.Context()))
	}
}

func TestRestoreRefusesEachDamageAndWritesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		damage   func(*backupDirectory)
		expected error
	}{
		"truncated log":    {func(d *backupDirectory) { d.writeFile(middleLog, strings.Repeat("x", 200)) }, restore.ErrDamagedBackup},
		"empty last log":   {func(d *backupDirectory) { d.writeFile(lastLog, "") }, restore.ErrDamagedBackup},
		"changed range":    {func(d *backupDirectory) { d.writeFile(rangeName, strings.Repeat("y", 220)) }, restore.ErrDamagedBackup},
		"changed snapshot": {func(d *backupDirectory) { d.writeFile(snapshotName, "yyyyyyyyy") }, restore.ErrDamagedBackup},
		"missing range":    {func(d *backupDirectory) { d.removeFile(rangeName) }, restore.ErrDamagedBackup},
		"missing log":      {func(d *backupDirectory) { d.removeFile(middleLog) }, restore.ErrDamagedBackup},
		"missing last log": {func(d *backupDirectory) { d.removeFile(lastLog); d.endVersion.Store(8) }, restore.ErrDamagedBackup},
		"truncated record": {func(d *backupDirectory) { d.writeFile("kvbridge/"+lastLog+".json", "") }, restore.ErrDamagedBackup},
		"missing record":   {func(d *backupDirectory) { d.removeFile("kvbridge/" + lastLog + ".json") }, restore.ErrNoChecksum},
		"missing end":      {func(d *backupDirectory) { d.removeFile("kvbridge/end.json") }, restore.ErrNoChecksum},
		"duplicate log":    {func(d *backupDirectory) { d.writeFile("logs/0/log,8,9,other,100", "") }, restore.ErrNoChecksum},
		"changed fallback": {func(d *backupDirectory) { d.removeFile(snapshotName); d.writeFile(oldRangeName, "") }, restore.ErrDamagedBackup},
		"changed later snapshot that starts before the end": {func(d *backupDirectory) {
			d.writeFile("snapshots/snapshot,9,12,984", "")
			require.NoError(d.t, d.Record(d.t.Context()))
			d.writeFile("kvranges/s/range,9,d,100", "")
		}, restore.ErrDamagedBackup},
		"recorded again": {func(d *backupDirectory) {
			d.writeFile(middleLog, "")
			require.NoError(d.t, d.Record(d.t.Context()))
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
	require.NoError(t, d.Record(t.Context()))
	d.writeFile(oldRangeName, "")
	result, err := d.Verify(t.Context(), "", 0)
	require.NoError(t, err)
	require.Equal(t, restore.Verification{Version: 9, FileCount: 6, ByteCount: 859}, result)
}
