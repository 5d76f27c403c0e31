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
	healthy := kv.Health{IsAvailable: true, RedundancyMode: "triple", StorageEngine: "ssd-redwood-1", FaultTolerance: 2, DataState: "healthy_rebalancing"}
	require.Equal(t, Report{}, ReadReport(t.Context(), memkv.New()))
	require.Equal(t, Report{FoundationDB: &healthy}, ReadReport(t.Context(), reportingDB{memkv.New(), healthy}))
	for expected, change := range map[string]func(*kv.Health){
		"is unavailable":    func(status *kv.Health) { *status = kv.Health{} },
		"is locked":         func(status *kv.Health) { status.IsLocked = true },
		"keeps one copy":    func(status *kv.Health) { status.RedundancyMode, status.FaultTolerance = "single", 0 },
		"cannot survive":    func(status *kv.Health) { status.FaultTolerance = 0 },
		"engine memory-2":   func(status *kv.Health) { status.StorageEngine = "memory-2" },
		"has lost replicas": func(status *kv.Health) { status.DataState = "healing" },
		"log_server_min":    func(status *kv.Health) { status.LimitingReason = "log_server_min_free_space" },
		`"io_error\x1b"`:    func(status *kv.Health) { status.Problems = []string{"io_error\x1b"} },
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
