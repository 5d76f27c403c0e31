package storage

import (
	"bufio"
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableBufferBytes = 512 << 10

var tableBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tableBufferBytes) }}

// bufferedFS writes table and blob files in large pieces. Pebble by itself makes
// one system call for every 4 KiB.
type bufferedFS struct {
	vfs.FS
	// onError receives a failed write, after which the node must stop.
	onError func(error)
}

// bufferedFile is a file that is only appended to, synced and closed.
type bufferedFile struct {
	vfs.File
	buffer  *bufio.Writer
	onError func(error)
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
func (f bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob") {
		return file, err
	}
	buffer := tableBuffers.Get().(*bufio.Writer)
	buffer.Reset(file)
	return &bufferedFile{file, buffer, f.onError}, nil
}

// Unwrap implements vfs.FS.
func (f bufferedFS) Unwrap() vfs.FS { return f.FS }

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
