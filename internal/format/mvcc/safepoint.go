package mvcc

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// Placement writes this record before any adapter learns the safe point: a format version and a decimal number.
const (
	safePointKey           = "Pgc-safe-point"
	safePointFormatVersion = "\x01"
)

// BuildSafePointQuery returns the query for the safe point of garbage collection.
func BuildSafePointQuery() kv.Query {
	return kv.Query{Begin: []byte(safePointKey), End: kv.KeyAfter([]byte(safePointKey))}
}

// DecodeSafePoint takes the result of BuildSafePointQuery. It returns 0 if no safe point is stored.
func DecodeSafePoint(result kv.Result) (uint64, error) {
	if len(result.Pairs) == 0 {
		return 0, nil
	}
	digits, isKnownFormat := strings.CutPrefix(string(result.Pairs[0].Value), safePointFormatVersion)
	safePoint, err := strconv.ParseUint(digits, 10, 64)
	if !isKnownFormat || err != nil {
		return 0, fmt.Errorf("%w: %s has the value %q", ErrCorrupt, safePointKey, result.Pairs[0].Value)
	}
	return safePoint, nil
}

// ComputeCollectionTS returns the timestamp at or below which records are collected. A transaction
// that starts at safePoint is valid, so its rollback record must remain. issuedTS, a timestamp from
// placement, keeps a safe point in the future from invalidating all new transactions.
func ComputeCollectionTS(safePoint, issuedTS uint64) uint64 {
	return min(max(safePoint, 1)-1, issuedTS)
}
