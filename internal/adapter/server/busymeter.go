package server

import (
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// BusyMeter measures how close an adapter is to saturation: the use of its cores or of its event loops,
// whichever is higher. CPU time alone falls when other tenants take the cores, while the loops saturate.
// See journal/full-size-after-the-redesigns.md.
type BusyMeter struct {
	// loopTime is the elapsed time of all iterations since the last reading.
	loopTime atomic.Int64

	mutex                 sync.Mutex
	lastCPUTime, busyTime time.Duration
}

func (m *BusyMeter) recordIteration(duration time.Duration) { m.loopTime.Add(int64(duration)) }

// ReadBusyTime implements ownership.Config.ReadBusyTime.
func (m *BusyMeter) ReadBusyTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return m.addPeriod(time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), runtime.GOMAXPROCS(0), getMaxLoopCount())
}

func (m *BusyMeter) addPeriod(cpuTime time.Duration, coreCount, loopCount int) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.busyTime += max((cpuTime-m.lastCPUTime)/time.Duration(coreCount), time.Duration(m.loopTime.Swap(0))/time.Duration(loopCount))
	m.lastCPUTime = cpuTime
	return m.busyTime
}
