package command

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/admission"
)

func newCanceledContext(parent context.Context) context.Context {
	ctx, cancel := context.WithCancel(parent)
	cancel()
	return ctx
}

func TestAbandonedWriteFinishes(t *testing.T) {
	// The keys have the value "old" and the locks of startTS, whose value is "new".
	keys := buildKeys(2 * bulkKeyCount)
	keyCount := len(keys)
	for name, test := range map[string]struct {
		send           func(ctx context.Context, f *fixture, startTS uint64)
		expectedCounts map[string]int
	}{
		"prewrite": {func(ctx context.Context, f *fixture, startTS uint64) {
			_, _ = f.KvPrewrite(ctx, f.buildPrewrite(startTS, make([]byte, bulkValueBytes), []byte("other")))
		}, map[string]int{"locked": keyCount + 1}},
		"flush": {func(ctx context.Context, f *fixture, _ uint64) {
			_, _ = f.KvFlush(ctx, &kvrpcpb.FlushRequest{Context: f.context, StartTs: f.allocateTS(), Generation: 1,
				PrimaryKey: []byte("other"), Mutations: []*kvrpcpb.Mutation{{Key: []byte("other")}}})
		}, map[string]int{"locked": keyCount + 1}},
		"commit": {func(ctx context.Context, f *fixture, startTS uint64) {
			_, _ = f.KvCommit(ctx, &kvrpcpb.CommitRequest{Context: f.context, StartVersion: startTS, CommitVersion: f.allocateTS(), Keys: keys})
		}, map[string]int{"new": keyCount}},
		"rollback": {func(ctx context.Context, f *fixture, startTS uint64) {
			_, _ = f.KvBatchRollback(ctx, &kvrpcpb.BatchRollbackRequest{Context: f.context, StartVersion: startTS, Keys: keys})
		}, map[string]int{"old": keyCount}},
		"cleanup": {func(ctx context.Context, f *fixture, startTS uint64) {
			_, _ = f.KvCleanup(ctx, &kvrpcpb.CleanupRequest{Context: f.context, StartVersion: startTS, Key: keys[0]})
		}, map[string]int{"old": 1, "locked": keyCount - 1}},
		"resolve keys": {func(ctx context.Context, f *fixture, startTS uint64) {
			_, _ = f.KvResolveLock(ctx, &kvrpcpb.ResolveLockRequest{Context: f.context, StartVersion: startTS, Keys: keys})
		}, map[string]int{"old": keyCount}},
		"resolve region": {func(ctx context.Context, f *fixture, startTS uint64) {
			_, _ = f.KvResolveLock(ctx, &kvrpcpb.ResolveLockRequest{Context: f.context, StartVersion: startTS, CommitVersion: f.allocateTS()})
		}, map[string]int{"new": keyCount}},
		"flashback": {func(ctx context.Context, f *fixture, _ uint64) {
			startTS, end := f.allocateTS(), []byte("z")
			_, _ = f.KvPrepareFlashbackToVersion(ctx, &kvrpcpb.PrepareFlashbackToVersionRequest{
				Context: f.context, StartKey: keys[0], EndKey: end, StartTs: startTS, Version: 1})
			_, _ = f.KvFlashbackToVersion(ctx, &kvrpcpb.FlashbackToVersionRequest{
				Context: f.context, StartKey: keys[0], EndKey: end, StartTs: startTS, CommitTs: f.allocateTS(), Version: 1})
		}, map[string]int{}},
		"delete range": {func(ctx context.Context, f *fixture, _ uint64) {
			_, _ = f.KvDeleteRange(ctx, &kvrpcpb.DeleteRangeRequest{Context: f.context, StartKey: keys[0], EndKey: []byte("z")})
		}, map[string]int{}},
		"destroy range": {func(ctx context.Context, f *fixture, _ uint64) {
			_, _ = f.UnsafeDestroyRange(ctx, &kvrpcpb.UnsafeDestroyRangeRequest{StartKey: keys[0], EndKey: []byte("z")})
		}, map[string]int{}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.putKeys("old", keys...)
				test.send(newCanceledContext(f.ctx), f, f.prewriteKeys("new", keys...))
				require.Equal(t, test.expectedCounts, f.countValues(f.allocateTS()))
			})
		})
	}
}

