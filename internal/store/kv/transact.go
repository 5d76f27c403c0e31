package kv

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/parvane/kvbridge/internal/base/retry"
)

var transactBackoff = retry.Backoff{InitialDelay: time.Millisecond, MaxDelay: 250 * time.Millisecond, HasJitter: true}

// TransactOptions configure Transact. The zero value never applies a
// transaction twice.
type TransactOptions struct {
	Priority Priority
	// RetryUnknown runs the function again after a commit with an unknown result.
	// The function must then be idempotent: it may read its own earlier writes.
	RetryUnknown bool
}

// Transact runs run in a new transaction and commits it, and repeats both with
// backoff while the error satisfies IsRetryable and ctx has not ended. It
// returns the commit version, or the read version if run wrote nothing.
//
// When a commit's result is unknown, Transact first aborts that commit in case
// it is still in flight, so that it either was applied or never will be. It
// then retries if options.RetryUnknown is set, and otherwise fails. Only if ctx
// ends or db closes before the abort can the commit still be applied later.
//
// The error matches ErrUnknownResult exactly when some attempt may have been
// applied. It then satisfies neither IsRetryable nor IsNotCommitted.
func Transact(ctx context.Context, db DB, options TransactOptions, run func(*Transaction) error) (Version, error) {
	mayBeApplied := false
	for attempt := 0; ; attempt++ {
		version, isUnknown, err := attemptTransaction(ctx, db, options.Priority, run)
		if err == nil {
			return version, nil
		}
		mayBeApplied = mayBeApplied || isUnknown
		if (isUnknown && options.RetryUnknown) || (!isUnknown && IsRetryable(err)) {
			waitErr := transactBackoff.Sleep(ctx, attempt)
			if waitErr == nil {
				continue
			}
			err = fmt.Errorf("%w (last attempt: %s)", waitErr, err.Error())
		}
		if mayBeApplied {
			return 0, wrapUnknownResult(err)
		}
		return 0, err
	}
}

// wrapUnknownResult marks err as an unknown result. It keeps err in the chain
// unless that would make the result satisfy IsNotCommitted.
func wrapUnknownResult(err error) error {
	switch {
	case IsNotCommitted(err):
		return fmt.Errorf("%w: %s", ErrUnknownResult, err.Error())
	case errors.Is(err, ErrUnknownResult):
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnknownResult, err)
}

func attemptTransaction(
	ctx context.Context, db DB, priority Priority, run func(*Transaction) error,
) (version Version, isUnknown bool, err error) {
	transaction, err := Begin(ctx, db, priority)
	if err != nil {
		return 0, false, err
	}
	if err := run(transaction); err != nil {
		return 0, false, err
	}
	if transaction.commit.IsReadOnly() {
		return transaction.ReadVersion(), false, nil
	}
	abortRange := newAbortRange()
	transaction.AddReadConflict(abortRange)
	transaction.AddWriteConflict(abortRange)
	version, err = transaction.Commit(ctx)
	if err == nil || IsNotCommitted(err) {
		return version, false, err
	}
	if abortErr := abortCommit(ctx, db, priority, abortRange); abortErr != nil {
		return 0, true, abortErr
	}
	return 0, true, err
}

// newAbortRange returns a conflict range that is unique to one commit. No data
// is stored in it.
func newAbortRange() Range {
	return KeyRange(binary.BigEndian.AppendUint64([]byte{0xfe}, rand.Uint64()))
}

// abortCommit commits a write conflict on abortRange, after which a commit in
// flight that read-conflicts on it cannot be applied.
func abortCommit(ctx context.Context, db DB, priority Priority, abortRange Range) error {
	for attempt := 0; ; attempt++ {
		version, err := db.GetReadVersion(ctx, priority)
		if err == nil {
			_, err = db.Commit(ctx, &Commit{ReadVersion: version, WriteConflicts: []Range{abortRange}, Priority: priority})
		}
		if !IsRetryable(err) && !errors.Is(err, ErrUnknownResult) {
			return err
		}
		if err := transactBackoff.Sleep(ctx, attempt); err != nil {
			return err
		}
	}
}
