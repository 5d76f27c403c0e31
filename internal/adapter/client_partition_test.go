package adapter_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const clientPartitionBug = "node that only SQL clients cannot reach"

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

// partitionedClient fails every request to blockedAddress.
type partitionedClient struct {
	tikv.Client
	blockedAddress string
}

func (c partitionedClient) SendRequest(ctx context.Context, address string, request *tikvrpc.Request, timeout time.Duration) (*tikvrpc.Response, error) {
	if address == c.blockedAddress {
		return nil, errPartitioned
	}
	return c.Client.SendRequest(ctx, address, request, timeout)
}

func TestAdapterThatOnlySQLClientsCannotReachLosesItsRegions(t *testing.T) {
	cluster, key := testcluster.Start(t, testcluster.Options{AdapterCount: 3}), []byte("key")
	readKey := func(ctx context.Context, blockedAddress string) error {
		client := cluster.NewClient()
		client.SetTiKVClient(partitionedClient{client.GetTiKVClient(), blockedAddress})
		transaction, err := client.Begin()
		require.NoError(t, err)
		_, err = transaction.BatchGet(ctx, [][]byte{key})
		return err
	}
	require.NoError(t, readKey(t.Context(), ""))
	knownbug.Expect(t, clientPartitionBug, findPartitionError(t, func(ctx context.Context) error {
		return readKey(ctx, cluster.Adapter(cluster.FindOwner(key)).Address())
	}))
}
