package command

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/internal/adapter/lockwait"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
)

// peerLatency is the duration of a call between two adapters of a peerCluster.
const peerLatency = 10 * time.Millisecond

// peerCluster has one region for each key, and a Service on each adapter. The adapters own the regions in turn.
type peerCluster struct {
	*ownershiptest.Cluster
	t        *testing.T
	keys     [][]byte
	services map[uint64]*Service
	// callCount counts the commands between adapters. None is answered while isCut is set.
	callCount atomic.Int64
	isCut     atomic.Bool
}

func runWithPeerCluster(t *testing.T, adapterCount, regionCount int, test func(*testing.T, *peerCluster)) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: adapterCount}, func(t *testing.T, cluster *ownershiptest.Cluster) {
		c := &peerCluster{Cluster: cluster, t: t, services: map[uint64]*Service{}}
		c.SplitEvenly(regionCount)
		adapters, connections := c.ListAdapters(), map[uint64]*grpc.ClientConn{}
		for index := range regionCount {
			c.keys = append(c.keys, []byte(ownershiptest.FormatKey(index)))
			c.Transfer(ownershiptest.FormatKey(index), adapters[index%adapterCount])
		}
		for _, adapter := range adapters {
			service, err := NewService(Config{
				Regions: adapter.Manager, GetTimestamp: func(context.Context) (uint64, error) { return c.NextTimestamp(), nil }, Dial: c.DialAdapter})
			require.NoError(t, err)
			t.Cleanup(service.Close)
			c.services[adapter.StoreID()], connections[adapter.StoreID()] = service, c.connectTo(service)
			adapter.SetAdapterCaller(func(ctx context.Context, storeID uint64, call func(context.Context, *grpc.ClientConn) error) error {
				return call(ctx, connections[storeID])
			})
		}
		time.Sleep(3 * time.Second) // Each adapter learns the moves.
		test(t, c)
	})
}

// connectTo returns a connection that calls the methods of service without a network.
func (c *peerCluster) connectTo(service *Service) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///unused", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
			if _, isRelayed := metadata.FromOutgoingContext(ctx); isRelayed {
				return errNoRelay
			} else if c.callCount.Add(1); c.isCut.Load() {
				<-ctx.Done()
				return ctx.Err()
			}
			time.Sleep(peerLatency)
			results := reflect.ValueOf(service).MethodByName(path.Base(method)).Call([]reflect.Value{reflect.ValueOf(ctx), reflect.ValueOf(request)})
			if err, hasFailed := results[1].Interface().(error); hasFailed {
				return err
			}
			reflect.ValueOf(response).Elem().Set(results[0].Elem())
			return nil
		}))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, connection.Close()) })
	return connection
}

func (c *peerCluster) locateKey(key []byte) (*Service, *kvrpcpb.Context) {
	owner := c.GetOwner(string(key))
	return c.services[owner.StoreID()], ownershiptest.NewContext(c.GetRoute(string(key)), owner)
}

// prewriteAsync prewrites a pessimistic async commit of all keys, whose secondaries are shuffled.
func (c *peerCluster) prewriteAsync() (startTS uint64) {
	startTS = c.NextTimestamp()
	secondaries := append([][]byte{}, c.keys[1:]...)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(secondaries), reflect.Swapper(secondaries))
	for _, key := range c.keys {
		service, routing := c.locateKey(key)
		request := &kvrpcpb.PrewriteRequest{
			Context: routing, StartVersion: startTS, PrimaryLock: c.keys[0], UseAsyncCommit: true, Secondaries: secondaries,
			Mutations: []*kvrpcpb.Mutation{{Key: key, Value: key}}}
		makePessimistic(request)
		response, err := service.KvPrewrite(c.t.Context(), request)
		require.NoError(c.t, err)
		require.NotZero(c.t, response.MinCommitTs, response)
	}
	return startTS
}

func (c *peerCluster) checkSecondaryLock(ctx context.Context, key []byte, startTS uint64) *kvrpcpb.CheckSecondaryLocksResponse {
	service, routing := c.locateKey(key)
	response, err := service.KvCheckSecondaryLocks(ctx, &kvrpcpb.CheckSecondaryLocksRequest{Context: routing, Keys: [][]byte{key}, StartVersion: startTS})
	assert.NoError(c.t, err)
	return response
}

