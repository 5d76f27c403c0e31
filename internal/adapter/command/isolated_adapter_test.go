package command

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// Both adapters reach the store, and no route connects them.
func TestAsyncCommitIsDecidedBesideIsolatedAdapter(t *testing.T) {
	runWithPeerCluster(t, 2, 2, func(t *testing.T, c *peerCluster) {
		startTS := c.prewriteAsync()
		c.isCut.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var violation error
		if response := c.checkSecondaryLock(ctx, c.keys[1], startTS); response.RegionError != nil {
			violation = errors.New(response.RegionError.Message)
		}
		c.isCut.Store(false)
		time.Sleep(time.Minute)
		require.Len(t, c.checkSecondaryLock(t.Context(), c.keys[1], startTS).Locks, 1, "the cut has ended")
		knownbug.Expect(t, "an abandoned async commit stays undecided while one of its adapters is isolated", violation)
	})
}
