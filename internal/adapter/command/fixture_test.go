package command

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// countingStore counts the commits of commands, which are those of the
// foreground and bulk priorities, and can hold them back.
type countingStore struct {
	kv.DB
	readCount, commitCount atomic.Int64
	// gate, if set, blocks those commits until it is closed.
	gate atomic.Pointer[chan struct{}]
}

func (s *countingStore) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	s.readCount.Add(1)
	return s.DB.Read(ctx, version, queries)
}

func (s *countingStore) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if commit.Priority != kv.PriorityImmediate && len(commit.Mutations) > 0 && commit.Mutations[0].Key[0] != 'R' {
		s.commitCount.Add(1)
		if gate := s.gate.Load(); gate != nil {
			<-*gate
		}
	}
	return s.DB.Commit(ctx, commit)
}

// fixture is one adapter that owns one region.
type fixture struct {
	*Service
	t       testing.TB
	ctx     context.Context
	loop    *scheduler.Loop
	store   *countingStore
	context *kvrpcpb.Context
	lastTS  atomic.Uint64
	// isPlacementFrozen makes the adapter's requests for a timestamp time out.
	isPlacementFrozen atomic.Bool
	// isClockRunning is set by startClock.
	isClockRunning bool
}

func newFixture(t testing.TB) *fixture {
	return newFixtureWithOwnership(t, ownership.Config{DB: memkv.New(), LeaseDuration: time.Hour})
}

// newFixtureWithOwnership takes the store, the lease duration, the clock and the cache size from config.
func newFixtureWithOwnership(t testing.TB, config ownership.Config) *fixture {
	f := startFixture(t, config, func() {})
	// Until a heartbeat has followed the first timestamp, every read also reads the fence.
	// The timeout uses the kernel's clock, because virtual time does not advance during this loop.
	const timeout = time.Minute
	for startTime := readKernelTime(t); !f.config.Regions.IsCoveredByLease(f.lastTS.Load()); runtime.Gosched() {
		require.Less(t, readKernelTime(t)-startTime, timeout, "the lease does not cover the first timestamp")
	}
	return f
}

func readKernelTime(t testing.TB) time.Duration {
	var now syscall.Timeval
	require.NoError(t, syscall.Gettimeofday(&now))
	return time.Duration(now.Nano())
}

// startFixture does not wait for the lease's timestamp bound. It calls beforeService before the lease learns any timestamp.
func startFixture(t testing.TB, config ownership.Config, beforeService func()) *fixture {
	f := &fixture{t: t, ctx: t.Context(), loop: scheduler.NewLoop(), store: &countingStore{DB: config.DB}}
	t.Cleanup(f.loop.Close)
	engineConfig := engine.DefaultConfig()
	engineConfig.Loop, engineConfig.CacheBytes = f.loop, cmp.Or(config.Engine.CacheBytes, engineConfig.CacheBytes)
	engineConfig.LogBytes = cmp.Or(config.Engine.LogBytes, engineConfig.LogBytes)
	engineConfig.Packing = cmp.Or(config.Engine.Packing, engineConfig.Packing)
	f.lastTS.Store(oracle.ComposeTS(1_000_000, 0))
	getTimestamp := func(ctx context.Context) (uint64, error) {
		if f.isPlacementFrozen.Load() {
			<-ctx.Done()
			return 0, ctx.Err()
		}
		return f.allocateTS(), nil
	}
	regions, err := ownership.Start(f.ctx, ownership.Config{
		DB: f.store, Address: "127.0.0.1:1", GetTimestamp: getTimestamp, Engine: engineConfig,
		LeaseDuration: config.LeaseDuration, ReadClock: config.ReadClock, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(regions.Close)
	beforeService()
	f.Service, err = NewService(Config{Regions: regions, GetTimestamp: getTimestamp})
	require.NoError(t, err)
	t.Cleanup(f.Close)
	record := regions.ListOwnedRegions(nil, nil)[0]
	f.context = &kvrpcpb.Context{RegionId: record.ID, RegionEpoch: record.Epoch(), Peer: record.Leader()}
	return f
}

func (f *fixture) allocateTS() uint64 {
	return f.lastTS.Add(16)
}

func buildKeys(count int) [][]byte {
	keys := make([][]byte, count)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "key%06d", index)
	}
	return keys
}

