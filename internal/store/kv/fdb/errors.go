package fdb

import (
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// codeClusterVersionChanged means that the client switched to another library
// version while the request was in flight.
const codeClusterVersionChanged = 1039

// refusalsByCode holds the FoundationDB errors which prove that a commit was not applied.
var refusalsByCode = map[int]error{
	1007: kv.ErrTooOld,        // transaction_too_old
	2011: kv.ErrTooOld,        // version_invalid: a read version below 1
	1009: kv.ErrFutureVersion, // future_version
	1037: kv.ErrFutureVersion, // process_behind
	1020: kv.ErrConflict,      // not_committed
	1038: kv.ErrThrottled,     // database_locked
	1042: kv.ErrThrottled,     // commit_proxy_memory_limit_exceeded
	1051: kv.ErrThrottled,     // batch_transaction_throttled
	1078: kv.ErrThrottled,     // grv_proxy_memory_limit_exceeded
	1213: kv.ErrThrottled,     // tag_throttled
	1223: kv.ErrThrottled,     // proxy_tag_throttled
	1235: kv.ErrThrottled,     // transaction_throttled_hot_shard
	1242: kv.ErrThrottled,     // transaction_rejected_range_locked
	2004: kv.ErrInvalidKey,    // key_outside_legal_range
	2005: kv.ErrInvalidKey,    // inverted_range
	2101: kv.ErrTransactionTooLarge,
	2102: kv.ErrKeyTooLarge,
	2103: kv.ErrValueTooLarge,
}

// convertCommitError maps cause, which has the FoundationDB error code. Every
// code that is not a known refusal is an unknown result.
func convertCommitError(code int, cause error) error {
	if refusal := refusalsByCode[code]; refusal != nil {
		return fmt.Errorf("%w: %w", refusal, cause)
	}
	return fmt.Errorf("%w: %w", kv.ErrUnknownResult, cause)
}

// convertReadError is convertCommitError for a request that changes nothing.
func convertReadError(code int, cause error) error {
	if refusal := refusalsByCode[code]; refusal != nil {
		return fmt.Errorf("%w: %w", refusal, cause)
	}
	if code == codeClusterVersionChanged {
		return fmt.Errorf("%w: %w", kv.ErrTooOld, cause) // an upgrade is a recovery
	}
	return cause
}
