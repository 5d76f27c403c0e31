package codec

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/format/rowv2"
)

// TableDecoder locates the requested columns of table rows.
type TableDecoder struct {
	// Schema is the type of each column.
	Schema []sqltype.FieldType
	// IsKeyOnly reports that every column comes from the key.
	IsKeyOnly bool
	// SortedColumnIDs names the columns that Decode looks for in a value.
	SortedColumnIDs []int64

	columns []*tipb.ColumnInfo
	// primaryIndexes has the column index of each part of a clustered handle, or -1.
	primaryIndexes []int
	// isFilled marks the columns that the current row has supplied.
	isFilled []bool
	// indexesByID serves row format 1 and is built on first use.
	indexesByID map[int64]int
	// positions has each column's position in rows of format 2 with this layout.
	layout    []byte
	positions []int
}

// NewTableDecoder returns a decoder for columns. primaryIDs names the columns of
// a clustered handle, and prefixIDs those of which it holds only a prefix.
func NewTableDecoder(columns []*tipb.ColumnInfo, primaryIDs, prefixIDs []int64) (*TableDecoder, error) {
	schema, err := buildSchema(columns)
	if err != nil {
		return nil, err
	}
	if max(len(primaryIDs), len(prefixIDs)) > MaxColumnCount {
		return nil, fmt.Errorf("primary key has more than %d columns", MaxColumnCount)
	}
	d := &TableDecoder{
		Schema: schema, IsKeyOnly: true, columns: columns,
		isFilled: make([]bool, len(columns)), positions: make([]int, len(columns)),
	}
	for index, column := range columns {
		isInHandle := slices.Contains(primaryIDs, column.ColumnId) && !slices.Contains(prefixIDs, column.ColumnId)
		if !column.PkHandle && (!isInHandle || needsRestoredData(&schema[index])) {
			d.IsKeyOnly = false
		}
		d.SortedColumnIDs = append(d.SortedColumnIDs, column.ColumnId)
	}
	slices.Sort(d.SortedColumnIDs)
	for _, id := range primaryIDs {
		d.primaryIndexes = append(d.primaryIndexes, slices.IndexFunc(columns, func(column *tipb.ColumnInfo) bool {
			return column.ColumnId == id && !column.PkHandle
		}))
	}
	return d, nil
}

// MaxColumnCount bounds the columns of a scan. TiDB allows 4,096 per table.
const MaxColumnCount = 8192

func buildSchema(columns []*tipb.ColumnInfo) ([]sqltype.FieldType, error) {
	if len(columns) > MaxColumnCount {
		return nil, fmt.Errorf("scan has %d columns, limit %d", len(columns), MaxColumnCount)
	}
	schema := make([]sqltype.FieldType, len(columns))
	for index, column := range columns {
		schema[index] = sqltype.FromColumnInfo(column)
		if (column.PkHandle || isComputedColumn(column.ColumnId)) && schema[index].Kind != sqltype.KindInt {
			return nil, fmt.Errorf("column %d has field type code %d, expected an integer type", column.ColumnId, column.Tp)
		}
	}
	return schema, nil
}

func isComputedColumn(id int64) bool {
	return id == ColumnIDPartition || id == ColumnIDPhysicalTable || id == ColumnIDCommitTS
}

// Decode fills row, which has one cell per column, from a stored pair.
func (d *TableDecoder) Decode(row Row, key, value []byte, commitTS uint64) error {
	handle, err := CutRecordPrefix(key)
	if err != nil {
		return err
	}
	clear(d.isFilled)
	switch {
	case d.IsKeyOnly || len(value) == 0 || bytes.Equal(value, nullDatum):
	case value[0] == rowv2.Version:
		err = d.loadRowV2(row, value)
	default:
		err = d.loadRowV1(row, value)
	}
	if err == nil && len(d.primaryIndexes) > 0 {
		err = d.loadClusteredHandle(row, handle)
	}
	if err != nil {
		return err
	}
	for index, column := range d.columns {
		switch {
		case column.PkHandle && len(handle) < 8:
			return errShortNumber
		case column.PkHandle:
			row[index].SetInt(decodeComparableInt(handle))
		case d.isFilled[index]:
		case column.ColumnId == ColumnIDPhysicalTable:
			row[index].SetInt(getTableID(key))
		case column.ColumnId == ColumnIDCommitTS:
			row[index].SetInt(int64(commitTS))
		default:
			if err := d.loadDefault(row, index); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *TableDecoder) loadDefault(row Row, index int) error {
	datum := d.columns[index].DefaultVal
	if len(datum) == 0 {
		if d.Schema[index].Flags&sqltype.FlagNotNull != 0 {
			return newCorruptionError("Data is corrupted, missing data for NOT NULL column (offset = %d)", index)
		}
		datum = nullDatum
	}
	_, err := row[index].SetNextDatum(datum)
	return err
}

func (d *TableDecoder) loadRowV2(row Row, value []byte) error {
	var stored rowv2.Row
	if err := parseRowV2(&stored, value); err != nil {
		return err
	}
	if !bytes.Equal(stored.Layout, d.layout) {
		d.layout = append(d.layout[:0], stored.Layout...)
		for index, column := range d.columns {
			d.positions[index] = rowv2.ColumnIsAbsent
			if !column.PkHandle {
				d.positions[index] = stored.FindColumn(column.ColumnId)
			}
		}
	}
	for index, position := range d.positions {
		if position == rowv2.ColumnIsAbsent {
			continue
		}
		d.isFilled[index] = true
		if err := row[index].loadRowV2Column(&stored, position); err != nil {
			return err
		}
	}
	return nil
}

// loadRowV1 reads pairs of a column id and a datum. The first of two equal ids wins.
func (d *TableDecoder) loadRowV1(row Row, value []byte) error {
	if d.indexesByID == nil {
		d.indexesByID = make(map[int64]int, len(d.columns))
		for index, column := range d.columns {
			if !column.PkHandle {
				d.indexesByID[column.ColumnId] = index
			}
		}
	}
	for missingCount := len(d.indexesByID); len(value) > 0 && missingCount > 0; {
		idDatum, rest, err := SplitDatum(value)
		if value[0] != FlagVarint {
			return corruptionError("Unable to decode row: column id must be VAR_INT")
		} else if err != nil {
			return corruptionError("Io error: Unexpected EOF")
		}
		var datum []byte
		if datum, value, err = SplitDatum(rest); err != nil {
			return err
		}
		id, _ := DecodeIntegerDatum(idDatum)
		if index, isRequested := d.indexesByID[id]; isRequested && !d.isFilled[index] {
			row[index].setEncoded(datum, formatDatum)
			d.isFilled[index] = true
			missingCount--
		}
	}
	return nil
}

// loadClusteredHandle supplies the key columns that the value omits. The value
// has precedence because the key can hold a prefix or a collation sort key.
func (d *TableDecoder) loadClusteredHandle(row Row, handle []byte) error {
	for _, index := range d.primaryIndexes {
		datum, rest, err := SplitDatum(handle)
		if err != nil {
			return err
		}
		if index >= 0 && !d.isFilled[index] {
			row[index].setEncoded(datum, formatDatum)
			d.isFilled[index] = true
		}
		handle = rest
	}
	return nil
}
