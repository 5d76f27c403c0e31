package command

import (
	"fmt"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	normalMode = kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeNormal
	fairMode   = kvrpcpb.PessimisticLockWakeUpMode_WakeUpModeForceLock
)

// runWithFixture runs test on a virtual clock, so that no wait times out on a
// slow machine.
func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		// The engine commits its log's header in the background, which tests must not count.
		synctest.Wait()
		test(t, f)
	})
}

// startLockRequest returns once the request waits or has its response.
func (f *fixture) startLockRequest(request *kvrpcpb.PessimisticLockRequest) <-chan *kvrpcpb.PessimisticLockResponse {
	responses := make(chan *kvrpcpb.PessimisticLockResponse, 1)
	go func() {
		response, _ := f.KvPessimisticLock(f.ctx, request)
		responses <- response
	}()
	synctest.Wait()
	return responses
}

func TestFairWaitersAreServedInOrderWithOneCommitEach(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const waiterCount = 2000
		key := []byte("counter")
		holderTS := f.prewriteKeys("0", key)
		initialCommitCount := f.store.commitCount.Load()
		var group errgroup.Group
		for index := range waiterCount {
			request := f.buildLockRequest(key, fairMode)
			group.Go(func() error {
				response, err := f.lockKey(request)
				if err != nil || len(response.Errors) > 0 || string(response.Results[0].Value) != strconv.Itoa(index) {
					return fmt.Errorf("waiter %d got %v: %w", index, response, err)
				}
				prewrite := f.buildOnePhaseCommit(request, []byte(strconv.Itoa(index+1)))
				prewrite.ForUpdateTsConstraints = buildFairConstraint(request, response)
				_, err = f.KvPrewrite(f.ctx, prewrite)
				return err
			})
		}
		synctest.Wait()
		require.Len(t, f.waits.ListWaits(), waiterCount)
		require.Equal(t, initialCommitCount, f.store.commitCount.Load(), "waiting must not use the store")

		f.commitKeys(holderTS, key)
		require.NoError(t, group.Wait())
		require.Equal(t, map[string]int{strconv.Itoa(waiterCount): 1}, f.countValues(f.allocateTS()))
		require.EqualValues(t, waiterCount+1, f.store.commitCount.Load()-initialCommitCount)
	})
}

func TestWaiterIsWokenOnlyAfterReleaseIsDurable(t *testing.T) {
	for _, mode := range []kvrpcpb.PessimisticLockWakeUpMode{normalMode, fairMode} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			key := []byte("key")
			holderTS := f.prewriteKeys("value", key)
			responses := f.startLockRequest(f.buildLockRequest(key, mode))
			gate, commitTimestamps := make(chan struct{}), make(chan uint64)
			f.store.gate.Store(&gate)
			go func() { commitTimestamps <- f.commitKeys(holderTS, key) }()
			time.Sleep(2 * time.Second)
			require.Empty(t, responses)

			close(gate)
			commitTS, response := <-commitTimestamps, <-responses
			if mode == fairMode {
				require.Equal(t, []*kvrpcpb.PessimisticLockKeyResult{{
					Type:  kvrpcpb.PessimisticLockKeyResultType_LockResultLockedWithConflict,
					Value: []byte("value"), Existence: true, LockedWithConflictTs: commitTS,
				}}, response.Results)
			} else {
				conflict := response.Errors[0].Conflict
				require.Equal(t, []uint64{holderTS, commitTS}, []uint64{conflict.ConflictTs, conflict.ConflictCommitTs})
			}
		})
	}
}

func TestWaitTimeoutIsCappedAtOneSecond(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		holderTS := f.prewriteKeys("value", key)
		for waitTimeout, expected := range map[int64]time.Duration{-1: 0, 0: time.Second, 30: 30 * time.Millisecond, 1 << 62: time.Second} {
			request, startTime := f.buildLockRequest(key, fairMode), time.Now()
			request.WaitTimeout = waitTimeout
			response := <-f.startLockRequest(request)
			require.Equal(t, expected, time.Since(startTime))
			require.Equal(t, holderTS, response.Errors[0].Locked.LockVersion)
			require.Equal(t, kvrpcpb.PessimisticLockKeyResultType_LockResultFailed, response.Results[0].Type)
		}
	})
}

