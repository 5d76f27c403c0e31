//go:build !linux

package clock

import "golang.org/x/sys/unix"

// On macOS, CLOCK_MONOTONIC counts suspension.
const clockID = unix.CLOCK_MONOTONIC
