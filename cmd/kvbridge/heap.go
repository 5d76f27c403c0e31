package main

import (
	"context"
	"os"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/hugepages"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

// heapHeadroom is, for each command that allocates quickly and keeps little, how
// far its heap may grow between garbage collections. Go's default would collect
// many times a second. See journal/adapter-cpu.md.
var heapHeadroom = map[string]uint64{
	"adapter":         256 * mebibyte,
	"storage":         256 * mebibyte,
	"log":             128 * mebibyte,
	"placement":       64 * mebibyte,
	"load":            1024 * mebibyte,
	"demo":            256 * mebibyte,
	"bench-aggregate": 1024 * mebibyte,
	"fault-suite":     1024 * mebibyte,
}

// keepHeapHeadroom adjusts the collection target to the live heap until ctx
// ends. Setting GOGC turns it off, and GOMEMLIMIT still applies.
func keepHeapHeadroom(ctx context.Context, headroomBytes uint64) {
	// maxGCPercent keeps a heap that grows suddenly from overshooting between two adjustments.
	const defaultGCPercent, maxGCPercent = 100, 2000
	for headroomBytes > 0 && os.Getenv("GOGC") == "" {
		percent := 100 * headroomBytes / max(measure.GetLiveHeapSize(), 1)
		debug.SetGCPercent(int(min(max(percent, defaultGCPercent), maxGCPercent)))
		if clock.Sleep(ctx, 200*time.Millisecond) != nil {
			return
		}
	}
}

// enableHugePages covers the usual heap of an adapter or a load generator, within its limit and the memory that the kernel lets a process reserve.
func enableHugePages() {
	systemBytes, _ := memlimit.FromSystem() // It is 0 if unknown.
	var dataLimit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_DATA, &dataLimit) // It fails only for invalid arguments.
	hugepages.Enable(int(min(4096*mebibyte, systemBytes/4, dataLimit.Cur/4, uint64(debug.SetMemoryLimit(-1)))))
}

// limitHeapToCgroup gives the Go runtime three quarters of the cgroup's memory
// limit, unless GOMEMLIMIT is set. The rest is for the C libraries and the mapped caches.
func limitHeapToCgroup() {
	_, _ = memlimit.Set(memlimit.WithRatio(0.75)) // Outside a cgroup there is no limit to take.
}

// fitCacheToHeap lowers the default of --cache-mib for a small heap. The record and scan caches are mapped
// outside the heap, so its limit does not cover them. See journal/bugs/record-cache-exceeds-the-memory-cap.md.
func fitCacheToHeap(cacheMiB int, heapLimitBytes int64) int {
	const heapDivisor = 6
	return int(min(int64(cacheMiB), heapLimitBytes/heapDivisor/mebibyte))
}
