package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/engine/latch"
	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// writeBatch collects and encodes the changes of one rule. It implements mvcc.Writer.
type writeBatch struct {
	keyReader
	latches *latch.Request
	// isIngest is set in the steps of an ingest.
	isIngest bool
	// marks are the entries of the lock table that the write has marked as pending.
	marks []*lockEntry
	// undoLog has an element for each buffered change, in order.
	undoLog    []mvcc.Undo
	undoBuffer [4]mvcc.Undo
	// err is the first misuse of the batch.
	err     error
	encoded mvcc.Batch
	plan    mvcc.Plan
}

// initialize adds a state and a latch for each of the keys.
func (b *writeBatch) initialize(ctx context.Context, r *Range, options *WriteOptions) error {
	b.region, b.keyspace, b.timestamp, b.hasStoredKeys = r, options.Keyspace, mvcc.MaxTimestamp, options.HasStoredKeys
	b.isIngest = options.gate != nil
	b.store = r.tables.NewReader(ctx, tables.ReaderOptions{
		Purpose: tables.ForWrite, Keyspace: options.Keyspace, LimitsValues: options.ReturnsValues})
	if options.BypassesCache {
		// A key without a lock shows that the command is a retry. If its client has timed out on
		// the store reads, it will on every further retry that repeats them.
		b.store.CacheFill = tables.FillUnlocked
	}
	keys, err := b.expandRawKeys(options.Keys)
	if err == nil {
		err = b.addStates(keys...)
	}
	if err != nil {
		return err
	}
	b.isLatched, b.undoLog, b.latches.IsForeground = true, b.undoBuffer[:0], !options.IsBulk
	for _, state := range b.states {
		b.latches.AddKey(state.Key)
	}
	return nil
}

// runRule runs the rule and encodes its changes.
func (b *writeBatch) runRule(rule func(mvcc.Writer) error) error {
	if err := b.checkOwnership(); err != nil {
		return err
	}
	if err := b.viewLocks(b.states); err != nil {
		return err
	}
	if err := b.load(b.states, false); err != nil {
		return err
	}
	maxCollectedTS := b.region.engine.GetMaxCollectedTS()
	err := rule(b)
	if collectedErr := b.verifyNotCollectedAbove(maxCollectedTS); collectedErr != nil {
		return collectedErr
	}
	if err == nil {
		err = b.encodeChanges()
	}
	if errors.Is(err, mvcc.ErrValueMissing) {
		// The latches exclude the removal that explains this error for a read.
		return fmt.Errorf("%w: %s", mvcc.ErrCorrupt, err.Error())
	}
	return err
}

func (b *writeBatch) encodeChanges() error {
	if b.err != nil || !slices.ContainsFunc(b.states, (*mvcc.KeyState).HasChanges) {
		return b.err
	}
	var withoutHead []*mvcc.KeyState
	for _, state := range b.states {
		if _, hasRecordChange := state.DescribeChanges(); hasRecordChange && !state.HasHeadLoaded {
			withoutHead = append(withoutHead, state)
		}
	}
	if err := b.load(withoutHead, true); err != nil {
		return err
	}
	b.encoded = mvcc.Batch{Format: b.region.engine.format.Load(), FirstGeneration: mvcc.Generation(b.region.firstGeneration.Load()),
		RegionStart: b.region.bounds.GetSpan(b.keyspace).Start, Updates: make([]mvcc.KeyUpdate, 0, len(b.states))}
	for _, state := range b.states {
		if err := b.encoded.AddKey(&b.store, state); err != nil {
			return err
		}
	}
	if b.latches.IsForeground {
		b.encoded.CacheChunks(&b.store)
	}
	e := b.region.engine
	b.plan = b.encoded.MakePlan(b.keyspace, e.log.GetStepBytes())
	for _, step := range b.plan.Steps {
		// The store would refuse the whole group.
		if err := b.encoded.Format.Limits.ValidateCommit(&kv.Commit{Mutations: step}); err != nil {
			return fmt.Errorf("%w: %s", mvcc.ErrKeyTooLarge, err.Error())
		}
	}
	return nil
}

func (b *writeBatch) hasUpdates() bool {
	return len(b.encoded.Updates) > 0
}

func (b *writeBatch) pushChange(key []byte, change mvcc.Change) {
	state := b.findState(key)
	if state == nil {
		b.err = errKeyNotLatched
		return
	}
	b.undoLog = append(b.undoLog, state.PushChange(change))
}

// PutLock implements mvcc.Writer.
func (b *writeBatch) PutLock(key []byte, lock *mvcc.Lock) {
	b.pushChange(key, mvcc.Change{IsLock: true, Lock: lock})
}

// DeleteLock implements mvcc.Writer.
func (b *writeBatch) DeleteLock(key []byte) {
	b.pushChange(key, mvcc.Change{IsLock: true})
}

// PutRecord implements mvcc.Writer.
func (b *writeBatch) PutRecord(key []byte, record *mvcc.Record) {
	b.pushChange(key, mvcc.Change{CommitTS: record.CommitTS, Record: record})
}

// DeleteRecord implements mvcc.Writer.
func (b *writeBatch) DeleteRecord(key []byte, commitTS uint64) {
	b.pushChange(key, mvcc.Change{CommitTS: commitTS})
}

// MarkPending implements mvcc.Writer. A reader raises max_ts before it takes the
// range's mutex, so it either raises the result or finds the mark.
func (b *writeBatch) MarkPending(key []byte) (maxTS uint64) {
	r := b.region
	if b.findState(key) == nil {
		b.err = errKeyNotLatched
		return r.engine.GetMaxTS()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maxTS = r.engine.GetMaxTS()
	b.markPending(key, maxTS+1)
	return maxTS
}

// markPending makes reads of key at or above ts wait for the write. The caller holds the range's mutex.
func (b *writeBatch) markPending(key []byte, ts uint64) {
	if entry := b.region.locks.MarkPending(key, b.latches, ts); entry != nil {
		b.marks = append(b.marks, entry)
	}
}

// markAllPending makes every read of a changed key wait, because a plan with an intent changes them in several steps.
func (b *writeBatch) markAllPending() {
	b.region.mutex.Lock()
	defer b.region.mutex.Unlock()
	for _, update := range b.encoded.Updates {
		b.markPending(update.Key, 0)
	}
}

// clearMarks requires the range's mutex.
func (b *writeBatch) clearMarks() {
	for _, entry := range b.marks {
		b.region.locks.ClearPending(entry)
	}
}

// publishLocks requires the range's mutex.
func (b *writeBatch) publishLocks() {
	for _, update := range b.encoded.Updates {
		if update.HasLockChange {
			b.region.locks.SetLock(update.Key, update.Lock)
			if index := b.region.locks.Index; index != nil {
				index.ChangeLock(update.Key, b.findState(update.Key).GetStoredLock(), update.Lock)
			}
		}
	}
	b.clearMarks()
}

// GetSavepoint implements mvcc.Writer.
func (b *writeBatch) GetSavepoint() mvcc.Savepoint {
	return mvcc.Savepoint(len(b.undoLog))
}

// RollBackTo implements mvcc.Writer.
func (b *writeBatch) RollBackTo(savepoint mvcc.Savepoint) {
	for _, undo := range slices.Backward(b.undoLog[savepoint:]) {
		undo.Apply()
	}
	b.undoLog = b.undoLog[:savepoint]
}
