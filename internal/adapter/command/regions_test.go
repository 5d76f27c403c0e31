package command

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/adapter/rangechange"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// startClusterService returns a Service on the first adapter of c.
func startClusterService(t *testing.T, c *ownershiptest.Cluster) *Service {
	getTimestamp := func(context.Context) (uint64, error) { return c.NextTimestamp(), nil }
	service, err := NewService(Config{
		Regions: c.ListAdapters()[0].Manager, GetTimestamp: getTimestamp, Changes: &rangechange.Recorder{DB: c.Store, GetTimestamp: getTimestamp},
		Dial: func(address string) (*grpc.ClientConn, error) {
			return nil, fmt.Errorf("no command service at %s", address)
		},
	})
	require.NoError(t, err)
	t.Cleanup(service.Close)
	return service
}

func TestUnsafeDestroyRangeOverManyRegionsFinishesWithinItsTimeout(t *testing.T) {
	const regionCount, storeLatency = 500, 5 * time.Millisecond
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1, StoreLatency: storeLatency}, func(t *testing.T, c *ownershiptest.Cluster) {
		service := startClusterService(t, c)
		c.SplitEvenly(regionCount)
		start, end := ownershiptest.FormatKey(1)+"b", ownershiptest.FormatKey(regionCount-2)+"b"
		var keys []string
		for index := range regionCount {
			keys = append(keys, ownershiptest.FormatKey(index), ownershiptest.FormatKey(index)+"b")
		}
		for _, key := range keys {
			c.Put(key, "value")
		}
		// The simulated timeout allows one serial store call for each region.
		ctx, cancel := context.WithTimeout(t.Context(), regionCount*storeLatency)
		defer cancel()
		response, err := service.UnsafeDestroyRange(ctx, &kvrpcpb.UnsafeDestroyRangeRequest{StartKey: []byte(start), EndKey: []byte(end)})
		require.NoError(t, err)
		require.Empty(t, response.Error)
		for _, key := range keys {
			require.Equal(t, start <= key && key < end, c.Get(key) == "", key)
		}
	})
}

// destroyDuring destroys regionCount regions with one row each, and calls disturb once their deletion has begun.
// It returns the recorded range changes.
func destroyDuring(t *testing.T, c *ownershiptest.Cluster, regionCount int, disturb func(*Service)) []topology.RangeChange {
	service := startClusterService(t, c)
	c.SplitEvenly(regionCount)
	for index := range regionCount {
		c.Put(ownershiptest.FormatKey(index), "value")
	}
	var hasBegun atomic.Bool
	service.config.Changes.GetTimestamp = func(context.Context) (uint64, error) {
		if !hasBegun.Swap(true) {
			disturb(service)
		}
		return c.NextTimestamp(), nil
	}
	response, err := service.UnsafeDestroyRange(t.Context(), &kvrpcpb.UnsafeDestroyRangeRequest{StartKey: []byte("a"), EndKey: []byte("z")})
	require.NoError(t, err)
	require.Empty(t, response.Error)
	synctest.Wait()
	for index := range regionCount {
		require.Empty(t, c.Get(ownershiptest.FormatKey(index)))
	}
	changes, err := topology.ReadRangeChanges(t.Context(), c.Store, 0)
	require.NoError(t, err)
	return changes
}

func TestUnsafeDestroyRangeAndOtherAdaptersDeletionsShareOneRecord(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1}, func(t *testing.T, c *ownershiptest.Cluster) {
		key, responses := ownershiptest.FormatKey(7), make(chan *kvrpcpb.DeleteRangeResponse, 1)
		changes := destroyDuring(t, c, 50, func(service *Service) {
			go func() {
				response, _ := service.KvDeleteRange(t.Context(), &kvrpcpb.DeleteRangeRequest{
					Context: ownershiptest.NewContext(c.GetRoute(key), c.GetOwner(key)), StartKey: []byte(key), EndKey: []byte(key + "z")})
				responses <- response
			}()
			time.Sleep(time.Second)
		})
		require.Equal(t, &kvrpcpb.DeleteRangeResponse{}, <-responses)
		require.Len(t, changes, 1)
		require.True(t, changes[0].HasBounds([]byte("a"), []byte("z")))
	})
}

func TestUnsafeDestroyRangeCoversARegionThatSplitsMeanwhile(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1}, func(t *testing.T, c *ownershiptest.Cluster) {
		key := ownershiptest.FormatKey(3) + "b"
		destroyDuring(t, c, 10, func(*Service) {
			c.Put(key, "value")
			c.Split(key)
		})
		require.Empty(t, c.Get(key))
	})
}

