package codec

import (
	"encoding/binary"
	"fmt"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/collation"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/format/rowv2"
)

// An index value of at most 9 bytes is a marker or a big-endian integer handle.
// A longer one is a tail length, an optional version, optional segments in the
// order below, and a tail that holds the integer handle of a unique index.
const (
	maxShortIndexValueSize = 9
	segmentVersion         = 125
	segmentClusteredHandle = 127
	segmentPartitionID     = 126
	segmentRestoredData    = rowv2.Version
	// maxRestoredSpaces is the largest length of a VARCHAR.
	maxRestoredSpaces = 65535
)

var errMalformedIndexValue = fmt.Errorf("%w: malformed index value", ErrCorrupt)

// indexValue is the parsed value of an index entry. Absent parts are nil.
type indexValue struct {
	intHandle       []byte
	clusteredHandle []byte
	partitionID     []byte
	restoredData    []byte
	isVersion1      bool
}

func cutPartitionID(data []byte) (partitionID, rest []byte, err error) {
	switch {
	case len(data) == 0 || data[0] != segmentPartitionID:
		return nil, data, nil
	case len(data) < 9:
		return nil, nil, newCorruptionError("Remaining len %d is too short to decode partition ID", len(data))
	}
	return data[1:9], data[9:], nil
}

func (v *indexValue) parse(value []byte) (err error) {
	if len(value) <= maxShortIndexValueSize {
		return nil
	}
	tailSize, headerSize := int(value[0]), 1
	if tailSize <= 1 && value[1] == segmentVersion && value[2] == 1 {
		v.isVersion1, headerSize = true, 3
	}
	if headerSize+tailSize > len(value) {
		return newCorruptionError("`tail_len`: %d is corrupted", tailSize)
	}
	segments := value[headerSize : len(value)-tailSize]
	if tailSize >= 8 {
		v.intHandle = value[len(value)-tailSize:]
	}
	if len(segments) > 0 && segments[0] == segmentClusteredHandle {
		if len(segments) < 3 {
			return newCorruptionError("Fail to read common handle's length from value: %X", segments)
		}
		end := 3 + int(binary.BigEndian.Uint16(segments[1:]))
		if end > len(segments) {
			return newCorruptionError("`handle_len` is corrupted: %d", end-3)
		}
		v.clusteredHandle, segments = segments[3:end], segments[end:]
	}
	if v.partitionID, segments, err = cutPartitionID(segments); err != nil || len(segments) == 0 {
		return err
	}
	if segments[0] != segmentRestoredData {
		return newCorruptionError("Unexpected corrupted extra bytes: %X", segments)
	}
	v.restoredData = segments
	return nil
}

// IndexDecoder locates the columns of index entries: the indexed columns, then
// optionally the handle, the partition id and the physical table id.
type IndexDecoder struct {
	// Schema is the type of each column.
	Schema []sqltype.FieldType

	columns []*tipb.ColumnInfo
	// The indexed columns end at handleStart, and the handle's at handleEnd.
	handleStart, handleEnd int
	hasIntHandle           bool
}

// NewIndexDecoder returns a decoder for columns, of which primaryColumnCount
// belong to a clustered handle.
func NewIndexDecoder(columns []*tipb.ColumnInfo, primaryColumnCount int) (*IndexDecoder, error) {
	schema, err := buildSchema(columns)
	if err != nil {
		return nil, err
	}
	d := &IndexDecoder{Schema: schema, columns: columns, handleEnd: len(columns)}
	for _, id := range [...]int64{ColumnIDPhysicalTable, ColumnIDPartition} {
		if d.handleEnd > 0 && columns[d.handleEnd-1].ColumnId == id {
			d.handleEnd--
		}
	}
	d.hasIntHandle = d.handleEnd > 0 && columns[d.handleEnd-1].PkHandle
	d.handleStart = d.handleEnd - primaryColumnCount
	switch {
	case d.hasIntHandle && primaryColumnCount > 0:
		return nil, sqltype.NewPlanError("Both int handle and common handle are push downed")
	case d.handleStart < 0:
		return nil, sqltype.NewPlanError("The number of handle columns exceeds the length of `columns_info`")
	case d.hasIntHandle:
		d.handleStart--
	}
	return d, nil
}

