package fdb

import (
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// codeClusterVersionChanged means that the client switched to another library
	// version while the request was in flight.
	codeTimedOut              = 1031
	codeClusterVersionChanged = 1039
	codeIncompatibleClient    = 2125
	codePermissionDenied      = 6000
	// codeCancelled, while the request's context is live, means that its handle has reconnected.
	codeCancelled = 1025
)

// refusalsByCode holds the FoundationDB errors which prove that a commit was not applied.
var refusalsByCode = map[int]error{
	1007: kv.ErrTooOld,        // transaction_too_old
	2011: kv.ErrTooOld,        // version_invalid: a read version below 1
	1009: kv.ErrFutureVersion, // future_version
	1037: kv.ErrFutureVersion, // process_behind
	1020: kv.ErrConflict,      // not_committed
	1042: kv.ErrThrottled,     // commit_proxy_memory_limit_exceeded
	1051: kv.ErrThrottled,     // batch_transaction_throttled
	1078: kv.ErrThrottled,     // grv_proxy_memory_limit_exceeded
	1213: kv.ErrThrottled,     // tag_throttled
	1223: kv.ErrThrottled,     // proxy_tag_throttled
	1235: kv.ErrThrottled,     // transaction_throttled_hot_shard
	2004: kv.ErrInvalidKey,    // key_outside_legal_range
	2005: kv.ErrInvalidKey,    // inverted_range
	2101: kv.ErrTransactionTooLarge,
	2102: kv.ErrKeyTooLarge,
	2103: kv.ErrValueTooLarge,
}

// remediesByCode holds the FoundationDB errors that persist until an operator acts.
var remediesByCode = map[int]string{
	1038:                   "wait for the restore or replication that locked the database, or run `unlock` in fdbcli",
	1242:                   "wait for the bulk load that locked the key range",
	2130:                   "run `configure tenant_mode=optional_experimental` in fdbcli",
	2138:                   "use a key prefix that lies outside every tenant",
	codeIncompatibleClient: "install the client package of the cluster's version and restart this process",
	codePermissionDenied:   "give this process a TLS certificate and an address that the cluster trusts",
}

// persistentErrorLog limits the rate of log lines, because callers retry.
var persistentErrorLog = &rate.Sometimes{Interval: 10 * time.Second}

// reportPersistentError logs cause and returns it with its remedy. It returns
// nil if code is not in remediesByCode.
func reportPersistentError(code int, cause error) error {
	remedy, isPersistent := remediesByCode[code]
	if !isPersistent {
		return nil
	}
	persistentErrorLog.Do(func() { slog.Error("FoundationDB refuses requests", "error", cause, "remedy", remedy) })
	return fmt.Errorf("%w; %s", cause, remedy)
}

// retryProbe repeats probe until it succeeds, or backOff fails for the code of its error.
func retryProbe(probe func() error, getCode func(error) int, backOff func(code int) error) error {
	var lastErr error
	for {
		err := probe()
		if err == nil {
			return nil
		}
		if getCode(err) != codeTimedOut {
			lastErr = err
		}
		if err := backOff(getCode(err)); err != nil {
			return selectProbeError(getCode(lastErr), lastErr, err)
		}
	}
}

// selectProbeError returns lastErr, the last attempt's error with lastCode, and its remedy
// if it is persistent. Otherwise it returns finalErr, which ended the retries.
func selectProbeError(lastCode int, lastErr, finalErr error) error {
	if remedy, isPersistent := remediesByCode[lastCode]; isPersistent && lastCode != codeIncompatibleClient {
		return fmt.Errorf("%w; %s", lastErr, remedy)
	}
	return finalErr
}

// convertCommitError maps cause, which has the FoundationDB error code. Every
// code that is not a known refusal is an unknown result.
func convertCommitError(code int, cause error) error {
	if refusal := refusalsByCode[code]; refusal != nil {
		return fmt.Errorf("%w: %w", refusal, cause)
	}
	if persistent := reportPersistentError(code, cause); persistent != nil {
		// After a lost reply the library sends a second commit that aborts the first,
		// and returns that one's permission_denied although the first may be applied.
		if code != codePermissionDenied {
			return fmt.Errorf("%w: %w", kv.ErrRefused, persistent)
		}
		cause = persistent
	}
	return fmt.Errorf("%w: %w", kv.ErrUnknownResult, cause)
}

// convertReadError is convertCommitError for a request that changes nothing.
func convertReadError(code int, cause error) error {
	if refusal := refusalsByCode[code]; refusal != nil {
		return fmt.Errorf("%w: %w", refusal, cause)
	}
	if persistent := reportPersistentError(code, cause); persistent != nil {
		return fmt.Errorf("%w: %w", kv.ErrRefused, persistent)
	}
	if code == codeClusterVersionChanged || code == codeCancelled {
		return fmt.Errorf("%w: %w", kv.ErrTooOld, cause) // an upgrade or a change of coordinators is a recovery
	}
	return cause
}
