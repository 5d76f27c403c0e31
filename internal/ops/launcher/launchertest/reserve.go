package launchertest

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
)

// minSharedCoreCount is the core count from which several clusters can run at once.
const minSharedCoreCount = 8

// reservation stays open, and so locked, until the process exits.
var reservation *os.File

// ReserveCores waits, on a small machine, until no other test package that has
// called it is running. An open-loop workload that shares two cores with another
// cluster falls behind until its lock waits time out. Call it from the TestMain
// of a package directly under test/.
func ReserveCores() {
	if runtime.NumCPU() >= minSharedCoreCount {
		return
	}
	var err error
	if reservation, err = os.Open(".."); err == nil {
		err = syscall.Flock(int(reservation.Fd()), syscall.LOCK_EX)
	}
	if err != nil {
		panic(fmt.Errorf("lock the test directory: %w", err))
	}
}
