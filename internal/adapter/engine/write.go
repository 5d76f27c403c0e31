package engine

import (
	"context"
	"sync"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/adapter/engine/latch"
	"github.com/parvane/kvbridge/internal/adapter/engine/writelog"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/format/mvcc"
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
	// Stage orders the other writes while the log is full.
	Stage writelog.Stage
	// Yielder, unless nil, runs the waits that concern only this range or a span of it.
	Yielder Yielder
	// SkipsCommitInterval lets a foreground write commit before Config.CommitInterval has passed.
	SkipsCommitInterval bool
	// CommitsTransaction marks a client's commit command, which can share a later store commit unless it decides its transaction.
	CommitsTransaction bool
	// BypassesCache removes the written heads from the cache instead of storing
	// them, so that a large transaction does not evict other traffic's entries.
	BypassesCache bool
	// ReturnsValues makes the values that the command loads count against the reply budget.
	ReturnsValues bool
	// gate is set in the steps of an ingest, which pass it.
	gate *ingestGate
}

// Yielder holds something that writes to other keys need too.
type Yielder interface {
	// Yield releases it during wait, and takes it again unless wait fails.
	Yield(wait func() error) error
}

func (o *WriteOptions) runWait(wait func() error) error {
	if o.Yielder == nil {
		return wait()
	}
	return o.Yielder.Yield(wait)
}

// Completion receives stage 5 of a PendingWrite that has changes. It is called
// once, on a goroutine that other writes share, and must not block.
type Completion interface {
	// OnOutcome is called with nil after the latches are released, and with an error before.
	// For a write that grants a lock, nil can mean that only witnesses have it yet. That
	// allows the answer to the waiter, and no other.
	OnOutcome(err error)
}

// PendingWrite is one write in the pipeline. Every write passes these stages in order:
//
//  1. Range.BeginWrite requests the latches of its keys.
//  2. WaitForLatches waits for the earlier writes of those keys.
//  3. Prepare runs the rule and encodes its changes.
//  4. Commit appends them to the log. Until then, Discard ends the write without effect.
//  5. Once they are durable, publisher.Publish makes them visible and releases the latches.
//  6. Wait returns.
//
// The caller drives stages 1 to 4 from one goroutine. The log drives the others, even if the caller has left.
type PendingWrite struct {
	store *fencedstore.Store
	ctx   context.Context
	// batch is reused by another write after Discard or publisher.Publish.
	batch   *writeBatch
	latches latch.Request
	logged  writelog.Write
	// dependencies holds the lock grants that the write has seen and has not waited for.
	dependencies writelog.LockGrants
	completion   Completion
	// answer is what Wait waits for, or nil.
	answer *future.Future

	isBulk, skipsCommitInterval, commitsTransaction, bypassesCache bool
	// hasEnded is set by Commit and Discard.
	hasEnded bool
}

var batchPool = sync.Pool{New: func() any { return new(writeBatch) }}

func (b *writeBatch) recycle() {
	*b = writeBatch{}
	batchPool.Put(b)
}

// Write runs rule once under the latches of its keys and applies its writes
// atomically. It returns nil when they are durable and visible. An error from
// rule discards them, and is returned only if the engine still holds its lease.
//
// The engine keeps the keys, locks and values that rule writes. The records that it reads are valid only during rule.
func (r *Range) Write(ctx context.Context, options WriteOptions, rule func(mvcc.Writer) error) error {
	w, err := r.BeginWrite(ctx, options)
	if err != nil {
		return err
	}
	defer w.Discard()
	if err := w.Prepare(rule); err != nil {
		return err
	}
	w.Commit(nil, false)
	return w.Wait()
}

// BeginWrite is the first stage of Write. Unless it fails, the caller must call Commit or Discard.
// ctx bounds the waits of all stages before Commit.
func (r *Range) BeginWrite(ctx context.Context, options WriteOptions) (*PendingWrite, error) {
	if !r.IsLoaded() {
		if err := options.runWait(func() error { return r.Load(ctx) }); err != nil {
			return nil, err
		}
	}
	if err := r.engine.waitForLogSpace(ctx, &options); err != nil {
		return nil, err
	}
	w := &PendingWrite{store: r.engine.store, ctx: ctx, batch: batchPool.Get().(*writeBatch),
		isBulk: options.IsBulk, skipsCommitInterval: options.SkipsCommitInterval,
		commitsTransaction: options.CommitsTransaction, bypassesCache: options.BypassesCache}
	w.batch.latches = &w.latches
	if err := w.batch.initialize(ctx, r, &options); err != nil {
		return nil, err
	}
	if err := r.requestLatches(&w.latches); err != nil {
		return nil, err
	}
	if gate := r.findWriteGate(&options); gate != nil {
		w.Discard()
		if err := options.runWait(func() error { return r.waitForGate(ctx, gate) }); err != nil {
			return nil, err
		}
		return r.BeginWrite(ctx, options)
	}
	return w, nil
}

