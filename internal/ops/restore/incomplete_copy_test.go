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
)

type abortedRestoreBackEnd struct{ backEnd }

func (abortedRestoreBackEnd) FindIncompleteCopies(_ context.Context, keyPrefix []byte) (map[string]string, error) {
	return map[string]string{"id": "aborted restore of [" + string(keyPrefix) + "]"}, nil
}

type copyRecordsBackEnd struct {
	backEnd
	descriptions map[string]string
}

func (b copyRecordsBackEnd) FindIncompleteCopies(context.Context, []byte) (map[string]string, error) {
	return b.descriptions, nil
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
		for range 2 {
			_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{})
			require.NoError(t, err)
			require.NoError(t, openAsNode(t.Context(), store.backEnd))
		}
	})
}

func TestResetAcceptsOnlyTheAbortRecordsThatExist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := copyRecordsBackEnd{backEnd{memkv.New(), "original"}, map[string]string{"1": ""}}
		require.NoError(t, openAsNode(t.Context(), store.backEnd))
		located, err := connect.AttachLocated(t.Context(), store, "")
		require.NoError(t, err)
		resetAfterAbort := func(copyID string, options restore.ResetOptions) error {
			store.descriptions[copyID] = "aborted restore"
			_, err := restore.ResetIdentity(t.Context(), located, options)
			return err
		}
		_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{})
		require.NoError(t, err)
		require.NoError(t, resetAfterAbort("1", restore.ResetOptions{}), "copy 1 was superseded at the first reset")
		require.NoError(t, resetAfterAbort("2", restore.ResetOptions{AssumesComplete: true}))
		require.ErrorIs(t, resetAfterAbort("3", restore.ResetOptions{}), restore.ErrIncompleteCopy)
		require.ErrorIs(t, openAsNode(t.Context(), store.backEnd), connect.ErrRestored)
	})
}
