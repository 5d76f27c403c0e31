package wal

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	preparedName     = "prepared" + spareSuffix
	zeroChunkBytes   = 256 << 10
	zeroSyncInterval = 8
	// minSegmentLifetime is the time to fill a segment below which no spare is
	// prepared: bandwidth then matters more than the latency of a sync.
	minSegmentLifetime = 2 * time.Second
)

// prepareSpare writes a segment of zeros. Appending to a file needs a file system
// journal commit in every sync, which doubles its latency and CPU time.
func (l *Log) prepareSpare() error {
	fileSystem, temporaryPath := l.directory.FS, l.directory.GetPath("prepared.tmp")
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	zeros := make([]byte, min(zeroChunkBytes, l.options.SegmentBytes))
	for count := 1; err == nil && count*len(zeros) <= l.options.SegmentBytes; count++ {
		// Small syncs keep the disk available to the current segment.
		if _, err = file.Write(zeros); err == nil && count%zeroSyncInterval == 0 {
			err = file.SyncData()
		}
		clear(zeros) // A vfs.File may modify what it is given.
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, fileSystem.Remove(temporaryPath))
	}
	return fileSystem.Rename(temporaryPath, l.directory.GetPath(preparedName))
}

// startPreparing prepares a spare in the background if none is left.
func (l *Log) startPreparing() {
	if l.options.PreparesSegments && len(l.spareNames) == 0 && l.prepared == nil {
		l.prepared = make(chan error, 1)
		go func(result chan<- error) { result <- l.prepareSpare() }(l.prepared)
	}
}

// collectPrepared adds the prepared spare once it is complete. A failure only
// costs speed, and a disk error reaches the caller with the next write.
func (l *Log) collectPrepared(mayBlock bool) {
	if l.prepared != nil && (mayBlock || len(l.prepared) > 0) {
		if err := <-l.prepared; err == nil {
			l.spareNames = append(l.spareNames, preparedName)
		}
		l.prepared = nil
	}
}
