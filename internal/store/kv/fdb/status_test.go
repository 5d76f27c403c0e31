package fdb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

var healthByStatus = map[string]kv.Health{
	`{"client":{"database_status":{"available":false},"messages":[{"description":"No quorum."}]}}`: {Problems: []string{"No quorum."}},
	`{"cluster":{"qos":{"performance_limited_by":{"name":"workload"}}}}`:                           {},
	`{"cluster":{"processes":{"1":{"address":"c:1","degraded":true},"2":{"address":"b:1"}},
		"gray_failure":{"excluded_servers":[{"address":"c:1","time":5.5},{"address":"a:1"}]}}}`: {
		DegradedProcesses: []string{"a:1", "c:1"}, Processes: []kv.StoreProcess{{Address: "b:1"}, {Address: "c:1"}},
	},
	`{"client":{"database_status":{"available":true}},"cluster":{"layers":{"backup":{"instances_running":1,"tags":5}}}}`: {IsAvailable: true},
	// Process 1 has the logs of two generations, 2 has a role without metrics, and 3 repeats an address.
	`{"cluster":{"processes":{
		"1":{"address":"a:1","version":"7.4.11","run_loop_busy":0.5,"disk":{"busy":0.25},"memory":{"rss_bytes":7,"limit_bytes":8},"roles":[
			{"role":"storage","kvstore_total_bytes":100,"kvstore_available_bytes":40,"kvstore_used_bytes":9,"data_lag":{"seconds":1.5},
				"input_bytes":{"counter":30},"durable_bytes":{"counter":10}},
			{"role":"log","kvstore_total_bytes":100,"kvstore_available_bytes":30,"kvstore_used_bytes":1,"queue_disk_used_bytes":4,"input_bytes":{"counter":2}},
			{"role":"log","kvstore_total_bytes":100,"kvstore_available_bytes":30,"input_bytes":{"counter":3}}]},
		"2":{"address":"b:1","roles":[{"role":"storage"}]},"3":{"address":"b:1"}},
		"data":{"total_kv_size_bytes":1,"total_disk_used_bytes":2,"moving_data":{"in_flight_bytes":3,"in_queue_bytes":4,"total_written_bytes":5}}}}`: {
		Data: &kv.StoreData{LogicalBytes: 1, DiskBytes: 2, MovingBytes: 3, QueuedBytes: 4, MovedBytes: 5},
		Processes: []kv.StoreProcess{{
			Address: "a:1", Release: "7.4.11", Roles: []string{"log", "storage"}, BusyRatio: 0.5, DiskBusyRatio: 0.25, MemoryBytes: 7, MemoryLimitBytes: 8,
			Disks: map[string]kv.StoreDisk{
				"log":     {TotalBytes: 100, AvailableBytes: 30, UsedBytes: 5, QueueBytes: 5},
				"storage": {TotalBytes: 100, AvailableBytes: 40, UsedBytes: 9, QueueBytes: 20, LagSeconds: 1.5},
			},
		}, {Address: "b:1", Roles: []string{"storage"}}},
	},
	// The age of tag "a" has grown since the agent's report. The log's version is older than the report of tag "b".
	`{"cluster":{"processes":{"1":{"address":"a:1","roles":[{"role":"log","data_version":60000000}]}},
		"layers":{"backup":{"instances_running":2,"tags":{"timestamp":{"a":1.5,"b":2.5},"d":1.5,"c":{"running_backup":true},
			"a":{"running_backup":true,"last_restorable_version":10000000,"last_restorable_seconds_behind":12},
			"b":{"running_backup":false,"last_restorable_version":61000000,"last_restorable_seconds_behind":2}}}}}}`: {
		Processes: []kv.StoreProcess{{Address: "a:1", Roles: []string{"log"}}}, BackupAgentCount: 2,
		Backups: []kv.StoreBackup{{Tag: "a", IsRunning: true, AgeSeconds: new(50.0)}, {Tag: "b", AgeSeconds: new(2.0)}, {Tag: "c", IsRunning: true}},
	},
	`{"client":{"database_status":{"available":true}},"cluster":{
		"configuration":{"redundancy_mode":"triple","storage_engine":"ssd-redwood-1"},
		"fault_tolerance":{"max_zone_failures_without_losing_availability":1,"max_zone_failures_without_losing_data":2},
		"database_lock_state":{"locked":true},"data":{"state":{"name":"healing"}},
		"qos":{"performance_limited_by":{"name":"log_server_write_queue"}}}}`: {
		IsAvailable: true, IsLocked: true, RedundancyMode: "triple", StorageEngine: "ssd-redwood-1",
		FaultTolerance: 1, DataState: "healing", LimitingReason: "log_server_write_queue",
	},
}

func TestDecodeStatus(t *testing.T) {
	for document, expected := range healthByStatus {
		actual, err := decodeStatus([]byte(document))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func FuzzDecodeStatus(f *testing.F) {
	for document := range healthByStatus {
		f.Add([]byte(document))
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		if decoded, err := decodeStatus(document); err == nil {
			require.GreaterOrEqual(t, decoded.FaultTolerance, 0)
			for _, process := range decoded.Processes {
				for _, disk := range process.Disks {
					require.InDelta(t, 0.5, disk.GetAvailableRatio(), 0.5)
				}
			}
		}
	})
}
