package storage

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableBufferBytes   = 512 << 10
	maxCompactionPause = 20 * time.Millisecond

	flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"
)

var tableBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tableBufferBytes) }}

// engineFS is Pebble's file system. It writes table and blob files in large
// pieces, where Pebble makes one system call for every 4 KiB. It also paces
// compactions and times block reads.
type engineFS struct {
	vfs.FS
	// onError receives a failed write, after which the node must stop.
	onError func(error)
	state   *engineState
}

// bufferedFile is a file that is only appended to, synced and closed.
type bufferedFile struct {
	vfs.File
	buffer  *bufio.Writer
	onError func(error)
}

// pacedWriter pauses a compaction after each write for as long as it has worked
// since the last pause, unless compactions are urgent.
type pacedWriter struct {
	io.Writer
	state      *engineState
	resumeTime time.Time
}

// Write implements io.Writer.
func (w *pacedWriter) Write(data []byte) (int, error) {
	count, err := w.Writer.Write(data)
	if !w.state.isCompactionUrgent.Load() {
		time.Sleep(min(time.Since(w.resumeTime), maxCompactionPause))
	}
	w.resumeTime = time.Now()
	return count, err
}

// timedFile adds the duration of its reads to engineState.readNanoseconds.
type timedFile struct {
	vfs.File
	state *engineState
}

// ReadAt implements vfs.File.
func (f timedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	startTime := time.Now()
	count, err := f.File.ReadAt(buffer, offset)
	f.state.readNanoseconds.Add(int64(time.Since(startTime)))
	return count, err
}

// Open implements vfs.FS. A compaction reads through a second, sequential handle, which is not timed.
func (f engineFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !slices.Contains(options, vfs.RandomReadsOption) {
		return file, err
	}
	return timedFile{file, f.state}, nil
}

// haltOnError reports err and then never returns. Pebble v2.1.7 dereferences nil
// when finishing a blob file fails, and otherwise retries without end.
func (f *bufferedFile) haltOnError(err error) error {
	if err != nil {
		f.onError(err)
		select {}
	}
	return nil
}

// Create implements vfs.FS.
func (f engineFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob") {
		return file, err
	}
	buffer := tableBuffers.Get().(*bufio.Writer)
	if category == flushCategory {
		buffer.Reset(file)
	} else {
		buffer.Reset(&pacedWriter{file, f.state, time.Now()})
	}
	return &bufferedFile{file, buffer, f.onError}, nil
}

// Unwrap implements vfs.FS.
func (f engineFS) Unwrap() vfs.FS { return f.FS }

// Write implements vfs.File.
func (f *bufferedFile) Write(data []byte) (int, error) {
	count, err := f.buffer.Write(data)
	return count, f.haltOnError(err)
}

// Sync implements vfs.File.
func (f *bufferedFile) Sync() error {
	return f.haltOnError(errors.Join(f.buffer.Flush(), f.File.Sync()))
}

// SyncData implements vfs.File.
func (f *bufferedFile) SyncData() error {
	return f.haltOnError(errors.Join(f.buffer.Flush(), f.File.SyncData()))
}

// SyncTo implements vfs.File.
func (f *bufferedFile) SyncTo(length int64) (bool, error) {
	flushError := f.buffer.Flush()
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.haltOnError(errors.Join(flushError, err))
}

// Close implements vfs.File.
func (f *bufferedFile) Close() error {
	err := errors.Join(f.buffer.Flush(), f.File.Close())
	tableBuffers.Put(f.buffer)
	f.buffer = nil
	return f.haltOnError(err)
}
