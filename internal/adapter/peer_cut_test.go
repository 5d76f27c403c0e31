package adapter_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

// callLink is one direction between an adapter and the node at address.
type callLink struct {
	adapterIndex int
	address      string
}

func TestAsyncCommitIsResolvedAcrossCutBetweenItsAdapters(t *testing.T) {
	for name, adapterCount := range map[string]int{"through placement": 2, "through a third adapter": 3} {
		t.Run(name, func(t *testing.T) {
			var cutLinks sync.Map
			var droppedCount atomic.Int64
			cluster := testcluster.Start(t, testcluster.Options{AdapterCount: adapterCount, ConfigureAdapter: func(index int, config *adapter.Config) {
				// The lease outlasts a stall of the test process, so that the owners stay.
				config.LeaseDuration = time.Minute
				config.Dial = func(address string) (*grpc.ClientConn, error) {
					return config.Security.DialGRPC(address, grpc.WithUnaryInterceptor(func(
						ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
					) error {
						if _, isCut := cutLinks.Load(callLink{index, address}); isCut && strings.HasPrefix(method, "/tikvpb.") {
							droppedCount.Add(1)
							<-ctx.Done()
						}
						return invoke(ctx, method, request, response, connection, options...)
					}))
				}
			}})
			post := func(path, body string) bool {
				response, err := transport.Security{}.NewHTTPClient(time.Minute).Post(
					"http://"+cluster.PlacementAddresses()[0]+"/pd/api/v1/"+path, "application/json", strings.NewReader(body))
				return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			client, keys := cluster.NewClient(), [][]byte{[]byte("a"), []byte("b")}
			_, err := client.SplitRegions(ctx, keys[1:], false, nil)
			require.NoError(t, err)
			require.True(t, post("schedulers/all", `{"delay": 86400}`))
			for index, key := range keys {
				regions := cluster.Adapter(index).Regions()
				require.Eventually(t, func() bool {
					owner, _ := regions.GetOwnerByKey(key)
					post("operators", fmt.Sprintf(`{"name": "transfer-leader", "region_id": %d, "to_store_id": %d}`, owner.Region.ID, regions.StoreID()))
					return owner.IsLocal && !owner.Region.Contains(topology.EncodeKey(keys[1-index]))
				}, time.Minute, 10*time.Millisecond)
				cutLinks.Store(callLink{index, cluster.Adapter(1 - index).Address()}, nil)
				if adapterCount > 2 {
					cutLinks.Store(callLink{index, cluster.PlacementAddresses()[0]}, nil)
				}
			}

			startTS, err := client.GetTimestamp(ctx)
			require.NoError(t, err)
			for _, key := range keys {
				response := testcluster.SendRequest(ctx, t, client, key, tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
					StartVersion: startTS, ForUpdateTs: startTS, PrimaryLock: keys[0], Secondaries: keys[1:], UseAsyncCommit: true, LockTtl: 1,
					Mutations:          []*kvrpcpb.Mutation{{Key: key, Value: key}},
					PessimisticActions: []kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_DO_CONSTRAINT_CHECK},
				})
				require.NotZero(t, response.(*kvrpcpb.PrewriteResponse).MinCommitTs)
			}
			transaction, err := client.Begin()
			require.NoError(t, err)
			entry, err := transaction.Get(ctx, keys[1])
			require.NoError(t, err)
			require.Equal(t, keys[1], entry.Value)
			require.Positive(t, droppedCount.Load())
		})
	}
}
