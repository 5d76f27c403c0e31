package command

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/changefeed"
	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/lockwait"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// maxPooledKeyCount is the largest command whose buffers are reused.
const maxPooledKeyCount = 256

// writeCommand describes a transactional write to Service.write.
type writeCommand struct {
	context    *kvrpcpb.Context
	keys       [][]byte
	valueBytes int
	class      commandClass
	// lockTS, unless 0, raises max_ts before the rule runs. It is a timestamp that
	// the client took from a lock.
	lockTS uint64
	// isFlashback requires the region's flashback mark and wakes no waiters.
	isFlashback bool
	// returnsValues means that the reply can contain stored values.
	returnsValues bool
	// bypassesCache keeps the written rows out of the cache.
	bypassesCache bool
	// isUrgent is the result of isLateInTransaction.
	isUrgent bool
	// onDiscarded, unless nil, runs under the latches after a run without effect.
	onDiscarded func()
}

// execution is one run of a write command in one region. It implements txn.Host.
type execution struct {
	service *Service
	ctx     context.Context
	owned   *ownership.Region
	region  txn.Region
	batch   txn.Batch
	writer  changefeed.Writer
	write   engine.PendingWrite
	// inline is ctx, or nil. OnSettled then releases permit.
	inline      *InlineContext
	permit      permit
	isPooled    bool
	onDiscarded func()

	// committed holds the start timestamps for the status cache.
	committed []uint64
	// wakeUps and acquisitions take effect when the write is durable.
	wakeUps      []*lockwait.WakeUp
	acquisitions []*lockwait.Acquisition
}

var errDiscarded = errors.New("the write was discarded")

var executionPool = sync.Pool{New: func() any { return new(execution) }}

// write runs rule under the latches of the command's keys and makes its writes
// durable. It runs rule again if the region changed and nothing was applied.
func (s *Service) write(ctx context.Context, command writeCommand, rule func(*txn.Batch) error) error {
	if len(command.keys) == 0 {
		return txn.NewInvalidRequestError("write command has no keys")
	}
	inline, _ := ctx.(*InlineContext)
	if inline != nil && command.class == classBulk {
		return inline.Err()
	}
	var startTime time.Time
	if command.context.GetMaxExecutionDurationMs() != 0 {
		startTime = time.Now()
	}
	permit, err := s.admission.admit(ctx, command.class, command.keys, command.valueBytes)
	if err != nil {
		return err
	}
	defer func() {
		if inline == nil || inline.pending == nil {
			s.admission.releasePermit(permit)
		}
	}()
	lookup := ownership.LookupOptions{
		Key: command.keys[0], WriteBytes: computeWriteBytes(command.keys, command.valueBytes), IsFlashback: command.isFlashback}
	return s.runInRegion(ctx, command.context, lookup, func(region *ownership.Region) error {
		e := executionPool.Get().(*execution)
		e.service, e.ctx, e.owned, e.region = s, ctx, region, viewRegion(region, mvcc.Transactional)
		e.inline, e.permit, e.isPooled = inline, permit, len(command.keys) <= maxPooledKeyCount
		e.onDiscarded = command.onDiscarded
		err := e.start(&command, startTime, rule)
		if inline != nil && !e.write.IsZero() {
			inline.pending = (*PendingWrite)(e)
			return nil
		}
		return e.finish(err)
	})
}

// finish waits for the commit, unless start has returned err, and recycles e.
func (e *execution) finish(err error) error {
	if err == nil {
		err = e.write.Wait()
	}
	e.endNotifications(err)
	// After an unknown outcome OnSettled may still be called.
	if e.isPooled && !errors.Is(err, engine.ErrUnknownOutcome) {
		e.batch.Reset(nil, nil, nil, nil)
		*e = execution{batch: e.batch, committed: e.committed[:0]}
		executionPool.Put(e)
	}
	return err
}

func (e *execution) start(command *writeCommand, startTime time.Time, rule func(*txn.Batch) error) (err error) {
	if command.isFlashback && !e.region.Record.IsInFlashback {
		return txn.NewFlashbackNotPreparedError(e.owned.ID)
	}
	if command.lockTS != 0 {
		if err := e.raiseMaxTS(command.lockTS, getAllowedDrift(command.context)); err != nil {
			return err
		}
	}
	keys := e.region.SelectKeys(command.keys)
	options := engine.WriteOptions{
		Keys: keys, IsBulk: command.class == classBulk, SkipsCommitInterval: command.isUrgent,
		BypassesCache: command.bypassesCache, ReturnsValues: command.returnsValues, Observer: e,
	}
	if e.inline != nil {
		options.Signal = e.inline.signal
	}
	e.write, err = e.owned.Range.StartWrite(e.ctx, options, func(writer mvcc.Writer) error {
		if limit := command.context.GetMaxExecutionDurationMs(); limit != 0 && uint64(time.Since(startTime).Milliseconds()) >= limit {
			return txn.NewDeadlineError()
		}
		e.writer = changefeed.Writer{Writer: writer, Registry: e.service.config.Changes, Range: e.owned.Range}
		e.batch.Reset(&e.writer, e, &e.region, keys)
		if err := e.batch.Apply(rule(&e.batch), command.context, e.service.config.MaxEntryBytes); err != nil {
			return err
		}
		if e.service.waits.HasWaiters() && !command.isFlashback {
			e.beginNotifications(writer, e.batch.ListLockChanges())
		}
		if e.inline != nil && e.inline.wouldBlock.Load() {
			// A grant needs the store. Without it a newcomer could overtake the waiter.
			return e.inline.Err()
		}
		return nil
	})
	return err
}