func TestWideAsyncCommitIsDecidedOnce(t *testing.T) {
	const adapterCount, readerCount = 3, 8
	for _, regionCount := range []int{6, 150} {
		for _, hasAllLocks := range []bool{true, false} {
			t.Run(fmt.Sprintf("%d regions, all locks %t", regionCount, hasAllLocks), func(t *testing.T) {
				runWithPeerCluster(t, adapterCount, regionCount, func(t *testing.T, c *peerCluster) {
					startTS, expectedLockCount := c.prewriteAsync(), 1
					if !hasAllLocks {
						service, routing := c.locateKey(c.keys[regionCount-1])
						_, err := service.KvBatchRollback(t.Context(), &kvrpcpb.BatchRollbackRequest{Context: routing, Keys: c.keys[regionCount-1:], StartVersion: startTS})
						require.NoError(t, err)
						expectedLockCount = 0
					}
					startTime := time.Now()
					checkKey := func(key []byte) {
						response := c.checkSecondaryLock(t.Context(), key, startTS)
						assert.Empty(t, response.RegionError.GetMessage())
						assert.Len(t, response.Locks, expectedLockCount)
					}
					var readers sync.WaitGroup
					for range readerCount {
						for _, key := range c.keys[1:] {
							readers.Go(func() { checkKey(key) })
						}
					}
					readers.Wait()
					// The primary key's owner probes the other adapters' regions and checks a missing lock, and each of them asks it.
					require.EqualValues(t, regionCount-regionCount/adapterCount+1-expectedLockCount+adapterCount-1, c.callCount.Load())
					require.Less(t, time.Since(startTime), 10*peerLatency, "the regions were checked one after the other")
					require.Equal(t, hasAllLocks, c.checkSecondaryLock(t.Context(), c.keys[0], startTS).CommitTs != 0)
				})
			})
		}
	}
}

func TestDecisionOutlivesItsFirstRequest(t *testing.T) {
	runWithPeerCluster(t, 2, 2, func(t *testing.T, c *peerCluster) {
		startTS := c.prewriteAsync()
		ctx, cancel := context.WithTimeout(t.Context(), peerLatency/2)
		defer cancel()
		require.NotNil(t, c.checkSecondaryLock(ctx, c.keys[1], startTS).RegionError)
		time.Sleep(time.Second)
		require.NotZero(t, c.checkSecondaryLock(t.Context(), c.keys[0], startTS).CommitTs)
		require.EqualValues(t, 2, c.callCount.Load())
	})
}

func TestDecisionRollsBackOnlyItsFirstMissingLock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		a := asyncTransaction{fixture: f, keys: buildKeys(4)}
		for _, key := range a.keys[1:] {
			f.splitAt(key)
		}
		a.startTS = f.allocateTS()
		a.prewriteKey(0, true)
		a.prewriteKey(1, true)
		require.Nil(t, a.rollBackKey(2))

		require.Equal(t, &kvrpcpb.CheckSecondaryLocksResponse{}, a.checkKey(1))
		require.NotZero(t, a.prewriteKey(3, true))
	})
}

func TestDecisionTableIsBounded(t *testing.T) {
	var table decisionTable
	var tasks backgroundTasks
	defer tasks.close()
	for generation := range uint64(2) {
		gate := make(chan struct{})
		decide := func(context.Context) (bool, error) { <-gate; return false, nil }
		for index := range uint64(maxDecisionCount) {
			_, err := table.findOrStartRun(&tasks, decisionID{startTS: generation<<32 + index}, decide)
			require.NoError(t, err)
		}
		_, err := table.findOrStartRun(&tasks, decisionID{isRemote: true}, decide)
		close(gate)
		require.ErrorIs(t, err, errTooManyDecisions)
		tasks.running.Wait()
		require.Empty(t, table.running)
	}
}

func (c *peerCluster) lockKey(key []byte, startTS uint64) *kvrpcpb.PessimisticLockResponse {
	service, routing := c.locateKey(key)
	response, err := service.KvPessimisticLock(c.t.Context(), &kvrpcpb.PessimisticLockRequest{
		Context: routing, StartVersion: startTS, ForUpdateTs: startTS, PrimaryLock: c.keys[0], LockTtl: 20_000, IsFirstLock: true,
		Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: key}}, WakeUpMode: fairMode})
	assert.NoError(c.t, err)
	return response
}

func TestWaitersShareOneCheckOfTheirHolderAndDoNotWaitForIt(t *testing.T) {
	const waiterCount, attemptCount = 200, 12
	for _, isCut := range []bool{false, true} {
		runWithPeerCluster(t, 2, 2, func(t *testing.T, c *peerCluster) {
			holderTS := c.NextTimestamp()
			for _, key := range c.keys {
				require.Empty(t, c.lockKey(key, holderTS).Errors)
			}
			c.isCut.Store(isCut)
			var waiters sync.WaitGroup
			for index := range waiterCount {
				waiters.Go(func() {
					time.Sleep(time.Duration(index) * staleLockCheckWait / waiterCount)
					startTS := c.NextTimestamp()
					for range attemptCount {
						startTime := time.Now()
						assert.Len(t, c.lockKey(c.keys[1], startTS).Errors, 1)
						assert.Equal(t, lockwait.MaxWaitDuration, time.Since(startTime))
					}
				})
			}
			waiters.Wait()
			require.Positive(t, c.callCount.Load())
			require.LessOrEqual(t, c.callCount.Load(), int64(attemptCount+1))
		})
	}
}
