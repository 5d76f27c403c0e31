package freight

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikv"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// fixture is a dataset after one scan_event on shipment 1, one bill from account 1 to 2, and one book.
type fixture struct {
	*session
	t                           *testing.T
	eventID, lineID, shipmentID int64
}

func newFixture(t *testing.T, pool frontend.Pool) *fixture {
	ctx := t.Context()
	environment := &dataset.Environment{Pool: pool, Recorder: measure.NewRecorder("freight"), Progress: io.Discard}
	data, err := dataset.CreateTemporary(ctx, pool[0], MinRowCount)
	require.NoError(t, err)
	w := New(environment, data, Mixes[StandardMix])
	require.NoError(t, data.Import(ctx, environment, w.GetStreams()))
	require.NoError(t, w.Prepare(ctx))
	s := w.newSession(0, rand.New(rand.NewPCG(1, 2)))
	require.NoError(t, s.scanEvent(ctx, 1))
	_, err = s.bill(ctx, frontend.Pessimistic, 1, 2)
	require.NoError(t, err)
	require.NoError(t, s.book(ctx))
	nextID := s.ledger.TakeID()
	s.ledger.RecordOutcome(nextID, errors.New("never started"))
	return &fixture{session: s, t: t, eventID: nextID - 3, lineID: nextID - 2, shipmentID: nextID - 1}
}

// put writes value, or deletes key if value is nil.
func (f *fixture) put(key, value []byte) {
	require.NoError(f.t, dataset.Transact(f.t.Context(), f.frontend, func(t *frontend.Transaction) error {
		if value == nil {
			return t.Delete(key)
		}
		return t.Set(key, value)
	}))
}

func (f *fixture) putRow(tbl *table.Table, row table.Row) {
	f.put(tbl.EncodeKey(row.ID), tbl.EncodeRow(nil, &row))
}

func (f *fixture) getRow(tbl *table.Table, rowID int64) table.Row {
	snapshot, err := f.frontend.BeginSnapshot(f.t.Context())
	require.NoError(f.t, err)
	row, err := snapshot.GetRow(f.t.Context(), tbl, rowID)
	require.NoError(f.t, err)
	return row
}

func (f *fixture) addToColumn(tbl *table.Table, rowID int64, column int, delta int64) {
	row := f.getRow(tbl, rowID)
	row.Columns[column] += delta
	f.putRow(tbl, row)
}

func (f *fixture) deleteEntry(index *table.Index, row table.Row) {
	key, _ := index.EncodeEntry(&row)
	f.put(key, nil)
}

func TestCheckDetectsEachBrokenInvariant(t *testing.T) {
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	addresses := testcluster.Start(t, testcluster.Options{AdapterCount: 1}).PlacementAddresses()
	pool, err := frontend.OpenPool(t.Context(), 1, func(ctx context.Context) (*tikv.KVStore, error) { return frontend.Connect(ctx, addresses) })
	require.NoError(t, err)
	defer pool.Close()

	for name, test := range map[string]struct {
		corrupt func(*fixture)
		// expected is empty for a legal state.
		expected string
	}{
		"intact":                     {func(*fixture) {}, ""},
		"undetermined and committed": {func(f *fixture) { f.ledger.RecordOutcome(f.lineID, tikverr.ErrResultUndetermined) }, ""},
		"undetermined and absent":    {func(f *fixture) { f.ledger.RecordOutcome(f.ledger.TakeID(), tikverr.ErrResultUndetermined) }, ""},
		"undetermined and partial": {func(f *fixture) {
			f.ledger.RecordOutcome(f.lineID, tikverr.ErrResultUndetermined)
			f.deleteEntry(&f.lineIndex, f.getRow(&f.invoiceLine, f.lineID))
			f.put(f.invoiceLine.EncodeKey(f.lineID), nil)
		}, "the account balances differ from the invoice lines"},
		"acknowledged and absent": {func(f *fixture) { f.ledger.TakeID() }, "acknowledged commits are missing"},
		"failed and present":      {func(f *fixture) { f.ledger.RecordOutcome(f.shipmentID, errors.New("failed")) }, "was reported as failed"},
		"row of no transaction":   {func(f *fixture) { f.putRow(&f.event, newEvent(f.eventID+100, 9, 3, 18)) }, "no transaction had that id"},
		"created money":           {func(f *fixture) { f.addToColumn(&f.account, 5, accountBalance, 1) }, "money is not conserved"},
		"moved money": {func(f *fixture) {
			f.addToColumn(&f.account, 5, accountBalance, 1)
			f.addToColumn(&f.account, 6, accountBalance, -1)
		}, "the account balances differ from the invoice lines"},
		"transfer count":   {func(f *fixture) { f.addToColumn(&f.account, 1, accountVersion, 1) }, "transfer counts differ"},
		"tracking entry":   {func(f *fixture) { f.deleteEntry(&f.trackingIndex, f.newInitialShipment(7)) }, "shipment_tracking differs from its table (net difference -1, possibly at row id 7)"},
		"old status entry": {func(f *fixture) { row := f.newInitialShipment(1); f.put(f.statusIndex.EncodeEntry(&row)) }, "shipment_status differs"},
		"event entry":      {func(f *fixture) { f.deleteEntry(&f.eventIndex, f.getRow(&f.event, f.eventID)) }, "event_shipment differs"},
		"line entry":       {func(f *fixture) { f.deleteEntry(&f.lineIndex, f.newInitialLine(7)) }, "invoice_line_payer differs"},
		"event count":      {func(f *fixture) { f.addToColumn(&f.shipment, 1, shipmentEventCount, -1) }, "sequence numbers differ"},
		"event chain":      {func(f *fixture) { f.addToColumn(&f.event, f.eventID, eventPreviousID, -1) }, "later events refer to"},
		"stray document":   {func(f *fixture) { f.putRow(&f.document, table.Row{ID: 3, Size: 100}) }, "the documents differ"},
		"initial row":      {func(f *fixture) { f.put(f.invoiceLine.EncodeKey(3), nil) }, "invoice_line has 299 initial rows, expected 300"},
		"misplaced value": {func(f *fixture) {
			row := newInitialAccount(8)
			f.put(f.account.EncodeKey(9), f.account.EncodeRow(nil, &row))
		}, "account 9: payload"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, pool)
			test.corrupt(f)
			require.NoError(t, f.CompleteLedgers(t.Context()))
			// A second workload has only the stored ledgers, as a check on another machine.
			require.NoError(t, New(f.environment, f.data, Mixes[StandardMix]).Check(t.Context()))
			messages := f.environment.Recorder.Finish().ViolationMessages
			if test.expected == "" {
				assert.Empty(t, messages)
			} else {
				assert.Contains(t, strings.Join(messages, "\n"), test.expected)
			}
		})
	}
}

func TestDocumentSizes(t *testing.T) {
	const drawCount = 2_000_000
	random := rand.New(rand.NewPCG(1, 2))
	sum, largest := 0, 0
	for range drawCount {
		size := drawDocumentSize(random)
		sum, largest = sum+size, max(largest, size)
	}
	assert.InEpsilon(t, 27_000, sum/drawCount, 0.02)
	assert.Equal(t, 6<<20, largest)
}
