package health

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func newProcess(address, role string, totalBytes, availableBytes, usedBytes int64) kv.StoreProcess {
	return kv.StoreProcess{Address: address, Disks: map[string]kv.StoreDisk{role: {TotalBytes: totalBytes, AvailableBytes: availableBytes, UsedBytes: usedBytes}}}
}

func TestEstimateCapacity(t *testing.T) {
	newStorage := func(address string, totalBytes, availableBytes, usedBytes int64) kv.StoreProcess {
		return newProcess(address, kv.RoleStorage, totalBytes, availableBytes, usedBytes)
	}
	for name, test := range map[string]struct {
		processes                  []kv.StoreProcess
		totalBytes, availableBytes uint64
	}{
		"only a log":             {[]kv.StoreProcess{newProcess("a:1", kv.RoleLog, 100, 50, 50)}, 0, 0},
		"shared disk":            {[]kv.StoreProcess{newStorage("a:1", 100, 50, 24), newStorage("a:2", 100, 50, 24)}, 100, 50},
		"shared and empty":       {[]kv.StoreProcess{newStorage("a:1", 100, 100, 0), newStorage("a:2", 100, 100, 0)}, 100, 100},
		"two identical disks":    {[]kv.StoreProcess{newStorage("a:1", 100, 50, 48), newStorage("a:2", 100, 50, 48)}, 200, 100},
		"two sizes":              {[]kv.StoreProcess{newStorage("a:1", 100, 50, 0), newStorage("a:2", 200, 100, 0)}, 300, 150},
		"the fuller host":        {[]kv.StoreProcess{newStorage("[::1]:1:tls", 100, 75, 0), newStorage("[::2]:1:tls", 100, 25, 0)}, 200, 50},
		"compressed file system": {[]kv.StoreProcess{newStorage("a:1", 100, 50, 150)}, 100, 50},
	} {
		totalBytes, availableBytes := EstimateCapacity(kv.Health{Processes: test.processes})
		require.Equal(t, [2]uint64{test.totalBytes, test.availableBytes}, [2]uint64{totalBytes, availableBytes}, name)
	}
}

// gatherGauges returns the first sample of each metric.
func gatherGauges(t *testing.T, monitor *Monitor) map[string]float64 {
	registry := prometheus.NewPedanticRegistry()
	require.NoError(t, registry.Register(monitor))
	families, err := registry.Gather()
	require.NoError(t, err)
	values := make(map[string]float64)
	for _, family := range families {
		values[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
	}
	return values
}

func TestMonitorExportsOnlyWhatTheLastReportHas(t *testing.T) {
	monitor := &Monitor{}
	process := newProcess("a:1", kv.RoleStorage, 100, 50, 10)
	process.MemoryLimitBytes = 8
	status := kv.Health{RedundancyMode: "triple", Processes: []kv.StoreProcess{process}, Data: &kv.StoreData{}, Backups: []kv.StoreBackup{{IsRunning: true}}}
	monitor.setStatus(Report{FoundationDB: &status})
	values := gatherGauges(t, monitor)
	require.Len(t, values, len(descriptors))
	require.EqualValues(t, 50, values["kvbridge_fdb_disk_available_bytes"])
	require.True(t, math.IsInf(values["kvbridge_fdb_backup_age_seconds"], 1))

	status.Backups = append(status.Backups, kv.StoreBackup{AgeSeconds: new(30.0)}, kv.StoreBackup{AgeSeconds: new(90.0)})
	require.EqualValues(t, 30, gatherGauges(t, monitor)["kvbridge_fdb_backup_age_seconds"])

	monitor.setProbe(probeResult{readError: "timeout"})
	monitor.setStatus(Report{FoundationDB: &kv.Health{}, Problems: []string{"is unavailable"}})
	require.Equal(t, map[string]float64{"kvbridge_store_is_available": 0, "kvbridge_store_problems": 1}, gatherGauges(t, monitor))
	totalBytes, availableBytes := monitor.GetCapacity()
	require.Equal(t, [2]uint64{100, 50}, [2]uint64{totalBytes, availableBytes})
}

// slowStatusDB needs as long for its status as FoundationDB does with a full disk.
type slowStatusDB struct {
	kv.DB
	isFull atomic.Bool
}

func (d *slowStatusDB) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	if d.isFull.Load() {
		return fullDB{d.DB}.GetReadVersion(ctx, priority)
	}
	return d.DB.GetReadVersion(ctx, priority)
}

func (*slowStatusDB) ReadHealth(ctx context.Context) (kv.Health, error) {
	return kv.Health{IsAvailable: true, Processes: []kv.StoreProcess{newProcess("a:1", kv.RoleLog, 100, 4, 0)}}, clock.Sleep(ctx, 26*time.Second)
}

func TestSlowStatusIsExportedAndDoesNotDelayTheProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := &slowStatusDB{DB: memkv.New()}
		monitor := NewMonitor()
		require.Equal(t, map[string]float64{"kvbridge_store_is_available": 0, "kvbridge_store_problems": 0}, gatherGauges(t, monitor))
		monitor.Start(t.Context(), db)
		defer monitor.Stop()
		time.Sleep(time.Second)
		require.EqualValues(t, 1, gatherGauges(t, monitor)["kvbridge_store_is_available"])
		db.isFull.Store(true)
		time.Sleep(monitorInterval)
		require.Equal(t, map[string]float64{"kvbridge_store_is_available": 0, "kvbridge_store_problems": 1}, gatherGauges(t, monitor))
		time.Sleep(2 * monitorInterval)
		require.EqualValues(t, 4, gatherGauges(t, monitor)["kvbridge_fdb_disk_available_bytes"])
	})
}
