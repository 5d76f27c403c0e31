package topology

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	futureCommitTSKey = "Ru" // upper bound of the commit timestamps that were far ahead of placement

	futureCommitTSFormatVersion = 1
)

// decodeFutureCommitTS returns the maximum for an invalid record, which is a safe bound.
func decodeFutureCommitTS(data []byte) uint64 {
	if len(data) != 1+8 || data[0] != futureCommitTSFormatVersion {
		return math.MaxUint64
	}
	return binary.BigEndian.Uint64(data[1:])
}

// RaiseFutureCommitTS raises the stored bound to at least minTS, and returns it.
func RaiseFutureCommitTS(ctx context.Context, db kv.DB, minTS uint64) (boundTS uint64, err error) {
	_, err = kv.Transact(ctx, db, kv.TransactOptions{Priority: kv.PriorityImmediate, RetryUnknown: true}, func(transaction *kv.Transaction) error {
		data, found, err := transaction.Get(ctx, []byte(futureCommitTSKey))
		if boundTS = 0; found {
			boundTS = decodeFutureCommitTS(data)
		}
		if err == nil && boundTS < minTS {
			boundTS = minTS
			transaction.Set([]byte(futureCommitTSKey), binary.BigEndian.AppendUint64([]byte{futureCommitTSFormatVersion}, minTS))
		}
		return err
	})
	return boundTS, err
}

// ReadFutureCommitTS returns the bound of RaiseFutureCommitTS, or 0.
func ReadFutureCommitTS(ctx context.Context, db kv.DB) (uint64, error) {
	return RaiseFutureCommitTS(ctx, db, 0)
}
