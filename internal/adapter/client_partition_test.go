package adapter_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikv"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const clientPartitionBug = "placement leader that only SQL clients cannot reach"

var errPartitioned = errors.New("the client cannot reach this address")

// findPartitionError returns the first error of three attempts. A failover for another
// reason ends a partition, so that attempt shows nothing.
func findPartitionError(t *testing.T, runPartitioned func(context.Context) error) (err error) {
	for attempt := 0; attempt < 3 && err == nil; attempt++ {
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		err = runPartitioned(ctx)
		cancel()
	}
	return err
}

func TestPlacementLeaderThatOnlySQLClientsCannotReachResigns(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{AdapterCount: 1, Placement: placementtest.Options{MemberCount: 3}})
	fetchTimestamp := func(ctx context.Context, blockedAddress string) error {
		client, err := pd.NewClientWithContext(ctx, cluster.PlacementAddresses(), pd.SecurityOption{},
			opt.WithGRPCDialOptions(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				if address == blockedAddress {
					return nil, errPartitioned
				}
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			})))
		if err == nil {
			defer client.Close()
			_, _, err = client.GetTS(ctx)
		}
		return err
	}
	require.NoError(t, fetchTimestamp(t.Context(), ""))
	knownbug.Expect(t, clientPartitionBug, findPartitionError(t, func(ctx context.Context) error {
		for leaderAddress := cluster.PlacementAddresses()[cluster.Placement.WaitForLeader()]; ; {
			if err := fetchTimestamp(ctx, leaderAddress); err == nil || clock.Sleep(ctx, 100*time.Millisecond) != nil {
				return err
			}
		}
	}))
}

// partitionedRoutes gives its client an address at which nothing listens in place of blockedAddress.
type partitionedRoutes struct {
	pd.Client
	blockedAddress, closedAddress string
}

func (r partitionedRoutes) GetStore(ctx context.Context, storeID uint64) (*metapb.Store, error) {
	store, err := r.Client.GetStore(ctx, storeID)
	if store.GetAddress() == r.blockedAddress {
		store.Address = r.closedAddress
	}
	return store, err
}

func newPartitionedClient(t *testing.T, cluster *testcluster.Cluster, blockedAddress string) *tikv.KVStore {
	placement, err := pd.NewClient(cluster.PlacementAddresses(), pd.SecurityOption{})
	require.NoError(t, err)
	routes := tikv.NewCodecPDClient(tikv.ModeTxn, partitionedRoutes{placement, blockedAddress, transporttest.ReserveAddress(t)})
	client, err := tikv.NewKVStore("partitioned", routes, tikv.NewMockSafePointKV(), tikv.NewRPCClient(tikv.WithCodec(routes.GetCodec())))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

func TestClientThatCannotReachAnAdapterIsServedByItsPeers(t *testing.T) {
	const transactionCount = 20
	// The lease outlasts a stall of the test process, so that the owner stays.
	cluster, key := testcluster.Start(t, testcluster.Options{
		AdapterCount: 3, ConfigureAdapter: func(_ int, config *adapter.Config) { config.LeaseDuration = time.Minute }}), []byte("key")
	owner := cluster.FindOwner(key)
	client := newPartitionedClient(t, cluster, cluster.Adapter(owner).Address())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for count := range byte(transactionCount) {
		transaction, err := client.Begin()
		require.NoError(t, err)
		transaction.SetPessimistic(true)
		require.NoError(t, transaction.LockKeysWithWaitTime(ctx, kv.LockAlwaysWait, key))
		values, err := transaction.BatchGet(ctx, [][]byte{key})
		require.NoError(t, err)
		require.Len(t, values[string(key)].Value, int(count))
		require.NoError(t, transaction.Set(key, make([]byte, count+1)))
		require.NoError(t, transaction.Commit(ctx))
	}
	require.Equal(t, owner, cluster.FindOwner(key))
}
