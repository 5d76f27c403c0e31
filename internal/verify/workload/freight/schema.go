// Package freight is the main workload: Parvane's mix of shipment and billing
// transactions, with checks of every read and of the final state.
package freight

import (
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// Row sizes in bytes.
const (
	shipmentSize     = 1000
	eventSize        = 200
	accountSize      = 200
	invoiceLineSize  = 300
	meanDocumentSize = 27_000
	maxDocumentSize  = 6 << 20
)

// Columns of shipment.
const (
	shipmentTrackingNumber = iota
	shipmentStatus
	// shipmentEventCount is also the row's version and the sequence number of its newest event.
	shipmentEventCount
	shipmentLastEventID
	// shipmentDocumentSize is zero without a document. A document has its shipment's id.
	shipmentDocumentSize
	shipmentColumnCount
)

// Columns of event.
const (
	eventShipmentID = iota
	eventSequence
	eventPreviousID
	eventColumnCount
)

// Columns of account.
const (
	accountBalance = iota
	// accountVersion counts the transfers from and to the account.
	accountVersion
	accountColumnCount
)

// Columns of invoice_line.
const (
	linePayerID = iota
	linePayeeID
	lineAmount
	lineColumnCount
)

const (
	// MinRowCount is the smallest dataset, in which a statement still finds its 100 lines.
	MinRowCount = 1000

	statusCount       = 8
	eventsPerShipment = 2
	linesPerAccount   = 3
	initialBalance    = 1_000_000
	trackingBits      = 61
)

// schema is the tables of one dataset and the functions that define their initial rows.
type schema struct {
	shipment, event, account, invoiceLine, document   table.Table
	trackingIndex, statusIndex, eventIndex, lineIndex table.Index

	shipmentCount, eventCount, accountCount, lineCount int64
}

func newSchema(d *dataset.Dataset) *schema {
	id, tenth := d.FirstTableID, d.RowCount/10
	return &schema{
		shipment:    table.Table{Name: "shipment", ID: id, ColumnCount: shipmentColumnCount},
		event:       table.Table{Name: "event", ID: id + 1, ColumnCount: eventColumnCount},
		account:     table.Table{Name: "account", ID: id + 2, ColumnCount: accountColumnCount},
		invoiceLine: table.Table{Name: "invoice_line", ID: id + 3, ColumnCount: lineColumnCount},
		document:    table.Table{Name: "document", ID: id + 4, Incompressible: true},

		trackingIndex: table.Index{Name: "shipment_tracking", TableID: id, ID: 1, Columns: []int{shipmentTrackingNumber}, Unique: true},
		statusIndex:   table.Index{Name: "shipment_status", TableID: id, ID: 2, Columns: []int{shipmentStatus}},
		eventIndex:    table.Index{Name: "event_shipment", TableID: id + 1, ID: 1, Columns: []int{eventShipmentID, eventSequence}},
		lineIndex:     table.Index{Name: "invoice_line_payer", TableID: id + 3, ID: 1, Columns: []int{linePayerID}},

		shipmentCount: 2 * tenth, eventCount: 2 * eventsPerShipment * tenth,
		accountCount: tenth, lineCount: linesPerAccount * tenth,
	}
}

// getTrackingNumber is injective. Initial shipments take evenly spaced even
// numbers, and new ones take odd numbers scattered between them.
func (s *schema) getTrackingNumber(shipmentID int64) int64 {
	if shipmentID <= s.shipmentCount {
		return 2 * shipmentID * (1 << trackingBits / s.shipmentCount)
	}
	const oddMultiplier = 0x9e3779b97f4a7c15
	return int64(uint64(shipmentID)*oddMultiplier%(1<<trackingBits))*2 + 1
}

// newInitialShipment assigns statuses in blocks of ids, so that the status index has the order of the table.
func (s *schema) newInitialShipment(id int64) table.Row {
	row := table.Row{ID: id, Size: shipmentSize}
	row.Columns[shipmentTrackingNumber] = s.getTrackingNumber(id)
	row.Columns[shipmentStatus] = (id - 1) * statusCount / s.shipmentCount
	row.Columns[shipmentEventCount] = eventsPerShipment
	row.Columns[shipmentLastEventID] = id * eventsPerShipment
	return row
}

func newEvent(id, shipmentID, sequence, previousID int64) table.Row {
	row := table.Row{ID: id, Size: eventSize}
	row.Columns[eventShipmentID], row.Columns[eventSequence], row.Columns[eventPreviousID] = shipmentID, sequence, previousID
	return row
}

func newInitialEvent(id int64) table.Row {
	sequence, previousID := (id-1)%eventsPerShipment+1, id-1
	if sequence == 1 {
		previousID = 0
	}
	return newEvent(id, (id-1)/eventsPerShipment+1, sequence, previousID)
}

func newInitialAccount(id int64) table.Row {
	row := table.Row{ID: id, Size: accountSize}
	row.Columns[accountBalance] = initialBalance
	return row
}

func newLine(id, payerID, payeeID, amount int64) table.Row {
	row := table.Row{ID: id, Size: invoiceLineSize}
	row.Columns[linePayerID], row.Columns[linePayeeID], row.Columns[lineAmount] = payerID, payeeID, amount
	return row
}

// newInitialLine returns a line that is already part of the initial balances.
func (s *schema) newInitialLine(id int64) table.Row {
	payerID := (id-1)/linesPerAccount + 1
	return newLine(id, payerID, payerID%s.accountCount+1, id%1000+1)
}

func (s *schema) getStreams() []dataset.Stream {
	return []dataset.Stream{
		dataset.NewIndexStream(&s.trackingIndex, s.shipmentCount, s.newInitialShipment),
		dataset.NewIndexStream(&s.statusIndex, s.shipmentCount, s.newInitialShipment),
		dataset.NewRowStream(&s.shipment, s.shipmentCount, shipmentSize, s.newInitialShipment),
		dataset.NewIndexStream(&s.eventIndex, s.eventCount, newInitialEvent),
		dataset.NewRowStream(&s.event, s.eventCount, eventSize, newInitialEvent),
		dataset.NewRowStream(&s.account, s.accountCount, accountSize, newInitialAccount),
		dataset.NewIndexStream(&s.lineIndex, s.lineCount, s.newInitialLine),
		dataset.NewRowStream(&s.invoiceLine, s.lineCount, invoiceLineSize, s.newInitialLine),
		dataset.NewRowStream(&s.document, 0, meanDocumentSize, nil),
	}
}
