package coprocessor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/base/retry"
)

const (
	defaultMemoryBytes = 2 << 30
	// defaultTimeout applies to a request without max_execution_duration_ms.
	defaultTimeout = 60 * time.Second
	// maxConcurrentTasks bounds the regions of one store-batched request that are read at once.
	maxConcurrentTasks = 8
	// maxSmallQueryBytes is the largest query that starts on an event loop.
	maxSmallQueryBytes = 2 << 10
	// retriesPerCoreSecond gives refused attempts, of about 3 ms each, a twentieth of the CPU.
	retriesPerCoreSecond = 16
)

// budgetBackoff is client-go's schedule for ReadIndexNotReady, so a waiting task has no advantage over other commands.
var budgetBackoff = retry.Backoff{InitialDelay: 2 * time.Millisecond, MaxDelay: 500 * time.Millisecond}

// SnapshotReader runs read on a request's region at ts. It can run read more
// than once. *command.Service implements it.
type SnapshotReader interface {
	ReadSnapshot(ctx context.Context, request *kvrpcpb.Context, ts uint64, firstKey []byte, read func(*txn.Reader) error) error
	ReadSnapshotDuringFlashback(ctx context.Context, request *kvrpcpb.Context, ts uint64, firstKey []byte, read func(*txn.Reader) error) error
}

// Config configures a Service.
type Config struct {
	Reader SnapshotReader
	// MemoryBytes bounds the memory of all running requests; 0 means 2 GiB. At the
	// bound, requests get ServerIsBusy. One that needs more than half of it fails.
	// The two bounds are at most two thirds and half of the heap limit of the process.
	MemoryBytes int64
}

// Service serves the coprocessor methods of tikvpb.TikvServer. It is safe for concurrent use.
type Service struct {
	readSnapshot func(ctx context.Context, t task, read func(scan.Snapshot) error) error
	resources    sharedResources
	// retryLimiter bounds the repeats of refused tasks. Each reads a page of heads, in competition with the running scans.
	retryLimiter *rate.Limiter
	// retryPermits passes the permit of a successful retry to a waiting task. It has no buffer.
	retryPermits chan struct{}
}

// NewService returns a Service. It starts no goroutine.
func NewService(config Config) *Service {
	s := &Service{readSnapshot: func(ctx context.Context, t task, read func(scan.Snapshot) error) error {
		readRegion := config.Reader.ReadSnapshot
		if t.query.kind == kindChecksum { // TiKV allows it for backup tools.
			readRegion = config.Reader.ReadSnapshotDuringFlashback
		}
		var firstKey []byte
		if len(t.ranges) > 0 {
			firstKey = t.ranges[0].GetStart()
		}
		return readRegion(ctx, t.context, t.query.startTS, firstKey, func(reader *txn.Reader) error { return read(regionSnapshot{reader}) })
	}}
	memoryBytes, heapLimit := cmp.Or(config.MemoryBytes, defaultMemoryBytes), debug.SetMemoryLimit(-1)
	s.resources.account.Capacity, s.resources.requestLimit = min(memoryBytes, heapLimit/3*2), min(memoryBytes, heapLimit)/2
	// Long tasks spend about half of their time waiting for the store.
	s.resources.longTaskSlots = make(chan struct{}, 2*runtime.GOMAXPROCS(0))
	retriesPerSecond := retriesPerCoreSecond * runtime.GOMAXPROCS(0)
	s.retryLimiter = rate.NewLimiter(rate.Limit(retriesPerSecond), retriesPerSecond)
	s.retryPermits = make(chan struct{})
	return s
}

