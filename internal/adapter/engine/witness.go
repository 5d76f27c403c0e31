package engine

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// maxWitnessedEntryBytes keeps large entries from delaying the witnesses' syncs.
	maxWitnessedEntryBytes = 32 << 10
	// sealTimeout bounds one call of Witnesses.Recover, and doubles each time that it expires.
	sealTimeout = 2 * time.Second
	// witnessPollInterval separates two such calls, and two looks at the log's header.
	witnessPollInterval = 50 * time.Millisecond
)

// Witnesses hold an incarnation's log entries durably until the store has them. That
// takes one round trip and one sync. See journal/lock-witnesses.md.
type Witnesses interface {
	// IsAvailable reports whether a majority is likely to acknowledge an entry.
	IsAvailable() bool
	// ShouldAppend reports whether the next entry's earlier answer is worth the witnesses' cost.
	ShouldAppend(grantsLock bool) bool
	// Append sends an entry without blocking. onDurable is called at most once, when any
	// later Recover is certain to return the entry. It does not block.
	Append(sequence uint64, entry []byte, onDurable func())
	// Release follows each Append once the store has the entry.
	Release(sequence uint64)
	// Recover stops the witnesses from acknowledging entries of another, revoked incarnation,
	// and then returns at least those that were acknowledged and not released. It fails
	// while too few witnesses respond.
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
func (e *Engine) reserveWitnesses(byteCount int, grantsLock bool) bool {
	if e.config.Witnesses == nil || byteCount > maxWitnessedEntryBytes || !e.config.Witnesses.ShouldAppend(grantsLock) {
		return false
	}
	e.log.mutex.Lock()
	defer e.log.mutex.Unlock()
	state := &e.log.witnesses
	if !state.isEnabled || state.unsettledBytes+byteCount > e.stepBytes {
		return false
	}
	state.unsettledBytes += byteCount
	return true
}

// WaitUntilWitnessesUnneeded returns once the stored header needs no witnesses, or the
// lease is lost. Witnesses.IsAvailable must stay false.
func (e *Engine) WaitUntilWitnessesUnneeded() {
	for {
		e.log.mutex.Lock()
		isAnnounced := e.log.witnesses.isAnnounced
		e.log.mutex.Unlock()
		if !isAnnounced || clock.Sleep(e.store.Lease.Context(), witnessPollInterval) != nil {
			return
		}
	}
}

// changesOnlyPessimisticLocks reports whether the write may be answered before the store has it.
func (w *writer) changesOnlyPessimisticLocks() bool {
	isOtherLock := func(lock *mvcc.Lock) bool { return lock != nil && lock.Type != mvcc.LockPessimistic }
	return !slices.ContainsFunc(w.batch.Updates, func(update mvcc.KeyUpdate) bool {
		return update.HasRecordChange || isOtherLock(update.Lock) || isOtherLock(w.findState(update.Key).GetStoredLock())
	})
}

// removesLock reports whether the loss of the write would revive a lock. Its transaction
// could then prewrite over a later commit without a conflict check.
func (w *writer) removesLock() bool {
	return slices.ContainsFunc(w.batch.Updates, func(update mvcc.KeyUpdate) bool { return update.HasLockChange && update.Lock == nil })
}

// endsLockAfterHandOver reports whether the write ends a transaction's lock after it has read a hand-over
// that the store may lack. Its answer can reveal the hand-over, and no prewrite of that transaction follows.
func (w *writer) endsLockAfterHandOver() bool {
	return len(w.request.CarriedEntries) > 0 && slices.ContainsFunc(w.batch.Updates, func(update mvcc.KeyUpdate) bool {
		stored := w.findState(update.Key).GetStoredLock()
		return stored != nil && (update.Lock == nil || update.Lock.StartTS != stored.StartTS)
	})
}

// answerEarly lets a pessimistic lock be answered before its store commit, which follows in any case.
func (w *writer) answerEarly(grantsLock bool) {
	e, request := w.region.engine, &w.request
	if request.Entry.Sequence == 0 || len(request.Step) > 0 {
		return
	}
	if len(request.CarriedEntries) > 0 && len(w.batch.Updates) < len(w.states) {
		// The answer can reveal a hand-over of an unchanged key, which no later prewrite carries.
		return
	}
	switch isLockOnly := w.changesOnlyPessimisticLocks() && !w.endsLockAfterHandOver(); {
	case isLockOnly && e.config.KeepPessimisticLocksInMemory && !w.removesLock():
		w.completeEarly()
	case (isLockOnly || grantsLock) && e.reserveWitnesses(request.Bytes, grantsLock):
		// One commit in each interval may leave early. That is left to the holder's prewrite.
		request.SkipsCommitInterval = request.SkipsCommitInterval && !isLockOnly
		if w.isWitnessed = true; !isLockOnly {
			w.handOver = &handOver{updates: w.batch.Updates, request: request}
		}
		e.config.Witnesses.Append(request.Entry.Sequence, request.Entry.Append(make([]byte, 0, request.Bytes)), w.onWitnessed)
	}
}

func (w *writer) onWitnessed() {
	// After a long pause the quorum can consist of replaced witnesses, which no recovery seals.
	if w.region.engine.store.CheckLease() == nil {
		w.completeEarly()
	}
}

// completeEarly publishes the write and releases its latches. A later entry of its keys
// has a higher sequence number, so the two may reach the store in either order.
func (w *writer) completeEarly() {
	if w.completeOnce(0, nil) {
		earlyAnswers.Inc()
		groupcommit.SendSignal(w.request.Signal)
	}
}

// settleWitnessed takes the outcome of the store commit of a witnessed write, and returns that of the write.
func (w *writer) settleWitnessed(err error) error {
	e := w.region.engine
	if err != nil {
		// Only a recovery can still store the entry, so the incarnation ends before its log passes it.
		e.store.Close()
		e.store.Lease.OnFenced()
		return fmt.Errorf("%w: %s", ErrUnknownOutcome, err.Error())
	}
	e.config.Witnesses.Release(w.request.Entry.Sequence)
	e.log.mutex.Lock()
	defer e.log.mutex.Unlock()
	e.log.witnesses.unsettledBytes -= w.request.Bytes
	return nil
}

// sealWitnesses repeats Witnesses.Recover. It returns no entries once another adapter has
// recovered the log, and so replaced the header unrecovered.
func (e *Engine) sealWitnesses(ctx context.Context, incarnation uint64, unrecovered kv.Mutation) ([][]byte, error) {
	for timeout := sealTimeout; ; {
		limited, cancel := context.WithTimeout(ctx, timeout)
		entries, sealErr := e.config.Witnesses.Recover(limited, incarnation)
		if limited.Err() != nil {
			timeout *= 2
		}
		if cancel(); sealErr == nil || clock.Sleep(ctx, witnessPollInterval) != nil {
			return entries, sealErr
		}
		results, err := e.tables.ReadStore([]kv.Query{{Begin: unrecovered.Key}})
		if err != nil || len(results[0].Pairs) == 0 || !bytes.Equal(results[0].Pairs[0].Value, unrecovered.Value) {
			return nil, err
		}
	}
}

// recoverWitnessed adds to a revoked log, of which stored is a copy, the entries that only
// witnesses have. Two majorities can hold different unacknowledged entries, so only the
// first recovery changes the log. Later reads of the engine see the result.
func (e *Engine) recoverWitnessed(header commitlog.Header, stored *commitlog.Log) error {
	if e.config.Witnesses == nil {
		return fmt.Errorf("%w: the log of incarnation %d needs lock witnesses", ErrUnavailable, header.Incarnation)
	}
	ctx, cancel := context.WithTimeout(e.store.Lifetime, e.config.StoreTimeout)
	defer cancel()
	unrecovered := header.Encode()
	encoded, err := e.sealWitnesses(ctx, header.Incarnation, unrecovered)
	if err != nil {
		return e.store.TranslateReadError(err)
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
	header.NeedsWitnesses = false
	mutations := record.Finish([]kv.Mutation{header.Encode()}, header.Incarnation, e.format.Load().Limits.ValueBytes)
	_, err = kv.Transact(ctx, e.store.DB, kv.TransactOptions{Priority: kv.PriorityImmediate, RetryUnknown: true}, func(transaction *kv.Transaction) error {
		current, _, err := transaction.Get(ctx, unrecovered.Key)
		if err == nil && bytes.Equal(current, unrecovered.Value) {
			for _, mutation := range mutations {
				transaction.Set(mutation.Key, mutation.Value)
			}
		}
		return err
	})
	if err != nil {
		return e.store.TranslateReadError(err)
	}
	return e.store.RefreshVersion(e.store.Lifetime)
}
