package command

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// These tests change the state while a command is suspended. Virtual time stands still meanwhile, so it stays on the loop.

// loopCall is a command that was started on the loop. Its fields are set once isFinished is.
type loopCall[Response any] struct {
	response        Response
	err             error
	hasStayedOnLoop bool
	isFinished      atomic.Bool
}

// startOnLoop returns once the command waits or has ended.
func startOnLoop[Request, Response any](
	ctx context.Context, f *fixture, handle func(context.Context, Request) (Response, error), request Request,
) *loopCall[Response] {
	call := &loopCall[Response]{}
	go func() {
		f.loop.Do(ctx, func(ctx context.Context) {
			call.response, call.err = handle(ctx, request)
			call.hasStayedOnLoop = scheduler.GetLoop(ctx) != nil
		})
		call.isFinished.Store(true)
	}()
	synctest.Wait()
	return call
}

// waitForResponse requires that the command ends without a transport failure.
func (c *loopCall[Response]) waitForResponse(t *testing.T) Response {
	t.Helper()
	for synctest.Wait(); !c.isFinished.Load(); synctest.Wait() {
		time.Sleep(time.Millisecond)
	}
	require.NoError(t, c.err)
	return c.response
}

// suspensionFixture has a row that only the store has.
type suspensionFixture struct {
	*fixture
	faults      *faultkv.DB
	key         []byte
	clockOffset atomic.Int64
}

func runWithUncachedRow(t *testing.T, test func(*testing.T, *suspensionFixture)) {
	synctest.Test(t, func(t *testing.T) {
		keys, startTime := buildKeys(bulkKeyCount), time.Now()
		f := &suspensionFixture{faults: faultkv.Wrap(memkv.New()), key: keys[1]}
		f.fixture = newFixtureWithOwnership(t, ownership.Config{DB: f.faults, LeaseDuration: time.Hour,
			Engine:    engine.Config{CacheBytes: 1}, // The cache of heads has a minimum size, but that of blocks has none.
			ReadClock: func() time.Duration { return time.Since(startTime) + time.Duration(f.clockOffset.Load()) }})
		f.putKeys("old", keys...) // A bulk commit bypasses the cache.
		f.checkpoint()
		test(t, f)
	})
}

func (f *suspensionFixture) checkpoint() {
	require.NoError(f.t, f.config.Regions.FindOpenRegion(f.context).Range.Checkpoint(f.ctx))
}

// holdNextRead needs no matcher, because no background read starts while virtual time stands still.
func (f *suspensionFixture) holdNextRead() *faultkv.Hold {
	synctest.Wait()
	return f.faults.HoldRead(nil, faultkv.AfterStore)
}

// startHeldGet returns a get whose store read has its result, but has not returned it.
func (f *suspensionFixture) startHeldGet() (*loopCall[*kvrpcpb.GetResponse], *faultkv.Hold) {
	hold := f.holdNextRead()
	f.t.Cleanup(hold.Release)
	call := startOnLoop(f.ctx, f.fixture, f.Service.KvGet, &kvrpcpb.GetRequest{Context: f.context, Key: f.key, Version: f.allocateTS()})
	require.True(f.t, isClosed(hold.Reached()) && !call.isFinished.Load())
	return call, hold
}

func TestSuspendedReadNeitherSeesNorHidesLaterWrite(t *testing.T) {
	for _, isCheckpointed := range []bool{false, true} {
		runWithUncachedRow(t, func(t *testing.T, f *suspensionFixture) {
			get, hold := f.startHeldGet()
			if f.putKeys("new", f.key); isCheckpointed {
				f.checkpoint()
			}
			hold.Release()
			require.Equal(t, "old", string(get.waitForResponse(t).Value))
			require.True(t, get.hasStayedOnLoop)
			require.Equal(t, "new", string(f.getKey(f.key, f.allocateTS(), false).Value))
		})
	}
}

func TestSuspendedReadRunsAgainAfterRangeDeletion(t *testing.T) {
	runWithUncachedRow(t, func(t *testing.T, f *suspensionFixture) {
		get, hold := f.startHeldGet()
		deleted, err := f.KvDeleteRange(f.ctx, &kvrpcpb.DeleteRangeRequest{Context: f.context, StartKey: f.key, EndKey: kv.KeyAfter(f.key)})
		require.NoError(t, err)
		require.Equal(t, &kvrpcpb.DeleteRangeResponse{}, deleted)
		hold.Release()
		require.True(t, get.waitForResponse(t).NotFound)
		require.True(t, f.getKey(f.key, f.allocateTS(), false).NotFound)
	})
}

