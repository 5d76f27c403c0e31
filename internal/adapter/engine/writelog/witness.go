package writelog

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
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
	// isUrgent means that other transactions probably wait for the entry, so that its batch should not.
	// isOnlyWrite means that no client waits for a store commit.
	ShouldAppend(isUrgent, isOnlyWrite bool) bool
	// Append queues an entry for Flush. onDurable is called at most once, when any
	// later Recover is certain to return the entry. It does not block.
	Append(sequence uint64, entry []byte, onDurable func())
	// Flush sends the queued entries if a batch is due at now. Otherwise it returns when one will be, or the zero time.
	Flush(now time.Time) (deadline time.Time)
	// Release follows each Append once the store has the entry.
	Release(sequence uint64)
	// Recover stops the witnesses from acknowledging entries of another, revoked incarnation,
	// and then returns at least those that were acknowledged and not released. It fails
	// while too few witnesses respond.
	Recover(ctx context.Context, incarnation uint64) (entries [][]byte, err error)
}

// witnessSource is an eventqueue.Source. It needs no wake-up, because the
// foreground queue, which is flushed before it, gets each appended entry too.
type witnessSource struct{ Witnesses }

// Poll implements eventqueue.Source.
func (witnessSource) Poll() {}

// Park implements eventqueue.Source.
func (witnessSource) Park() bool { return true }

// witnessState is guarded by Log.mutex.
type witnessState struct {
	// isAnnounced is the stored commitlog.Header.NeedsWitnesses. isEnabled implies it.
	isAnnounced, isEnabled bool
	// unsettledBytes is the size of the entries that only witnesses may have. It is
	// bounded, so that a recovery adds them to the log in one store transaction.
	unsettledBytes int
}

// reserveWitnesses reports whether an entry of byteCount may be sent to the witnesses.
func (l *Log) reserveWitnesses(byteCount int, isUrgent bool) bool {
	if l.config.Witnesses == nil || byteCount > maxWitnessedEntryBytes || !l.config.Witnesses.ShouldAppend(isUrgent, !l.queues[Foreground].HasAwaitedRequests()) {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := &l.witnesses
	if !state.isEnabled || state.unsettledBytes+byteCount > l.stepBytes {
		return false
	}
	state.unsettledBytes += byteCount
	return true
}

// WaitUntilWitnessesUnneeded returns once the stored header needs no witnesses, or the
// lease is lost. Witnesses.IsAvailable must stay false.
func (l *Log) WaitUntilWitnessesUnneeded() {
	for {
		l.mutex.Lock()
		isAnnounced := l.witnesses.isAnnounced
		l.mutex.Unlock()
		if !isAnnounced || clock.Sleep(l.store.Lease.Context(), witnessPollInterval) != nil {
			return
		}
	}
}

// releaseWitnesses takes the outcome of the store commit of a witnessed request, and returns that of its write.
func (l *Log) releaseWitnesses(request *groupcommit.Request, err error) error {
	if err != nil {
		// Only a recovery can still store the entry, so the incarnation ends before its log passes it.
		l.store.Close()
		l.store.Lease.OnFenced()
		return fmt.Errorf("%w: %s", fencedstore.ErrUnknownOutcome, err.Error())
	}
	l.config.Witnesses.Release(request.Entry.Sequence)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.witnesses.unsettledBytes -= request.Bytes
	return nil
}

// sealWitnesses repeats Witnesses.Recover. It returns no entries once another adapter has
// recovered the log, and so replaced the header unrecovered.
func (l *Log) sealWitnesses(ctx context.Context, incarnation uint64, unrecovered kv.Mutation) ([][]byte, error) {
	for timeout := sealTimeout; ; {
		limited, cancel := context.WithTimeout(ctx, timeout)
		entries, sealErr := l.config.Witnesses.Recover(limited, incarnation)
		if limited.Err() != nil {
			timeout *= 2
		}
		if cancel(); sealErr == nil || clock.Sleep(ctx, witnessPollInterval) != nil {
			return entries, sealErr
		}
		results, err := l.config.ReadStore([]kv.Query{{Begin: unrecovered.Key}})
		if err != nil || len(results[0].Pairs) == 0 || !bytes.Equal(results[0].Pairs[0].Value, unrecovered.Value) {
			return nil, err
		}
	}
}

// recoverWitnessed adds to a revoked log, of which stored is a copy, the entries that only
// witnesses have. Two majorities can hold different unacknowledged entries, so only the
// first recovery changes the log. Later reads see the result.
func (l *Log) recoverWitnessed(header commitlog.Header, stored *commitlog.Log) error {
	if l.config.Witnesses == nil {
		return fmt.Errorf("%w: the log of incarnation %d needs lock witnesses", fencedstore.ErrUnavailable, header.Incarnation)
	}
	ctx, cancel := context.WithTimeout(l.store.Lifetime, l.store.ReadTimeout)
	defer cancel()
	unrecovered := header.Encode()
	encoded, err := l.sealWitnesses(ctx, header.Incarnation, unrecovered)
	if err != nil {
		return l.store.TranslateReadError(err)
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
	var mutations []kv.Mutation
	if len(isAdded) > 0 && l.config.GetFormat().Version >= mvcc.FormatVersion4 {
		var chain commitlog.Chain
		mutations, chain = record.FinishChained(nil, header.Incarnation, l.valueBytes, nil)
		header.RecoveredSequence = chain[0]
	} else {
		mutations = record.Finish(nil, header.Incarnation, l.valueBytes)
	}
	mutations = append(mutations, header.Encode())
	_, err = kv.Transact(ctx, l.store.GetFencedDB(), kv.TransactOptions{Priority: kv.PriorityImmediate, RetryUnknown: true}, func(transaction *kv.Transaction) error {
		current, _, err := transaction.Get(ctx, unrecovered.Key)
		if err == nil && bytes.Equal(current, unrecovered.Value) {
			for _, mutation := range mutations {
				transaction.Set(mutation.Key, mutation.Value)
			}
		}
		return err
	})
	if err != nil {
		return l.store.TranslateReadError(err)
	}
	return l.store.RefreshVersion(l.store.Lifetime)
}
