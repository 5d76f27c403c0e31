package coprocessor_test

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/replybudget"
)

// refusingSnapshot ends its scan with replybudget.ErrExhausted while isExhausted is set.
type refusingSnapshot struct {
	scan.Snapshot
	isExhausted *atomic.Bool
	iterator    scan.Iterator
}

func (s *refusingSnapshot) Scan(options scan.Options) (_ scan.Iterator, err error) {
	s.iterator, err = s.Snapshot.Scan(options)
	return s, err
}

func (s *refusingSnapshot) Next() (scan.Pair, bool, error) {
	pair, isFound, err := s.iterator.Next()
	if !isFound && s.isExhausted.Load() {
		err = replybudget.ErrExhausted
	}
	return pair, isFound, err
}

func TestScanWaitsForTheReplyBudgetWithoutASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, refusedTS = 5000, 2
		table, isExhausted := newNumberTable(rowCount), new(atomic.Bool)
		service := coprocessor.NewServiceOnSnapshots(0, func(_ *kvrpcpb.Context, ts uint64) (scan.Snapshot, error) {
			if ts == refusedTS {
				return &refusingSnapshot{Snapshot: new(*table), isExhausted: isExhausted}, nil
			}
			return new(*table), nil
		})
		service.OccupySlots()() // This leaves a single slot.
		isExhausted.Store(true)
		refused, responses := newDAGRequest(t, plan.NewDAG(1, numberScan)), make(chan *wire.Response, 1)
		refused.StartTs = refusedTS
		go func() {
			response, _ := service.Coprocessor(t.Context(), refused)
			responses <- response
		}()
		time.Sleep(5 * time.Second)
		require.Len(t, decodeReply(t, send(t, service, newDAGRequest(t, plan.NewDAG(1, numberScan))).Data, intType), rowCount)
		require.Empty(t, responses)
		isExhausted.Store(false)
		require.Len(t, decodeReply(t, (<-responses).Data, intType), rowCount)
		require.Zero(t, service.GetReservedBytes())
	})
}

func TestWaitForTheReplyBudgetEndsBeforeTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		snapshot := &refusingSnapshot{Snapshot: newNumberTable(1), isExhausted: new(atomic.Bool)}
		snapshot.isExhausted.Store(true)
		for _, timeout := range []time.Duration{20 * time.Millisecond, time.Minute} {
			request, startTime := newDAGRequest(t, plan.NewDAG(1, numberScan)), time.Now()
			request.Context = &kvrpcpb.Context{MaxExecutionDurationMs: uint64(timeout.Milliseconds())}
			_, err := newService(0, snapshot).Coprocessor(t.Context(), request)
			require.ErrorIs(t, err, replybudget.ErrExhausted)
			require.Equal(t, timeout/10, time.Since(startTime))
		}
	})
}

func TestWaitingTasksShareALimitOnRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		taskCount := 100 * runtime.GOMAXPROCS(0)
		table, isExhausted := newNumberTable(1), new(atomic.Bool)
		isExhausted.Store(true)
		var attemptCount atomic.Int64
		service := coprocessor.NewServiceOnSnapshots(1<<40, func(*kvrpcpb.Context, uint64) (scan.Snapshot, error) {
			attemptCount.Add(1)
			return &refusingSnapshot{Snapshot: new(*table), isExhausted: isExhausted}, nil
		})
		var tasks sync.WaitGroup
		for range taskCount {
			request := newDAGRequest(t, plan.NewDAG(1, numberScan))
			tasks.Go(func() {
				_, err := service.Coprocessor(t.Context(), request)
				assert.ErrorIs(t, err, replybudget.ErrExhausted)
			})
		}
		tasks.Wait()
		require.Less(t, int(attemptCount.Load()), 3*taskCount)
	})
}

func TestSuccessfulRetriesDoNotCountTowardsTheRetryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, isExhausted := newNumberTable(1), new(atomic.Bool)
		isExhausted.Store(true)
		service := coprocessor.NewServiceOnSnapshots(1<<40, func(*kvrpcpb.Context, uint64) (scan.Snapshot, error) {
			time.Sleep(time.Microsecond)
			return &refusingSnapshot{Snapshot: new(*table), isExhausted: isExhausted}, nil
		})
		var failureCount atomic.Int64
		var tasks sync.WaitGroup
		for range 200 * runtime.GOMAXPROCS(0) {
			request := newDAGRequest(t, plan.NewDAG(1, numberScan))
			tasks.Go(func() {
				if _, err := service.Coprocessor(t.Context(), request); err != nil {
					failureCount.Add(1)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		isExhausted.Store(false)
		tasks.Wait()
		require.Zero(t, failureCount.Load())
	})
}
