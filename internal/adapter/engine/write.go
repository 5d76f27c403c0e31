package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/adapter/engine/latch"
	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// WriteOptions describes a write.
type WriteOptions struct {
	Keyspace mvcc.Keyspace
	// Keys are latched for the command. They may repeat.
	Keys [][]byte
	// HasStoredKeys means that the transactional Keys were read from the store, and must not be shortened.
	HasStoredKeys bool
	// IsBulk selects the bulk commit queue, which a large command uses in any case.
	IsBulk bool
	// SkipsCommitInterval lets a foreground write commit before Config.CommitInterval has passed.
	SkipsCommitInterval bool
	// NoWait ends the command with ErrWouldBlock where it would wait for anything but its commit.
	NoWait bool
	// RequiresCommit ends a command that would commit nothing with ErrWouldBlock.
	RequiresCommit bool
	// BypassesCache removes the written heads from the cache instead of storing
	// them, so that a large transaction does not evict other traffic's entries.
	BypassesCache bool
	// ReturnsValues makes the values that the command loads count against the reply budget.
	ReturnsValues bool
	// Observer may be nil.
	Observer WriteObserver
	// Contention may be nil.
	Contention ContentionObserver
	// Signal, unless nil, is passed to groupcommit.SendSignal once a PendingWrite is settled.
	Signal chan<- struct{}
}

// WriteObserver follows a write. Its methods must not block, and all but
// OnCompleted run under the latches.
type WriteObserver interface {
	// OnPrepared is called once the rule's writes are encoded. Until then the
	// command can still end without effect and run again.
	OnPrepared()
	// OnDiscarded is called instead of OnPrepared when the command ends in that way.
	OnDiscarded()
	// GrantsLock is called after OnPrepared. It reports whether the write hands a lock to a waiter.
	// If so, OnSettled and OnCompleted can come once witnesses have it, before its PendingWrite ends.
	GrantsLock() bool
	// OnSettled is called with the outcome of a PendingWrite's commit, before it is published.
	OnSettled(err error)
	// OnCompleted follows OnSettled once the latches are released, before WriteOptions.Signal.
	OnCompleted(err error)
}

// maxForegroundBytes is the largest step that shares a commit with foreground work.
const maxForegroundBytes = 256 << 10

// writer implements mvcc.Writer.
type writer struct {
	keyReader
	latches latch.Request
	// marks are the entries of the lock table that the write has marked as pending.
	marks    []*lockEntry
	observer WriteObserver
	// undoLog has an element for each buffered change, in order.
	undoLog []mvcc.Undo
	// err is the first misuse of the writer.
	err   error
	batch mvcc.Batch
	plan  mvcc.Plan
	// request is the plan's only step.
	request groupcommit.Request
	// isWitnessed means that a copy of the request's entry has left for the witnesses.
	isWitnessed bool
	// handOver is set for a witnessed write that changes more than pessimistic locks.
	handOver *handOver
	// carried holds the hand-overs that the write has seen and has not waited for.
	carried handOverList
	// completionMutex guards isCompleted. The store and the witnesses race to set it.
	completionMutex sync.Mutex
	isCompleted     bool

	bypassesCache bool
	// prefersLog keeps a bulk write from reaching the tables before earlier, logged writes.
	prefersLog bool

	undoBuffer [4]mvcc.Undo
}

// Write runs rule once under the latches of its keys and applies its writes
// atomically. It returns nil when they are durable and visible. An error from
// rule discards them, and is returned only if the engine still holds its lease.
//
// The engine keeps the keys, locks and values that rule writes.
func (r *Range) Write(ctx context.Context, options WriteOptions, rule func(mvcc.Writer) error) error {
	return waitForWrite(r.StartWrite(ctx, options, rule))
}

// StartWrite is Write without the wait for the commit.
func (r *Range) StartWrite(ctx context.Context, options WriteOptions, rule func(mvcc.Writer) error) (PendingWrite, error) {
	return r.startWrite(ctx, options, func(w *writer) error { return rule(w) })
}

func waitForWrite(pending PendingWrite, err error) error {
	if err != nil {
		return err
	}
	return pending.Wait()
}

