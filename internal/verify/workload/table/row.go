package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

const (
	// MaxColumnCount bounds Table.ColumnCount.
	MaxColumnCount = 6
	// MinRowSize is the smallest Row.Size.
	MinRowSize = 64

	rowFormatV2   = 128
	largeRowFlag  = 1
	rowHeaderSize = 6
	// columnOverhead is the typical encoded size of an integer column: id, offset and value.
	columnOverhead = 6
)

// Row is a decoded row. Its payload is a pseudo-random function of the table
// and of all fields here, so the payload detects any change to the row and
// never needs to be kept.
type Row struct {
	ID      int64
	Columns [MaxColumnCount]int64
	// Size is the nominal size of the encoded row, which determines the payload's length.
	Size int
}

// Mix is a bijective 64-bit hash (the SplitMix64 finalizer).
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

const goldenRatio = 0x9e3779b97f4a7c15

func (t *Table) getOverhead() int { return rowHeaderSize + 3 + columnOverhead*t.ColumnCount }

// getPayloadShape returns the generator's seed and the length of the payload's
// random prefix, a multiple of 8. The rest of the payload repeats that prefix.
func (t *Table) getPayloadShape(row *Row) (seed uint64, randomSize int) {
	seed = Mix(Mix(Mix(uint64(t.ID))+uint64(row.ID)) + uint64(row.Size))
	for _, value := range row.Columns[:t.ColumnCount] {
		seed = Mix(seed + uint64(value))
	}
	payloadSize := row.Size - t.getOverhead()
	if t.Incompressible {
		return seed, payloadSize &^ 7
	}
	return seed, max(8, payloadSize*15/32&^7)
}

// EncodeRow appends row in row format v2 to buffer.
func (t *Table) EncodeRow(buffer []byte, row *Row) []byte {
	var storage [8 * MaxColumnCount]byte
	var offsets [MaxColumnCount + 1]int
	integers := storage[:0]
	for i, value := range row.Columns[:t.ColumnCount] {
		integers = appendCompactInt(integers, value)
		offsets[i] = len(integers)
	}
	payloadSize := row.Size - t.getOverhead()
	offsets[t.ColumnCount] = len(integers) + payloadSize
	buffer = append(appendRowHeader(buffer, offsets[:t.ColumnCount+1]), integers...)

	buffer = append(buffer, make([]byte, payloadSize)...)
	payload := buffer[len(buffer)-payloadSize:]
	seed, randomSize := t.getPayloadShape(row)
	for i := 0; i < randomSize; i += 8 {
		seed += goldenRatio
		binary.LittleEndian.PutUint64(payload[i:], Mix(seed))
	}
	for filled := randomSize; filled < payloadSize; {
		filled += copy(payload[filled:], payload[:filled])
	}
	return buffer
}

// appendRowHeader appends the header of a row whose columns 2, 3, ... are not
// null and end at the given offsets.
func appendRowHeader(buffer []byte, offsets []int) []byte {
	if offsets[len(offsets)-1] < math.MaxUint16 {
		buffer = append(buffer, rowFormatV2, 0, byte(len(offsets)), 0, 0, 0)
		for i := range offsets {
			buffer = append(buffer, byte(i+2))
		}
		for _, offset := range offsets {
			buffer = binary.LittleEndian.AppendUint16(buffer, uint16(offset))
		}
		return buffer
	}
	buffer = append(buffer, rowFormatV2, largeRowFlag, byte(len(offsets)), 0, 0, 0)
	for i := range offsets {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(i+2))
	}
	for _, offset := range offsets {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(offset))
	}
	return buffer
}

func appendCompactInt(buffer []byte, value int64) []byte {
	switch value {
	case int64(int8(value)):
		return append(buffer, byte(value))
	case int64(int16(value)):
		return binary.LittleEndian.AppendUint16(buffer, uint16(value))
	case int64(int32(value)):
		return binary.LittleEndian.AppendUint32(buffer, uint32(value))
	}
	return binary.LittleEndian.AppendUint64(buffer, uint64(value))
}

var errMalformedRow = errors.New("value is not a row of this table in format v2")

// DecodeRow decodes the value of row rowID and verifies its payload.
func (t *Table) DecodeRow(rowID int64, value []byte) (Row, error) {
	row := Row{ID: rowID}
	payload, err := t.decodeColumns(&row, value)
	if err != nil {
		return row, fmt.Errorf("%s %d: %w", t.Name, rowID, err)
	}
	err = t.VerifyPayload(&row, payload)
	return row, err
}

// DecodePair is DecodeRow with the handle taken from key.
func (t *Table) DecodePair(key, value []byte) (Row, error) {
	rowID, err := t.DecodeKey(key)
	if err != nil {
		return Row{}, err
	}
	return t.DecodeRow(rowID, value)
}

func (t *Table) decodeColumns(row *Row, value []byte) (payload []byte, err error) {
	idSize, offsetSize := 1, 2
	if len(value) > 1 && value[1] == largeRowFlag {
		idSize, offsetSize = 4, 4
	}
	count := t.ColumnCount + 1
	headerSize := rowHeaderSize + count*(idSize+offsetSize)
	if len(value) < headerSize {
		return nil, errMalformedRow
	}
	var offsets [MaxColumnCount + 1]int
	data, start := value[headerSize:], 0
	for i := range t.ColumnCount {
		end := int(binary.LittleEndian.Uint16(value[rowHeaderSize+count*idSize+i*offsetSize:]))
		if end > len(data) {
			return nil, errMalformedRow
		}
		switch end - start {
		case 1:
			row.Columns[i] = int64(int8(data[start]))
		case 2:
			row.Columns[i] = int64(int16(binary.LittleEndian.Uint16(data[start:])))
		case 4:
			row.Columns[i] = int64(int32(binary.LittleEndian.Uint32(data[start:])))
		case 8:
			row.Columns[i] = int64(binary.LittleEndian.Uint64(data[start:]))
		default:
			return nil, errMalformedRow
		}
		offsets[i], start = end, end
	}
	offsets[t.ColumnCount] = len(data)
	var header [rowHeaderSize + 8*(MaxColumnCount+1)]byte
	if !bytes.Equal(appendRowHeader(header[:0], offsets[:count]), value[:headerSize]) {
		return nil, errMalformedRow
	}
	return data[start:], nil
}

// VerifyPayload sets row.Size from payload and checks that payload is the one that row determines.
func (t *Table) VerifyPayload(row *Row, payload []byte) error {
	row.Size = len(payload) + t.getOverhead()
	if row.Size < MinRowSize {
		return fmt.Errorf("%s %d: payload has only %d bytes", t.Name, row.ID, len(payload))
	}
	seed, randomSize := t.getPayloadShape(row)
	var difference uint64
	for i := 0; i < randomSize; i += 8 {
		seed += goldenRatio
		difference |= binary.LittleEndian.Uint64(payload[i:]) ^ Mix(seed)
	}
	if difference != 0 || !bytes.Equal(payload[randomSize:], payload[:len(payload)-randomSize]) {
		return fmt.Errorf("%s %d: payload of %d bytes does not match columns %v", t.Name, row.ID, len(payload), row.Columns[:t.ColumnCount])
	}
	return nil
}
