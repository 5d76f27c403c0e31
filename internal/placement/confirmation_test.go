package placement_test

import (
	"bytes"
	"context"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/placement"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// tsoVersionCounter counts the read versions that timestamp requests take.
type tsoVersionCounter struct {
	kv.DB
	count *atomic.Int64
}

func (c tsoVersionCounter) GetReadVersion(ctx context.Context, priority kv.Priority) (kv.Version, error) {
	if bytes.Contains(debug.Stack(), []byte("ConfirmByStore")) {
		c.count.Add(1)
	}
	return c.DB.GetReadVersion(ctx, priority)
}

func TestTimestampTakesAReadVersionOnlyWithoutConfirmationByAllMembers(t *testing.T) {
	var versionCount atomic.Int64
	h := startHarness(t, placementtest.Options{MemberCount: 3, Configure: func(_ int, config *placement.Config) {
		config.DB = tsoVersionCounter{config.DB, &versionCount}
	}})
	checkTimestamps := func(requestCount int, isVersionExpected bool) error {
		for index := range requestCount {
			previousCount := versionCount.Load()
			h.waitForTimestamp()
			if count := versionCount.Load() - previousCount; (count > 0) != isVersionExpected {
				return fmt.Errorf("request %d took %d read versions", index, count)
			}
		}
		return nil
	}
	waitForConfirmation := func() { retry(h, func() (any, error) { return nil, checkTimestamps(1, false) }) }
	waitForConfirmation()

	leaderIndex := h.WaitForLeader()
	followerIndex := (leaderIndex + 1) % 3
	h.Kill(followerIndex)
	require.NoError(t, checkTimestamps(100, true))
	h.Restart(followerIndex)
	waitForConfirmation()
}

func TestLeaderThatTrustsItsClockTakesNoReadVersion(t *testing.T) {
	var versionCount atomic.Int64
	h := startHarness(t, placementtest.Options{Configure: func(_ int, config *placement.Config) {
		config.DB, config.TrustsClock = tsoVersionCounter{config.DB, &versionCount}, true
	}})
	h.waitForTimestamp()
	require.Zero(t, versionCount.Load())
}