func (r *Range) startWrite(ctx context.Context, options WriteOptions, rule func(*writer) error) (pending PendingWrite, err error) {
	if err := r.ensureLoaded(ctx, options.NoWait); err != nil {
		return pending, err
	}
	if err := r.engine.waitForLogSpace(ctx, options.NoWait); err != nil {
		return pending, err
	}
	w, err := r.newWriter(ctx, options)
	if err != nil {
		return pending, err
	}
	if err := r.requestLatches(&w.latches, options.NoWait); err != nil {
		return pending, err
	}
	if err := w.waitForLatches(ctx, options.Contention); err != nil {
		r.abandonLatches(&w.latches)
		return pending, err
	}
	isHandedOff := false
	defer func() {
		w.store.Close()
		if !isHandedOff {
			r.releaseLatches(&w.latches, nil, w.clearMarks)
		}
	}()

	err = w.orderAfterHandOvers(options, w.prepare(rule))
	if options.RequiresCommit && (err != nil || w.getPendingWrite().IsZero()) {
		err = ErrWouldBlock
	}
	w.store.CountLookups(err)
	if leaseErr := r.engine.store.CheckLease(); leaseErr != nil {
		err = leaseErr
	}
	switch {
	case options.Observer == nil:
	case err == nil:
		options.Observer.OnPrepared()
	default:
		options.Observer.OnDiscarded()
	}
	if err != nil {
		return pending, err
	}
	if isHandedOff = len(w.batch.Updates) > 0; isHandedOff {
		w.commit(options)
	}
	return w.getPendingWrite(), nil
}

func (r *Range) newWriter(ctx context.Context, options WriteOptions) (*writer, error) {
	w := &writer{keyReader: keyReader{
		store: r.tables.NewReader(ctx, tables.ReaderOptions{Purpose: tables.ForWrite, Keyspace: options.Keyspace,
			NoWait: options.NoWait, LimitsValues: options.ReturnsValues}),
		region:    r,
		keyspace:  options.Keyspace,
		timestamp: mvcc.MaxTimestamp,

		hasStoredKeys: options.HasStoredKeys,
	}, bypassesCache: options.BypassesCache}
	if options.BypassesCache {
		// A key without a lock shows that the command is a retry. If its client has timed out on
		// the store reads, it will on every further retry that repeats them.
		w.store.CacheFill = tables.FillUnlocked
	}
	keys, err := w.expandRawKeys(options.Keys)
	if err == nil {
		err = w.addStates(keys...)
	}
	if err != nil {
		return nil, err
	}
	w.isLatched, w.observer, w.latches.IsForeground = true, options.Observer, options.Contention != nil
	w.undoLog = w.undoBuffer[:0]
	for _, state := range w.states {
		w.latches.AddKey(state.Key)
	}
	return w, nil
}

// prepare runs the rule and encodes its changes.
func (w *writer) prepare(rule func(*writer) error) error {
	if err := w.checkOwnership(); err != nil {
		return err
	}
	if err := w.viewLocks(w.states); err != nil {
		return err
	}
	if err := w.load(w.states, false); err != nil {
		return err
	}
	err := rule(w)
	if err == nil {
		err = w.encodeChanges()
	}
	if errors.Is(err, mvcc.ErrValueMissing) {
		// The latches exclude the removal that explains this error for a read.
		return fmt.Errorf("%w: %s", mvcc.ErrCorrupt, err.Error())
	}
	return err
}

func (w *writer) encodeChanges() error {
	if w.err != nil || !slices.ContainsFunc(w.states, (*mvcc.KeyState).HasChanges) {
		return w.err
	}
	var withoutHead []*mvcc.KeyState
	for _, state := range w.states {
		if _, hasRecordChange := state.DescribeChanges(); hasRecordChange && !state.HasHeadLoaded {
			withoutHead = append(withoutHead, state)
		}
	}
	if err := w.load(withoutHead, true); err != nil {
		return err
	}
	w.batch = mvcc.Batch{Format: w.region.engine.format.Load(), FirstGeneration: mvcc.Generation(w.region.firstGeneration.Load()),
		RegionStart: w.region.bounds.GetSpan(w.keyspace).Start, Updates: make([]mvcc.KeyUpdate, 0, len(w.states))}
	for _, state := range w.states {
		if err := w.batch.AddKey(&w.store, state); err != nil {
			return err
		}
	}
	e := w.region.engine
	w.plan = w.batch.MakePlan(w.keyspace, e.stepBytes)
	for _, step := range w.plan.Steps {
		// The store would refuse the whole group.
		if err := w.batch.Format.Limits.ValidateCommit(&kv.Commit{Mutations: step}); err != nil {
			return fmt.Errorf("%w: %s", mvcc.ErrKeyTooLarge, err.Error())
		}
	}
	return nil
}

