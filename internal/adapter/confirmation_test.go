package adapter_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

// heldVersionStore returns no read version while isHeld is set.
type heldVersionStore struct {
	kv.DB
	isHeld *atomic.Bool
}

func (s heldVersionStore) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	for s.isHeld.Load() {
		if err := clock.Sleep(ctx, time.Millisecond); err != nil {
			return 0, err
		}
	}
	return s.DB.GetReadVersion(ctx, priority)
}

func TestGetAtTheMaximumTimestampNeedsAllMembersOrTheStore(t *testing.T) {
	var isHeld atomic.Bool
	cluster := testcluster.Start(t, testcluster.Options{AdapterCount: 1, Placement: placementtest.Options{MemberCount: 3},
		ConfigureAdapter: func(_ int, config *adapter.Config) { config.DB = heldVersionStore{config.DB, &isHeld} }})
	client, key := cluster.NewClient(), []byte("key")
	txn, err := client.Begin()
	require.NoError(t, err)
	require.NoError(t, txn.Set(key, key))
	require.NoError(t, txn.Commit(t.Context()))
	isAnswered := func(holdsVersions bool) bool {
		isHeld.Store(holdsVersions)
		defer isHeld.Store(false)
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		entry, err := client.GetSnapshot(mvcc.MaxTimestamp).Get(ctx, key)
		return err == nil && string(entry.Value) == "key"
	}
	waitForAnswer := func(holdsVersions bool) {
		// Between two attempts, the adapter can read the members' addresses.
		for deadline := time.Now().Add(time.Minute); !isAnswered(holdsVersions); time.Sleep(200 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "no answer with holdsVersions=%t", holdsVersions)
		}
	}
	waitForAnswer(true)

	followerIndex := (cluster.Placement.WaitForLeader() + 1) % 3
	cluster.Placement.Kill(followerIndex)
	require.False(t, isAnswered(true))
	waitForAnswer(false)
	cluster.Placement.Restart(followerIndex)
	waitForAnswer(true)
}
