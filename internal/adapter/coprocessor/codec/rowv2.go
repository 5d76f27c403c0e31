package codec

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/parvane/kvbridge/internal/format/rowv2"
)

var errMalformedRow = fmt.Errorf("%w: malformed row of format 2", ErrCorrupt)

// parseRowV2 returns TiKV's errors.
func parseRowV2(row *rowv2.Row, data []byte) error {
	switch {
	case row.Parse(data):
		return nil
	case len(data) < rowv2.HeaderBytes:
		return errShortNumber
	}
	return corruptionError(`codec:Io(Custom { kind: UnexpectedEof, error: "eof" })`)
}

// loadRowV2Column stores the column of row at position, which can be rowv2.ColumnIsNull.
func (c *Cell) loadRowV2Column(row *rowv2.Row, position int) error {
	if position == rowv2.ColumnIsNull {
		c.setEncoded(nullDatum, formatDatum)
		return nil
	}
	encoded, isValid := row.GetColumn(position)
	if !isValid {
		return errMalformedRow
	}
	c.setEncoded(encoded, formatRowV2)
	return nil
}

func decodeRowV2Integer(data []byte, isUnsigned bool) (int64, error) {
	var bits uint64
	switch len(data) {
	case 1:
		bits = uint64(data[0])
	case 2:
		bits = uint64(binary.LittleEndian.Uint16(data))
	case 4:
		bits = uint64(binary.LittleEndian.Uint32(data))
	case 8:
		bits = binary.LittleEndian.Uint64(data)
	default:
		if isUnsigned {
			return 0, corruptionError("invalid data type: Failed to decode row v2 data as u64")
		}
		return 0, corruptionError("invalid data type: Failed to decode row v2 data as i64")
	}
	if isUnsigned {
		return int64(bits), nil
	}
	unusedBits := 64 - 8*len(data)
	return int64(bits<<unusedBits) >> unusedBits, nil
}

// viewString returns the bytes of text without a copy. Value.Bytes is read-only.
func viewString(text string) []byte {
	return unsafe.Slice(unsafe.StringData(text), len(text))
}
