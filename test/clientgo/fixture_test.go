// Package clientgo_test runs the features of unchanged client-go against a cluster.
package clientgo_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	"github.com/tikv/client-go/v2/txnkv/txnsnapshot"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
	"github.com/parvane/kvbridge/internal/verify/trace"
)

const (
	timeout      = time.Minute
	pollInterval = 20 * time.Millisecond
)

// fixture is a cluster of three adapters with a region for each key prefix "a",
// "b" and "c", each on its own adapter.
type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	ctx    context.Context
	client *txnkv.Client
}

var prefixes = []string{"a", "b", "c"}

func newFixture(t *testing.T) *fixture {
	return newFixtureWithOptions(t, testcluster.Options{})
}

func newFixtureWithOptions(t *testing.T, options testcluster.Options) *fixture {
	f := &fixture{Cluster: testcluster.Start(t, options), t: t, ctx: t.Context()}
	f.client = f.NewClient()
	_, err := f.client.SplitRegions(f.ctx, [][]byte{[]byte("b"), []byte("c")}, false, nil)
	require.NoError(t, err)
	for index, prefix := range prefixes {
		f.moveRegion(prefix, index)
	}
	return f
}

// moveRegion makes an adapter the owner of key's region.
func (f *fixture) moveRegion(key string, adapterIndex int) {
	regions := f.Adapter(adapterIndex).Regions()
	require.Eventually(f.t, func() bool {
		owner, found := regions.GetOwnerByKey([]byte(key))
		if found && !owner.IsLocal {
			f.transferLeader(owner.Region.ID, regions.StoreID())
		}
		return owner.IsLocal
	}, timeout, pollInterval)
}

// transferLeader starts the move through PD's HTTP interface. It may fail while
// the region still gains its peers.
func (f *fixture) transferLeader(regionID, storeID uint64) {
	cluster, err := trace.Connect(f.ctx, f.PlacementAddresses(), transport.Security{})
	if err == nil {
		defer cluster.Close()
		err = cluster.TransferLeader(f.ctx, regionID, storeID)
	}
	if err != nil {
		f.t.Logf("transfer region %d: %v", regionID, err)
	}
}

func (f *fixture) getTimestamp() uint64 {
	ts, err := f.client.GetTimestamp(f.ctx)
	require.NoError(f.t, err)
	return ts
}

func (f *fixture) beginTransaction(options ...tikv.TxnOption) *transaction.KVTxn {
	txn, err := f.client.Begin(options...)
	require.NoError(f.t, err)
	return txn
}

// buildKeys returns keys in all three regions, in order.
func buildKeys(countPerRegion int) (keys [][]byte) {
	for _, prefix := range prefixes {
		for index := range countPerRegion {
			keys = append(keys, fmt.Appendf(nil, "%s%06d", prefix, index))
		}
	}
	return keys
}

func (f *fixture) putKeys(value string, keys ...[]byte) {
	txn := f.beginTransaction()
	for _, key := range keys {
		require.NoError(f.t, txn.Set(key, []byte(value)))
	}
	require.NoError(f.t, txn.Commit(f.ctx))
}

// countValues counts the rows of snapshot by value.
func (f *fixture) countValues(snapshot *txnsnapshot.KVSnapshot) map[string]int {
	iterator, err := snapshot.Iter(nil, nil)
	require.NoError(f.t, err)
	defer iterator.Close()
	counts := map[string]int{}
	for iterator.Valid() {
		counts[string(iterator.Value())]++
		require.NoError(f.t, iterator.Next())
	}
	return counts
}

func (f *fixture) countLatestValues() map[string]int {
	return f.countValues(f.client.GetSnapshot(f.getTimestamp()))
}

// sendRequest sends a request that client-go has no method for to key's region.
func (f *fixture) sendRequest(key []byte, command tikvrpc.CmdType, request any) any {
	return testcluster.SendRequest(f.ctx, f.t, f.client, key, command, request)
}

func (f *fixture) getMvccInfo(key []byte) *kvrpcpb.MvccInfo {
	return f.sendRequest(key, tikvrpc.CmdMvccGetByKey, &kvrpcpb.MvccGetByKeyRequest{Key: key}).(*kvrpcpb.MvccGetByKeyResponse).Info
}
