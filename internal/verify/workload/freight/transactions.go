package freight

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

const (
	trackedEventCount  = 10
	statementLineCount = 100
	// documentSigma is the log-normal shape: the median is 8.8 KB, one document
	// in 1,400 exceeds 1 MiB, and one in 170,000 reaches the maximum.
	documentSigma = 1.5
)

// session is one SQL connection.
type session struct {
	*Workload
	frontend *frontend.Frontend
	ledger   *dataset.LedgerWriter
	random   *rand.Rand
	rows     []table.Row // reused by range reads
}

func (s *session) runNext(ctx context.Context) (measure.Kind, error) {
	mix := &s.mix
	switch percentile := s.random.IntN(100); {
	case percentile < mix.trackPercent:
		return measure.Kind{Name: "track"}, s.track(ctx, s.readShipments.DrawID(s.random))
	case percentile < mix.trackPercent+mix.scanEventPercent:
		return measure.Kind{Name: "scan_event", IsWrite: true}, s.scanEvent(ctx, s.writtenShipments.DrawID(s.random))
	case percentile < mix.trackPercent+mix.scanEventPercent+mix.billPercent:
		payerID, payeeID := s.writtenAccounts.DrawID(s.random), s.writtenAccounts.DrawID(s.random)
		for payeeID == payerID {
			payeeID = s.writtenAccounts.DrawID(s.random)
		}
		_, err := s.bill(ctx, frontend.Pessimistic, payerID, payeeID)
		return measure.Kind{Name: "bill", IsWrite: true}, err
	case percentile < mix.trackPercent+mix.scanEventPercent+mix.billPercent+mix.bookPercent:
		return measure.Kind{Name: "book", IsWrite: true}, s.book(ctx)
	default:
		return measure.Kind{Name: "statement"}, s.readStatement(ctx, s.readLines.DrawID(s.random))
	}
}

// track reads a shipment and its newest events. The shipment determines exactly
// which index entries and events the same snapshot must contain.
func (s *session) track(ctx context.Context, shipmentID int64) error {
	snapshot, err := s.frontend.BeginSnapshot(ctx)
	if err != nil {
		return err
	}
	shipment, err := snapshot.GetRow(ctx, &s.shipment, shipmentID)
	if err != nil {
		return err
	}
	if s.rows, err = snapshot.ScanIndexDescending(ctx, s.rows[:0], &s.eventIndex, shipmentID, trackedEventCount); err != nil {
		return err
	}
	eventCount := shipment.Columns[shipmentEventCount]
	if int64(len(s.rows)) != min(eventCount, trackedEventCount) {
		return measure.Violationf("read at %d: shipment %d has %d events, but the index scan returned %d entries",
			snapshot.Timestamp, shipmentID, eventCount, len(s.rows))
	}
	events, err := snapshot.GetRows(ctx, &s.event, s.rows)
	if err != nil {
		return err
	}
	expectedID := shipment.Columns[shipmentLastEventID]
	for i, event := range events {
		sequence, previousID := eventCount-int64(i), event.Columns[eventPreviousID]
		entry := s.rows[i]
		if event != newEvent(expectedID, shipmentID, sequence, previousID) ||
			entry.Columns[eventShipmentID] != shipmentID || entry.Columns[eventSequence] != sequence {
			return measure.Violationf("read at %d: expected event %d with sequence %d of shipment %d, got event %v by index entry %v",
				snapshot.Timestamp, expectedID, sequence, shipmentID, event, entry)
		}
		expectedID = previousID
	}
	return s.shipmentVersions.CheckRead(shipmentID, eventCount, snapshot.Timestamp)
}

// readStatement scans consecutive initial invoice lines, which never change.
func (s *session) readStatement(ctx context.Context, firstID int64) error {
	snapshot, err := s.frontend.BeginSnapshot(ctx)
	if err != nil {
		return err
	}
	if s.rows, err = snapshot.ScanRows(ctx, s.rows[:0], &s.invoiceLine, firstID, statementLineCount); err != nil {
		return err
	}
	if len(s.rows) != statementLineCount {
		return measure.Violationf("scan at %d from invoice line %d returned %d rows, expected %d",
			snapshot.Timestamp, firstID, len(s.rows), statementLineCount)
	}
	for i, line := range s.rows {
		if expected := s.newInitialLine(firstID + int64(i)); line != expected {
			return measure.Violationf("scan at %d returned invoice line %v, expected %v", snapshot.Timestamp, line, expected)
		}
	}
	return nil
}

