package rowv2

import (
	"encoding/binary"
	"slices"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
)

const (
	// maxExcerptColumnBytes admits numbers, times and short strings, which most filters read.
	maxExcerptColumnBytes = 256
	omittedIDBytes        = 4
)

// Excerpt is a row with only its short columns, which serves a query that reads no other.
// It has the length-prefixed ids of the omitted columns, of 4 bytes each, and then the
// row with its own layout, in which those columns are empty.
type Excerpt []byte

// MakeExcerpt returns an excerpt of at most maxBytes, with the shortest columns of data.
// It returns nil if data is not a valid row, or if not even its layout fits.
func MakeExcerpt(data []byte, maxBytes int) Excerpt {
	var row Row
	if !row.Parse(data) || data[0] != Version {
		return nil
	}
	// The fixed part counts every column as omitted.
	fixedBytes := binary.MaxVarintLen32 + omittedIDBytes*row.nonNullCount + len(row.Layout) + len(row.offsets)
	if fixedBytes > maxBytes {
		return nil
	}
	columns, positions := make([][]byte, row.nonNullCount), make([]int, row.nonNullCount)
	for position := range columns {
		var isValid bool
		if columns[position], isValid = row.GetColumn(position); !isValid {
			return nil
		}
		positions[position] = position
	}
	slices.SortStableFunc(positions, func(a, b int) int { return len(columns[a]) - len(columns[b]) })
	var omittedIDs []byte
	byteCount := fixedBytes
	for _, position := range positions {
		if length := len(columns[position]); length <= maxExcerptColumnBytes && byteCount+length-omittedIDBytes <= maxBytes {
			byteCount += length - omittedIDBytes
			continue
		}
		columns[position], omittedIDs = nil, binary.LittleEndian.AppendUint32(omittedIDs, uint32(row.getID(position)))
	}
	excerpt := append(binaryreader.AppendPrefixed(make([]byte, 0, byteCount), omittedIDs), row.Layout...)
	endOffset := 0
	for _, column := range columns {
		if endOffset += len(column); row.isLarge {
			excerpt = binary.LittleEndian.AppendUint32(excerpt, uint32(endOffset))
		} else {
			excerpt = binary.LittleEndian.AppendUint16(excerpt, uint16(endOffset))
		}
	}
	for _, column := range columns {
		excerpt = append(excerpt, column...)
	}
	return excerpt
}

func (e Excerpt) split() (omittedIDs, row []byte, isValid bool) {
	reader := binaryreader.Reader{Rest: e}
	omittedIDs = reader.ReadPrefixed()
	return omittedIDs, reader.Rest, !reader.IsInvalid && len(omittedIDs)%omittedIDBytes == 0 && len(reader.Rest) >= HeaderBytes
}

// HasColumns reports whether GetRow equals the whole row in each column of sortedIDs. It is false for an invalid excerpt.
func (e Excerpt) HasColumns(sortedIDs []int64) bool {
	omittedIDs, _, isValid := e.split()
	for ; isValid && len(omittedIDs) > 0; omittedIDs = omittedIDs[omittedIDBytes:] {
		if _, isFound := slices.BinarySearch(sortedIDs, int64(binary.LittleEndian.Uint32(omittedIDs))); isFound {
			return false
		}
	}
	return isValid
}

// GetRow returns the row in which the omitted columns are empty.
func (e Excerpt) GetRow() []byte {
	_, row, _ := e.split()
	return row
}
