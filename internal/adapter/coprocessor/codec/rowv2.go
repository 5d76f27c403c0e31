package codec

import (
	"encoding/binary"
	"fmt"
	"sort"
	"unsafe"
)

// Row format 2: a version byte, a flag byte, the counts of non-null and of null
// columns (16 bits each), the ascending ids of both groups, the end offset of
// each non-null column, the column bytes and an optional checksum. A large row
// has 4-byte ids and offsets, a small one 1-byte ids and 2-byte offsets. All
// integers are little-endian.
const (
	rowV2Version    = 128
	rowV2FlagLarge  = 1
	rowV2HeaderSize = 6
)

// Results of rowV2.findColumn other than a position.
const (
	columnIsNull   = -1
	columnIsAbsent = -2
)

var errMalformedRow = fmt.Errorf("%w: malformed row of format 2", ErrCorrupt)

type rowV2 struct {
	// layout is the header with both id lists. Rows with equal layouts have equal column positions.
	layout       []byte
	offsets      []byte
	values       []byte
	nonNullCount int
	isLarge      bool
}

func (r *rowV2) parse(data []byte) error {
	if len(data) < rowV2HeaderSize {
		return errShortNumber
	}
	r.isLarge = data[1]&rowV2FlagLarge != 0
	r.nonNullCount = int(binary.LittleEndian.Uint16(data[2:]))
	idBytes, offsetBytes := r.nonNullCount+int(binary.LittleEndian.Uint16(data[4:])), 2*r.nonNullCount
	if r.isLarge {
		idBytes, offsetBytes = 4*idBytes, 2*offsetBytes
	}
	layoutEnd := rowV2HeaderSize + idBytes
	if len(data) < layoutEnd+offsetBytes {
		return corruptionError(`codec:Io(Custom { kind: UnexpectedEof, error: "eof" })`)
	}
	r.layout, r.offsets, r.values = data[:layoutEnd], data[layoutEnd:layoutEnd+offsetBytes], data[layoutEnd+offsetBytes:]
	return nil
}

func (r *rowV2) getID(position int) int64 {
	if r.isLarge {
		return int64(binary.LittleEndian.Uint32(r.layout[rowV2HeaderSize+4*position:]))
	}
	return int64(r.layout[rowV2HeaderSize+position])
}

// findColumn returns the position of a non-null column, columnIsNull or columnIsAbsent.
func (r *rowV2) findColumn(id int64) int {
	search := func(first, count int) (int, bool) {
		return sort.Find(count, func(index int) int { return int(id - r.getID(first+index)) })
	}
	if id <= 0 {
		return columnIsAbsent
	}
	if position, isFound := search(0, r.nonNullCount); isFound {
		return position
	}
	if _, isFound := search(r.nonNullCount, int(binary.LittleEndian.Uint16(r.layout[4:]))); isFound {
		return columnIsNull
	}
	return columnIsAbsent
}

func (r *rowV2) getEndOffset(position int) int {
	switch {
	case position < 0:
		return 0
	case r.isLarge:
		return int(binary.LittleEndian.Uint32(r.offsets[4*position:]))
	}
	return int(binary.LittleEndian.Uint16(r.offsets[2*position:]))
}

// loadColumn stores the column at position, which can be columnIsNull, in cell.
func (r *rowV2) loadColumn(cell *Cell, position int) error {
	if position == columnIsNull {
		cell.setEncoded(nullDatum, formatDatum)
		return nil
	}
	start, end := r.getEndOffset(position-1), r.getEndOffset(position)
	if start > end || end > len(r.values) {
		return errMalformedRow
	}
	cell.setEncoded(r.values[start:end], formatRowV2)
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
