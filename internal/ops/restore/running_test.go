package restore_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func requireResetRefusal(t *testing.T, connection kv.DB) {
	located, err := connect.AttachLocated(t.Context(), backEnd{connection, "original"}, "")
	require.NoError(t, err)
	_, err = restore.ResetIdentity(t.Context(), located, transport.Security{})
	require.ErrorIs(t, err, restore.ErrClusterRunning)
	require.NoError(t, openAsNode(t.Context(), backEnd{connection, "original"}))
}

func writeLease(t *testing.T, store kv.DB) {
	ctx := context.Background()
	assert.NoError(t, record.Transact(ctx, store, func(transaction *kv.Transaction) error { return election.ReleaseLease(ctx, transaction) }))
}

func TestResetRefusesAClusterThatRenewsAfterACommitStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memkv.New()
		require.NoError(t, openAsNode(t.Context(), backEnd{store, "original"}))
		connection := faultkv.Wrap(store)
		time.AfterFunc(30*time.Second, connection.HoldCommit(nil, faultkv.BeforeStore).Release)
		defer time.AfterFunc(33*time.Second, func() { writeLease(t, store) }).Stop()
		requireResetRefusal(t, connection)
	})
}

func TestResetRefusesARenewalThatPrecedesItsFirstWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memkv.New()
		require.NoError(t, openAsNode(t.Context(), backEnd{store, "original"}))
		connection := faultkv.Wrap(store)
		hold := connection.HoldCommit(faultkv.MatchWrittenData([]byte("block_reason")), faultkv.BeforeStore)
		go func() {
			<-hold.Reached()
			writeLease(t, store)
			hold.Release()
		}()
		requireResetRefusal(t, connection)
	})
}

func TestResetRefusesAClusterThatIsPartitionedFromTheStore(t *testing.T) {
	store := memkv.New()
	require.NoError(t, openAsNode(t.Context(), backEnd{store, "original"}))
	memberConnection := faultkv.Wrap(store)
	placementtest.Start(t, memberConnection, placementtest.Options{})
	memberConnection.CutOff()
	defer memberConnection.Reconnect()
	requireResetRefusal(t, store)
}

func TestResetRefusesAClusterWhoseNodesAreAllFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := backEnd{memkv.New(), "original"}
		// The node has the store open, and neither renews a lease nor answers.
		node, err := connect.AttachForNode(t.Context(), store, "", func(context.Context) error { return nil })
		require.NoError(t, err)
		defer node.Close()
		located, err := connect.AttachLocated(t.Context(), store, "")
		require.NoError(t, err)
		var violation error
		if _, err = restore.ResetIdentity(t.Context(), located, transport.Security{}); !errors.Is(err, restore.ErrClusterRunning) {
			require.NoError(t, err)
			violation = errors.New("the reset succeeded although a node has the store open")
		}
		knownbug.Expect(t, "identity reset accepts a frozen cluster", violation)
	})
}
