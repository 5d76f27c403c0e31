package topology

import (
	"bytes"
	"context"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	unknownOutcomesKey = "Ro" // start timestamps of the one-phase commits whose outcome may have been collected, oldest first

	maxUnknownOutcomeCount = 4096
	timestampBytes         = 8
)

var unknownOutcomeOptions = kv.TransactOptions{Priority: kv.PriorityImmediate, RetryUnknown: true}

func containsTimestamp(timestamps []byte, ts uint64) bool {
	encoded := makeKey("", ts)
	for entry := range slices.Chunk(timestamps, timestampBytes) {
		if bytes.Equal(entry, encoded) {
			return true
		}
	}
	return false
}

// RecordUnknownOutcome stores startTS. Only the last maxUnknownOutcomeCount values are kept.
func RecordUnknownOutcome(ctx context.Context, db kv.DB, startTS uint64) error {
	_, err := kv.Transact(ctx, db, unknownOutcomeOptions, func(transaction *kv.Transaction) error {
		timestamps, _, err := transaction.Get(ctx, []byte(unknownOutcomesKey))
		if err == nil && !containsTimestamp(timestamps, startTS) {
			timestamps = slices.Concat(timestamps, makeKey("", startTS))
			transaction.Set([]byte(unknownOutcomesKey), timestamps[max(0, len(timestamps)-maxUnknownOutcomeCount*timestampBytes):])
		}
		return err
	})
	return err
}

// HasUnknownOutcome reports whether RecordUnknownOutcome has stored startTS.
func HasUnknownOutcome(ctx context.Context, db kv.DB, startTS uint64) (isUnknown bool, err error) {
	_, err = kv.Transact(ctx, db, unknownOutcomeOptions, func(transaction *kv.Transaction) error {
		timestamps, _, err := transaction.Get(ctx, []byte(unknownOutcomesKey))
		isUnknown = containsTimestamp(timestamps, startTS)
		return err
	})
	return isUnknown, err
}
