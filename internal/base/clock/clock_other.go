//go:build !linux

package clock

import "golang.org/x/sys/unix"

// readClock uses CLOCK_MONOTONIC, which counts suspension on macOS.
func readClock(now *unix.Timespec) error { return unix.ClockGettime(unix.CLOCK_MONOTONIC, now) }