// Coprocessor answers a request and its store-batched tasks. An error fails the transport.
func (s *Service) Coprocessor(ctx context.Context, request *coprocessor.Request) (*coprocessor.Response, error) {
	budget := &memoryBudget{shared: &s.resources}
	defer budget.release()
	if request.Tp != RequestTypeDAG || len(request.Tasks) > 0 || len(request.Data) > maxSmallQueryBytes {
		scheduler.Detach(ctx)
	}
	scheduler.AddRows(ctx, len(request.Ranges))
	parsed := parseQuery(request, budget)
	batchResponses := make([]*coprocessor.StoreBatchTaskResponse, len(request.Tasks))
	var responses []*coprocessor.Response
	runFirstTask := func() (err error) {
		first := task{query: parsed, context: request.Context, ranges: request.Ranges, pagingSize: request.PagingSize,
			usesCache: request.IsCacheEnabled && parsed.kind == kindDAG, cachedVersion: request.CacheIfMatchVersion}
		responses, err = s.runTask(ctx, first, budget)
		return err
	}
	var err error
	if len(request.Tasks) == 0 {
		err = runFirstTask()
	} else {
		var group errgroup.Group
		group.SetLimit(maxConcurrentTasks)
		group.Go(runFirstTask)
		for index, batched := range request.Tasks {
			group.Go(func() (err error) {
				batchResponses[index], err = s.runBatchedTask(ctx, parsed, request.Context, batched, budget)
				return err
			})
		}
		err = group.Wait()
	}
	if err != nil {
		return nil, err
	}
	responses[0].BatchResponses = batchResponses
	return responses[0], nil
}

// runBatchedTask never pages, because its reply has no field for the scanned range.
func (s *Service) runBatchedTask(
	ctx context.Context, parsed *query, shared *kvrpcpb.Context, batched *coprocessor.StoreBatchTask, budget *memoryBudget,
) (*coprocessor.StoreBatchTaskResponse, error) {
	regionContext := copyContext(shared)
	regionContext.RegionId, regionContext.RegionEpoch, regionContext.Peer = batched.RegionId, batched.RegionEpoch, batched.Peer
	responses, err := s.runTask(ctx, task{query: parsed, context: regionContext, ranges: batched.Ranges}, budget)
	if err != nil {
		return nil, err
	}
	response := responses[0]
	return &coprocessor.StoreBatchTaskResponse{
		TaskId: batched.TaskId, Data: response.Data, RegionError: response.RegionError,
		Locked: response.Locked, OtherError: response.OtherError, ExecDetailsV2: response.ExecDetailsV2,
	}, nil
}

// CoprocessorStream answers a DAG request in parts. It sends them after the whole
// read, because rows count only once the region's lease has been checked again.
func (s *Service) CoprocessorStream(request *coprocessor.Request, stream tikvpb.Tikv_CoprocessorStreamServer) error {
	budget := &memoryBudget{shared: &s.resources}
	defer budget.release()
	streamed := task{query: parseQuery(request, budget), context: request.Context, ranges: request.Ranges, isStreamed: true}
	responses, err := s.runTask(stream.Context(), streamed, budget)
	for index := 0; index < len(responses) && err == nil; index++ {
		err = stream.Send(responses[index])
	}
	return err
}

func copyContext(original *kvrpcpb.Context) *kvrpcpb.Context {
	var copied kvrpcpb.Context
	if original != nil {
		copied = *original
	}
	return &copied
}

func getTimeout(request *kvrpcpb.Context) time.Duration {
	if milliseconds := request.GetMaxExecutionDurationMs(); milliseconds > 0 {
		return time.Duration(min(milliseconds, uint64(24*time.Hour/time.Millisecond))) * time.Millisecond
	}
	return defaultTimeout
}

