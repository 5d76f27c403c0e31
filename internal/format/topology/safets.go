package topology

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	safeTSReportPrefix = "Rs" // + store id: SafeTSReport
	clusterSafeTSKey   = "Rt" // SafeTSReport on all keys, with Sequence 0

	safeTSFormatVersion = 1
	safeTSReportBytes   = 1 + 2*8
)

// SafeTSReport states that no transaction can commit at or below SafeTS any more
// in the regions that one store owned in the topology with number Sequence. The
// statement stays true for ever, so writing one needs no fence.
type SafeTSReport struct {
	Sequence, SafeTS uint64
}

// Covers reports whether the report of region's owner applies to all its keys.
// The region must come from a topology whose sequence is at least r.Sequence.
func (r SafeTSReport) Covers(region *Region) bool {
	return region.OwnerSequence <= r.Sequence
}

func (r SafeTSReport) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{safeTSFormatVersion}, r.Sequence), r.SafeTS)
}

func decodeSafeTSReport(data []byte) (SafeTSReport, error) {
	if len(data) != safeTSReportBytes || data[0] != safeTSFormatVersion {
		return SafeTSReport{}, fmt.Errorf("%w: safe timestamp record of %d bytes is not in format %d", ErrCorrupt, len(data), safeTSFormatVersion)
	}
	return SafeTSReport{Sequence: binary.BigEndian.Uint64(data[1:]), SafeTS: binary.BigEndian.Uint64(data[9:])}, nil
}

// WriteSafeTSReport replaces the report of storeID.
func WriteSafeTSReport(ctx context.Context, db kv.DB, storeID uint64, report SafeTSReport) error {
	_, err := kv.Transact(ctx, db, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
		transaction.Set(makeKey(safeTSReportPrefix, storeID), report.encode())
		return nil
	})
	return err
}

// ReadSafeTSReports returns the latest reports by store id.
func ReadSafeTSReports(ctx context.Context, db kv.DB) (reports map[uint64]SafeTSReport, err error) {
	_, err = kv.Transact(ctx, db, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
		pairs, err := transaction.GetRange(ctx, makePrefixRange(safeTSReportPrefix), 0)
		reports = make(map[uint64]SafeTSReport, len(pairs))
		for index := 0; index < len(pairs) && err == nil; index++ {
			reports[parseKeyNumber(pairs[index].Key)], err = decodeSafeTSReport(pairs[index].Value)
		}
		return err
	})
	return reports, err
}

// ReadClusterSafeTS returns a timestamp at or below which no transaction can
// commit on any key, or 0. It never decreases.
func ReadClusterSafeTS(ctx context.Context, db kv.DB) (safeTS uint64, err error) {
	_, err = kv.Transact(ctx, db, kv.TransactOptions{}, func(transaction *kv.Transaction) (err error) {
		safeTS, err = getClusterSafeTS(ctx, transaction)
		return err
	})
	return safeTS, err
}

// RaiseClusterSafeTS stores safeTS unless the stored value is at least as high.
func RaiseClusterSafeTS(ctx context.Context, db kv.DB, safeTS uint64) error {
	_, err := kv.Transact(ctx, db, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
		stored, err := getClusterSafeTS(ctx, transaction)
		if err == nil && stored < safeTS {
			transaction.Set([]byte(clusterSafeTSKey), SafeTSReport{SafeTS: safeTS}.encode())
		}
		return err
	})
	return err
}

func getClusterSafeTS(ctx context.Context, transaction *kv.Transaction) (uint64, error) {
	data, found, err := transaction.Get(ctx, []byte(clusterSafeTSKey))
	if err != nil || !found {
		return 0, err
	}
	report, err := decodeSafeTSReport(data)
	return report.SafeTS, err
}
