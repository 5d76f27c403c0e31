// Package table encodes the rows and index entries of the workloads as TiDB
// does: integer handles, row format v2 and version 0 index values.
//
// It is the client's side of those formats and deliberately imports nothing
// from the server, whose decoders it exercises.
package table

import (
	"encoding/binary"
	"fmt"
)

const (
	intDatumFlag  = 3
	intDatumSize  = 9
	rowPrefixSize = 11
	rowKeySize    = rowPrefixSize + 8
	signBit       = 1 << 63
)

// Table describes a table with an integer handle (column 1), ColumnCount
// integer columns (2 and up) and one binary payload column (the last).
type Table struct {
	Name        string
	ID          int64
	ColumnCount int
	// Incompressible selects random payloads in place of ones that compress about 2:1.
	Incompressible bool
}

// Index describes a secondary index over integer columns.
type Index struct {
	Name    string
	TableID int64
	ID      int64
	// Columns holds the positions in Row.Columns of the indexed columns.
	Columns []int
	Unique  bool
}

// KeyRange is the half-open range [Start, End).
type KeyRange struct{ Start, End []byte }

func appendInt(key []byte, value int64) []byte {
	return binary.BigEndian.AppendUint64(key, uint64(value)^signBit)
}

func decodeInt(encoded []byte) int64 { return int64(binary.BigEndian.Uint64(encoded) ^ signBit) }

func encodePrefix(tableID int64, kind byte, capacity int) []byte {
	return append(appendInt(append(make([]byte, 0, capacity), 't'), tableID), '_', kind)
}

// GetTableRange returns the keys of the rows and indexes of tableCount tables from firstTableID.
func GetTableRange(firstTableID, tableCount int64) KeyRange {
	return KeyRange{appendInt([]byte{'t'}, firstTableID), appendInt([]byte{'t'}, firstTableID+tableCount)}
}

// EncodeKey returns the key of the row with handle rowID.
func (t *Table) EncodeKey(rowID int64) []byte {
	return appendInt(encodePrefix(t.ID, 'r', rowKeySize), rowID)
}

// GetRange returns the keys of all rows.
func (t *Table) GetRange() KeyRange {
	return KeyRange{encodePrefix(t.ID, 'r', rowPrefixSize), encodePrefix(t.ID, 'r'+1, rowPrefixSize)}
}

// DecodeKey returns the handle in a row key of t.
func (t *Table) DecodeKey(key []byte) (int64, error) {
	if len(key) != rowKeySize || key[0] != 't' || decodeInt(key[1:]) != t.ID || string(key[9:rowPrefixSize]) != "_r" {
		return 0, fmt.Errorf("key %x is not a row key of table %s", key, t.Name)
	}
	return decodeInt(key[rowPrefixSize:]), nil
}

// encodeValues returns the index prefix followed by values as datums.
func (x *Index) encodeValues(values ...int64) []byte {
	key := appendInt(encodePrefix(x.TableID, 'i', rowKeySize+intDatumSize*(len(x.Columns)+1)), x.ID)
	for _, value := range values {
		key = appendInt(append(key, intDatumFlag), value)
	}
	return key
}

// EncodeEntry returns the index entry of row. A unique index stores the handle
// in the value; a plain index appends it to the key.
func (x *Index) EncodeEntry(row *Row) (key, value []byte) {
	key = x.encodeValues()
	for _, column := range x.Columns {
		key = appendInt(append(key, intDatumFlag), row.Columns[column])
	}
	if x.Unique {
		return key, binary.BigEndian.AppendUint64(nil, uint64(row.ID))
	}
	return appendInt(append(key, intDatumFlag), row.ID), []byte{'0'}
}

// DecodeEntry returns a row that has only its handle and the indexed columns set.
func (x *Index) DecodeEntry(key, value []byte) (row Row, err error) {
	datumCount, valueSize := len(x.Columns)+1, 1
	if x.Unique {
		datumCount, valueSize = len(x.Columns), 8
	}
	if len(key) != rowKeySize+datumCount*intDatumSize || len(value) != valueSize {
		return row, fmt.Errorf("entry %x = %x of index %s is malformed", key, value, x.Name)
	}
	for i, column := range x.Columns {
		row.Columns[column] = decodeInt(key[rowKeySize+i*intDatumSize+1:])
	}
	if x.Unique {
		row.ID = int64(binary.BigEndian.Uint64(value))
	} else {
		row.ID = decodeInt(key[len(key)-8:])
	}
	return row, nil
}

// GetRange returns the keys of all entries.
func (x *Index) GetRange() KeyRange {
	start := x.encodeValues()
	return KeyRange{start, append(x.encodeValues(), 0xff)}
}

// GetPrefixRange returns the keys of the entries whose first column equals value.
func (x *Index) GetPrefixRange(value int64) KeyRange {
	return KeyRange{x.encodeValues(value), x.encodeValues(value + 1)}
}
