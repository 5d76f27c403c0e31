package witnessclient

import (
	"time"

	"github.com/prometheus/procfs"
)

// BusyTimes holds CPU times, each divided by its number of cores.
type BusyTimes struct {
	Process, Machine time.Duration
}

// ReadMachineBusyTime returns BusyTimes.Machine, or 0 on a system without /proc/stat.
func ReadMachineBusyTime() time.Duration {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := files.Stat()
	if err != nil || len(stat.CPU) == 0 {
		return 0
	}
	total := stat.CPUTotal
	seconds := total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ + total.Steal
	return time.Duration(seconds / float64(len(stat.CPU)) * float64(time.Second))
}
