package codec

import (
	"encoding/binary"
	"math"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/decimal"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

// ChunkColumn builds one column of the chunk encoding: the row count and the null
// count (32 bits each), a bitmap of the non-null rows if any row is null, 64-bit
// offsets if the size varies, and the data. All integers are little-endian.
type ChunkColumn struct {
	rowCount, nullCount uint32
	bitmap              []byte
	// endOffsets omits the leading zero.
	endOffsets []byte
	data       []byte
}

// GetChunkCellSize returns the byte count of a fixed-size cell of the type, or 0.
func GetChunkCellSize(fieldType *sqltype.FieldType) int {
	switch fieldType.Kind {
	case sqltype.KindDecimal:
		return decimal.ChunkSize
	case sqltype.KindInt, sqltype.KindReal, sqltype.KindTime, sqltype.KindDuration:
		switch fieldType.Code {
		case sqltype.TypeBit:
			return 0
		case sqltype.TypeFloat:
			return 4
		}
		return 8
	default:
		return 0
	}
}

// Append adds a row and returns the approximate count of bytes that it added.
func (c *ChunkColumn) Append(fieldType *sqltype.FieldType, value *sqltype.Value) int {
	if c.rowCount%8 == 0 {
		c.bitmap = append(c.bitmap, 0)
	}
	cellSize, previousSize := GetChunkCellSize(fieldType), len(c.data)
	if value.IsNull {
		c.nullCount++
		c.data = append(c.data, make([]byte, cellSize)...)
	} else {
		c.bitmap[c.rowCount/8] |= 1 << (c.rowCount % 8)
		c.data = appendChunkCell(c.data, fieldType, value)
	}
	c.rowCount++
	if cellSize > 0 {
		return cellSize
	}
	c.endOffsets = binary.LittleEndian.AppendUint64(c.endOffsets, uint64(len(c.data)))
	return 8 + len(c.data) - previousSize
}

func appendChunkCell(output []byte, fieldType *sqltype.FieldType, value *sqltype.Value) []byte {
	switch fieldType.Code {
	case sqltype.TypeFloat:
		return binary.LittleEndian.AppendUint32(output, math.Float32bits(float32(value.Real)))
	case sqltype.TypeDouble:
		return binary.LittleEndian.AppendUint64(output, math.Float64bits(value.Real))
	case sqltype.TypeDecimal:
		return value.Decimal.AppendChunk(output)
	case sqltype.TypeEnum:
		return append(binary.LittleEndian.AppendUint64(output, uint64(value.Int)), value.Bytes...)
	case sqltype.TypeBit:
		var bits [8]byte
		binary.BigEndian.PutUint64(bits[:], uint64(value.Int))
		if fieldType.Length < 1 || fieldType.Length > 64 {
			return append(output, bits[:]...)
		}
		return append(output, bits[(64-fieldType.Length)/8:]...)
	}
	if GetChunkCellSize(fieldType) == 0 {
		return append(output, value.Bytes...)
	}
	return binary.LittleEndian.AppendUint64(output, uint64(value.Int))
}

// GetMaxEncodedSize returns an upper bound of the bytes that Flush appends.
func (c *ChunkColumn) GetMaxEncodedSize() int {
	return 16 + len(c.bitmap) + len(c.endOffsets) + len(c.data)
}

// Flush appends the encoded column, which must have a row, and empties it.
func (c *ChunkColumn) Flush(output []byte) []byte {
	output = binary.LittleEndian.AppendUint32(output, c.rowCount)
	output = binary.LittleEndian.AppendUint32(output, c.nullCount)
	if c.nullCount > 0 {
		output = append(output, c.bitmap...)
	}
	if len(c.endOffsets) > 0 {
		output = append(binary.LittleEndian.AppendUint64(output, 0), c.endOffsets...)
	}
	output = append(output, c.data...)
	*c = ChunkColumn{bitmap: c.bitmap[:0], endOffsets: c.endOffsets[:0], data: c.data[:0]}
	return output
}
