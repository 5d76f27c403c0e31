package command

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/engine/writelog"
	"github.com/parvane/kvbridge/internal/adapter/expiry"
	"github.com/parvane/kvbridge/internal/adapter/lockwait"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// maxPooledKeyCount is the largest command whose buffers are reused.
const maxPooledKeyCount = 256

// writeCommand describes a transactional write.
type writeCommand struct {
	context    *kvrpcpb.Context
	keys       [][]byte
	valueBytes int
	class      admission.Class
	// newWorkTS is admission.Command.NewWorkTS.
	newWorkTS uint64
	// startTS is set in the commands with which a client locks, prolongs or commits its transaction.
	// It is admission.Command.StartTS, and that transaction does not expire while the command is delayed.
	startTS uint64
	// lockTS, unless 0, raises max_ts before the rule runs. It is a timestamp that
	// the client took from a lock.
	lockTS uint64
	// isOptimistic marks a prewrite of a transaction without pessimistic locks.
	isOptimistic bool
	// isBatch is admission.Command.IsBatch.
	isBatch bool
	// isFlashback requires the region's flashback mark and wakes no waiters.
	isFlashback bool
	// returnsValues means that the reply can contain stored values.
	returnsValues bool
	// bypassesCache keeps the written rows out of the cache.
	bypassesCache bool
	// skipsCommitInterval is the result of isLateInTransaction.
	skipsCommitInterval bool
	// commitsTransaction is engine.WriteOptions.CommitsTransaction.
	commitsTransaction bool
}

// getStage returns the stage of a command that is not bulk work.
func (c *writeCommand) getStage() writelog.Stage {
	if c.class != admission.Write {
		return writelog.Finishing
	} else if c.newWorkTS != 0 || c.isOptimistic {
		return writelog.Starting
	}
	return writelog.HoldingLocks
}

// writeRule adds a command's writes to batch. A lock request that is blocked also
// returns the wait to begin.
type writeRule func(batch *txn.Batch) (*lockWait, error)

// lockWait asks for waiter to be enqueued behind holder.
type lockWait struct {
	waiter *lockwait.Waiter
	holder *kvrpcpb.LockInfo
}

// write is runWrite for a command whose rule is never blocked.
func (s *Service) write(ctx context.Context, command writeCommand, rule func(*txn.Batch) error) error {
	return s.runWrite(ctx, command, func(batch *txn.Batch) (*lockWait, error) { return nil, rule(batch) })
}

// runWrite runs rule under the latches of the command's keys and makes its writes
// durable. It runs rule again after a run that applied nothing and has no answer.
func (s *Service) runWrite(ctx context.Context, command writeCommand, rule writeRule) (err error) {
	if len(command.keys) == 0 {
		return txn.NewInvalidRequestError("write command has no keys")
	}
	// Every wait that the adapter imposes on the command lies between these two calls.
	id, hasCommitted := expiry.GetOwnerID(command.startTS), false
	s.expiry.BeginRequest(id)
	defer func() {
		if hasCommitted {
			s.expiry.EndRequest(id, expiry.Committed)
		} else {
			s.expiry.EndRequest(id, getOutcome(err))
		}
	}()
	if err := s.checkKeysFitEntry(ctx, command.context, mvcc.Transactional, command.keys); err != nil {
		return err
	}
	var startTime time.Time
	if command.context.GetMaxExecutionDurationMs() != 0 {
		startTime = time.Now()
	}
	permit, err := s.admitWrite(ctx, &command)
	if err != nil {
		return err
	}
	e := executionPool.Get().(*execution)
	e.service, e.ctx, e.command, e.startTime, e.inputs.Commits = s, scheduler.WithoutCancel(ctx), command, startTime, &s.statusCache
	e.inputs.UndecidedLocks, e.inputs.Records, e.permit = &s.undecidedLocks, e, permit
	defer func() {
		e.permit.Release()
		e.recycle()
	}()
	lookup := ownership.LookupOptions{
		Key: command.keys[0], WriteBytes: admission.ComputeRequestBytes(command.keys, command.valueBytes), WriteKeyCount: len(command.keys), IsFlashback: command.isFlashback}
	return s.runInRegion(ctx, command.context, lookup, func(region *ownership.Region) error {
		e.owned, e.region = region, viewRegion(region, mvcc.Transactional)
		for {
			e.completion, e.unreadKeys = nil, nil
			err := e.start(rule)
			if span, needsSpan := errors.AsType[*txn.SpanUnknownError](err); needsSpan {
				if err = e.scanSpan(span); err == nil {
					continue
				}
			}
			if isKeyError(err) {
				return cmp.Or(region.Range.Engine().ConfirmFence(ctx), err)
			} else if err != nil {
				return err
			}
			e.prefetchUnreadKeys()
			err = e.write.Wait()
			if e.completion.OnOutcome(err); err == nil {
				effects := e.batch.GetEffects()
				s.reportLockHolders(effects.LockChanges)
				hasCommitted = slices.Contains(effects.Committed, command.startTS)
			}
			if err != nil || e.write.DependsOnCommit() || e.completion.hasWaiter() {
				return err
			}
			return region.Range.Engine().ConfirmFence(ctx)
		}
	})
}

