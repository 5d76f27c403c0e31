package engine

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxWitnessedEntryBytes keeps large entries from delaying the witnesses' syncs.
const maxWitnessedEntryBytes = 32 << 10

// Witnesses hold an incarnation's log entries durably until the store has them. That
// takes one round trip and one sync. See journal/lock-witnesses.md.
type Witnesses interface {
	// IsAvailable reports whether a majority is likely to acknowledge an entry.
	IsAvailable() bool
	// Append sends an entry without blocking. onDurable is called at most once, when any
	// later Recover is certain to return the entry. It does not block.
	Append(sequence uint64, entry []byte, onDurable func())
	// Release follows each Append once the store has the entry.
	Release(sequence uint64)
	// Recover stops the witnesses from acknowledging entries of another, revoked incarnation,
	// and then returns at least those that were acknowledged and not released.
	Recover(ctx context.Context, incarnation uint64) (entries [][]byte, err error)
}

// witnessState is guarded by logState.mutex.
type witnessState struct {
	// isAnnounced is the stored commitlog.Header.NeedsWitnesses. isEnabled implies it.
	isAnnounced, isEnabled bool
	// unsettledBytes is the size of the entries that only witnesses may have. It is
	// bounded, so that a recovery adds them to the log in one store transaction.
	unsettledBytes int
}

// reserveWitnesses reports whether an entry of byteCount may be sent to the witnesses.
func (e *Engine) reserveWitnesses(byteCount int) bool {
	e.log.mutex.Lock()
	defer e.log.mutex.Unlock()
	state := &e.log.witnesses
	if !state.isEnabled || byteCount > maxWitnessedEntryBytes || state.unsettledBytes+byteCount > e.stepBytes {
		return false
	}
	state.unsettledBytes += byteCount
	return true
}

// changesOnlyPessimisticLocks reports whether the write may be answered before the store has it.
func (w *writer) changesOnlyPessimisticLocks() bool {
	isOtherLock := func(lock *mvcc.Lock) bool { return lock != nil && lock.Type != mvcc.LockPessimistic }
	return !slices.ContainsFunc(w.batch.Updates, func(update mvcc.KeyUpdate) bool {
		return update.HasRecordChange || isOtherLock(update.Lock) || isOtherLock(w.findState(update.Key).GetStoredLock())
	})
}

// answerEarly lets a pessimistic lock be answered before its store commit, which follows in any case.
func (w *writer) answerEarly(grantsLock bool) {
	e, request := w.region.engine, &w.request
	if request.Entry.Sequence == 0 || len(request.Step) > 0 {
		return
	}
	switch isLockOnly := w.changesOnlyPessimisticLocks(); {
	case isLockOnly && e.config.KeepPessimisticLocksInMemory:
		w.completeEarly()
	case (isLockOnly || grantsLock) && e.reserveWitnesses(request.Bytes):
		onDurable := w.completeEarly
		if !isLockOnly {
			onDurable = w.answerGrantedWaiters
		}
		w.isWitnessed = true
		e.config.Witnesses.Append(request.Entry.Sequence, request.Entry.Append(make([]byte, 0, request.Bytes)), onDurable)
	}
}

// completeEarly publishes the write and releases its latches. A later entry of its keys
// has a higher sequence number, so the two may reach the store in either order.
func (w *writer) completeEarly() {
	if w.completeOnce(0, nil) {
		earlyAnswers.Inc()
		SendSignal(w.request.Signal)
	}
}

// answerGrantedWaiters leaves every other answer about the write's keys to its store commit.
func (w *writer) answerGrantedWaiters() {
	w.completionMutex.Lock()
	defer w.completionMutex.Unlock()
	if !w.isCompleted {
		earlyAnswers.Inc()
		w.observer.OnWitnessed()
	}
}

// settleWitnessed takes the outcome of the store commit of a witnessed write, and returns that of the write.
func (w *writer) settleWitnessed(err error) error {
	e := w.region.engine
	if err != nil {
		// The successor can still recover the entry from a witness.
		return fmt.Errorf("%w: %s", ErrUnknownOutcome, err.Error())
	}
	e.config.Witnesses.Release(w.request.Entry.Sequence)
	e.log.mutex.Lock()
	defer e.log.mutex.Unlock()
	e.log.witnesses.unsettledBytes -= w.request.Bytes
	return nil
}

// recoverWitnessed adds to a revoked log, of which stored is a copy, the entries that only
// witnesses have. Two majorities can hold different unacknowledged entries, so only the
// first recovery changes the log.
func (e *Engine) recoverWitnessed(header commitlog.Header, stored *commitlog.Log) error {
	if e.config.Witnesses == nil {
		return fmt.Errorf("%w: the log of incarnation %d needs lock witnesses", ErrUnavailable, header.Incarnation)
	}
	ctx := e.getStoreContext()
	encoded, err := e.config.Witnesses.Recover(ctx, header.Incarnation)
	if err != nil {
		return e.translateReadError(err)
	}
	entries, err := commitlog.DecodeEntries(slices.Concat(encoded...))
	if err != nil {
		return err
	}
	var record commitlog.RecordBuilder
	isAdded := map[uint64]bool{}
	for _, entry := range entries {
		if entry.Sequence >= header.Settled && !stored.HasEntry(entry.Sequence) && !isAdded[entry.Sequence] {
			isAdded[entry.Sequence] = true
			record.Add(&entry)
		}
	}
	unrecovered := header.Encode()
	header.NeedsWitnesses = false
	mutations := record.Finish([]kv.Mutation{header.Encode()}, header.Incarnation, e.format.Load().Limits.ValueBytes)
	_, err = kv.Transact(ctx, e.db, kv.TransactOptions{Priority: kv.PriorityImmediate, RetryUnknown: true}, func(transaction *kv.Transaction) error {
		current, _, err := transaction.Get(ctx, unrecovered.Key)
		if err == nil && bytes.Equal(current, unrecovered.Value) {
			for _, mutation := range mutations {
				transaction.Set(mutation.Key, mutation.Value)
			}
		}
		return err
	})
	if err != nil {
		return e.translateReadError(err)
	}
	if err := e.refreshVersion(e.lifetime); err != nil {
		return err
	}
	return stored.Update(e.readStore, header)
}
