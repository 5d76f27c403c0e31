package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// latencyRecorder collects latencies in milliseconds by the kind of request.
type latencyRecorder struct {
	mutex   sync.Mutex
	samples map[string][]float64
}

func (l *latencyRecorder) record(kind string, startTime time.Time) {
	milliseconds := time.Since(startTime).Seconds() * 1000
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.samples == nil {
		l.samples = map[string][]float64{}
	}
	l.samples[kind] = append(l.samples[kind], milliseconds)
}

// takeSummary formats the medians and 99th percentiles, and removes the samples.
func (l *latencyRecorder) takeSummary() (summary string) {
	for _, kind := range slices.Sorted(maps.Keys(l.samples)) {
		samples := slices.Sorted(slices.Values(l.samples[kind]))
		summary += fmt.Sprintf(" %s_p50_ms=%.2f %[1]s_p99_ms=%.2[3]f", kind, samples[len(samples)/2], samples[len(samples)*99/100])
	}
	l.samples = nil
	return summary
}

// readProcessClasses returns the class of each process of bench/foundationdb-cluster.sh, and of this one, by its id.
func readProcessClasses(directory string) (map[int]string, error) {
	classes := map[int]string{os.Getpid(): "client"}
	paths, _ := filepath.Glob(filepath.Join(directory, "*.pid"))
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		class, err := os.ReadFile(strings.TrimSuffix(path, "pid") + "class")
		if err != nil {
			return nil, err
		}
		pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
		if err != nil {
			return nil, err
		}
		if classes[pid] = strings.TrimSpace(string(class)); classes[pid] != "storage" && classes[pid] != "log" {
			classes[pid] = "stateless"
		}
	}
	return classes, nil
}

// readCounters returns the cumulative counters by their output names. The device counters cover the whole machine.
func readCounters(s *store, classes map[int]string) (map[string]float64, error) {
	counters := map[string]float64{"mutations": float64(s.mutationCount.Load()), "mutation_bytes": float64(s.mutationBytes.Load()),
		"round_trips": float64(s.roundTripCount.Load()), "queries": float64(s.queryCount.Load()),
		"result_bytes": float64(s.resultBytes.Load()), "retries": float64(s.retries.Load())}
	for pid, class := range classes {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return nil, err
		}
		status, err := process.Stat()
		if err != nil {
			return nil, err
		}
		transfers, err := process.IO()
		if err != nil {
			return nil, err
		}
		if counters[class+"_us"] += status.CPUTime() * 1e6; class == "storage" || class == "log" {
			counters[class+"_written"] += float64(transfers.WriteBytes)
			counters[class+"_read"] += float64(transfers.ReadBytes)
		}
	}
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	disks, err := devices.ProcDiskstats()
	for _, disk := range disks {
		if disk.MinorNumber%16 == 0 { // not a partition
			counters["device_reads"] += float64(disk.ReadIOs)
			counters["device_writes"] += float64(disk.WriteIOs)
		}
	}
	return counters, err
}
