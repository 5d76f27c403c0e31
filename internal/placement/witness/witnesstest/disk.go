// Package witnesstest runs witnesses on disks and connections in memory.
package witnesstest

import (
	"bytes"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/parvane/kvbridge/internal/placement/witness"
)

// Disk holds one witness.File in memory. Closing the file is a power loss: it drops the unsynced writes.
type Disk struct {
	// IsFull fails every sync, after half of each write was stored.
	IsFull atomic.Bool
	// SyncLatency is in nanoseconds.
	SyncLatency atomic.Int64
	SyncCount   atomic.Int64

	mutex   sync.Mutex
	content []byte
}

// NewDisk returns an empty disk.
func NewDisk(byteCount int) *Disk {
	return &Disk{content: make([]byte, byteCount)}
}

// CopyContent returns the synced bytes.
func (d *Disk) CopyContent() []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return bytes.Clone(d.content)
}

// SetContent restores a result of CopyContent. With nil it empties the disk.
func (d *Disk) SetContent(content []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clear(d.content[copy(d.content, content):])
}

// OpenFile returns the file for one run of a witness.
func (d *Disk) OpenFile() witness.File {
	return &file{disk: d}
}

// file is guarded by Disk.mutex.
type file struct {
	disk     *Disk
	unsynced []write
	isClosed bool
}

type write struct {
	offset int64
	data   []byte
}

func (f *file) GetSize() int { return len(f.disk.content) }

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.disk.CopyContent()).ReadAt(buffer, offset)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.unsynced = append(f.unsynced, write{offset, bytes.Clone(data)})
	return len(data), nil
}

func (f *file) Sync() (err error) {
	d := f.disk
	time.Sleep(time.Duration(d.SyncLatency.Load()))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if f.isClosed {
		return fs.ErrClosed
	}
	for _, pending := range f.unsynced {
		if d.IsFull.Load() {
			pending.data, err = pending.data[:len(bytes.TrimRight(pending.data, "\x00"))/2], syscall.ENOSPC
		}
		copy(d.content[pending.offset:], pending.data)
	}
	f.unsynced = nil
	d.SyncCount.Add(1)
	return err
}

func (f *file) Close() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.isClosed = true
	return nil
}
