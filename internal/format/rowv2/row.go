// Package rowv2 locates the columns of a row in TiDB's row format 2.
//
// A row has a version byte, a flag byte, the counts of non-null and of null
// columns (16 bits each), the ascending ids of both groups, the end offset of
// each non-null column, the column bytes and an optional checksum. A large row
// has 4-byte ids and offsets, a small one 1-byte ids and 2-byte offsets. All
// integers are little-endian.
package rowv2

import (
	"encoding/binary"
	"sort"
)

const (
	// Version is the first byte of a row.
	Version = 128
	// HeaderBytes is the length of a row up to its ids.
	HeaderBytes = 6
	flagLarge   = 1
)

// Results of Row.FindColumn other than a position.
const (
	ColumnIsNull   = -1
	ColumnIsAbsent = -2
)

// Row is a parsed row. It aliases the encoded one.
type Row struct {
	// Layout is the header with both id lists. Rows with equal layouts have equal column positions.
	Layout       []byte
	offsets      []byte
	values       []byte
	nonNullCount int
	isLarge      bool
}

// Parse returns false if data ends before its column bytes. It ignores the version.
func (r *Row) Parse(data []byte) bool {
	if len(data) < HeaderBytes {
		return false
	}
	r.isLarge = data[1]&flagLarge != 0
	r.nonNullCount = int(binary.LittleEndian.Uint16(data[2:]))
	idBytes, offsetBytes := r.nonNullCount+int(binary.LittleEndian.Uint16(data[4:])), 2*r.nonNullCount
	if r.isLarge {
		idBytes, offsetBytes = 4*idBytes, 2*offsetBytes
	}
	layoutEnd := HeaderBytes + idBytes
	if len(data) < layoutEnd+offsetBytes {
		return false
	}
	r.Layout, r.offsets, r.values = data[:layoutEnd], data[layoutEnd:layoutEnd+offsetBytes], data[layoutEnd+offsetBytes:]
	return true
}

func (r *Row) getID(position int) int64 {
	if r.isLarge {
		return int64(binary.LittleEndian.Uint32(r.Layout[HeaderBytes+4*position:]))
	}
	return int64(r.Layout[HeaderBytes+position])
}

// FindColumn returns the position of a non-null column, ColumnIsNull or ColumnIsAbsent.
func (r *Row) FindColumn(id int64) int {
	search := func(first, count int) (int, bool) {
		return sort.Find(count, func(index int) int { return int(id - r.getID(first+index)) })
	}
	if id <= 0 {
		return ColumnIsAbsent
	}
	if position, isFound := search(0, r.nonNullCount); isFound {
		return position
	}
	if _, isFound := search(r.nonNullCount, int(binary.LittleEndian.Uint16(r.Layout[4:]))); isFound {
		return ColumnIsNull
	}
	return ColumnIsAbsent
}

func (r *Row) getEndOffset(position int) int {
	switch {
	case position < 0:
		return 0
	case r.isLarge:
		return int(binary.LittleEndian.Uint32(r.offsets[4*position:]))
	}
	return int(binary.LittleEndian.Uint16(r.offsets[2*position:]))
}

// GetColumn returns the bytes of the non-null column at position, or false if its offsets are invalid.
func (r *Row) GetColumn(position int) (_ []byte, isValid bool) {
	start, end := r.getEndOffset(position-1), r.getEndOffset(position)
	if start > end || end > len(r.values) {
		return nil, false
	}
	return r.values[start:end], true
}