func loadDatums(cells Row, data []byte) (rest []byte, err error) {
	for index := range cells {
		if len(data) == 0 {
			return nil, newCorruptionError("%dth column is missing value", index)
		}
		if data, err = cells[index].SetNextDatum(data); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// Decode fills row, which has one cell per column, from a stored pair.
func (d *IndexDecoder) Decode(row Row, key, value []byte, _ uint64) error {
	datums, err := CutIndexPrefix(key)
	if err != nil {
		return err
	}
	var parsed indexValue
	if err = parsed.parse(value); err != nil {
		return err
	}
	keySuffix, err := loadDatums(row[:d.handleStart], datums)
	if err != nil {
		return err
	}
	if len(value) <= maxShortIndexValueSize && len(keySuffix) == 0 {
		parsed.intHandle = value
	}
	if err = d.loadHandle(row, &parsed, keySuffix); err != nil {
		return err
	}
	for index := d.handleEnd; index < len(row); index++ {
		if parsed.partitionID != nil {
			row[index].SetInt(decodeComparableInt(parsed.partitionID))
		} else {
			row[index].SetInt(getTableID(key))
		}
	}
	if parsed.restoredData == nil {
		return nil
	}
	return d.restoreColumns(row, &parsed)
}

// loadHandle takes the handle from the value, or else from the end of the key.
func (d *IndexDecoder) loadHandle(row Row, parsed *indexValue, keySuffix []byte) error {
	switch {
	case !d.hasIntHandle && d.handleStart < d.handleEnd:
		if len(parsed.clusteredHandle) > 0 {
			keySuffix = parsed.clusteredHandle
		}
		_, err := loadDatums(row[d.handleStart:d.handleEnd], keySuffix)
		return err
	case len(parsed.clusteredHandle) > 0:
		return corruptionError("Expect to decode index values with common handles in `DecodeCommonHandle` mode.")
	case !d.hasIntHandle:
		return nil
	case len(parsed.intHandle) >= 8:
		row[d.handleStart].SetInt(int64(binary.BigEndian.Uint64(parsed.intHandle)))
		return nil
	case len(parsed.intHandle) > 0:
		return corruptionError("Failed to decode handle in value as i64")
	}
	partitionID, keySuffix, err := cutPartitionID(keySuffix)
	if err != nil {
		return err
	}
	if parsed.partitionID == nil {
		parsed.partitionID = partitionID
	}
	switch {
	case len(keySuffix) == 0:
		return corruptionError("Key is empty, cannot decode handle")
	case keySuffix[0] != FlagInt && keySuffix[0] != FlagUint:
		return newCorruptionError("Unexpected handle flag %d", keySuffix[0])
	case len(keySuffix) < 9 && keySuffix[0] == FlagInt:
		return corruptionError("Failed to decode handle in key as i64")
	case len(keySuffix) < 9:
		return corruptionError("Failed to decode handle in key as u64")
	}
	handle, _ := DecodeIntegerDatum(keySuffix)
	row[d.handleStart].SetInt(handle)
	return nil
}

func isPaddedBinary(fieldType *sqltype.FieldType) bool {
	rule, err := collation.Lookup(fieldType.CollationID)
	return err == nil && rule == collation.PaddedBinary
}

// needsRestoredData reports whether a key's sort key loses part of a value of the type.
func needsRestoredData(fieldType *sqltype.FieldType) bool {
	isVarchar := fieldType.Code == sqltype.TypeVarchar || fieldType.Code == sqltype.TypeVarString
	return fieldType.IsString() && !fieldType.IsBinaryString() &&
		fieldType.CollationID != collation.UTF8MB40900BinID && (isVarchar || !isPaddedBinary(fieldType))
}

// restoreColumns replaces sort keys with the original strings. Version 0 stores
// every indexed column. Version 1 stores only the lossy columns, those of the
// handle too, and for padded binary collations only the count of trailing spaces.
func (d *IndexDecoder) restoreColumns(row Row, parsed *indexValue) error {
	var restored rowv2.Row
	if err := parseRowV2(&restored, parsed.restoredData); err != nil {
		return err
	}
	end := d.handleStart
	if parsed.isVersion1 && !d.hasIntHandle {
		end = d.handleEnd
	}
	for index := range row[:end] {
		cell, fieldType := &row[index], &d.Schema[index]
		if parsed.isVersion1 && (!needsRestoredData(fieldType) || cell.encoded[0] == FlagNull) {
			continue
		}
		position := restored.FindColumn(d.columns[index].ColumnId)
		if position == rowv2.ColumnIsAbsent || (parsed.isVersion1 && position == rowv2.ColumnIsNull) {
			return newCorruptionError("Unexpected missing column %d", d.columns[index].ColumnId)
		}
		var err error
		if parsed.isVersion1 && isPaddedBinary(fieldType) {
			err = restorePadding(cell, fieldType, &restored, position)
		} else {
			err = cell.loadRowV2Column(&restored, position)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func restorePadding(cell *Cell, fieldType *sqltype.FieldType, restored *rowv2.Row, position int) error {
	// Decoding a string does not use the context.
	trimmed, err := cell.GetValue(nil, fieldType)
	if err != nil {
		return err
	}
	if err = cell.loadRowV2Column(restored, position); err != nil {
		return err
	}
	spaceCount, err := decodeRowV2Integer(cell.encoded, true)
	if err != nil || uint64(spaceCount) > maxRestoredSpaces {
		return errMalformedIndexValue
	}
	cell.buffer = append(cell.buffer[:0], trimmed.Bytes...)
	for range spaceCount {
		cell.buffer = append(cell.buffer, ' ')
	}
	cell.setEncoded(cell.buffer, formatRowV2)
	return nil
}
