package witness

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are IOCB_CMD_FDSYNC and IOCB_FLAG_RESFD of linux/aio_abi.h.
const fdatasyncOperation, signalsDescriptorFlag = 3, 1

// controlBlock is struct iocb.
type controlBlock struct {
	_                      [2]uint64
	operation, _           uint16
	descriptor             uint32
	_                      [4]uint64
	flags, eventDescriptor uint32
}

// completionEvent is struct io_event.
type completionEvent struct {
	_         [2]uint64
	result, _ int64
}

// asyncSyncFile has a kernel thread run each fdatasync. While a thread of the process blocks in one,
// Go's monitor thread polls it every 20 µs, which takes more CPU time than the sync. See journal/witness-server.md.
type asyncSyncFile struct {
	diskFile
	// completions is an eventfd. Each completion is an edge for Go's poller, so its counter is never read.
	completions    *os.File
	rawCompletions syscall.RawConn

	mutex sync.Mutex
	// context is the aio_context_t. It is 0 after Close.
	context uintptr
	request controlBlock
}

// wrapFile returns file itself if the kernel or a sandbox offers no asynchronous I/O.
func wrapFile(file diskFile) File {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return file
	}
	f := &asyncSyncFile{diskFile: file, completions: os.NewFile(uintptr(descriptor), "eventfd"), request: controlBlock{
		operation: fdatasyncOperation, descriptor: uint32(file.Fd()), flags: signalsDescriptorFlag, eventDescriptor: uint32(descriptor)}}
	f.rawCompletions, _ = f.completions.SyscallConn() // It fails only for a nil file.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&f.context)), 0); errno != 0 {
		_ = f.completions.Close()
		return file
	}
	return f
}

// Sync implements File. Neither of its system calls waits for the disk.
func (f *asyncSyncFile) Sync() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	request := &f.request
	if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, f.context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return f.diskFile.Sync() // Linux has the operation since 4.18.
	}
	var event completionEvent
	err := f.rawCompletions.Read(func(uintptr) (isDone bool) {
		var zeroTimeout unix.Timespec
		count, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, f.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&zeroTimeout)), 0)
		return count == 1
	})
	if err == nil && event.result != 0 {
		return os.NewSyscallError("fdatasync", syscall.Errno(-event.result))
	}
	return err
}

// Close waits for a running Sync.
func (f *asyncSyncFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, f.context, 0, 0) // It fails only after an earlier Close.
	f.context = 0
	return errors.Join(f.completions.Close(), f.diskFile.Close())
}