func TestSplitWaitsForSuspendedWrite(t *testing.T) {
	runWithUncachedRow(t, func(t *testing.T, f *suspensionFixture) {
		hold := f.holdNextRead()
		prewrite := startOnLoop(f.ctx, f.fixture, f.Service.KvPrewrite, f.buildPrewrite(f.allocateTS(), []byte("new"), f.key))
		split := startOnLoop(f.ctx, f.fixture, func(ctx context.Context, key []byte) (_ any, _ error) {
			scheduler.Detach(ctx)
			f.splitAt(key)
			return nil, nil
		}, f.key)
		require.False(t, prewrite.isFinished.Load() || split.isFinished.Load())
		hold.Release()
		require.Equal(t, &kvrpcpb.PrewriteResponse{}, prewrite.waitForResponse(t))
		split.waitForResponse(t)
		f.context = f.buildContext(f.key)
		require.NotNil(t, f.getKey(f.key, f.allocateTS(), false).Error.GetLocked())
	})
}

func TestSuspendedReadIsNotAnsweredAfterItsLease(t *testing.T) {
	runWithUncachedRow(t, func(t *testing.T, f *suspensionFixture) {
		get, hold := f.startHeldGet()
		f.clockOffset.Add(int64(2 * time.Hour))
		hold.Release()
		synctest.Wait()
		require.False(t, get.isFinished.Load() && len(get.response.GetValue()) > 0)
		get.waitForResponse(t)
	})
}

func TestUnknownCommitResultOfLockGrantIsSettledBeforeEitherAnswer(t *testing.T) {
	runWithUncachedRow(t, func(t *testing.T, f *suspensionFixture) {
		startTS := f.prewriteKeys("new", f.key)
		waiter := startOnLoop(f.ctx, f.fixture, f.Service.KvPessimisticLock, f.buildLockRequest(f.key, fairMode))
		hold := f.faults.TimeOutCommit(faultkv.MatchWrittenData(f.key))
		marker := f.faults.HoldRead(func(queries []kv.Query) bool { return len(queries) == 2 }, faultkv.BeforeStore)
		commit := startOnLoop(f.ctx, f.fixture, f.Service.KvCommit,
			&kvrpcpb.CommitRequest{Context: f.context, Keys: [][]byte{f.key}, StartVersion: startTS, CommitVersion: f.allocateTS()})
		time.Sleep(10 * time.Millisecond)
		f.putKeys("later group", []byte("other"))
		require.True(t, isClosed(marker.Reached()))
		require.False(t, commit.isFinished.Load() || waiter.isFinished.Load())
		require.NoError(t, hold.ReleaseCommit())
		marker.Release()
		require.NotZero(t, commit.waitForResponse(t).CommitVersion)
		require.Equal(t, "new", string(waiter.waitForResponse(t).Results[0].Value))
		require.True(t, commit.hasStayedOnLoop && waiter.hasStayedOnLoop)
	})
}

func TestWriteThatFailsAfterSuspensionLeavesNoMark(t *testing.T) {
	runWithUncachedRow(t, func(t *testing.T, f *suspensionFixture) {
		request := f.buildPrewrite(f.allocateTS(), make([]byte, 1000), f.key)
		request.TryOnePc = true
		hold := f.holdNextRead()
		prewrite := startOnLoop(f.ctx, f.fixture, f.Service.KvPrewrite, request)
		f.config.MaxEntryBytes = 500 // It is checked after the rule has marked the key and noted the commit.
		hold.Release()
		require.NotNil(t, prewrite.waitForResponse(t).RegionError.GetRaftEntryTooLarge())
		require.False(t, f.statusCache.IsKnownCommitted(request.StartVersion))
		f.config.MaxEntryBytes = DefaultMaxEntryBytes
		require.Equal(t, map[string]int{"old": bulkKeyCount}, f.countValues(f.allocateTS()))
		require.NotZero(t, f.requirePrewrite(request).OnePcCommitTs)
	})
}

