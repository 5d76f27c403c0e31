package admin

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/docker/go-units"

	"github.com/parvane/kvbridge/internal/store/health"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func formatBytes(byteCount int64) string {
	return units.BytesSize(float64(byteCount))
}

// addFoundationDB names the worst process for each measure. The JSON form has all processes.
func (t *table) addFoundationDB(status kv.Health) {
	if status.RedundancyMode != "" {
		t.addLine("FoundationDB:\t%s redundancy, engine %s, survives %d more zone failures, data is %s",
			status.RedundancyMode, status.StorageEngine, status.FaultTolerance, cmp.Or(status.DataState, "unknown"))
	} else if len(status.Processes) > 0 {
		t.addLine("FoundationDB:\tconfiguration unknown")
	}
	if len(status.Processes) == 0 {
		return
	}
	busiest := slices.MaxFunc(status.Processes, func(a, b kv.StoreProcess) int { return cmp.Compare(a.BusyRatio, b.BusyRatio) })
	t.addLine("  Processes:\t%d of release %s; the busiest is %s (%s) at %.0f%%", len(status.Processes),
		strings.Join(health.ListReleases(status), " and "), busiest.Address, cmp.Or(strings.Join(busiest.Roles, ", "), "no role"), 100*busiest.BusyRatio)
	if data := status.Data; data != nil {
		t.addLine("  Data:\t%s, and %s on disk with all copies; %s moving, %s waiting to move",
			formatBytes(data.LogicalBytes), formatBytes(data.DiskBytes), formatBytes(data.MovingBytes), formatBytes(data.QueuedBytes))
	}
	t.addDisks(status, kv.RoleLog, "Log")
	t.addDisks(status, kv.RoleStorage, "Storage")
	if status.RedundancyMode != "" {
		t.addBackups(status)
	}
}

func (t *table) addDisks(status kv.Health, role, title string) {
	address, disk, exists := health.FindMaxDisk(status, role, health.GetUsedRatio)
	if !exists {
		return
	}
	t.addLine("  %s disks:\tthe fullest has %s of %s available (%.0f%%), at %s",
		title, formatBytes(disk.AvailableBytes), formatBytes(disk.TotalBytes), 100*disk.GetAvailableRatio(), address)
	address, disk, _ = health.FindMaxDisk(status, role, func(disk kv.StoreDisk) float64 { return float64(disk.QueueBytes) })
	t.addLine("  %s queues:\tthe longest has %s, at %s", title, formatBytes(disk.QueueBytes), address)
}

func (t *table) addBackups(status kv.Health) {
	if status.BackupAgentCount == 0 {
		t.addLine("  Backup:\tnone known; no backup agent has reported in the last 2 minutes")
	} else if len(status.Backups) == 0 {
		t.addLine("  Backup:\tnone has been started")
	}
	for _, backup := range status.Backups {
		state, restorablePoint := "has ended", "is not restorable"
		if backup.IsRunning {
			state = "is running"
		}
		if backup.AgeSeconds != nil {
			restorablePoint = "is restorable to " + formatSeconds(math.Round(*backup.AgeSeconds)).String() + " ago"
		}
		t.addLine("  Backup:\t%q %s and %s", backup.Tag, state, restorablePoint)
	}
}