// runTask returns exactly one response unless the task is streamed.
func (s *Service) runTask(parent context.Context, t task, budget *memoryBudget) (responses []*coprocessor.Response, err error) {
	startTime := time.Now()
	ctx := new(scheduler.Timeout)
	ctx.Start(parent, getTimeout(t.context))
	defer ctx.Stop()
	limiter := &taskLimiter{ctx: ctx, budget: budget}
	defer limiter.releaseSlot()
	source := &scan.Source{}
	var processTime time.Duration
	if err = t.query.parseError; err == nil {
		if t.query.readsCommitTS() {
			// A row that is read through its lock has no commit timestamp yet.
			t.context = copyContext(t.context)
			t.context.CommittedLocks = nil
		}
		isLoadRefused := false
		runAttempt := func(snapshot scan.Snapshot) (err error) {
			responses = nil
			limiter.releaseMemory()
			dataVersion := t.getDataVersion(snapshot)
			if dataVersion != 0 && dataVersion == t.cachedVersion {
				responses, *source = []*coprocessor.Response{{IsCacheHit: true, CacheLastVersion: dataVersion}}, scan.Source{}
				return nil
			}
			readAhead := &scan.ReadAhead{Snapshot: snapshot}
			*source = scan.Source{Snapshot: readAhead, Limiter: limiter, Ranges: t.ranges}
			attemptStart, earlierWaitTime := time.Now(), limiter.waitTime+getWaitTime(snapshot)
			responses, err = evaluateGuarded(t, source)
			readAhead.Wait()
			isLoadRefused = errors.Is(err, replybudget.ErrExhausted)
			processTime = max(time.Since(attemptStart)-(limiter.waitTime+getWaitTime(snapshot)-earlierWaitTime), 0)
			if err != nil && t.isStreamed {
				responses, err = endStreamAtKeyError(responses, err)
			}
			if region, isRegion := snapshot.(regionSnapshot); isRegion && err == nil {
				if dataVersion != 0 {
					responses[0].CanBeCached, responses[0].CacheLastVersion = !region.HasSeenNewerData, dataVersion
				}
				return region.reserveResponses(responses)
			}
			return err
		}
		// Scans of wide rows can hold the reply budget for longer than a client backs off.
		// So a task that cannot load its rows waits here, for up to a tenth of its timeout.
		waitDeadline := startTime.Add(getTimeout(t.context) / 10)
		hasRetryPermit := false
		for attempt := 0; err == nil; attempt++ {
			err = s.readSnapshot(ctx, t, runAttempt)
			needsSlot := errors.Is(err, errSlotNeeded)
			if !needsSlot && (!isLoadRefused || time.Until(waitDeadline) <= 0) {
				break
			}
			responses, *source, isLoadRefused = nil, scan.Source{}, false
			if limiter.releaseMemory(); needsSlot {
				limiter.waitForSlot()
				err = ctx.Err()
			} else {
				// The tasks that hold the budget may be waiting for a slot.
				limiter.releaseSlot()
				err = s.waitForRetry(ctx, attempt, waitDeadline, err)
				hasRetryPermit = err == nil
			}
		}
		if hasRetryPermit && err == nil {
			select {
			case s.retryPermits <- struct{}{}:
			default:
			}
		}
	}
	if err != nil {
		if ctx.Err() != nil && parent.Err() == nil {
			err = errDeadlineExceeded
		}
		response, err := buildErrorResponse(err)
		if err != nil {
			return nil, err
		}
		responses = []*coprocessor.Response{response}
	}
	if len(responses) > 0 {
		last := responses[len(responses)-1]
		elapsed := time.Since(startTime)
		if last.RegionError == nil {
			attachExecutionDetails(last, source, processTime, elapsed-processTime)
		}
		recordTask(t.query.kind, last, source, elapsed)
	}
	return responses, nil
}

// waitForRetry returns nil when a refused task may run again, or refusal at waitDeadline.
func (s *Service) waitForRetry(ctx context.Context, attempt int, waitDeadline time.Time, refusal error) error {
	defer scheduler.BeginWait(ctx, scheduler.WaitAdmission).End()
	for ; time.Until(waitDeadline) > 0; attempt++ {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.retryPermits:
			return nil
		case <-time.After(min(budgetBackoff.GetDelay(attempt), time.Until(waitDeadline))):
			if s.retryLimiter.Allow() {
				return nil
			}
		}
	}
	return refusal
}

// endStreamAtKeyError turns a key error, such as a lock, into the last response, because TiKV sends the parts before it.
// The read must then succeed: the read path checks only a successful read for a concurrent range deletion.
func endStreamAtKeyError(parts []*coprocessor.Response, cause error) ([]*coprocessor.Response, error) {
	if _, keyError, _ := txn.SplitError(cause); keyError != nil {
		response, err := buildErrorResponse(cause)
		return append(parts, response), err
	}
	return nil, cause
}

