package freight

import (
	"context"
	"fmt"
	"hash/maphash"
	"time"

	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// An invariant says that two multisets are equal. The check adds the members of
// one to a digest and subtracts the members of the other, in any order, so it
// takes constant memory. A difference escapes with a probability near 2^-64.
type invariant int

const (
	trackingIndexMatches invariant = iota
	statusIndexMatches
	eventIndexMatches
	lineIndexMatches
	eventsMatchShipments
	eventsFormChains
	balancesMatchLines
	versionsMatchLines
	documentsMatchShipments
	invariantCount
)

var invariantDescriptions = [invariantCount]string{
	trackingIndexMatches:    "index shipment_tracking differs from its table",
	statusIndexMatches:      "index shipment_status differs from its table",
	eventIndexMatches:       "index event_shipment differs from its table",
	lineIndexMatches:        "index invoice_line_payer differs from its table",
	eventsMatchShipments:    "the events' sequence numbers differ from the shipments' event counts",
	eventsFormChains:        "the events differ from those that shipments and later events refer to",
	balancesMatchLines:      "the account balances differ from the invoice lines",
	versionsMatchLines:      "the accounts' transfer counts differ from the invoice lines",
	documentsMatchShipments: "the documents differ from those that shipments refer to",
}

// digest summarizes a multiset with signed multiplicities. Sums wrap around.
type digest struct{ count, idSum, hashSum int64 }

func (d *digest) add(multiplicity, rowID int64, detail uint64) {
	d.count += multiplicity
	d.idSum += multiplicity * rowID
	d.hashSum += multiplicity * int64(table.Mix(table.Mix(uint64(rowID))+detail)|1)
}

func (d *digest) merge(other digest) {
	d.count, d.idSum, d.hashSum = d.count+other.count, d.idSum+other.idSum, d.hashSum+other.hashSum
}

// String names the row when the difference is consistent with a single one.
func (d digest) String() string {
	if d.count != 0 && d.idSum%d.count == 0 {
		return fmt.Sprintf("net difference %d, possibly at row id %d", d.count, d.idSum/d.count)
	}
	return fmt.Sprintf("net difference %d", d.count)
}

// tally is what one scan worker has seen.
type tally struct {
	digests       [invariantCount]digest
	balanceSum    int64
	initialCounts map[*table.Table]int64
	// acknowledged holds the rows found of acknowledged transactions, by ledger number.
	acknowledged map[int64]digest
}

type checker struct {
	*Workload
	hashSeed maphash.Seed
	outcomes map[int64]*dataset.Ledger
	tallies  [dataset.ScanWorkerCount]*tally
}

// Check reads all tables and indexes at one timestamp and records the violated invariants.
func (w *Workload) Check(ctx context.Context) error {
	e, start := w.environment, time.Now()
	timestamp, release, err := dataset.HoldSnapshot(ctx, e.Pool[0])
	if err != nil {
		return err
	}
	defer release()
	c := &checker{Workload: w, hashSeed: maphash.MakeSeed()}
	if c.outcomes, err = w.data.ReadLedgers(ctx, e, timestamp, w.ledgers); err != nil {
		return err
	}
	for i := range c.tallies {
		c.tallies[i] = &tally{initialCounts: map[*table.Table]int64{}, acknowledged: map[int64]digest{}}
	}
	keyCount, err := dataset.Scan(ctx, e, timestamp,
		c.newTableTask(&w.document, meanDocumentSize, c.visitDocument),
		c.newTableTask(&w.shipment, shipmentSize, c.visitShipment),
		c.newTableTask(&w.event, eventSize, c.visitEvent),
		c.newTableTask(&w.account, accountSize, c.visitAccount),
		c.newTableTask(&w.invoiceLine, invoiceLineSize, c.visitLine),
		c.newIndexTask(&w.trackingIndex, trackingIndexMatches),
		c.newIndexTask(&w.statusIndex, statusIndexMatches),
		c.newIndexTask(&w.eventIndex, eventIndexMatches),
		c.newIndexTask(&w.lineIndex, lineIndexMatches))
	if err != nil {
		return err
	}
	c.checkTotals(c.mergeTallies())
	e.Printf("checked %d keys at timestamp %d in %.1f s", keyCount, timestamp, time.Since(start).Seconds())
	return nil
}

func (c *checker) reportf(format string, arguments ...any) {
	c.environment.Recorder.RecordFailure(measure.Violationf(format, arguments...))
}

func (c *checker) newTableTask(tbl *table.Table, rowSize int, visit func(*tally, *table.Row)) dataset.ScanTask {
	return dataset.ScanTask{Range: tbl.GetRange(), EntrySize: rowSize, Visit: func(worker int, key, value []byte) error {
		row, err := tbl.DecodePair(key, value)
		if err != nil {
			c.reportf("%v", err)
			return nil
		}
		t := c.tallies[worker]
		if dataset.GetLedgerNumber(row.ID) == 0 {
			t.initialCounts[tbl]++
		} else if tbl != &c.document {
			c.checkOutcome(t, tbl, row.ID)
		}
		visit(t, &row)
		return nil
	}}
}

func (c *checker) newIndexTask(index *table.Index, matches invariant) dataset.ScanTask {
	return dataset.ScanTask{Range: index.GetRange(), EntrySize: 50, Visit: func(worker int, key, value []byte) error {
		if entry, err := index.DecodeEntry(key, value); err != nil {
			c.reportf("%v", err)
		} else {
			c.tallies[worker].digests[matches].add(1, entry.ID, c.hashEntry(key, value))
		}
		return nil
	}}
}

func (c *checker) hashEntry(key, value []byte) uint64 {
	return maphash.Bytes(c.hashSeed, key) + maphash.Bytes(c.hashSeed, value)
}

func (c *checker) expectEntry(t *tally, index *table.Index, matches invariant, row *table.Row) {
	t.digests[matches].add(-1, row.ID, c.hashEntry(index.EncodeEntry(row)))
}

// checkOutcome compares a row that a transaction inserted with what its front end was told.
func (c *checker) checkOutcome(t *tally, tbl *table.Table, id int64) {
	ledger := c.outcomes[dataset.GetLedgerNumber(id)]
	switch {
	case ledger == nil || ledger.IsComplete && id >= ledger.GetFirstID()+ledger.Count:
		c.reportf("%s %d exists, but no transaction had that id", tbl.Name, id)
	case ledger.Exceptions[id] == dataset.Failed:
		c.reportf("%s %d exists, but its transaction was reported as failed", tbl.Name, id)
	case ledger.Exceptions[id] == dataset.Acknowledged:
		found := t.acknowledged[ledger.Number]
		found.add(1, id, 0)
		t.acknowledged[ledger.Number] = found
	}
}

func (c *checker) visitShipment(t *tally, row *table.Row) {
	c.expectEntry(t, &c.trackingIndex, trackingIndexMatches, row)
	c.expectEntry(t, &c.statusIndex, statusIndexMatches, row)
	for sequence := int64(1); sequence <= row.Columns[shipmentEventCount]; sequence++ {
		t.digests[eventsMatchShipments].add(-1, row.ID, uint64(sequence))
	}
	if eventID := row.Columns[shipmentLastEventID]; eventID != 0 {
		t.digests[eventsFormChains].add(-1, eventID, uint64(row.ID))
	}
	if size := row.Columns[shipmentDocumentSize]; size != 0 {
		t.digests[documentsMatchShipments].add(-1, row.ID, uint64(size))
	}
}

func (c *checker) visitEvent(t *tally, row *table.Row) {
	shipmentID := row.Columns[eventShipmentID]
	c.expectEntry(t, &c.eventIndex, eventIndexMatches, row)
	t.digests[eventsMatchShipments].add(1, shipmentID, uint64(row.Columns[eventSequence]))
	t.digests[eventsFormChains].add(1, row.ID, uint64(shipmentID))
	if previousID := row.Columns[eventPreviousID]; previousID != 0 {
		t.digests[eventsFormChains].add(-1, previousID, uint64(shipmentID))
	}
}

func (c *checker) visitAccount(t *tally, row *table.Row) {
	t.balanceSum += row.Columns[accountBalance]
	t.digests[balancesMatchLines].add(row.Columns[accountBalance]-initialBalance, row.ID, 0)
	t.digests[versionsMatchLines].add(row.Columns[accountVersion], row.ID, 0)
}

func (c *checker) visitLine(t *tally, row *table.Row) {
	c.expectEntry(t, &c.lineIndex, lineIndexMatches, row)
	if dataset.GetLedgerNumber(row.ID) == 0 {
		return
	}
	payerID, payeeID, amount := row.Columns[linePayerID], row.Columns[linePayeeID], row.Columns[lineAmount]
	t.digests[balancesMatchLines].add(amount, payerID, 0)
	t.digests[balancesMatchLines].add(-amount, payeeID, 0)
	t.digests[versionsMatchLines].add(-1, payerID, 0)
	t.digests[versionsMatchLines].add(-1, payeeID, 0)
}

func (c *checker) visitDocument(t *tally, row *table.Row) {
	t.digests[documentsMatchShipments].add(1, row.ID, uint64(row.Size))
}

func (c *checker) mergeTallies() *tally {
	total := c.tallies[0]
	for _, t := range c.tallies[1:] {
		total.balanceSum += t.balanceSum
		for i := range t.digests {
			total.digests[i].merge(t.digests[i])
		}
		for tbl, count := range t.initialCounts {
			total.initialCounts[tbl] += count
		}
		for number, found := range t.acknowledged {
			found.merge(total.acknowledged[number])
			total.acknowledged[number] = found
		}
	}
	return total
}

func (c *checker) checkTotals(total *tally) {
	for tbl, expected := range map[*table.Table]int64{
		&c.shipment: c.shipmentCount, &c.event: c.eventCount, &c.account: c.accountCount, &c.invoiceLine: c.lineCount,
	} {
		if count := total.initialCounts[tbl]; count != expected {
			c.reportf("table %s has %d initial rows, expected %d", tbl.Name, count, expected)
		}
	}
	if expected := c.accountCount * initialBalance; total.balanceSum != expected {
		c.reportf("money is not conserved: the balances sum to %d, expected %d", total.balanceSum, expected)
	}
	for i, difference := range total.digests {
		if difference != (digest{}) {
			c.reportf("%s (%v)", invariantDescriptions[i], difference)
		}
	}
	for number, ledger := range c.outcomes {
		if !ledger.IsComplete {
			continue
		}
		difference := total.acknowledged[number]
		for id := ledger.GetFirstID(); id < ledger.GetFirstID()+ledger.Count; id++ {
			if ledger.Exceptions[id] == dataset.Acknowledged {
				difference.add(-1, id, 0)
			}
		}
		if difference != (digest{}) {
			c.reportf("acknowledged commits are missing: front end %d had %d (%v)", number, ledger.CountOutcomes(dataset.Acknowledged), difference)
		}
	}
}