// write runs a write transaction, which must insert exactly one event, invoice
// line or shipment with newID. That row is the evidence of its commit.
func (s *session) write(ctx context.Context, mode frontend.Mode, body func(t *frontend.Transaction, newID int64) error) (uint64, error) {
	newID := s.ledger.TakeID()
	commitTS, err := s.frontend.Execute(ctx, mode, func(t *frontend.Transaction) error { return body(t, newID) })
	s.ledger.RecordOutcome(newID, err)
	return commitTS, err
}

// scanEvent advances a shipment's status and appends an event.
func (s *session) scanEvent(ctx context.Context, shipmentID int64) error {
	var after table.Row
	commitTS, err := s.write(ctx, frontend.Pessimistic, func(t *frontend.Transaction, eventID int64) error {
		before, err := t.LockRow(ctx, &s.shipment, shipmentID)
		if err != nil {
			return err
		}
		after = before
		after.Columns[shipmentStatus] = (before.Columns[shipmentStatus] + 1) % statusCount
		after.Columns[shipmentEventCount]++
		after.Columns[shipmentLastEventID] = eventID
		if err := errors.Join(t.UpdateRow(&s.shipment, &after), t.ReplaceIndexEntry(&s.statusIndex, &before, &after)); err != nil {
			return err
		}
		event := newEvent(eventID, shipmentID, after.Columns[shipmentEventCount], before.Columns[shipmentLastEventID])
		return t.InsertRow(ctx, &s.event, &event, &s.eventIndex)
	})
	if err != nil {
		return err
	}
	return s.shipmentVersions.RecordCommit(shipmentID, after.Columns[shipmentEventCount], commitTS)
}

// bill moves money and returns the new version of the account with the lower
// id. It locks in id order, because TiDB returns a deadlock to the application.
func (s *session) bill(ctx context.Context, mode frontend.Mode, payerID, payeeID int64) (int64, error) {
	amount := 1 + s.random.Int64N(1000)
	var accounts [2]table.Row
	commitTS, err := s.write(ctx, mode, func(t *frontend.Transaction, lineID int64) (err error) {
		for i, accountID := range [2]int64{min(payerID, payeeID), max(payerID, payeeID)} {
			if accounts[i], err = t.LockRow(ctx, &s.account, accountID); err != nil {
				return err
			}
			if accountID == payerID {
				accounts[i].Columns[accountBalance] -= amount
			} else {
				accounts[i].Columns[accountBalance] += amount
			}
			accounts[i].Columns[accountVersion]++
			if err := t.UpdateRow(&s.account, &accounts[i]); err != nil {
				return err
			}
		}
		line := newLine(lineID, payerID, payeeID, amount)
		return t.InsertRow(ctx, &s.invoiceLine, &line, &s.lineIndex)
	})
	for i := 0; err == nil && i < len(accounts); i++ {
		err = s.accountVersions.RecordCommit(accounts[i].ID, accounts[i].Columns[accountVersion], commitTS)
	}
	return accounts[0].Columns[accountVersion], err
}

// book inserts a shipment, and a document one time in ten.
func (s *session) book(ctx context.Context) error {
	documentSize := 0
	if s.random.IntN(10) == 0 {
		documentSize = drawDocumentSize(s.random)
	}
	_, err := s.write(ctx, frontend.Optimistic, func(t *frontend.Transaction, shipmentID int64) error {
		shipment := table.Row{ID: shipmentID, Size: shipmentSize}
		shipment.Columns[shipmentTrackingNumber] = s.getTrackingNumber(shipmentID)
		shipment.Columns[shipmentDocumentSize] = int64(documentSize)
		if err := t.InsertRow(ctx, &s.shipment, &shipment, &s.trackingIndex, &s.statusIndex); err != nil || documentSize == 0 {
			return err
		}
		return t.InsertRow(ctx, &s.document, &table.Row{ID: shipmentID, Size: documentSize})
	})
	return err
}

func drawDocumentSize(random *rand.Rand) int {
	size := meanDocumentSize * math.Exp(documentSigma*random.NormFloat64()-documentSigma*documentSigma/2)
	return int(min(max(size, table.MinRowSize), maxDocumentSize))
}
