package restore_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/store/connect"
)

type abortedRestoreBackEnd struct{ backEnd }

func (abortedRestoreBackEnd) FindIncompleteCopy(_ context.Context, key []byte) (string, error) {
	return "aborted restore of " + string(key), nil
}

func TestResetRefusesAnAbortedRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := backEnd{createStoreWithAdapter(t, "adapter:1"), "copy"}
		located, err := connect.AttachLocated(t.Context(), abortedRestoreBackEnd{store}, "")
		require.NoError(t, err)
		_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesStopped: true})
		require.ErrorIs(t, err, restore.ErrIncompleteCopy)
		require.ErrorContains(t, err, "aborted restore of F")
		require.ErrorIs(t, openAsNode(t.Context(), store), connect.ErrRestored)

		_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesComplete: true})
		require.NoError(t, err)
		require.NoError(t, openAsNode(t.Context(), store))
	})
}
