package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readClock makes a raw system call, because an ordinary one wakes the runtime's monitor thread in an idle process.
func readClock(now *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(now)), 0); errno != 0 {
		return errno
	}
	return nil
}