// evaluateGuarded keeps a defect in the evaluation of one query from stopping the adapter.
func evaluateGuarded(t task, source *scan.Source) (responses []*coprocessor.Response, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("coprocessor task panicked", "cause", cause, "stack", string(debug.Stack()))
			err = &requestError{fmt.Errorf("internal error: %v", cause)}
		}
	}()
	if responses, err = t.evaluate(source); err != nil && !scan.IsAbort(err) {
		err = &requestError{err}
	}
	return responses, err
}

// requestError is a request that is malformed, unsupported or too large. A retry cannot succeed.
type requestError struct{ error }

func newBusyError(message, reason string) error {
	return regionerror.NewServerIsBusy(message, reason)
}

const memoryQuotaMessage = "Coprocessor task canceled due to exceeding memory quota"

// client-go recognizes a deadline by its reason.
var (
	errDeadlineExceeded = newBusyError("Coprocessor task terminated due to exceeding the deadline", "deadline is exceeded")
	errMemoryExhausted  = newBusyError(memoryQuotaMessage, memoryQuotaMessage)
)

// buildErrorResponse returns err itself if it has no wire form.
func buildErrorResponse(err error) (*coprocessor.Response, error) {
	if refused, isRefused := errors.AsType[*requestError](err); isRefused {
		return &coprocessor.Response{OtherError: refused.Error()}, nil
	}
	if aborted, isKeyError := errors.AsType[*txn.KeyError](err); isKeyError && aborted.Wire.Abort != "" {
		return &coprocessor.Response{OtherError: aborted.GetAbortText()}, nil
	}
	regionError, keyError, err := txn.SplitError(err)
	response := &coprocessor.Response{RegionError: regionError, Locked: keyError.GetLocked()}
	if keyError != nil && keyError.Locked == nil {
		response.OtherError = describeKeyError(keyError)
	}
	return response, err
}

// describeKeyError gives the text of an error that has no field in a coprocessor reply.
func describeKeyError(keyError *kvrpcpb.KeyError) string {
	if conflict := keyError.Conflict; conflict != nil {
		return fmt.Sprintf("write conflict, start_ts:%d, conflict_start_ts:%d, conflict_commit_ts:%d, key:%X, primary:%X, reason: %s",
			conflict.StartTs, conflict.ConflictTs, conflict.ConflictCommitTs, conflict.Key, conflict.Primary, conflict.Reason)
	}
	return keyError.String()
}

// attachExecutionDetails sets the fields that TiDB's slow log and resource control
// read. Resource control charges processTime as CPU time, and waitTime not at all.
func attachExecutionDetails(response *coprocessor.Response, source *scan.Source, processTime, waitTime time.Duration) {
	timeDetail := &kvrpcpb.TimeDetail{
		ProcessWallTimeMs: uint64(processTime.Milliseconds()), KvReadWallTimeMs: uint64(processTime.Milliseconds()),
		WaitWallTimeMs: uint64(waitTime.Milliseconds()),
	}
	response.ExecDetails = &kvrpcpb.ExecDetails{TimeDetail: timeDetail, ScanDetail: &kvrpcpb.ScanDetail{
		Write: &kvrpcpb.ScanInfo{Processed: int64(source.RowCount), Total: int64(source.RowCount)},
		Lock:  &kvrpcpb.ScanInfo{}, Data: &kvrpcpb.ScanInfo{},
	}}
	response.ExecDetailsV2 = &kvrpcpb.ExecDetailsV2{
		TimeDetail: timeDetail,
		TimeDetailV2: &kvrpcpb.TimeDetailV2{
			ProcessWallTimeNs: uint64(processTime), KvReadWallTimeNs: uint64(processTime), WaitWallTimeNs: uint64(waitTime),
		},
		ScanDetailV2: &kvrpcpb.ScanDetailV2{
			ProcessedVersions: source.RowCount, TotalVersions: source.RowCount, ProcessedVersionsSize: source.ByteCount,
		},
	}
}