// beginNotifications takes the waiters that changes wake. It runs under the latches.
func (e *execution) beginNotifications(writer mvcc.Writer, changes []txn.LockChange) {
	waits := e.service.waits
	for _, change := range changes {
		if change.IsAcquisition {
			buildLock := func() *kvrpcpb.LockInfo { return txn.BuildLockInfo(change.Key, change.Lock) }
			if acquisition := waits.BeginAcquisition(change.Key, buildLock); acquisition != nil {
				e.acquisitions = append(e.acquisitions, acquisition)
			}
		} else if change.Lock == nil {
			release := lockwait.Release{StartTS: change.StartTS, CommitTS: change.CommitTS}
			if wakeUp := waits.BeginWakeUp(change.Key, release); wakeUp != nil {
				e.wakeUps = append(e.wakeUps, wakeUp)
				e.grantLock(writer, wakeUp)
			}
		}
	}
}

// grantLock runs the request of a fair waiter after the release and in the same
// write. No newcomer can overtake it, and the hand-over costs one store commit.
// If the request has no definite answer here, the waiter runs it again itself.
func (e *execution) grantLock(writer mvcc.Writer, wakeUp *lockwait.WakeUp) {
	waiter := wakeUp.GetFairWaiter()
	if waiter == nil {
		return
	}
	var batch txn.Batch
	batch.Reset(writer, e, &e.region, [][]byte{waiter.Mutation.Key})
	result, blocker, err := txn.ResumePessimisticLock(&batch, waiter.Request)
	err = batch.Apply(err, waiter.Request.Context, e.service.config.MaxEntryBytes)
	if _, keyError, _ := txn.SplitError(err); keyError != nil {
		wakeUp.SetResult(nil, err)
	} else if err == nil && blocker == nil {
		wakeUp.SetResult(result, nil)
		e.beginNotifications(writer, batch.ListLockChanges())
	}
}

// endNotifications tells the waiters the outcome of the write.
func (e *execution) endNotifications(err error) {
	for _, wakeUp := range e.wakeUps {
		switch {
		case err == nil:
			wakeUp.Complete()
		case errors.Is(err, engine.ErrUnknownOutcome):
			wakeUp.Fail(err)
		default:
			wakeUp.Abort()
		}
	}
	if err == nil {
		for _, acquisition := range e.acquisitions {
			acquisition.Complete()
		}
	}
}

func (e *execution) raiseMaxTS(ts uint64, drift time.Duration) error {
	err := e.service.timestamps.validate(e.ctx, ts, drift)
	if err == nil {
		e.owned.Range.Engine().RaiseMaxTS(ts)
	}
	return err
}

// RaiseMaxTS implements txn.Host.
func (e *execution) RaiseMaxTS(ts uint64) error {
	return e.raiseMaxTS(ts, maxTimestampDrift)
}

// HasRecords implements txn.Host.
func (e *execution) HasRecords(start, end []byte) (found bool, err error) {
	err = e.owned.Range.Read(e.ctx, engine.ReadOptions{KeepMaxTS: true}, func(snapshot mvcc.Snapshot) (err error) {
		found, err = txn.HasRecords(snapshot, start, end)
		return err
	})
	return found, err
}

// OnCommitted implements txn.Host.
func (e *execution) OnCommitted(startTS uint64) {
	e.committed = append(e.committed, startTS)
}

// OnSettled implements engine.WriteObserver. PendingWrite.Finish would release
// the permit late, or never, for a client that does not read its responses.
func (e *execution) OnSettled(error) {
	if e.inline != nil {
		e.service.admission.releasePermit(e.permit)
	}
}

// OnCompleted implements engine.WriteObserver.
func (e *execution) OnCompleted(error) {}

// OnPrepared notes the committed transactions. An earlier note would make the
// second run of a one-phase prewrite pass for a retry.
func (e *execution) OnPrepared() {
	for _, startTS := range e.committed {
		e.service.statusCache.add(startTS, true)
	}
}

// OnDiscarded returns the waiters to their queues before the next release can run.
func (e *execution) OnDiscarded() {
	e.endNotifications(errDiscarded)
	e.wakeUps = nil
	if e.onDiscarded != nil {
		e.onDiscarded()
	}
}

// IsKnownCommitted implements txn.Host.
func (e *execution) IsKnownCommitted(startTS uint64) bool {
	return e.service.statusCache.isCommitted(startTS)
}