func (e *Engine) waitForLogSpace(ctx context.Context, options *WriteOptions) error {
	if options.IsBulk {
		return e.log.WaitForSpace(ctx, true)
	}
	return e.log.WaitForStageSpace(ctx, options.Stage)
}

// WaitForLatches waits for the earlier writes of the keys, without a timeout.
func (w *PendingWrite) WaitForLatches() error {
	if w.latches.FindBlocker() == nil {
		return nil
	}
	defer scheduler.BeginWait(w.ctx, scheduler.WaitLatch).End()
	return w.batch.region.waitForLatches(w.ctx, &w.latches)
}

// Prepare waits for the remaining latches, and runs rule as Write does. After an error
// the latches stay held until Discard, so that the caller can revert the rule's other effects.
func (w *PendingWrite) Prepare(rule func(mvcc.Writer) error) error {
	b := w.batch
	defer b.store.Close()
	if err := b.region.waitForLatches(b.store.Context(), b.latches); err != nil {
		return err
	}
	err := w.orderAfterLockGrants(b.runRule(rule))
	b.store.CountLookups()
	if leaseErr := b.region.engine.store.CheckLease(); leaseErr != nil {
		return leaseErr
	}
	return err
}

// Discard ends the write without effect. It does nothing after Commit.
func (w *PendingWrite) Discard() {
	if w.hasEnded {
		return
	}
	w.hasEnded = true
	defer w.batch.recycle()
	if b := w.batch; b.latches.FindBlocker() != nil {
		b.region.abandonLatches(b.latches)
	} else {
		b.region.releaseLatches(b.latches, nil, b.clearMarks)
	}
}

// Commit follows a successful Prepare, and does not block. completion may be nil.
// grantsLock means that the write releases a lock and grants it to a waiter.
func (w *PendingWrite) Commit(completion Completion, grantsLock bool) {
	b, dependencies := w.batch, w.dependencies
	w.dependencies = nil // Otherwise each lock grant of a hot key would keep all earlier ones in memory.
	if !b.hasUpdates() {
		if w.Discard(); len(dependencies) > 0 {
			w.answer = &dependencies[len(dependencies)-1].Outcome
		}
		return
	}
	w.hasEnded, w.completion, w.answer = true, completion, &w.latches.Outcome
	b.latches.MarkCommitting()
	b.region.engine.recordTimes.addRecords(b.states)
	b.addUndoRecords()
	if b.plan.HasIntent {
		b.markAllPending()
	}
	options := writelog.WriteOptions{IsBulk: w.isBulk, SkipsCommitInterval: w.skipsCommitInterval,
		Dependencies: dependencies, Updates: b.encoded.Updates, GrantsLock: grantsLock}
	options.IsDeferrable = w.commitsTransaction && !grantsLock && !b.commitsPrimary()
	options.Acknowledgement = b.chooseAcknowledgement(len(dependencies) > 0, grantsLock)
	if grant := w.logged.Submit(b.region.log, &b.plan, options, (*publisher)(w)); grant != nil {
		w.answer = &grant.Outcome
	}
}

// DependsOnCommit reports, after Commit, whether Wait waits for a store commit. If not,
// only the lease has shown that the rule's reads were current.
func (w *PendingWrite) DependsOnCommit() bool {
	return w.answer != nil
}

// Wait follows Commit, and returns nil when the write is durable and visible.
func (w *PendingWrite) Wait() error {
	if w.answer == nil {
		return nil
	}
	defer scheduler.BeginWait(w.ctx, scheduler.WaitCommit).End()
	w.answer.Suspend(w.ctx)
	return w.store.WaitForCommit(w.answer)
}

// publisher is the side of a PendingWrite that the log calls. It implements writelog.Publisher.
type publisher PendingWrite

// WasUnlocked implements writelog.Publisher.
func (p *publisher) WasUnlocked(storeKey []byte) bool {
	return p.batch.findState(mvcc.UserKey(storeKey)).GetStoredLock() == nil
}

// Publish implements writelog.Publisher. Every change of a key but a range deletion becomes
// visible here, with its values and under its latch, so in the order of that key's writes.
func (p *publisher) Publish(err error) {
	b := p.batch
	defer b.recycle()
	if err != nil {
		p.reportOutcome(err)
		b.region.releaseLatches(b.latches, err, b.clearMarks)
		return
	}
	b.region.tables.Publish(b.keyspace, b.encoded.Updates, p.bypassesCache)
	b.notifyObservers()
	b.region.releaseLatches(b.latches, nil, b.publishLocks)
	p.reportOutcome(nil)
}

func (p *publisher) reportOutcome(err error) {
	if p.completion != nil {
		p.completion.OnOutcome(err)
	}
}
