// Package hugepages asks Linux for transparent huge pages, which most distributions give only on
// request. They spare random accesses most of their page table walks. See journal/command-scheduler.md.
package hugepages

import (
	"runtime/debug"
	"sync/atomic"
)

// partBytes is the size of each allocation of Enable.
const partBytes = 16 << 20

var isEnabled atomic.Bool

// Enable makes Advise take effect, and applies it to the next heapBytes of the Go heap. Call it at the start of the process.
func Enable(heapBytes int) {
	isEnabled.Store(true)
	// The advice stays with the addresses, which the runtime reuses. It clears only a part that begins on a used page.
	parts := make([][]byte, heapBytes/partBytes)
	for index := range parts {
		parts[index] = make([]byte, partBytes)
		Advise(parts[index])
	}
	clear(parts)
	debug.FreeOSMemory()
}

// Advise requests huge pages for memory, which must start at a page boundary.
func Advise(memory []byte) {
	if isEnabled.Load() {
		advise(memory)
	}
}
