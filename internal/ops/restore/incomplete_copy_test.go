package restore_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

type abortedRestoreBackEnd struct{ backEnd }

func (abortedRestoreBackEnd) FindIncompleteCopy(_ context.Context, keyPrefix []byte) (string, error) {
	return "aborted restore of [" + string(keyPrefix) + "]", nil
}

func TestResetRefusesAnAbortedRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := backEnd{createStoreWithAdapter(t, "adapter:1"), "copy"}
		located, err := connect.AttachLocated(t.Context(), abortedRestoreBackEnd{store}, "")
		require.NoError(t, err)
		_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesStopped: true})
		require.ErrorIs(t, err, restore.ErrIncompleteCopy)
		require.ErrorContains(t, err, "aborted restore of []")
		require.ErrorIs(t, openAsNode(t.Context(), store), connect.ErrRestored)

		_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesComplete: true})
		require.NoError(t, err)
		require.NoError(t, openAsNode(t.Context(), store))
	})
}

func TestRefusalOfAnAbortedRestoreInPlaceBlocksNodesAndOutlastsTheRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := backEnd{memkv.New(), "original"}
		require.NoError(t, openAsNode(t.Context(), store))
		resetIdentity := func(store connect.BackEnd, options restore.ResetOptions) error {
			located, err := connect.AttachLocated(t.Context(), store, "")
			require.NoError(t, err)
			_, err = restore.ResetIdentity(t.Context(), located, options)
			return err
		}
		require.ErrorIs(t, resetIdentity(abortedRestoreBackEnd{store}, restore.ResetOptions{}), restore.ErrIncompleteCopy)
		require.ErrorContains(t, openAsNode(t.Context(), store), "aborted restore")
		require.ErrorIs(t, resetIdentity(store, restore.ResetOptions{}), restore.ErrIncompleteCopy)
		require.NoError(t, resetIdentity(store, restore.ResetOptions{AssumesComplete: true}))
		require.NoError(t, openAsNode(t.Context(), store))
	})
}

func TestAbortRecordDoesNotBlockNodesThatRenewAfterTheLastProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := backEnd{memkv.New(), "original"}
		require.NoError(t, openAsNode(t.Context(), store))
		connection := faultkv.Wrap(store)
		hold := connection.HoldCommit(faultkv.MatchWrittenData([]byte("block_reason")), faultkv.BeforeStore)
		go func() {
			<-hold.Reached()
			writeLease(t, store)
			hold.Release()
		}()
		located, err := connect.AttachLocated(t.Context(), abortedRestoreBackEnd{backEnd{connection, "original"}}, "")
		require.NoError(t, err)
		_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{})
		require.ErrorIs(t, err, restore.ErrClusterRunning)
		require.NotErrorIs(t, err, restore.ErrIncompleteCopy)
		require.NoError(t, openAsNode(t.Context(), store))
	})
}

func TestAcceptedAbortRecordDoesNotBlockAStoppedCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := abortedRestoreBackEnd{backEnd{memkv.New(), "original"}}
		require.NoError(t, openAsNode(t.Context(), store.backEnd))
		located, err := connect.AttachLocated(t.Context(), store, "")
		require.NoError(t, err)
		_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesComplete: true})
		require.NoError(t, err)
		require.NoError(t, openAsNode(t.Context(), store.backEnd))
		if _, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{}); err != nil {
			require.ErrorIs(t, err, restore.ErrIncompleteCopy)
		}
		knownbug.Expect(t, "an accepted record of an abort blocks nodes at the next reset", openAsNode(t.Context(), store.backEnd))
	})
}
