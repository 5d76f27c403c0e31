package placement_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// throttledLeaseStore delays each read of the leader's lease by more than the lease's
// duration of 1 s, so that a member learns the leader's name but not the time of a renewal.
type throttledLeaseStore struct {
	kv.DB
	isUnthrottled atomic.Bool
}

func (s *throttledLeaseStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	if !s.isUnthrottled.Load() && bytes.HasSuffix(queries[0].Begin, []byte("lease")) {
		defer time.Sleep(1100 * time.Millisecond)
	}
	return s.DB.Read(ctx, version, queries)
}

func TestRestartedMemberIsReadyOnlyAfterALeaseRenewal(t *testing.T) {
	store, isRestart := &throttledLeaseStore{DB: memkv.New()}, false
	members := placementtest.Start(t, store.DB, placementtest.Options{MemberCount: 3, Configure: func(_ int, config *placement.Config) {
		if isRestart {
			config.DB = store
		}
	}})
	followerIndex := (members.WaitForLeader() + 1) % 3
	members.Stop(followerIndex)
	isRestart = true
	members.Restart(followerIndex)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.ErrorContains(collect, members.Node(followerIndex).CheckReady(), "has not renewed its lease")
	}, time.Minute, 10*time.Millisecond)
	store.isUnthrottled.Store(true)
	members.WaitUntilReady()
}
