package connect

import (
	"context"
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// RaiseFormatMarker makes the releases without format refuse the data at their
// start. The transaction must belong to a view that this package opened.
func RaiseFormatMarker(ctx context.Context, transaction *kv.Transaction, format uint8) error {
	marker, _, err := transaction.Get(ctx, []byte(formatKey))
	if version, _ := decodeMarker(marker); err == nil && version < uint64(format) {
		transaction.Set([]byte(formatKey), fmt.Append(nil, formatMagic, format))
	}
	return err
}

// ReadFormatMarker returns the marker's version, which every release that can start
// on the data supports. db must be a view that this package opened.
func ReadFormatMarker(ctx context.Context, db kv.DB) (version uint64, err error) {
	_, err = kv.Transact(ctx, db, kv.TransactOptions{Priority: kv.PriorityImmediate}, func(transaction *kv.Transaction) error {
		marker, _, err := transaction.Get(ctx, []byte(formatKey))
		if err != nil {
			return err
		}
		version, _ = decodeMarker(marker)
		return checkMarker(marker)
	})
	if err != nil {
		return 0, fmt.Errorf("read the format marker: %w", err)
	}
	return version, nil
}
