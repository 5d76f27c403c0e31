// Package hugepages asks Linux for transparent huge pages, which most distributions give only on
// request. They spare random accesses most of their page table walks. See journal/command-scheduler.md.
package hugepages

import (
	"runtime/debug"
	"sync/atomic"
)

var isEnabled atomic.Bool

// Enable makes Advise take effect, and applies it to the next heapBytes of the Go heap. Call it at the start of the process.
func Enable(heapBytes int) {
	isEnabled.Store(true)
	// The advice stays with the addresses, which the runtime reuses. No page of the slice is touched.
	Advise(make([]byte, heapBytes))
	debug.FreeOSMemory()
}

// Advise requests huge pages for memory, which must start at a page boundary.
func Advise(memory []byte) {
	if isEnabled.Load() {
		advise(memory)
	}
}
