package benchmark

import (
	"fmt"
	"maps"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// Query is the measured statement.
const Query = "SELECT status, COUNT(*), SUM(amount) FROM charge WHERE depot < 50 GROUP BY status"

const (
	depotCount         = 100
	selectedDepotCount = 50
	// entryBytes is the approximate size of a key and its row.
	entryBytes = 120
)

var (
	intType     = sqltype.NewFieldType(sqltype.TypeLongLong, 0)
	decimalType = sqltype.NewFieldType(sqltype.TypeDecimal, 0)
	stringType  = sqltype.FieldType{Code: sqltype.TypeVarchar, Kind: sqltype.KindString, CollationID: collation.UTF8MB4BinID}
	// columns are depot, amount, status and note.
	columns      = []plan.Column{{ID: 2, Type: intType}, {ID: 3, Type: decimalType}, {ID: 4, Type: stringType}, {ID: 5, Type: stringType}}
	resultSchema = []sqltype.FieldType{intType, decimalType, stringType}
	statuses     = []string{"booked", "loaded", "in_transit", "at_customs", "delivered", "invoiced", "paid", "disputed"}
)

// charge is a row, which is a pseudo-random function of its position.
type charge struct {
	depot, cents int64
	status       string
}

func generateCharge(position int64) charge {
	bits := table.Mix(uint64(position) + 1)
	return charge{depot: int64(bits % depotCount), cents: int64(bits >> 16 % 10_000_000), status: statuses[bits>>48%uint64(len(statuses))]}
}

func convertCents(cents int64) decimal.Decimal {
	// The text is always a valid decimal.
	amount, _, _ := decimal.Parse(fmt.Appendf(nil, "%d.%02d", cents/100, cents%100))
	return amount
}

func newStream(d *dataset.Dataset) dataset.Stream {
	return dataset.Stream{
		Range: d.GetRange(), Count: d.RowCount, EntrySize: entryBytes,
		Encode: func(position int64, _ []byte) (key, value []byte) {
			row := generateCharge(position)
			note := fmt.Appendf(nil, "%032x%032x", table.Mix(uint64(row.cents)), table.Mix(uint64(-position)))
			return codec.EncodeRowKey(d.FirstTableID, position+1), plan.EncodeRowV2(columns, []sqltype.Value{
				{Int: row.depot}, {Decimal: convertCents(row.cents)}, {Bytes: []byte(row.status)}, {Bytes: note},
			})
		},
	}
}

func buildDAG() *tipb.DAGRequest {
	refer := func(index int) *tipb.Expr { return plan.NewColumnReference(index, columns[index].Type) }
	bound, one := plan.NewConstant(intType, sqltype.Value{Int: selectedDepotCount}), plan.NewConstant(intType, sqltype.Value{Int: 1})
	return plan.NewDAG(len(resultSchema),
		plan.NewTableScan(false, columns[:3]...),
		plan.NewSelection(plan.NewCall(tipb.ScalarFuncSig_LTInt, intType, refer(0), bound)),
		plan.NewAggregation([]*tipb.Expr{refer(2)},
			plan.NewAggregate(tipb.ExprType_Count, intType, one), plan.NewAggregate(tipb.ExprType_Sum, decimalType, refer(1))))
}

type groupTotal struct{ rowCount, cents int64 }

// totals is the query's result by status.
type totals map[string]groupTotal

func (t totals) add(status string, rowCount, cents int64) {
	t[status] = groupTotal{t[status].rowCount + rowCount, t[status].cents + cents}
}

func computeExpectedTotals(rowCount int64) totals {
	expected := totals{}
	for position := range rowCount {
		if row := generateCharge(position); row.depot < selectedDepotCount {
			expected.add(row.status, 1, row.cents)
		}
	}
	return expected
}

// verifyChunks merges the regions' partial results and compares them with t.
func (t totals) verifyChunks(chunks []tipb.Chunk) error {
	rows, err := plan.DecodeDatumRows(chunks, resultSchema)
	if err != nil {
		return err
	}
	actual := totals{}
	for _, row := range rows {
		scaled, _ := row[1].Decimal.Multiply(decimal.FromInt(100))
		cents, status := scaled.ToInt()
		if status != decimal.Exact {
			return fmt.Errorf("wrong result: sum %s is not a whole number of cents", row[1].Decimal)
		}
		actual.add(string(row[2].Bytes), row[0].Int, cents)
	}
	if !maps.Equal(t, actual) {
		return fmt.Errorf("wrong result: %v, expected %v", actual, t)
	}
	return nil
}
