package measure

import (
	"runtime/metrics"
	"syscall"
	"time"
)

// GetCPUTime returns the user and system time of this process.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// GetLiveHeapSize returns the bytes that the last garbage collection found reachable.
func GetLiveHeapSize() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
