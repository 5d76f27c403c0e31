package topology

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	safeTSReportPrefix = "Rs" // + store id: SafeTSReport
	clusterSafeTSKey   = "Rt" // SafeTSReport on all keys, with Sequence 0

	safeTSFormatVersion = 1
	// safeTSReportBytes is the length of a report without its held spans.
	safeTSReportBytes = 1 + 3*8
	// maxSafeTSReportBytes bounds what each adapter writes in each round.
	maxSafeTSReportBytes = 16 << 10
)

// SafeTSReport states that no transaction can commit at or below SafeTS any more
// in the regions that one store owned in the topology with number Sequence. The
// statement stays true for ever, so writing one needs no fence.
type SafeTSReport struct {
	Sequence, SafeTS uint64
	// OtherSafeTS, unless 0, is a higher bound for the keys outside Held.
	OtherSafeTS uint64
	// Held lists disjoint spans in key order.
	Held []HeldSpan
}

// HeldSpan is the safe timestamp of the region that had these memcomparable bounds.
type HeldSpan struct {
	StartKey, EndKey []byte
	SafeTS           uint64
}

// NewSafeTSReport returns the report on regions, whose safe timestamps are at most
// now. It lists the lowest ones, as far as they fit in a value of the store.
func NewSafeTSReport(limits kv.Limits, sequence, now uint64, regions []HeldSpan) SafeTSReport {
	report := SafeTSReport{Sequence: sequence, SafeTS: now, OtherSafeTS: now}
	regions = slices.DeleteFunc(regions, func(region HeldSpan) bool { return region.SafeTS >= now })
	slices.SortFunc(regions, func(a, b HeldSpan) int { return cmp.Compare(a.SafeTS, b.SafeTS) })
	freeBytes := min(limits.ValueBytes, maxSafeTSReportBytes) - safeTSReportBytes
	for _, region := range regions {
		report.SafeTS = min(report.SafeTS, region.SafeTS)
		if freeBytes -= len(region.appendTo(nil)); freeBytes < 0 {
			report.OtherSafeTS = region.SafeTS
			break
		}
		report.Held = append(report.Held, region)
	}
	slices.SortFunc(report.Held, func(a, b HeldSpan) int { return bytes.Compare(a.StartKey, b.StartKey) })
	return report
}

// Covers reports whether the report of region's owner applies to all its keys.
// The region must come from a topology whose sequence is at least r.Sequence.
func (r SafeTSReport) Covers(region *Region) bool {
	return region.OwnerSequence <= r.Sequence
}

// GetOverlappingSafeTS returns the minimum of otherSafeTS and of the spans that
// overlap region. spans must be disjoint and in key order.
func GetOverlappingSafeTS(spans []HeldSpan, otherSafeTS uint64, region *Region) uint64 {
	first := sort.Search(len(spans), func(index int) bool {
		return len(spans[index].EndKey) == 0 || bytes.Compare(spans[index].EndKey, region.StartKey) > 0
	})
	for _, span := range spans[first:] {
		if len(region.EndKey) > 0 && bytes.Compare(span.StartKey, region.EndKey) >= 0 {
			break
		}
		otherSafeTS = min(otherSafeTS, span.SafeTS)
	}
	return otherSafeTS
}

func (s HeldSpan) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binaryreader.AppendPrefixed(binaryreader.AppendPrefixed(buffer, s.StartKey), s.EndKey), s.SafeTS)
}

func (r SafeTSReport) encode() []byte {
	buffer := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{safeTSFormatVersion}, r.Sequence), r.SafeTS)
	if r.OtherSafeTS != 0 || len(r.Held) > 0 {
		buffer = binary.BigEndian.AppendUint64(buffer, r.OtherSafeTS)
	}
	for _, span := range r.Held {
		buffer = span.appendTo(buffer)
	}
	return buffer
}

func decodeSafeTSReport(data []byte) (SafeTSReport, error) {
	d := binaryreader.Reader{Rest: data}
	version := d.ReadUint8()
	report := SafeTSReport{Sequence: d.ReadBigEndian(), SafeTS: d.ReadBigEndian()}
	if len(d.Rest) > 0 {
		report.OtherSafeTS = d.ReadBigEndian()
	}
	for len(d.Rest) > 0 && !d.IsInvalid {
		report.Held = append(report.Held, HeldSpan{StartKey: d.ReadPrefixed(), EndKey: d.ReadPrefixed(), SafeTS: d.ReadBigEndian()})
	}
	if d.IsInvalid || version != safeTSFormatVersion {
		return SafeTSReport{}, fmt.Errorf("%w: safe timestamp record of %d bytes is not in format %d", ErrCorrupt, len(data), safeTSFormatVersion)
	}
	return report, nil
}

// WriteSafeTSReport replaces the report of storeID.
func WriteSafeTSReport(ctx context.Context, db kv.DB, storeID uint64, report SafeTSReport) error {
	_, err := kv.Transact(ctx, db, kv.TransactOptions{RetryUnknown: true}, func(transaction *kv.Transaction) error {
		transaction.Set(makeKey(safeTSReportPrefix, storeID), report.encode())
		return nil
	})
	return err
}

// SafeTSRecords is everything that the store holds about safe timestamps.
type SafeTSRecords struct {
	ClusterSafeTS uint64
	// Reports holds the latest reports by store id.
	Reports map[uint64]SafeTSReport
}

// GetSequence returns the highest topology sequence number of the reports.
func (r SafeTSRecords) GetSequence() (sequence uint64) {
	for _, report := range r.Reports {
		sequence = max(sequence, report.Sequence)
	}
	return sequence
}

// GetSafeTS returns the safe timestamp of a region from a topology whose sequence is at least GetSequence.
func (r SafeTSRecords) GetSafeTS(region *Region) uint64 {
	report := r.Reports[region.OwnerStoreID]
	if !report.Covers(region) {
		return r.ClusterSafeTS
	}
	return max(r.ClusterSafeTS, report.SafeTS, GetOverlappingSafeTS(report.Held, report.OtherSafeTS, region))
}

// ReadSafeTSRecords reads the reports and the cluster's safe timestamp.
func ReadSafeTSRecords(ctx context.Context, db kv.DB) (records SafeTSRecords, err error) {
	_, err = kv.Transact(ctx, db, kv.TransactOptions{}, func(transaction *kv.Transaction) (err error) {
		if records.ClusterSafeTS, err = getClusterSafeTS(ctx, transaction); err != nil {
			return err
		}
		pairs, err := transaction.GetRange(ctx, makePrefixRange(safeTSReportPrefix), 0)
		records.Reports = make(map[uint64]SafeTSReport, len(pairs))
		for index := 0; index < len(pairs) && err == nil; index++ {
			records.Reports[parseKeyNumber(pairs[index].Key)], err = decodeSafeTSReport(pairs[index].Value)
		}
		return err
	})
	return records, err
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
