package plantest

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// DecodeRows decodes a reply of either encoding. It panics on malformed data.
func DecodeRows(response *tipb.SelectResponse, schema []sqltype.FieldType) (rows [][]sqltype.Value) {
	if response.EncodeType == tipb.EncodeType_TypeDefault {
		return must(plan.DecodeDatumRows(response.Chunks, schema))
	}
	for _, chunk := range response.Chunks {
		data, firstRow := []byte(chunk.RowsData), len(rows)
		for range binary.LittleEndian.Uint32(data) {
			rows = append(rows, make([]sqltype.Value, len(schema)))
		}
		for column, t := range schema {
			data = decodeChunkColumn(data, t, rows[firstRow:], column)
		}
		if len(data) > 0 {
			panic(fmt.Sprintf("chunk has %d trailing bytes", len(data)))
		}
	}
	return rows
}

var fixedCellSizes = map[uint8]int{
	sqltype.TypeLongLong: 8, sqltype.TypeYear: 8, sqltype.TypeDouble: 8, sqltype.TypeFloat: 4, sqltype.TypeDecimal: 40,
	sqltype.TypeDate: 8, sqltype.TypeDatetime: 8, sqltype.TypeTimestamp: 8, sqltype.TypeDuration: 8,
}

func decodeChunkColumn(data []byte, t sqltype.FieldType, rows [][]sqltype.Value, column int) (rest []byte) {
	take := func(size int) (taken []byte) {
		taken, data = data[:size], data[size:]
		return taken
	}
	var bitmap, offsets []byte
	if header := take(8); binary.LittleEndian.Uint32(header[4:]) > 0 {
		bitmap = take((len(rows) + 7) / 8)
	}
	if fixedCellSizes[t.Code] == 0 {
		offsets = take(8 * (len(rows) + 1))
	}
	for index, row := range rows {
		size := fixedCellSizes[t.Code]
		if offsets != nil {
			size = int(binary.LittleEndian.Uint64(offsets[8*index+8:]) - binary.LittleEndian.Uint64(offsets[8*index:]))
		}
		if cell := take(size); bitmap != nil && bitmap[index/8]>>(index%8)&1 == 0 {
			row[column].IsNull = true
		} else {
			row[column] = decodeChunkCell(cell, t)
		}
	}
	return data
}

func decodeChunkCell(cell []byte, t sqltype.FieldType) (value sqltype.Value) {
	switch {
	case t.Code == sqltype.TypeFloat:
		value.Real = float64(math.Float32frombits(binary.LittleEndian.Uint32(cell)))
	case t.Code == sqltype.TypeDouble:
		value.Real = math.Float64frombits(binary.LittleEndian.Uint64(cell))
	case t.Code == sqltype.TypeDecimal:
		var digits strings.Builder
		for offset := 4; offset < len(cell); offset += 4 {
			fmt.Fprintf(&digits, "%09d", binary.LittleEndian.Uint32(cell[offset:]))
		}
		point := (int(cell[0]) + 8) / 9 * 9
		text := digits.String()[point-int(cell[0]):point] + "." + digits.String()[point:point+int(cell[1])]
		value = ParseValue(t, strings.Repeat("-", int(cell[3]))+cmp.Or(strings.TrimSuffix(text, "."), "0"))
		value.FSP = cell[2] // The count of fraction digits that TiDB displays.
	case t.Code == sqltype.TypeEnum:
		value.Int, value.Bytes = int64(binary.LittleEndian.Uint64(cell)), cell[8:]
	case t.Code == sqltype.TypeBit:
		for _, part := range cell {
			value.Int = value.Int<<8 | int64(part)
		}
	case fixedCellSizes[t.Code] == 0:
		value.Bytes = cell
	default:
		value.Int, value.FSP = int64(binary.LittleEndian.Uint64(cell)), uint8(max(t.Scale, 0))
	}
	return value
}
