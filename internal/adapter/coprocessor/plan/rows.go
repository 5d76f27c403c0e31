package plan

import (
	"encoding/binary"
	"fmt"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// EncodeDatum returns value as a datum, with a TIMESTAMP taken as UTC. It panics
// if the value does not belong to an evaluable type.
func EncodeDatum(t sqltype.FieldType, value sqltype.Value) []byte {
	datum, err := codec.AppendValueDatum(nil, sqltype.NewContext(), &t, &value)
	if err != nil {
		panic(err)
	}
	return datum
}

// EncodeRowV1 returns a row of format 1.
func EncodeRowV1(columns []Column, values []sqltype.Value) (row []byte) {
	for index, column := range columns {
		if !column.IsHandle {
			row = binary.AppendVarint(append(row, codec.FlagVarint), column.ID)
			row = append(row, EncodeDatum(column.Type, values[index])...)
		}
	}
	return row
}

// EncodeRowV2 returns a small row of format 2. The ids of columns must ascend and
// be below 256, and the values must total less than 64 KiB.
func EncodeRowV2(columns []Column, values []sqltype.Value) []byte {
	var ids, nullIDs, offsets, data []byte
	for index, column := range columns {
		switch {
		case column.IsHandle:
		case values[index].IsNull:
			nullIDs = append(nullIDs, byte(column.ID))
		default:
			ids = append(ids, byte(column.ID))
			data = appendColumnV2(data, column.Type, values[index])
			offsets = binary.LittleEndian.AppendUint16(offsets, uint16(len(data)))
		}
	}
	header := []byte{128, 0, byte(len(ids)), 0, byte(len(nullIDs)), 0}
	return append(append(append(append(header, ids...), nullIDs...), offsets...), data...)
}

func appendColumnV2(output []byte, t sqltype.FieldType, value sqltype.Value) []byte {
	if t.Kind == sqltype.KindString {
		return append(output, value.Bytes...)
	}
	datum := EncodeDatum(t, value)
	integer, isInteger := codec.DecodeIntegerDatum(datum)
	if !isInteger {
		return append(output, datum[1:]...)
	}
	size := 1
	for ; size < 8; size *= 2 {
		unusedBits := 64 - 8*size
		if datum[0] == codec.FlagUint && uint64(integer)>>(8*size) == 0 ||
			datum[0] != codec.FlagUint && integer<<unusedBits>>unusedBits == integer {
			break
		}
	}
	return binary.LittleEndian.AppendUint64(output, uint64(integer))[:len(output)+size]
}

// DecodeDatumRows decodes chunks of the default encoding, with a TIMESTAMP left in UTC.
func DecodeDatumRows(chunks []tipb.Chunk, schema []sqltype.FieldType) (rows [][]sqltype.Value, err error) {
	context := sqltype.NewContext()
	for _, chunk := range chunks {
		for data := []byte(chunk.RowsData); len(data) > 0; {
			row := make([]sqltype.Value, len(schema))
			for index := range schema {
				var cell codec.Cell
				if data, err = cell.SetNextDatum(data); err != nil {
					return nil, fmt.Errorf("column %d: %w", index, err)
				}
				value, err := cell.GetValue(context, &schema[index])
				if err != nil {
					return nil, fmt.Errorf("column %d: %w", index, err)
				}
				row[index] = *value
			}
			rows = append(rows, row)
		}
	}
	return rows, nil
}
