package analyze

import (
	"errors"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/format/rowv2"
)

// maxDatumOverheadBytes covers the flag and length of a string datum, and a whole datum of a number or time.
const maxDatumOverheadBytes = 48

// rowReader presents each table row as datums.
type rowReader struct {
	source       *scan.Source
	context      *sqltype.Context
	decoder      *codec.TableDecoder
	allowsPoints bool
	collations   []collation.Collation
	row          codec.Row
	// datums has each column of the current row.
	datums [][]byte
	// sortKeys has the sort key of each non-null string, and the datum of other values.
	sortKeys [][]byte
}

func newRowReader(request *tipb.AnalyzeColumnsReq, source *scan.Source) (*rowReader, error) {
	count := len(request.GetColumnsInfo())
	if count == 0 {
		return nil, errors.New("empty columns_info")
	}
	decoder, err := codec.NewTableDecoder(request.ColumnsInfo, request.PrimaryColumnIds, request.PrimaryPrefixColumnIds)
	if err != nil {
		return nil, err
	}
	r := &rowReader{
		source: source, context: sqltype.NewContext(), decoder: decoder, allowsPoints: len(request.PrimaryColumnIds) == 0,
		collations: make([]collation.Collation, count), row: make(codec.Row, count),
		datums: make([][]byte, count), sortKeys: make([][]byte, count),
	}
	r.context.ReserveMemory = source.Limiter.ReserveMemory
	for index := range decoder.Schema {
		if fieldType := &decoder.Schema[index]; fieldType.IsString() {
			if r.collations[index], err = collation.Lookup(fieldType.CollationID); err != nil {
				return nil, err
			}
		}
	}
	return r, nil
}

func (r *rowReader) isNull(index int) bool { return r.datums[index][0] == codec.FlagNull }

// visitRows calls visit after loading each row.
func (r *rowReader) visitRows(visit func(pair *scan.Pair) error) error {
	r.source.Snapshot.UseExcerpts(func(_ []byte, excerpt rowv2.Excerpt) bool { return excerpt.HasColumns(r.decoder.SortedColumnIDs) })
	scanner := r.source.NewScanner(scan.Options{KeyOnly: r.decoder.IsKeyOnly}, r.allowsPoints)
	return scanner.VisitPairs(func(pair *scan.Pair) error {
		if err := r.loadRow(pair); err != nil {
			return err
		}
		return visit(pair)
	})
}

func (r *rowReader) loadRow(pair *scan.Pair) error {
	if err := r.decoder.Decode(r.row, pair.Key, pair.Value, pair.CommitTS); err != nil {
		return err
	}
	for index := range r.row {
		if err := r.loadColumn(index); err != nil {
			return err
		}
	}
	return nil
}

func (r *rowReader) loadColumn(index int) (err error) {
	cell, fieldType := &r.row[index], &r.decoder.Schema[index]
	if r.datums[index], err = r.context.GrowBuffer(r.datums[index][:0], cell.GetByteCount()+maxDatumOverheadBytes); err != nil {
		return err
	}
	if r.datums[index], err = cell.AppendDatum(r.datums[index], r.context, fieldType); err != nil {
		return err
	}
	rule, text := collation.Binary, r.datums[index]
	if fieldType.IsString() && !r.isNull(index) {
		value, err := cell.GetValue(r.context, fieldType)
		if err != nil {
			return err
		}
		rule, text = r.collations[index], value.Bytes
	}
	if r.sortKeys[index], err = r.context.GrowBuffer(r.sortKeys[index][:0], rule.GetMaxSortKeySize(text)); err == nil {
		r.sortKeys[index] = rule.AppendSortKey(r.sortKeys[index], text)
	}
	return err
}
