package health

import (
	"math"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// descriptors lists the results of newDescriptor.
var descriptors []*prometheus.Desc

func newDescriptor(name, help string, labels ...string) *prometheus.Desc {
	descriptor := prometheus.NewDesc(name, help, labels, nil)
	descriptors = append(descriptors, descriptor)
	return descriptor
}

// The label for a role is fdb_role, because the scrape configuration sets role.
var (
	isAvailableMetric = newDescriptor("kvbridge_store_is_available", "1 if the store last served a read, and a read version at default priority, within 2 s each.")
	problemsMetric    = newDescriptor("kvbridge_store_problems", "Problems of FoundationDB's configuration and health that kvbridge status lists.")

	faultToleranceMetric = newDescriptor("kvbridge_fdb_fault_tolerance_zones", "Further zones that can fail without a loss of data or availability.")
	backupAgentsMetric   = newDescriptor("kvbridge_fdb_backup_agents", "Backup agents that have reported in the last 2 minutes.")
	backupAgeMetric      = newDescriptor("kvbridge_fdb_backup_age_seconds", "Age of the newest restorable point of any backup; +Inf if no backup agent reports one.")

	logicalBytesMetric = newDescriptor("kvbridge_fdb_data_bytes", "Estimated size of one copy of the keys and values.")
	diskBytesMetric    = newDescriptor("kvbridge_fdb_data_disk_bytes", "Size of all copies on disk.")
	movingBytesMetric  = newDescriptor("kvbridge_fdb_moving_bytes", "Data that moves, or waits to move, between storage processes.", "state")
	movedBytesMetric   = newDescriptor("kvbridge_fdb_moved_bytes_total", "Data of completed moves between storage processes.")

	busyMetric        = newDescriptor("kvbridge_fdb_process_busy_ratio", "Utilization of a process's main thread.", "process", "fdb_roles")
	diskBusyMetric    = newDescriptor("kvbridge_fdb_disk_busy_ratio", "Utilization of a process's disk.", "process", "fdb_role")
	memoryMetric      = newDescriptor("kvbridge_fdb_process_memory_bytes", "Resident memory of a process.", "process")
	memoryLimitMetric = newDescriptor("kvbridge_fdb_process_memory_limit_bytes", "Resident memory above which a process exits.", "process")

	diskTotalMetric     = newDescriptor("kvbridge_fdb_disk_total_bytes", "Size of the file system of a log or storage role.", "process", "fdb_role")
	diskAvailableMetric = newDescriptor("kvbridge_fdb_disk_available_bytes", "Free space of that file system, and reusable space in the role's files.", "process", "fdb_role")
	queueMetric         = newDescriptor("kvbridge_fdb_process_queue_bytes", "Writes that a log or storage role holds in memory.", "process", "fdb_role")
	lagMetric           = newDescriptor("kvbridge_fdb_storage_lag_seconds", "How far a storage role's readable version is behind the logs.", "process")
)

// Describe implements prometheus.Collector.
func (*Monitor) Describe(output chan<- *prometheus.Desc) {
	for _, descriptor := range descriptors {
		output <- descriptor
	}
}

// Collect implements prometheus.Collector. A value that the last report lacks has no sample, instead of an old one or 0.
func (m *Monitor) Collect(output chan<- prometheus.Metric) {
	report, isAvailable := m.getReport()
	samples := sampleWriter(output)
	if isAvailable {
		samples.addGauge(isAvailableMetric, 1)
	} else {
		samples.addGauge(isAvailableMetric, 0)
	}
	samples.addGauge(problemsMetric, float64(len(report.Problems)))
	if status := report.FoundationDB; status != nil {
		samples.addCluster(*status)
		for _, process := range status.Processes {
			samples.addProcess(process)
		}
	}
}

type sampleWriter chan<- prometheus.Metric

func (w sampleWriter) addGauge(descriptor *prometheus.Desc, value float64, labelValues ...string) {
	w <- prometheus.MustNewConstMetric(descriptor, prometheus.GaugeValue, value, labelValues...)
}

func (w sampleWriter) addCluster(status kv.Health) {
	if status.RedundancyMode == "" {
		return // The cluster controller could not read the database.
	}
	w.addGauge(faultToleranceMetric, float64(status.FaultTolerance))
	w.addGauge(backupAgentsMetric, float64(status.BackupAgentCount))
	ageSeconds := math.Inf(1)
	for _, backup := range status.Backups {
		if backup.AgeSeconds != nil {
			ageSeconds = min(ageSeconds, *backup.AgeSeconds)
		}
	}
	w.addGauge(backupAgeMetric, ageSeconds)
	if data := status.Data; data != nil {
		w.addGauge(logicalBytesMetric, float64(data.LogicalBytes))
		w.addGauge(diskBytesMetric, float64(data.DiskBytes))
		w.addGauge(movingBytesMetric, float64(data.MovingBytes), "in_flight")
		w.addGauge(movingBytesMetric, float64(data.QueuedBytes), "queued")
		w <- prometheus.MustNewConstMetric(movedBytesMetric, prometheus.CounterValue, float64(data.MovedBytes))
	}
}

func (w sampleWriter) addProcess(process kv.StoreProcess) {
	// A process that has not answered the status request has no limit.
	if process.MemoryLimitBytes > 0 {
		w.addGauge(busyMetric, process.BusyRatio, process.Address, strings.Join(process.Roles, ","))
		w.addGauge(memoryMetric, float64(process.MemoryBytes), process.Address)
		w.addGauge(memoryLimitMetric, float64(process.MemoryLimitBytes), process.Address)
	}
	for role, disk := range process.Disks {
		w.addGauge(diskTotalMetric, float64(disk.TotalBytes), process.Address, role)
		w.addGauge(diskAvailableMetric, float64(disk.AvailableBytes), process.Address, role)
		w.addGauge(diskBusyMetric, process.DiskBusyRatio, process.Address, role)
		w.addGauge(queueMetric, float64(disk.QueueBytes), process.Address, role)
		if role == kv.RoleStorage {
			w.addGauge(lagMetric, disk.LagSeconds, process.Address)
		}
	}
}
