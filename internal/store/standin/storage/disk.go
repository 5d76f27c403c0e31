package storage

import (
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

const (
	// The reserve is two memtables for flushes, and a fraction of the stored bytes
	// for the output of compactions; see journal/disk-space.md.
	compactionReserveDivisor  = 6
	maxCompactionReserveBytes = 8 << 30

	diskMonitorInterval = 100 * time.Millisecond
	// directoryScanPauseRatio bounds the share of time spent listing files.
	directoryScanPauseRatio = 500
)

// runDiskMonitor publishes diskSpace. After a failed measurement the last one stays.
func (n *Node) runDiskMonitor() {
	var usedBytes int64
	var nextScanTime time.Time
	for ; n.Context.Err() == nil; _ = clock.Sleep(n.Context, diskMonitorInterval) {
		if startTime := time.Now(); startTime.After(nextScanTime) {
			if byteCount, err := measureDirectory(n.directory.FS, n.directory.Path); err != nil {
				slog.Warn("storage node cannot measure its data directory", "error", err)
			} else {
				usedBytes = byteCount
			}
			nextScanTime = startTime.Add(min(max(time.Second, directoryScanPauseRatio*time.Since(startTime)), time.Minute))
			diskBytes.Set(float64(usedBytes))
		}
		if usage, err := n.directory.FS.GetDiskUsage(n.directory.Path); err == nil {
			space := protocol.Disk{
				UsedBytes: usedBytes, FreeBytes: max(int64(usage.AvailBytes)-n.getSealedBytes(), 0),
				ReservedBytes: 2*int64(n.config.MemTableBytes) + min(usedBytes/compactionReserveDivisor, maxCompactionReserveBytes),
			}
			n.diskSpace.Store(&space)
			diskFreeBytes.Set(float64(space.FreeBytes))
			diskReservedBytes.Set(float64(space.ReservedBytes))
		}
	}
}

func (n *Node) getDiskSpace() protocol.Disk {
	if space := n.diskSpace.Load(); space != nil {
		return *space
	}
	return protocol.Disk{}
}

// measureDirectory sums the file sizes below path. Pebble's DiskSpaceUsage would
// omit the staging segments, and the blob files that existed when it was opened.
func measureDirectory(fileSystem vfs.FS, path string) (totalBytes int64, err error) {
	names, err := fileSystem.List(path)
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		var byteCount int64
		childPath := fileSystem.PathJoin(path, name)
		info, err := fileSystem.Stat(childPath)
		if err == nil && info.IsDir() {
			byteCount, err = measureDirectory(fileSystem, childPath)
		} else if err == nil {
			byteCount = info.Size()
		}
		// A compaction can have removed the file, and lost+found belongs to root.
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return 0, err
		}
		totalBytes += byteCount
	}
	return totalBytes, nil
}