// commit starts to apply the batch. complete releases the latches when the
// outcome is settled, even if the caller has stopped waiting.
func (w *writer) commit(options WriteOptions) {
	e := w.region.engine
	w.latches.MarkCommitting()
	w.addUndoRecords()
	plan := w.plan
	if len(plan.Steps) > 1 {
		go func() {
			w.runPlan(plan)
			groupcommit.SendSignal(options.Signal)
		}()
		return
	}
	isBulk := options.IsBulk || plan.Steps[0].Size() > maxForegroundBytes
	w.request = w.region.stream.route(plan.Steps[0], isBulk && !w.prefersLog)
	w.request.OnDone, w.request.Signal = w.onCommitted, options.Signal
	if isBulk {
		e.bulk.Submit(w.request)
	} else {
		w.request.SkipsCommitInterval = options.SkipsCommitInterval
		w.carryEntries()
		w.answerEarly(w.observer != nil && w.observer.GrantsLock())
		e.foreground.Submit(w.request)
	}
}

func (w *writer) onCommitted(version kv.Version, err error) {
	if w.isWitnessed {
		err = w.settleWitnessed(err)
	}
	w.completeOnce(version, err)
	if w.handOver != nil {
		w.region.stream.endHandOver(w.handOver, err)
	}
}

// completeOnce publishes the request, unless that was done before. version is 0 until the store commit is settled.
func (w *writer) completeOnce(version kv.Version, err error) (isFirst bool) {
	w.completionMutex.Lock()
	defer w.completionMutex.Unlock()
	s := &w.region.stream
	if isFirst, w.isCompleted = !w.isCompleted, true; isFirst && err == nil {
		if w.handOver != nil && version == 0 {
			s.addHandOver(w.handOver)
		}
		s.publish(&w.request, version, w.wasUnlocked)
	}
	if version != 0 || err != nil {
		s.settle(&w.request.Entry)
	}
	if isFirst {
		w.complete(err)
	}
	return isFirst
}

func (w *writer) wasUnlocked(storeKey []byte) bool {
	return w.findState(mvcc.UserKey(storeKey)).GetStoredLock() == nil
}

// runPlan commits the steps of a large command in order. mvcc.Plan describes
// what a crash between two of them leaves.
func (w *writer) runPlan(plan mvcc.Plan) {
	r := w.region
	multiStepCommands.Inc()
	if plan.HasIntent {
		r.mutex.Lock()
		for _, update := range w.batch.Updates {
			w.markPending(update.Key, 0)
		}
		r.mutex.Unlock()
	}
	var err error
	for index, step := range plan.Steps {
		if err = r.stream.commitStep(r.engine.bulk, step, !w.prefersLog); err != nil {
			if plan.HasIntent && index > 0 {
				// The next owner completes the command if its intent was written.
				err = fmt.Errorf("%w: %s", ErrUnknownOutcome, err.Error())
			}
			break
		}
	}
	w.complete(err)
}

// complete publishes a settled write and releases its latches.
func (w *writer) complete(err error) {
	r := w.region
	if w.observer != nil {
		w.observer.OnSettled(err)
		defer w.observer.OnCompleted(err)
	}
	if err != nil {
		r.releaseLatches(&w.latches, err, w.clearMarks)
		return
	}
	r.tables.Publish(w.keyspace, w.batch.Updates, w.bypassesCache)
	r.releaseLatches(&w.latches, nil, w.publishLocks)
}

func (w *writer) publishLocks() {
	for _, update := range w.batch.Updates {
		if update.HasLockChange {
			w.region.locks.SetLock(update.Key, update.Lock)
		}
	}
	w.clearMarks()
}

// markPending makes reads of key at or above ts wait for the write. The caller holds the range's mutex.
func (w *writer) markPending(key []byte, ts uint64) {
	if entry := w.region.locks.MarkPending(key, &w.latches, ts); entry != nil {
		w.marks = append(w.marks, entry)
	}
}

// clearMarks requires the range's mutex.
func (w *writer) clearMarks() {
	for _, entry := range w.marks {
		w.region.locks.ClearPending(entry)
	}
}

// ContentionObserver lets a command exclude from its latency the time that it waits
// for the latches of other commands with an observer. Its methods must not block.
type ContentionObserver interface {
	OnLatchWaitBegin()
	OnLatchWaitEnd()
}

func (w *writer) waitForLatches(ctx context.Context, contention ContentionObserver) (err error) {
	for blocker := w.latches.FindBlocker(); blocker != nil && err == nil; blocker = w.latches.FindBlocker() {
		isContended := contention != nil && blocker.IsForeground
		if isContended {
			contention.OnLatchWaitBegin()
		}
		if err = w.region.engine.store.Wait(ctx, &blocker.Outcome); isContended {
			contention.OnLatchWaitEnd()
		}
	}
	return err
}
