package standintest_test

import (
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/standin/files"
	"github.com/parvane/kvbridge/internal/store/standin/standintest"
)

// diskFaults injects faults into the disks of a cluster.
type diskFaults struct {
	skipsSync atomic.Bool
	// fullAddress names the process whose segment and table files cannot grow.
	fullAddress atomic.Value
}

type faultyDisk struct {
	vfs.FS
	faults *diskFaults
}

type faultyFile struct {
	vfs.File
	faults *diskFaults
}

func (d *diskFaults) wrap(address string, disk vfs.FS) vfs.FS {
	return errorfs.Wrap(faultyDisk{disk, d}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
		if isWrite && d.fullAddress.Load() == address && !strings.Contains(operation.Path, "MANIFEST") {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func (d faultyDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return faultyFile{file, d.faults}, err
}

func (f faultyFile) SyncData() error {
	if f.faults.skipsSync.Load() {
		return nil
	}
	return f.File.SyncData()
}

// damageFiles inverts the byte at offset in each file with the suffix.
func damageFiles(t *testing.T, disk *vfs.MemFS, directory, suffix string, offset int64) {
	names, err := disk.List(directory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
	require.NotEmpty(t, names)
	for _, name := range names {
		file, err := disk.OpenReadWrite(disk.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		if offset < int64(len(content)) {
			_, err = file.WriteAt([]byte{^content[offset]}, offset)
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
}

func TestFullDiskStopsNode(t *testing.T) {
	var faults diskFaults
	options := newFastOptions()
	options.WrapFS = faults.wrap
	f := newFixture(t, options)
	f.startWriters()
	leader, _, _ := f.getRoles()
	for _, process := range []*standintest.Process{leader, f.Storage[0]} {
		faults.fullAddress.Store(process.Address)
		<-process.Server.Done()
		require.ErrorContains(t, process.Crash(), "no space left on device")
		f.waitForCommits()
		faults.fullAddress.Store("")
		process.Start()
	}
	f.verifyReplicas()
}

func TestCorruptLogFileIsRefused(t *testing.T) {
	f := newFixture(t, standintest.Options{})
	f.startWriters()
	_, follower, _ := f.getRoles()
	f.waitForCommits()
	f.crash(follower)
	damageFiles(t, follower.Disk, standintest.DataDirectory, ".wal", 4096+20)
	require.ErrorIs(t, follower.TryStart(), files.ErrCorrupt)
	follower.Disk = vfs.NewCrashableMem()
	follower.Start()
	f.getRoles()
	f.verifyReplicas()
}

func TestCorruptTableStopsStorageNode(t *testing.T) {
	f := newFixture(t, newFastOptions())
	f.startWriters()
	f.waitForTruncation()
	process := f.Storage[0]
	f.crash(process)
	damageFiles(t, process.Disk, standintest.DataDirectory+"/pebble", ".sst", 20)
	err := process.TryStart()
	if err == nil {
		<-process.Server.Done()
		err = process.Crash()
	}
	require.ErrorContains(t, err, "checksum")
	process.Disk = vfs.NewCrashableMem()
	process.Start()
	f.verifyReplicas()
}

func TestStorageDiskOfAnotherClusterIsRefused(t *testing.T) {
	f := newFixture(t, standintest.Options{})
	other := standintest.Start(t, standintest.Options{})
	f.waitUntil("the other cluster is up", other.Storage[0].Server.IsReady)
	process := f.Storage[0]
	f.crash(process)
	process.Disk = other.Storage[0].CopyDisk()
	process.Start()
	<-process.Server.Done()
	require.ErrorContains(t, process.Crash(), "belongs to cluster")
}