func TestClosedStreamEndsItsReadsAndWaitsButNotItsWrites(t *testing.T) {
	runWithUncachedRow(t, func(t *testing.T, f *suspensionFixture) {
		ctx, closeStream := context.WithCancel(f.ctx)
		lockedKey, writtenKey := []byte("locked"), []byte("written")
		f.prewriteKeys("value", lockedKey)
		commitHold, readHold := f.faults.HoldCommit(faultkv.MatchWrittenData(writtenKey), faultkv.BeforeStore), f.holdNextRead()
		request := f.buildAsyncPrewrite(f.allocateTS(), writtenKey, writtenKey)
		makePessimistic(request)
		committing := startOnLoop(ctx, f.fixture, f.Service.KvPrewrite, request)
		behindMark := startOnLoop(ctx, f.fixture, f.Service.KvGet, &kvrpcpb.GetRequest{Context: f.context, Key: writtenKey, Version: f.allocateTS()})
		behindLatch := startOnLoop(ctx, f.fixture, f.Service.KvBatchRollback,
			&kvrpcpb.BatchRollbackRequest{Context: f.context, Keys: [][]byte{writtenKey}, StartVersion: request.StartVersion})
		reading := startOnLoop(ctx, f.fixture, f.Service.KvPrewrite, f.buildPrewrite(f.allocateTS(), []byte("new"), f.key))
		behindLock := startOnLoop(ctx, f.fixture, f.Service.KvPessimisticLock, f.buildLockRequest(lockedKey, fairMode))
		closeStream()
		synctest.Wait()
		require.ErrorIs(t, behindMark.err, context.Canceled)
		require.ErrorIs(t, behindLock.err, context.Canceled)
		require.False(t, committing.isFinished.Load() || behindLatch.isFinished.Load() || reading.isFinished.Load())
		commitHold.Release()
		readHold.Release()
		require.NotZero(t, committing.waitForResponse(t).MinCommitTs)
		require.Equal(t, &kvrpcpb.BatchRollbackResponse{}, behindLatch.waitForResponse(t))
		require.Equal(t, &kvrpcpb.PrewriteResponse{}, reading.waitForResponse(t))
		require.Len(t, f.scanAllLocks(), 2)
	})
}

func TestLocksAndResponsesOutliveReuseOfCommandState(t *testing.T) {
	runWithUncachedRow(t, func(t *testing.T, f *suspensionFixture) {
		keys := buildKeys(8)
		startTS := f.prewriteKeys("kept", keys[4:]...)
		batch := startOnLoop(f.ctx, f.fixture, f.Service.KvBatchGet, &kvrpcpb.BatchGetRequest{Context: f.context, Keys: keys, Version: f.allocateTS()}).waitForResponse(t)
		encoded, err := batch.Marshal()
		require.NoError(t, err)
		for range 3 {
			f.putKeys("other", keys[:4]...)
			f.countValues(f.allocateTS())
		}
		f.commitKeys(startTS, keys[4:]...)
		require.Equal(t, map[string]int{"other": 4, "kept": 4, "old": bulkKeyCount - 8}, f.countValues(f.allocateTS()))
		reencoded, err := batch.Marshal()
		require.NoError(t, err)
		require.Equal(t, encoded, reencoded)
	})
}

func TestWaiterWhoseGrantIsCommittingIgnoresTimeoutAndDeadlock(t *testing.T) {
	runWithUncachedRow(t, func(t *testing.T, f *suspensionFixture) {
		startTS, request := f.prewriteKeys("new", f.key), f.buildLockRequest(f.key, fairMode)
		waiter := startOnLoop(f.ctx, f.fixture, f.Service.KvPessimisticLock, request)
		hold := f.faults.HoldCommit(faultkv.MatchWrittenData(f.key), faultkv.BeforeStore)
		commit := startOnLoop(f.ctx, f.fixture, f.Service.KvCommit,
			&kvrpcpb.CommitRequest{Context: f.context, Keys: [][]byte{f.key}, StartVersion: startTS, CommitVersion: f.allocateTS()})
		time.Sleep(time.Second)
		f.waits.OnDeadlock(&deadlockpb.DeadlockResponse{Entry: deadlockpb.WaitForEntry{Txn: request.StartVersion, WaitForTxn: startTS, Key: f.key}})
		hold.Release()
		require.NotZero(t, commit.waitForResponse(t).CommitVersion)
		require.Empty(t, waiter.waitForResponse(t).Errors)
		require.Equal(t, "new", string(waiter.response.Results[0].Value))
		require.True(t, waiter.hasStayedOnLoop && !f.waits.HasWaiters())
	})
}