// execution is the working state of one call of runWrite.
type execution struct {
	service   *Service
	ctx       context.Context
	command   writeCommand
	startTime time.Time
	inputs    txn.Inputs
	permit    admission.Permit

	// The remaining fields belong to the current run of the rule.
	owned  *ownership.Region
	region txn.Region
	writer mvcc.Writer
	batch  txn.Batch
	write  *engine.PendingWrite
	// completion is nil unless the write concerns a lock wait.
	completion *completion
	// unreadKeys are those for which MayHaveRecord has saved a read.
	unreadKeys [][]byte
}

var executionPool = sync.Pool{New: func() any { return new(execution) }}

func (e *execution) recycle() {
	if len(e.command.keys) <= maxPooledKeyCount {
		e.batch.Reset(nil, txn.Inputs{}, nil, nil)
		*e = execution{batch: e.batch}
		executionPool.Put(e)
	}
}

// Yield implements engine.Yielder. An ingest needs the bulk window that a write to its span holds.
func (e *execution) Yield(wait func() error) error {
	return e.permit.YieldWindow(e.ctx, e.command.describe(), wait)
}

// start runs rule once and begins the commit of its writes.
func (e *execution) start(rule writeRule) error {
	command := &e.command
	if command.isFlashback && !e.region.Record.IsInFlashback {
		return regionerror.NewFlashbackNotPrepared(e.owned.ID)
	}
	if err := e.raiseMaxTS(command.lockTS, getAllowedDrift(command.context)); err != nil {
		return err
	}
	keys := e.region.SelectKeys(command.keys)
	write, err := e.owned.Range.BeginWrite(e.ctx, engine.WriteOptions{
		Keys: keys, IsBulk: command.class.IsBulk(), SkipsCommitInterval: command.skipsCommitInterval, CommitsTransaction: command.commitsTransaction,
		BypassesCache: command.bypassesCache, ReturnsValues: command.returnsValues, Stage: command.getStage(), Yielder: e,
	})
	if err != nil {
		return err
	}
	defer write.Discard()
	if err := write.WaitForLatches(); err != nil {
		return err
	}
	var committed []uint64
	err = write.Prepare(func(writer mvcc.Writer) error {
		if limit := command.context.GetMaxExecutionDurationMs(); limit != 0 && uint64(time.Since(e.startTime).Milliseconds()) >= limit {
			return regionerror.NewDeadlineExceeded()
		}
		e.writer = writer
		e.inputs.MaxCollectedTS = e.owned.Range.Engine().GetMaxCollectedTS()
		e.batch.Reset(e.writer, e.inputs, &e.region, keys)
		wait, err := rule(&e.batch)
		effects, err := e.applyBatch(&e.batch, err, command.context)
		if err != nil {
			return err
		}
		committed = effects.Committed
		if wait != nil {
			if e.service.waits.Enqueue(wait.waiter, wait.holder) != nil {
				return regionerror.NewBusy()
			}
			e.getCompletion().waiter = wait.waiter
		}
		if !command.isFlashback && e.service.waits.HasWaiters() {
			e.takeWaiters(effects.LockChanges)
		}
		return nil
	})
	if err != nil {
		e.completion.OnOutcome(errDiscarded)
		return err
	}
	// An earlier note would make the second run of a one-phase prewrite pass for a retry.
	for _, startTS := range committed {
		e.service.statusCache.add(startTS, true)
	}
	e.write = write
	write.Commit(e.completion, e.completion.grantsLock())
	return nil
}

func (e *execution) getCompletion() *completion {
	if e.completion == nil {
		e.completion = &completion{waits: e.service.waits}
	}
	return e.completion
}

// applyBatch raises max_ts for a rule that returned ruleErr, and passes its writes to the engine.
func (e *execution) applyBatch(batch *txn.Batch, ruleErr error, request *kvrpcpb.Context) (txn.Effects, error) {
	effects := batch.GetEffects()
	if err := e.raiseMaxTS(effects.MaxTS, maxTimestampDrift); err != nil {
		return effects, err
	}
	if err := batch.Apply(ruleErr, request, e.service.config.MaxEntryBytes); err != nil {
		return effects, err
	}
	return effects, e.service.coverFutureCommit(e.ctx, effects.MaxCommitTS)
}

func (e *execution) raiseMaxTS(ts uint64, drift time.Duration) error {
	if ts == 0 {
		return nil
	}
	err := e.service.timestamps.validate(e.ctx, ts, drift)
	if err == nil {
		e.owned.Range.Engine().RaiseMaxTS(ts)
	}
	return err
}

// scanSpan answers a rule's question in e.inputs. It must hold no latch: a scan
// that meets a split waits for all writes of the region.
func (e *execution) scanSpan(span *txn.SpanUnknownError) error {
	var hasRecords bool
	err := e.owned.Range.Read(e.ctx, engine.ReadOptions{KeepMaxTS: true}, func(snapshot mvcc.Snapshot) (err error) {
		hasRecords, err = txn.HasRecords(snapshot, span.Start, span.End)
		return err
	})
	e.inputs.IsSpanKnown, e.inputs.IsSpanEmpty = err == nil, !hasRecords
	return err
}

// reportLockHolders tells overload control which transactions have acquired or released locks.
func (s *Service) reportLockHolders(changes []txn.LockChange) {
	for _, change := range changes {
		if change.IsAcquisition {
			s.admission.AddLockHolder(change.Lock.StartTS)
		} else if change.Lock == nil {
			s.admission.RemoveLockHolder(change.StartTS)
		}
	}
}
