package placement_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/stretchr/testify/require"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/placement/placementtest"
)

type recordingWatcher struct {
	clientv3.Watcher
	wasCalled atomic.Bool
}

func (w *recordingWatcher) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	w.wasCalled.Store(true)
	return w.Watcher.Watch(ctx, key, options...)
}

// Each member is killed in turn, and then all at once, under one owner election
// and one watch of the kind that TiDB keeps.
func TestEtcdRecipesSurviveFailures(t *testing.T) {
	h := startHarness(t, placementtest.Options{MemberCount: 3})
	client := h.newEtcdClient()
	campaign := func(client *clientv3.Client, name string) (*concurrency.Session, chan error) {
		session, err := concurrency.NewSession(client, concurrency.WithTTL(90), concurrency.WithContext(h.ctx))
		require.NoError(t, err)
		elected := make(chan error, 1)
		go func() { elected <- concurrency.NewElection(session, "/tidb/ddl/fg/owner").Campaign(h.ctx, name) }()
		return session, elected
	}
	owner, ownerElected := campaign(h.newEtcdClient(), "first")
	require.NoError(t, <-ownerElected)
	successorClient := h.newEtcdClient()
	watcher := &recordingWatcher{Watcher: successorClient.Watcher}
	successorClient.Watcher = watcher
	_, successorElected := campaign(successorClient, "second")
	// The candidate's key is visible before the reply to its write has left. A kill
	// in between fails the campaign with an unknown result, as on any etcd.
	require.Eventually(t, watcher.wasCalled.Load, testTimeout, pollInterval)
	updates := client.Watch(h.ctx, "/version", clientv3.WithRev(1))

	for round, victims := range [][]int{{0}, {1}, {2}, {0, 1, 2}} {
		for _, index := range victims {
			h.Kill(index)
		}
		for _, index := range victims {
			h.Restart(index)
		}
		h.WaitUntilReady()
		// The comparison makes a retry after an unknown result write nothing.
		retry(h, func() (*clientv3.TxnResponse, error) {
			return client.Txn(h.ctx).If(clientv3.Compare(clientv3.Version("/version"), "=", round)).
				Then(clientv3.OpPut("/version", fmt.Sprint(round))).Commit()
		})
		events := (<-updates).Events
		require.Len(t, events, 1)
		require.Equal(t, fmt.Sprint(round), string(events[0].Kv.Value))
		select {
		case err := <-successorElected:
			require.NoError(t, err, "the second campaign failed in round %d", round)
			t.Fatalf("two owners in round %d", round)
		default:
		}
	}
	require.NoError(t, owner.Close())
	require.NoError(t, <-successorElected)

	members, err := client.MemberList(h.ctx)
	require.NoError(t, err)
	var urls []string
	for _, member := range members.Members {
		urls = append(urls, member.ClientURLs[0][len("http://"):])
	}
	require.ElementsMatch(t, h.Addresses(), urls)
	_, err = client.MemberRemove(h.ctx, members.Members[0].ID)
	require.Equal(t, codes.Unimplemented, status.Code(err))
	_, err = client.Get(h.ctx, "/version", clientv3.WithRev(1<<40))
	require.ErrorIs(t, err, rpctypes.ErrFutureRev)
}

func TestGlobalConfigAndMetaStorage(t *testing.T) {
	h := startHarness(t, placementtest.Options{})
	// The pinned client's WatchGlobalConfig cancels its own stream when it returns.
	changes, err := pdpb.NewPDClient(h.dialMember(0)).WatchGlobalConfig(h.ctx, &pdpb.WatchGlobalConfigRequest{Revision: 1})
	require.NoError(t, err)
	require.NoError(t, h.pd.StoreGlobalConfig(h.ctx, "", []pd.GlobalConfigItem{{Name: "source_id", Value: "7"}}))
	change, err := changes.Recv()
	require.NoError(t, err)
	require.Equal(t, "/global/config/source_id", change.Changes[0].Name)
	items, _, err := h.pd.LoadGlobalConfig(h.ctx, []string{"source_id"}, "")
	require.NoError(t, err)
	require.Equal(t, "7", items[0].Value)
	require.ErrorContains(t, h.pd.StoreGlobalConfig(h.ctx, "/tidb", []pd.GlobalConfigItem{{Name: "x"}}), "is not allowed")

	first, err := h.pd.Put(h.ctx, []byte("meta/a"), []byte("1"))
	require.NoError(t, err)
	second, err := h.pd.Put(h.ctx, []byte("meta/a"), []byte("2"), opt.WithPrevKV())
	require.NoError(t, err)
	require.Equal(t, "1", string(second.PrevKv.Value))
	old, err := h.pd.Get(h.ctx, []byte("meta/"), opt.WithPrefix(), opt.WithRev(first.Header.Revision))
	require.NoError(t, err)
	require.Equal(t, "1", string(old.Kvs[0].Value))
	absent, err := h.pd.Get(h.ctx, []byte("meta/"))
	require.NoError(t, err)
	require.Empty(t, absent.Kvs)
	events, err := h.pd.Watch(h.ctx, []byte("meta/a"), opt.WithRev(second.Header.Revision))
	require.NoError(t, err)
	require.Equal(t, "2", string((<-events)[0].Kv.Value))
}