func TestLockWaitTimesOutOnLoopAtItsDeadline(t *testing.T) {
	runWithUncachedRow(t, func(t *testing.T, f *suspensionFixture) {
		f.prewriteKeys("new", f.key)
		for _, timeout := range []time.Duration{5 * time.Millisecond, 900 * time.Millisecond} {
			request := f.buildLockRequest(f.key, fairMode)
			request.WaitTimeout = timeout.Milliseconds()
			waiter := startOnLoop(f.ctx, f.fixture, f.Service.KvPessimisticLock, request)
			time.Sleep(timeout - time.Microsecond)
			require.True(t, f.waits.HasWaiters())
			time.Sleep(time.Microsecond)
			synctest.Wait()
			require.False(t, f.waits.HasWaiters())
			require.NotNil(t, waiter.waitForResponse(t).Errors[0].Locked)
			require.True(t, waiter.hasStayedOnLoop)
		}
	})
}

func TestScanOverManyDeletedRowsLeavesLoop(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(3000)
		request := f.buildPrewrite(f.allocateTS(), nil, keys[:len(keys)-1]...)
		for _, mutation := range request.Mutations {
			mutation.Op = kvrpcpb.Op_Del
		}
		f.requirePrewrite(request)
		f.commitKeys(request.StartVersion, keys[:len(keys)-1]...)
		f.putKeys("value", keys[len(keys)-1])
		for startIndex, staysOnLoop := range map[int]bool{0: false, len(keys) - 20: true} {
			scan := startOnLoop(f.ctx, f, f.Service.KvScan, &kvrpcpb.ScanRequest{Context: f.context, StartKey: keys[startIndex], Limit: 1, Version: f.allocateTS()})
			require.Len(t, scan.waitForResponse(t).Pairs, 1)
			require.Equal(t, staysOnLoop, scan.hasStayedOnLoop, "scan from row %d", startIndex)
		}
	})
}

func TestConcurrentStatusChecksStayOnLoop(t *testing.T) {
	runWithUncachedRow(t, func(t *testing.T, f *suspensionFixture) {
		hold := f.holdNextRead()
		request := &kvrpcpb.CheckTxnStatusRequest{Context: f.context, PrimaryKey: f.key, LockTs: f.timestamps.latest.Load()}
		first, second := startOnLoop(f.ctx, f.fixture, f.Service.KvCheckTxnStatus, request), startOnLoop(f.ctx, f.fixture, f.Service.KvCheckTxnStatus, request)
		f.putKeys("value", []byte("other"))
		require.False(t, first.isFinished.Load() || second.isFinished.Load())
		hold.Release()
		require.Equal(t, first.waitForResponse(t), second.waitForResponse(t))
		require.True(t, first.hasStayedOnLoop && second.hasStayedOnLoop)
	})
}

// A server recovers the panic on the command's coroutine, as this test does.
func TestPanicInRuleFreesLatchAndLeavesLoopRunning(t *testing.T) {
	runWithUncachedRow(t, func(t *testing.T, f *suspensionFixture) {
		hold, request := f.holdNextRead(), f.buildPrewrite(f.allocateTS(), nil, f.key)
		panicking := startOnLoop(f.ctx, f.fixture, func(ctx context.Context, key []byte) (reason any, _ error) {
			defer func() { reason = recover() }()
			return nil, f.write(ctx, newFinishCommand(f.context, key), func(batch *txn.Batch) error {
				_, _, _ = txn.Prewrite(batch, request)
				panic("defect")
			})
		}, f.key)
		next := startOnLoop(f.ctx, f.fixture, f.Service.KvPrewrite, f.buildPrewrite(f.allocateTS(), nil, f.key))
		require.False(t, panicking.isFinished.Load() || next.isFinished.Load())
		hold.Release()
		require.Equal(t, "defect", panicking.waitForResponse(t))
		require.Equal(t, &kvrpcpb.PrewriteResponse{}, next.waitForResponse(t))
	})
}

// Each of these waits without a call of the task's Done, and so would block the loop.
func TestCommandsUseNoWaitThatHidesFromLoop(t *testing.T) {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, text := range []string{"context.WithoutCancel(", "singleflight", "time.Sleep("} {
			require.False(t, !strings.HasSuffix(path, "_test.go") && bytes.Contains(source, []byte(text)), "%s has %s", path, text)
		}
	}
}