func TestQueriesAndRawCommandsSplitARegionByLoad(t *testing.T) {
	const checksumRequestType = 105
	checksum, err := (&tipb.ChecksumRequest{}).Marshal()
	require.NoError(t, err)
	for name, sendRequest := range map[string]func(context.Context, *Service, *kvrpcpb.Context, []byte) (any, error){
		"query": func(ctx context.Context, s *Service, region *kvrpcpb.Context, key []byte) (any, error) {
			return coprocessor.NewService(coprocessor.Config{Reader: s}).Coprocessor(ctx, &wire.Request{
				Context: region, Tp: checksumRequestType, Data: checksum, StartTs: 1, Ranges: []*wire.KeyRange{{Start: key, End: append(key, 0)}},
			})
		},
		"raw get": func(ctx context.Context, s *Service, region *kvrpcpb.Context, key []byte) (any, error) {
			return s.RawGet(ctx, &kvrpcpb.RawGetRequest{Context: region, Key: key})
		},
		"raw put": func(ctx context.Context, s *Service, region *kvrpcpb.Context, key []byte) (any, error) {
			return s.RawPut(ctx, &kvrpcpb.RawPutRequest{Context: region, Key: key, Value: key})
		},
	} {
		t.Run(name, func(t *testing.T) {
			ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 2, IsSchedulingEnabled: true}, func(t *testing.T, c *ownershiptest.Cluster) {
				service, random := startClusterService(t, c), rand.New(rand.NewPCG(1, 2))
				region := ownershiptest.NewContext(c.GetRoute(""), c.ListAdapters()[0])
				c.WaitUntil(15*time.Second, "the region splits", func() bool {
					for range 20 {
						_, err := sendRequest(t.Context(), service, region, fmt.Appendf(nil, "k%06d", random.IntN(1_000_000)))
						require.NoError(t, err)
					}
					return c.Router().GetRegionCount() > 1
				})
			})
		})
	}
}

func TestReadBeforeTheFirstTimestampGetsMaxTimestampNotSynced(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		f.putKeys("value", key)
		f.isPlacementFrozen.Store(true)
		service, err := NewService(f.config)
		require.NoError(t, err)
		t.Cleanup(service.Close)
		f.Service = service
		require.NotNil(t, f.getKey(key, f.allocateTS(), false).RegionError.GetMaxTimestampNotSynced())
		f.isPlacementFrozen.Store(false)
		time.Sleep(timestampTimeout + timestampProbeInterval)
		synctest.Wait()
		require.Equal(t, "value", string(f.getKey(key, f.allocateTS(), false).Value))
	})
}

func TestRepeatedUnsafeDestroyRangeGetsPastItsFinishedRegions(t *testing.T) {
	const regionCount, storeLatency, maxAttemptCount = 1000, 5 * time.Millisecond, 10
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 1, StoreLatency: storeLatency}, func(t *testing.T, c *ownershiptest.Cluster) {
		service := startClusterService(t, c)
		// A deletion takes two timestamps. Their delay stands for the commits, which cost far more than a read.
		service.config.Changes.GetTimestamp = func(ctx context.Context) (uint64, error) { return c.NextTimestamp(), clock.Sleep(ctx, 10*storeLatency) }
		c.SplitEvenly(regionCount)
		for index := range regionCount {
			c.Put(ownershiptest.FormatKey(index), "value")
		}
		attemptCount := 0
		for isFinished := false; !isFinished; attemptCount++ {
			require.Less(t, attemptCount, maxAttemptCount)
			ctx, cancel := context.WithTimeout(t.Context(), 42*storeLatency)
			// The RPC itself ignores its client's timeout.
			isFinished = (&rangeDestroyer{service: service}).destroyRegions(ctx, []byte{0}, []byte{0xff}) == nil
			cancel()
		}
		require.Greater(t, attemptCount, 1)
		for index := range regionCount {
			require.Empty(t, c.Get(ownershiptest.FormatKey(index)))
		}
	})
}

func TestDeleteRangeRemovesALockOrARollbackWithoutARow(t *testing.T) {
	f, keys := newFixture(t), buildKeys(3)
	f.prewriteKeys("value", keys[0])
	_, err := f.lockKey(f.buildLockRequest(keys[1], fairMode))
	require.NoError(t, err)
	_, err = f.KvBatchRollback(f.ctx, &kvrpcpb.BatchRollbackRequest{Context: f.context, Keys: keys[2:], StartVersion: f.allocateTS()})
	require.NoError(t, err)
	for _, key := range keys {
		getInfoBytes := func() int {
			response, err := f.MvccGetByKey(f.ctx, &kvrpcpb.MvccGetByKeyRequest{Context: f.context, Key: key})
			require.NoError(t, err)
			require.NotNil(t, response.Info)
			return response.Info.Size()
		}
		require.NotZero(t, getInfoBytes())
		_, err := f.KvDeleteRange(f.ctx, &kvrpcpb.DeleteRangeRequest{Context: f.context, StartKey: key, EndKey: kv.KeyAfter(key)})
		require.NoError(t, err)
		require.Zero(t, getInfoBytes())
	}
}
