package continuity

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestCommitAfterAGapDoesNotWaitForStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := faultkv.Wrap(newStore())
		guard := startGuard(t, store)
		store.HoldRead(func([]kv.Query) bool { return true }, faultkv.BeforeStore)
		commitAfterGap := func(gap time.Duration) error {
			time.Sleep(gap)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := guard.Commit(ctx, &kv.Commit{
				ReadVersion: guard.lastCommit.version, Mutations: []kv.Mutation{{Key: []byte("heartbeat")}}, Priority: kv.PriorityImmediate})
			return err
		}
		for range 10 {
			require.NoError(t, commitAfterGap(verificationLifetime-time.Millisecond))
		}
		err := commitAfterGap(verificationLifetime)
		if err != nil {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		knownbug.Expect(t, "Heartbeats wait for a read after a store stall", err)
	})
}
