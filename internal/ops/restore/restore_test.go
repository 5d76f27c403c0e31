package restore_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikv"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/restore"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// backEnd is a store with a fixed location. Close leaves it open.
type backEnd struct {
	kv.DB
	instanceID string
}

func (b backEnd) GetLocation(context.Context) (string, []string, error) {
	return b.instanceID, []string{"127.0.0.1:4500"}, nil
}

func (backEnd) Close() error { return nil }

func openAsNode(ctx context.Context, store backEnd) error {
	node, err := connect.AttachForNode(ctx, store, "", func(context.Context) error { return nil })
	if err != nil {
		return err
	}
	return node.Close()
}

func TestInterruptedResetKeepsNodesOutUntilItIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for commitCount := 0; ; commitCount++ {
			store := memkv.New()
			require.NoError(t, openAsNode(t.Context(), backEnd{store, "original"}))
			original, err := coordinator.LoadIdentity(t.Context(), store)
			require.NoError(t, err)
			catalog := topology.NewCatalog(store, nil)
			_, err = catalog.Update(t.Context(), func(change *topology.Change) error {
				change.Register(topology.Adapter{Address: "adapter:1", LeaseDuration: time.Second})
				return nil
			})
			require.NoError(t, err)

			connection := faultkv.Wrap(store)
			located, err := connect.AttachLocated(t.Context(), backEnd{connection, "copy"}, "")
			require.NoError(t, err)
			connection.CutOffAfterCommits(commitCount)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			_, err = restore.ResetIdentity(ctx, located, restore.ResetOptions{AssumesComplete: true})
			cancel()
			if err == nil {
				require.Greater(t, commitCount, 3)
				return
			}
			if err := openAsNode(t.Context(), backEnd{store, "copy"}); err != nil {
				require.ErrorIs(t, err, connect.ErrRestored)
				connection.Reconnect()
				_, err = restore.ResetIdentity(t.Context(), located, restore.ResetOptions{AssumesComplete: true})
				require.NoError(t, err)
				require.NoError(t, openAsNode(t.Context(), backEnd{store, "copy"}))
			}
			clusterID, err := coordinator.ReadClusterID(t.Context(), store)
			require.NoError(t, err)
			require.NotEqual(t, original.ClusterID, clusterID)
			view, err := catalog.Refresh(t.Context())
			require.NoError(t, err)
			require.Nil(t, view.FindAdapter("adapter:1"))
		}
	})
}

func startEtcd(t *testing.T) *clientv3.Client {
	members := placementtest.Start(t, memkv.New(), placementtest.Options{})
	client, err := restore.NewEtcdClient(members.Addresses(), transport.Security{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestEtcdBackupHoldsThePermanentKeys(t *testing.T) {
	source, target, ctx := startEtcd(t), startEtcd(t), t.Context()
	putValue := func(client *clientv3.Client, key, value string, options ...clientv3.OpOption) {
		_, err := client.Put(ctx, key, value, options...)
		require.NoError(t, err)
	}
	expected := map[string]string{"\xff\x00": "", "existing": "saved", tikv.GcSavedSafePoint: "5"}
	for index := range 150 {
		expected[fmt.Sprint("/key/", index)] = fmt.Sprint("\xfe", index)
	}
	for key, value := range expected {
		putValue(source, key, value)
	}
	lease, err := source.Grant(ctx, 600)
	require.NoError(t, err)
	putValue(source, "/tidb/ddl/fg/owner/1", "owner", clientv3.WithLease(lease.ID))
	putValue(target, "existing", "newer")
	expected["existing"], expected[tikv.GcSavedSafePoint] = "newer", "9"

	saved, err := restore.SaveEtcd(ctx, source)
	require.NoError(t, err)
	encoded, err := json.Marshal(saved)
	require.NoError(t, err)
	_, err = restore.DecodeEtcdBackup(encoded[:len(encoded)/2])
	require.ErrorContains(t, err, "not a complete file")
	backup, err := restore.DecodeEtcdBackup(fmt.Appendf(nil, "\ufeff\r\n%s\r\n", encoded))
	require.NoError(t, err)
	for range 2 {
		conflictingKeys, err := restore.LoadEtcd(ctx, target, backup, 9)
		require.NoError(t, err)
		require.Equal(t, []string{"existing"}, conflictingKeys)
	}
	response, err := target.Get(ctx, "", clientv3.WithPrefix())
	require.NoError(t, err)
	actual := map[string]string{}
	for _, pair := range response.Kvs {
		actual[string(pair.Key)] = string(pair.Value)
	}
	require.Equal(t, expected, actual)
}

func TestEtcdBackupLoadsValuesAtTheRequestLimit(t *testing.T) {
	source, target, ctx := startEtcd(t), startEtcd(t), t.Context()
	const keyBytes = 100
	for index, valueBytes := range []int{3 << 20, etcdmember.MaxRequestBytes - keyBytes - 32, 1} {
		_, err := source.Put(ctx, fmt.Sprintf("%0*d", keyBytes, index), string(make([]byte, valueBytes)))
		require.NoError(t, err)
	}
	backup, err := restore.SaveEtcd(ctx, source)
	require.NoError(t, err)
	conflictingKeys, err := restore.LoadEtcd(ctx, target, backup, 0)
	require.NoError(t, err)
	require.Empty(t, conflictingKeys)
	loaded, err := restore.SaveEtcd(ctx, target)
	require.NoError(t, err)
	require.Len(t, loaded.Pairs, 3)
	for index, pair := range backup.Pairs {
		require.True(t, bytes.Equal(pair.Value, loaded.Pairs[index].Value), "pair %d", index)
		pair.Value[0]++
	}
	conflictingKeys, err = restore.LoadEtcd(ctx, target, backup, 0)
	require.NoError(t, err)
	require.Len(t, conflictingKeys, 3)
}

func FuzzDecodeEtcdBackup(f *testing.F) {
	f.Add([]byte(`{"kvbridge_etcd_format":1,"pairs":[{"key":"YQ==","value":null}]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if backup, err := restore.DecodeEtcdBackup(encoded); err == nil {
			reencoded, err := json.Marshal(backup)
			require.NoError(t, err)
			decoded, err := restore.DecodeEtcdBackup(reencoded)
			require.NoError(t, err)
			require.Equal(t, backup, decoded)
		}
	})
}
