// Package clock has cancellable waits and the clock of leases. Unlike Go's monotonic clock on Linux
// it keeps running while the machine is suspended, so a lease cannot outlast a
// suspension unnoticed.
package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// Now returns the time since an arbitrary instant. It never goes back.
func Now() time.Duration {
	var now unix.Timespec
	if err := readClock(&now); err != nil {
		panic("clock_gettime: " + err.Error())
	}
	return time.Duration(now.Nano())
}
