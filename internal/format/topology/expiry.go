package topology

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	expiryWatermarkKey   = "Re" // ExpiryWatermark
	progressReportPrefix = "Rp" // + store id + incarnation: ProgressReport.TS

	expiryFormatVersion = 1
)

// ProgressReport states that an incarnation has finished every write that it began before TS,
// and has read from and committed to the store since then.
type ProgressReport struct {
	StoreID, Incarnation, TS uint64
}

// ExpiryWatermark is the cluster's state of lock expiry. Package adapter/expiry has its rules.
type ExpiryWatermark struct {
	// TS is the latest expiry of a lock that a status check may roll back. It never decreases.
	TS uint64
	// UpdateTS is the timestamp of the last update.
	UpdateTS uint64
	Holds    []ExpiryHold
}

// ExpiryHold keeps the watermark at or below LimitTS while clients recover from one outage.
type ExpiryHold struct {
	// StartTS and EndTS bound the outage as far as it was observed.
	StartTS, EndTS, LimitTS uint64
	// FailedStoreID is the adapter that lost its fence in the outage, or 0.
	FailedStoreID uint64
	// RemainingRecovery is the time without any outage that ends the hold.
	RemainingRecovery time.Duration
}

// ExpiryRecords is one snapshot of everything that the store holds about lock expiry.
type ExpiryRecords struct {
	// Watermark is zero before its first update.
	Watermark ExpiryWatermark
	// Running has the reports of the incarnations that hold their fence, and Failed those of the revoked ones.
	Running, Failed []ProgressReport
	// Delays has at most one list of each incarnation.
	Delays []DelayList

	version kv.Version
	// fenceHolders is a set of incarnations.
	fenceHolders map[uint64]bool
}

// ReadExpiryRecords reads at the default priority, so it waits while the store throttles commands.
// A damaged record counts as absent: the next commit replaces it, whereas an error would stop lock expiry for good.
func ReadExpiryRecords(ctx context.Context, db kv.DB) (records ExpiryRecords, err error) {
	transaction, err := kv.Begin(ctx, db, kv.PriorityDefault)
	if err != nil {
		return records, err
	}
	results, err := transaction.GetRanges(ctx, []kv.Range{
		kv.KeyRange([]byte(expiryWatermarkKey)), makePrefixRange(progressReportPrefix), makePrefixRange(fencePrefix), makePrefixRange(delayListPrefix)})
	if err != nil {
		return records, err
	}
	watermarks, reports, fences := results[0], results[1], results[2]
	records.version, records.fenceHolders = transaction.ReadVersion(), parseFenceHolders(fences)
	for _, pair := range reports {
		if report, isValid := decodeProgressReport(pair); isValid && records.fenceHolders[report.Incarnation] {
			records.Running = append(records.Running, report)
		} else if isValid {
			records.Failed = append(records.Failed, report)
		}
	}
	for _, pair := range results[3] {
		if list, hasValidKey := decodeDelayList(pair); hasValidKey {
			records.Delays = append(records.Delays, list)
		}
	}
	if len(watermarks) > 0 {
		records.Watermark = decodeExpiryWatermark(watermarks[0].Value)
	}
	return records, nil
}

// Commit stores report if its incarnation holds its fence. Unless watermark is nil, it also replaces
// r.Watermark and removes r.Failed, and conflicts with any other such commit since r was read.
// Each of delays replaces its incarnation's list, under the same condition as report.
func (r ExpiryRecords) Commit(ctx context.Context, db kv.DB, report ProgressReport, watermark *ExpiryWatermark, delays ...DelayList) error {
	commit := &kv.Commit{ReadVersion: r.version, ReadConflicts: []kv.Range{kv.KeyRange(FenceKey(report.StoreID))}, Priority: kv.PriorityDefault}
	if r.fenceHolders[report.Incarnation] {
		commit.Mutations = append(commit.Mutations, kv.Mutation{Key: report.makeKey(), Value: makeKey("", report.TS)})
		for _, list := range delays {
			commit.Mutations = append(commit.Mutations, list.makeMutation())
		}
	}
	if watermark != nil {
		key := []byte(expiryWatermarkKey)
		commit.ReadConflicts = append(commit.ReadConflicts, kv.KeyRange(key))
		commit.Mutations = append(commit.Mutations, kv.Mutation{Key: key, Value: watermark.encode()})
		for _, failed := range r.Failed {
			commit.Mutations = append(commit.Mutations, kv.Mutation{Type: kv.Clear, Key: failed.makeKey()})
		}
	}
	for _, mutation := range commit.Mutations {
		commit.WriteConflicts = append(commit.WriteConflicts, kv.KeyRange(mutation.Key))
	}
	_, err := db.Commit(ctx, commit)
	return err
}

func (r ProgressReport) makeKey() []byte {
	return makeKey(progressReportPrefix, r.StoreID, r.Incarnation)
}

func decodeProgressReport(pair kv.Pair) (_ ProgressReport, isValid bool) {
	key, value := binaryreader.Reader{Rest: pair.Key}, binaryreader.Reader{Rest: pair.Value}
	key.ReadBytes(uint64(len(progressReportPrefix)))
	report := ProgressReport{StoreID: key.ReadBigEndian(), Incarnation: key.ReadBigEndian(), TS: value.ReadBigEndian()}
	return report, !key.IsInvalid && !value.IsInvalid && len(key.Rest) == 0
}

func (w ExpiryWatermark) encode() []byte {
	numbers := []uint64{w.TS, w.UpdateTS}
	for _, hold := range w.Holds {
		numbers = append(numbers, hold.StartTS, hold.EndTS, hold.LimitTS, hold.FailedStoreID, uint64(hold.RemainingRecovery))
	}
	buffer := []byte{expiryFormatVersion}
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

func decodeExpiryWatermark(data []byte) ExpiryWatermark {
	d := binaryreader.Reader{Rest: data}
	version := d.ReadUint8()
	watermark := ExpiryWatermark{TS: d.ReadUvarint(), UpdateTS: d.ReadUvarint()}
	for len(d.Rest) > 0 && !d.IsInvalid {
		watermark.Holds = append(watermark.Holds, ExpiryHold{
			StartTS: d.ReadUvarint(), EndTS: d.ReadUvarint(), LimitTS: d.ReadUvarint(),
			FailedStoreID: d.ReadUvarint(), RemainingRecovery: time.Duration(d.ReadUvarint()),
		})
	}
	if d.IsInvalid || version != expiryFormatVersion {
		return ExpiryWatermark{}
	}
	return watermark
}
