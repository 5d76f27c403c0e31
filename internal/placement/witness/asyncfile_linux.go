package witness

import (
	"cmp"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are IOCB_CMD_PWRITE and IOCB_FLAG_RESFD of linux/aio_abi.h.
const writeOperation, signalsDescriptorFlag = 1, 1

// controlBlock is struct iocb.
type controlBlock struct {
	_                      [2]uint64
	operation, _           uint16
	descriptor             uint32
	address, length        uint64
	offset, _              int64
	flags, eventDescriptor uint32
}

// completionEvent is struct io_event.
type completionEvent struct {
	_         [2]uint64
	result, _ int64
}

// asyncFile makes each write direct, durable and asynchronous. While a thread blocks in fdatasync, Go's
// monitor thread keeps polling it, which takes more CPU time than the sync. See journal/witness-server.md.
type asyncFile struct {
	diskFile
	// direct is the same file with O_DIRECT and O_DSYNC.
	direct *os.File
	// completions is an eventfd. Each completion is an edge for Go's poller, so its counter is never read.
	completions    *os.File
	rawCompletions syscall.RawConn

	mutex sync.Mutex
	// context is the aio_context_t, and buffer is page-aligned. Both are zero after Close.
	context uintptr
	buffer  []byte
	request controlBlock
	// isSynced is false until the first Sync, and after a write through diskFile.
	isSynced bool
}

// wrapFile returns file itself if the kernel or the file system refuses asynchronous or direct I/O.
func wrapFile(file diskFile) File {
	f := &asyncFile{diskFile: file}
	if f.acquireResources() != nil {
		f.releaseResources()
		return file
	}
	return f
}

func (f *asyncFile) acquireResources() (err error) {
	if f.direct, err = os.OpenFile(f.Name(), os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0); err != nil {
		return err
	}
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return err
	}
	f.completions = os.NewFile(uintptr(descriptor), "eventfd")
	f.rawCompletions, _ = f.completions.SyscallConn() // It fails only for a nil file.
	if f.buffer, err = unix.Mmap(-1, 0, fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE); err != nil {
		return err
	}
	f.request = controlBlock{operation: writeOperation, descriptor: uint32(f.direct.Fd()), address: uint64(uintptr(unsafe.Pointer(&f.buffer[0]))),
		flags: signalsDescriptorFlag, eventDescriptor: uint32(descriptor)}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&f.context)), 0); errno != 0 {
		return errno
	}
	return nil
}

// releaseResources ignores errors, which come from what was never acquired.
func (f *asyncFile) releaseResources() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, f.context, 0, 0)
	_, _, _ = unix.Munmap(f.buffer), f.completions.Close(), f.direct.Close()
	f.context, f.buffer = 0, nil
}

// WriteAt implements File. A write that the kernel refuses as invalid, such as for its alignment, goes through the page cache.
func (f *asyncFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	count, err := f.writeDirectly(data, offset)
	if errors.Is(err, unix.EINVAL) {
		f.isSynced = false
		return f.diskFile.WriteAt(data, offset)
	} else if count < len(data) {
		return count, cmp.Or(err, io.ErrShortWrite)
	}
	return count, err
}

func (f *asyncFile) writeDirectly(data []byte, offset int64) (int, error) {
	request := &f.request
	request.length, request.offset = uint64(copy(f.buffer, data)), offset
	// The submission can wait for the file system's journal or a full request queue, so it is no raw call.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, f.context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return 0, os.NewSyscallError("io_submit", errno)
	}
	var event completionEvent
	err := f.rawCompletions.Read(func(uintptr) (isDone bool) {
		var zeroTimeout unix.Timespec
		count, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, f.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&zeroTimeout)), 0)
		return count == 1
	})
	if event.result < 0 {
		return 0, os.NewSyscallError("direct write", syscall.Errno(-event.result))
	}
	return int(event.result), err
}

// Sync implements File.
func (f *asyncFile) Sync() (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isSynced {
		err = f.diskFile.Sync()
		f.isSynced = err == nil
	}
	return err
}

// Close waits for a running write.
func (f *asyncFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.releaseResources()
	return f.diskFile.Close()
}
