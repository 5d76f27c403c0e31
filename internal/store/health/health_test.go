package health

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

type reportingDB struct {
	kv.DB
	status kv.Health
}

func (d reportingDB) ReadHealth(context.Context) (kv.Health, error) { return d.status, nil }

func TestEachUnsafeStateIsOneProblem(t *testing.T) {
	healthy := kv.Health{IsAvailable: true, RedundancyMode: "triple", StorageEngine: "ssd-redwood-1", FaultTolerance: 2, DataState: "healthy_rebalancing",
		Processes: []kv.StoreProcess{newProcess("a:1", kv.RoleLog, 100, 10, 0)},
		Backups:   []kv.StoreBackup{{IsRunning: true}, {IsRunning: true, AgeSeconds: new(900.0)}, {AgeSeconds: new(1e6)}}}
	require.Equal(t, Report{}, ReadReport(t.Context(), memkv.New()))
	require.Equal(t, Report{FoundationDB: &healthy}, ReadReport(t.Context(), reportingDB{memkv.New(), healthy}))
	for expected, change := range map[string]func(*kv.Health){
		"is unavailable": func(status *kv.Health) { *status = kv.Health{} },
		`9B of 100B available on the storage disk of "c:1"`: func(status *kv.Health) {
			status.Processes = []kv.StoreProcess{newProcess("b:1", kv.RoleStorage, 10, 2, 0), newProcess("c:1", kv.RoleStorage, 100, 9, 0)}
		},
		`log disk of "a:1"`: func(status *kv.Health) {
			status.Processes = []kv.StoreProcess{newProcess("a:1", kv.RoleLog, 100, 0, 0)}
		},
		`backup "a" only to 16 minutes ago`: func(status *kv.Health) {
			status.Backups = []kv.StoreBackup{{Tag: "a", IsRunning: true, AgeSeconds: new(960.0)}}
		},
		"runs release 8.0.0": func(status *kv.Health) { status.Processes = []kv.StoreProcess{{Release: "8.0.1"}, {Release: "8.0.0"}} },
		"is locked":          func(status *kv.Health) { status.IsLocked = true },
		"keeps one copy":     func(status *kv.Health) { status.RedundancyMode, status.FaultTolerance = "single", 0 },
		"cannot survive":     func(status *kv.Health) { status.FaultTolerance = 0 },
		"engine memory-2":    func(status *kv.Health) { status.StorageEngine = "memory-2" },
		"has lost replicas":  func(status *kv.Health) { status.DataState = "healing" },
		"log_server_min":     func(status *kv.Health) { status.LimitingReason = "log_server_min_free_space" },
		`process at "a:1"`:   func(status *kv.Health) { status.DegradedProcesses = []string{"a:1"} },
		`"io_error\x1b"`:     func(status *kv.Health) { status.Problems = []string{"io_error\x1b"} },
	} {
		db := reportingDB{memkv.New(), healthy}
		change(&db.status)
		problems := ReadReport(t.Context(), db).Problems
		require.Len(t, problems, 1, expected)
		require.Contains(t, problems[0], expected)
	}
}

// fullDB gives read versions only at immediate priority, as FoundationDB does with a full disk.
type fullDB struct{ kv.DB }

func (d fullDB) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	if priority != kv.PriorityImmediate {
		return 0, context.DeadlineExceeded
	}
	return d.DB.GetReadVersion(ctx, priority)
}

func TestStoreWithAFullDiskIsReadable(t *testing.T) {
	report := ReadReport(t.Context(), fullDB{memkv.New()})
	require.Empty(t, report.ReadError)
	require.Len(t, report.Problems, 1)
	require.Contains(t, report.Problems[0], "holds writes back")
}