func TestAbandonedWriteKeepsItsBudgetUntilItEnds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(bulkKeyCount)
		startTS := f.prewriteKeys("value", keys...)
		blocker := f.holdPermit(admission.Bulk, windowFillingBytes)
		ctx, cancel := context.WithCancel(f.ctx)
		go func() {
			_, _ = f.KvCommit(ctx, &kvrpcpb.CommitRequest{Context: f.context, StartVersion: startTS, CommitVersion: f.allocateTS(), Keys: keys})
		}()
		synctest.Wait()
		usedBytes := f.admission.GetUsedBytes(admission.BulkFinish)
		require.Positive(t, usedBytes)
		cancel()
		synctest.Wait()
		require.Equal(t, usedBytes, f.admission.GetUsedBytes(admission.BulkFinish))
		blocker.Release()
		time.Sleep(time.Second)
		require.Zero(t, f.admission.GetUsedBytes(admission.BulkFinish))
		require.Equal(t, map[string]int{"value": len(keys)}, f.countValues(f.allocateTS()))
	})
}

func TestBulkWriteLeavesTheQueueAtItsMaxExecutionDuration(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		defer f.holdPermit(admission.BulkFinish, windowFillingBytes).Release()
		request := f.buildPrewrite(f.allocateTS(), nil, buildKeys(bulkKeyCount)...)
		request.Context = new(*f.context)
		request.Context.MaxExecutionDurationMs = 500
		responses := make(chan *kvrpcpb.PrewriteResponse, 1)
		go func() {
			response, _ := f.KvPrewrite(f.ctx, request)
			responses <- response
		}()
		time.Sleep(501 * time.Millisecond)
		require.Len(t, responses, 1)
		require.Equal(t, "deadline is exceeded", (<-responses).GetRegionError().GetServerIsBusy().GetReason())
		require.Zero(t, f.admission.GetUsedBytes(admission.Bulk))
	})
}

func TestAbandonedLockRequestLocksAFreeKeyButDoesNotWait(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		_, err := f.KvPessimisticLock(newCanceledContext(f.ctx), f.buildLockRequest(key, fairMode))
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(f.ctx)
		go func() { _, _ = f.KvPessimisticLock(ctx, f.buildLockRequest(key, fairMode)) }()
		synctest.Wait()
		require.Len(t, f.waits.ListWaits(), 1)
		cancel()
		synctest.Wait()
		require.Empty(t, f.waits.ListWaits())
	})
}

func TestAbandonedRawWritesFinish(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, key := newCanceledContext(f.ctx), []byte("key")
		getValue := func() string {
			response, err := f.RawGet(f.ctx, &kvrpcpb.RawGetRequest{Context: f.context, Key: key})
			require.NoError(t, err)
			return string(response.Value)
		}
		f.putKeys("opens the region", []byte("other"))
		_, _ = f.RawPut(ctx, &kvrpcpb.RawPutRequest{Context: f.context, Key: key, Value: []byte("value")})
		require.Equal(t, "value", getValue())
		_, _ = f.RawDeleteRange(ctx, &kvrpcpb.RawDeleteRangeRequest{Context: f.context, StartKey: key, EndKey: []byte("l")})
		time.Sleep(time.Second)
		require.Empty(t, getValue())
	})
}

func TestAbandonedStatusCheckFinishes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys("opens the region", []byte("other"))
		key, startTS := []byte("key"), f.allocateTS()
		_, _ = f.KvCheckTxnStatus(newCanceledContext(f.ctx), &kvrpcpb.CheckTxnStatusRequest{
			Context: f.context, PrimaryKey: key, LockTs: startTS, CurrentTs: f.allocateTS(), RollbackIfNotExist: true})
		response, err := f.KvPrewrite(f.ctx, f.buildPrewrite(startTS, nil, key))
		require.NoError(t, err)
		require.Len(t, response.Errors, 1)
		require.Equal(t, kvrpcpb.WriteConflict_SelfRolledBack, response.Errors[0].GetConflict().GetReason())
	})
}

// A client whose timeout is shorter than the store reads of its commit succeeds only with a retry that needs none.
func TestSecondRetryOfLargeCommitReadsNoRow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := buildKeys(2 * bulkKeyCount)
		request := &kvrpcpb.CommitRequest{Context: f.context, Keys: keys, StartVersion: f.prewriteKeys("value", keys...), CommitVersion: f.allocateTS()}
		countReads := func() int64 {
			// A background read that an earlier command started must not be counted.
			synctest.Wait()
			initialCount := f.store.readCount.Load()
			response, err := f.KvCommit(f.ctx, request)
			require.NoError(t, err)
			require.Equal(t, request.CommitVersion, response.CommitVersion)
			return f.store.readCount.Load() - initialCount
		}
		countReads()
		const fenceReadCount = 1
		require.Greater(t, countReads(), int64(fenceReadCount), "the commit itself must cache nothing")
		require.EqualValues(t, fenceReadCount, countReads())
	})
}
