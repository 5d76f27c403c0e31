// Package clock is an overlay: build.sh substitutes this file for internal/base/clock/clock_linux.go.
//
// Every clock of the process then subtracts an offset that pause.py raises while the process is stopped.
// That includes Go's timers and FoundationDB's client.
package clock

/*
#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// offsets holds the nanoseconds that are hidden from the monotonic clocks, and from the wall clock.
static volatile int64_t *offsets;

static void set_offsets(void *address) { offsets = address; }

int clock_gettime(clockid_t id, struct timespec *now) {
	int is_wall_clock = id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE;
	if (offsets == NULL || id < 0 || id == CLOCK_PROCESS_CPUTIME_ID || id == CLOCK_THREAD_CPUTIME_ID) {
		return syscall(SYS_clock_gettime, id, now);
	}
	int64_t offset;
	do { // The process can be stopped between the two reads.
		offset = offsets[is_wall_clock];
		if (syscall(SYS_clock_gettime, id, now) != 0) {
			return -1;
		}
	} while (offset != offsets[is_wall_clock]);
	int64_t nanoseconds = now->tv_sec * 1000000000 + now->tv_nsec - offset;
	*now = (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
	return 0;
}
*/
import "C"

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

const offsetsBytes = 16

// runtimeClockFunction is the address that the Go runtime calls for clock_gettime.
//
//go:linkname runtimeClockFunction runtime.vdsoClockgettimeSym
var runtimeClockFunction uintptr

func init() {
	directory := os.Getenv("HIDDEN_PAUSE_DIRECTORY")
	if directory == "" {
		return
	}
	file, err := os.Create(filepath.Join(directory, strconv.Itoa(os.Getpid())+".offsets"))
	if err != nil {
		panic(err)
	}
	err = file.Truncate(offsetsBytes)
	offsets, mapErr := unix.Mmap(int(file.Fd()), 0, offsetsBytes, unix.PROT_READ, unix.MAP_SHARED)
	if err := errors.Join(err, mapErr, file.Close()); err != nil {
		panic(err)
	}
	C.set_offsets(unsafe.Pointer(&offsets[0]))
	runtimeClockFunction = uintptr(C.clock_gettime)
}

func readClock(now *unix.Timespec) error {
	if result, err := C.clock_gettime(C.CLOCK_BOOTTIME, (*C.struct_timespec)(unsafe.Pointer(now))); result != 0 {
		return err
	}
	return nil
}