func (f *fixture) buildPrewrite(startTS uint64, value []byte, keys ...[]byte) *kvrpcpb.PrewriteRequest {
	request := &kvrpcpb.PrewriteRequest{Context: f.context, StartVersion: startTS, PrimaryLock: keys[0], LockTtl: 3000}
	for _, key := range keys {
		request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Key: key, Value: value})
	}
	return request
}

func (f *fixture) prewriteKeys(value string, keys ...[]byte) (startTS uint64) {
	startTS = f.allocateTS()
	response, err := f.KvPrewrite(f.ctx, f.buildPrewrite(startTS, []byte(value), keys...))
	require.NoError(f.t, err)
	require.Equal(f.t, &kvrpcpb.PrewriteResponse{}, response)
	return startTS
}

func (f *fixture) commitKeys(startTS uint64, keys ...[]byte) (commitTS uint64) {
	commitTS = f.allocateTS()
	response, err := f.KvCommit(f.ctx, &kvrpcpb.CommitRequest{Context: f.context, StartVersion: startTS, CommitVersion: commitTS, Keys: keys})
	require.NoError(f.t, err)
	require.Equal(f.t, &kvrpcpb.CommitResponse{CommitVersion: commitTS}, response)
	return commitTS
}

func (f *fixture) putKeys(value string, keys ...[]byte) (commitTS uint64) {
	return f.commitKeys(f.prewriteKeys(value, keys...), keys...)
}

// countValues scans the region and counts the rows by value. Locks count as "locked".
func (f *fixture) countValues(ts uint64) map[string]int {
	response, err := f.KvScan(f.ctx, &kvrpcpb.ScanRequest{Context: f.context, Version: ts, Limit: 1 << 20})
	require.NoError(f.t, err)
	require.Nil(f.t, response.RegionError)
	counts := map[string]int{}
	for _, pair := range response.Pairs {
		if pair.Error != nil {
			counts["locked"]++
		} else {
			counts[string(pair.Value)]++
		}
	}
	return counts
}

func (f *fixture) buildLockRequest(key []byte, mode kvrpcpb.PessimisticLockWakeUpMode) *kvrpcpb.PessimisticLockRequest {
	startTS := f.allocateTS()
	return &kvrpcpb.PessimisticLockRequest{
		Context: f.context, StartVersion: startTS, ForUpdateTs: startTS, PrimaryLock: key, LockTtl: 20000,
		Mutations:  []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_PessimisticLock, Key: key}},
		WakeUpMode: mode, ReturnValues: true,
	}
}

// lockKey repeats the request after each timeout, as a client does.
func (f *fixture) lockKey(request *kvrpcpb.PessimisticLockRequest) (*kvrpcpb.PessimisticLockResponse, error) {
	for {
		response, err := f.KvPessimisticLock(f.ctx, request)
		if err != nil || len(response.Errors) == 0 || response.Errors[0].Locked == nil {
			return response, err
		}
	}
}

// buildOnePhaseCommit writes value to the key that lock locked.
func (f *fixture) buildOnePhaseCommit(lock *kvrpcpb.PessimisticLockRequest, value []byte) *kvrpcpb.PrewriteRequest {
	request := f.buildPrewrite(lock.StartVersion, value, lock.PrimaryLock)
	request.ForUpdateTs, request.TryOnePc = f.allocateTS(), true
	request.PessimisticActions = []kvrpcpb.PrewriteRequest_PessimisticAction{kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK}
	return request
}