func TestFairWaiterBehindNormalWaiterIsResumed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		holderTS := f.prewriteKeys("value", key)
		normal := f.startLockRequest(f.buildLockRequest(key, normalMode))
		fair := f.startLockRequest(f.buildLockRequest(key, fairMode))
		commitTS := f.commitKeys(holderTS, key)
		require.NotNil(t, (<-normal).Errors[0].Conflict)
		require.Equal(t, commitTS, (<-fair).Results[0].LockedWithConflictTs)
	})
}

func TestLockStormCostsCommitsPerTransactionNotPerReader(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const readerCount, lockCount = 500, 600
		keys := buildKeys(lockCount)
		startTS := f.prewriteKeys("abandoned", keys...)
		initialCommitCount := f.store.commitCount.Load()
		var group errgroup.Group
		for range readerCount {
			group.Go(func() error {
				status, err := f.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{
					Context: f.context, PrimaryKey: keys[0], LockTs: startTS, CallerStartTs: f.allocateTS(), CurrentTs: mvcc.MaxTimestamp})
				if err != nil || status.RegionError != nil || status.Error != nil || status.LockInfo != nil {
					return fmt.Errorf("status %v: %w", status, err)
				}
				response, err := f.KvResolveLock(f.ctx, &kvrpcpb.ResolveLockRequest{Context: f.context, StartVersion: startTS})
				if err != nil || response.Size() > 0 {
					return fmt.Errorf("resolution %v: %w", response, err)
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
		require.Empty(t, f.countValues(f.allocateTS()))
		require.EqualValues(t, 1+2, f.store.commitCount.Load()-initialCommitCount, "one status check and two writes")
		require.Empty(t, f.resolvers.leaders)
	})
}

func TestFullBudgetRefusesOnlyItsOwnClass(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		startTS := f.prewriteKeys("value", key)
		keys := buildKeys(bulkKeyCount)
		largeStartTS := f.prewriteKeys("value", keys...)
		permit := f.holdPermit(admission.Write, budgetFillingBytes)
		// The first permit holds the window for a second, and the next waits with the whole budget.
		time.AfterFunc(time.Second, f.holdPermit(admission.Bulk, windowFillingBytes).Release)
		go func() { f.holdPermit(admission.Bulk, budgetFillingBytes).Release() }()
		synctest.Wait()
		response, err := f.KvPrewrite(f.ctx, f.buildPrewrite(f.allocateTS(), nil, []byte("other")))
		require.NoError(t, err)
		require.NotNil(t, response.RegionError.GetServerIsBusy())
		f.commitKeys(startTS, key)
		f.commitKeys(largeStartTS, keys...)

		permit.Release()
		f.prewriteKeys("value", []byte("other"))
		require.Zero(t, f.admission.GetUsedBytes(admission.Write))
	})
}

func TestWriteQueuedPastItsDeadlineIsNotApplied(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("key")
		startTS, gate := f.prewriteKeys("first", key), make(chan struct{})
		f.store.gate.Store(&gate)
		go f.commitKeys(startTS, key)
		synctest.Wait()
		time.AfterFunc(time.Second, func() { close(gate) })

		request, requestContext := f.buildPrewrite(f.allocateTS(), []byte("second"), key), *f.context
		request.Context, requestContext.MaxExecutionDurationMs = &requestContext, 500
		response, err := f.KvPrewrite(f.ctx, request)
		require.NoError(t, err)
		require.Equal(t, "deadline is exceeded", response.RegionError.GetServerIsBusy().GetReason())
		require.Equal(t, map[string]int{"first": 1}, f.countValues(f.allocateTS()))
	})
}

// In TiKV a resumed request that fails wakes no further waiter.
func TestFailedGrantPassesTheLockOnInTheSameCommit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := []byte("unique")
		holder := f.prewriteKeys("value", key)
		first := f.buildLockRequest(key, fairMode)
		first.Mutations[0].Assertion = kvrpcpb.Assertion_NotExist
		firstResponse, secondResponse := f.startLockRequest(first), f.startLockRequest(f.buildLockRequest(key, fairMode))
		commitCount := f.store.commitCount.Load()
		commitTS := f.commitKeys(holder, key)
		require.Nil(t, (<-firstResponse).Errors[0].Locked)
		require.Equal(t, commitTS, (<-secondResponse).Results[0].LockedWithConflictTs)
		require.Equal(t, commitCount+1, f.store.commitCount.Load())
	})
}
