package fdb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

var healthByStatus = map[string]kv.Health{
	`{"client":{"database_status":{"available":false},"messages":[{"description":"No quorum."}]}}`: {Problems: []string{"No quorum."}},
	`{"cluster":{"qos":{"performance_limited_by":{"name":"workload"}}}}`:                           {},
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
		}
	})
}
