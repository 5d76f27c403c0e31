package restore_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func requireResetRefusal(t *testing.T, connection kv.DB) {
	requireResetError(t, connection, restore.ErrClusterRunning)
}

func requireResetError(t *testing.T, connection kv.DB, expected error) {
	located, err := connect.AttachLocated(t.Context(), backEnd{connection, "original"}, "")
	require.NoError(t, err)
	_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesComplete: true})
	require.ErrorIs(t, err, expected)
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

func TestResetWithOtherTLSSettingsRefusesAPartitionedCluster(t *testing.T) {
	security := transporttest.NewAuthority(t).Issue(t, "node")
	for name, test := range map[string]struct {
		memberSecurity, commandSecurity transport.Security
		expectedError                   string
	}{
		"no certificate":    {security, transport.Security{}, "--ca-path"},
		"other authority":   {security, transporttest.NewAuthority(t).Issue(t, "node"), "--ca-path"},
		"plain-text member": {transport.Security{}, security, restore.ErrClusterRunning.Error()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := backEnd{memkv.New(), "original"}
			require.NoError(t, openAsNode(t.Context(), store))
			memberConnection := faultkv.Wrap(store)
			placementtest.Start(t, memberConnection, placementtest.Options{Security: test.memberSecurity})
			memberConnection.CutOff()
			defer memberConnection.Reconnect()
			located, err := connect.AttachLocated(t.Context(), store, "")
			require.NoError(t, err)
			// A renewal that was in flight at the partition is a valid reason too.
			if _, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesComplete: true, Security: test.commandSecurity}); !errors.Is(err, restore.ErrClusterRunning) {
				require.ErrorContains(t, err, test.expectedError)
			}
			require.NoError(t, openAsNode(t.Context(), store))
		})
	}
}

func TestResetOutlastsALongLeaseButNotAStalledStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memkv.New()
		require.NoError(t, openAsNode(t.Context(), backEnd{store, "original"}))
		_, err := topology.NewCatalog(store, nil).Update(t.Context(), func(change *topology.Change) error {
			change.Register(topology.Adapter{Address: "adapter:1", LeaseDuration: 2 * restore.RequestTimeout})
			return nil
		})
		require.NoError(t, err)
		connection := faultkv.Wrap(store)
		located, err := connect.AttachLocated(t.Context(), backEnd{connection, "copy"}, "")
		require.NoError(t, err)
		time.AfterFunc(time.Minute, connection.CutOff)
		_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesComplete: true})
		require.ErrorContains(t, err, "completed no request")
		connection.Reconnect()
		_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesComplete: true})
		require.NoError(t, err)
	})
}

// The kernel accepts connections for a frozen process, as it does for this listener.
func listenWithoutAccepting(t *testing.T, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func createStoreWithAdapter(t *testing.T, address string) kv.DB {
	store := memkv.New()
	require.NoError(t, openAsNode(t.Context(), backEnd{store, "original"}))
	_, err := topology.NewCatalog(store, nil).Update(t.Context(), func(change *topology.Change) error {
		change.Register(topology.Adapter{Address: address, LeaseDuration: time.Second})
		return nil
	})
	require.NoError(t, err)
	return store
}

func TestResetRefusesAClusterWhoseNodesAreAllFrozen(t *testing.T) {
	t.Parallel()
	t.Run("adapter", func(t *testing.T) {
		t.Parallel()
		requireResetError(t, createStoreWithAdapter(t, listenWithoutAccepting(t, "127.0.0.1:0").Addr().String()), restore.ErrNodeMayRun)
	})
	t.Run("failed dial", func(t *testing.T) {
		t.Parallel()
		requireResetError(t, createStoreWithAdapter(t, "127.0.0.1:65536"), restore.ErrNodeMayRun)
	})
	t.Run("member", func(t *testing.T) {
		t.Parallel()
		store := backEnd{memkv.New(), "original"}
		require.NoError(t, openAsNode(t.Context(), store))
		members := placementtest.Start(t, store, placementtest.Options{})
		address := members.Addresses()[0]
		members.Stop(0)
		listenWithoutAccepting(t, address)
		requireResetError(t, store, restore.ErrNodeMayRun)
	})
}

// remoteBackEnd is a store that other machines can reach.
type remoteBackEnd struct{ backEnd }

func (remoteBackEnd) GetLocation(context.Context) (string, []string, error) {
	return "original", []string{"192.0.2.1:4500:tls"}, nil
}

func TestResetDoesNotDialALoopbackAddressOfAnotherMachine(t *testing.T) {
	t.Parallel()
	listener := listenWithoutAccepting(t, "127.0.0.1:0")
	require.NoError(t, listener.Close())
	store := createStoreWithAdapter(t, listener.Addr().String())
	located, err := connect.AttachLocated(t.Context(), remoteBackEnd{backEnd{DB: store}}, "")
	require.NoError(t, err)
	require.NoError(t, located.ConfirmMove(t.Context()))
	_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesComplete: true})
	require.ErrorIs(t, err, restore.ErrNodeMayRun)
	require.ErrorContains(t, err, "on another machine")
}

func TestDelayedResetDoesNotChangeTheIdentityOfALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := createStoreWithAdapter(t, "adapter:1")
		runReset := func(connection kv.DB) (uint64, error) {
			located, err := connect.AttachLocated(t.Context(), backEnd{connection, "copy"}, "")
			if err != nil {
				return 0, err
			}
			return restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesComplete: true})
		}
		connection, delayedErr := faultkv.Wrap(store), make(chan error)
		hold := connection.HoldCommit(faultkv.MatchWrittenData([]byte("cluster_id")), faultkv.BeforeStore)
		go func() {
			_, err := runReset(connection)
			delayedErr <- err
		}()
		<-hold.Reached()
		expectedID, err := runReset(store)
		require.NoError(t, err)
		hold.Release()
		assert.ErrorContains(t, <-delayedErr, "another reset")
		actualID, err := coordinator.ReadClusterID(t.Context(), store)
		require.NoError(t, err)
		require.Equal(t, expectedID, actualID)
		require.NoError(t, openAsNode(t.Context(), backEnd{store, "copy"}))
	})
}

func TestWaitingResetReportsAConcurrentResetAndNoRunningCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := createStoreWithAdapter(t, "adapter:1")
		view, err := topology.NewCatalog(store, nil).Refresh(t.Context())
		require.NoError(t, err)
		require.NoError(t, record.Transact(t.Context(), store, func(transaction *kv.Transaction) error {
			adapter := view.FindAdapter("adapter:1")
			transaction.Set(topology.HeartbeatKey(adapter.StoreID), topology.HeartbeatValue(adapter.Incarnation, 1))
			return nil
		}))
		located, err := connect.AttachLocated(t.Context(), backEnd{store, "copy"}, "")
		require.NoError(t, err)
		go func() {
			_, err := restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesComplete: true})
			assert.NoError(t, err)
		}()
		time.Sleep(510 * time.Millisecond)
		_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesComplete: true})
		require.ErrorContains(t, err, "another reset")
	})
}
