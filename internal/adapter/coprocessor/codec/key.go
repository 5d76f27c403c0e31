package codec

import (
	"encoding/binary"

	keycodec "github.com/tikv/client-go/v2/util/codec"
)

// A row key is "t", the table id, "_r" and the handle. An index key is "t", the
// table id, "_i", the index id and column datums. Ids are memcomparable.
const (
	tablePrefixSize  = 1 + 8
	recordPrefixSize = tablePrefixSize + 2
	indexPrefixSize  = recordPrefixSize + 8
)

// Ids of the columns that a scan computes.
const (
	ColumnIDPartition     = -2
	ColumnIDPhysicalTable = -3
	ColumnIDCommitTS      = -5
)

// HasTablePrefix reports whether key starts with "t" and a table id.
func HasTablePrefix(key []byte) bool { return len(key) >= tablePrefixSize && key[0] == 't' }

// EncodeRecordPrefix returns the prefix of a table's row keys.
func EncodeRecordPrefix(tableID int64) []byte {
	return append(keycodec.EncodeInt(append(make([]byte, 0, indexPrefixSize), 't'), tableID), "_r"...)
}

// EncodeRowKey returns the key of the row with an integer handle.
func EncodeRowKey(tableID, handle int64) []byte {
	return keycodec.EncodeInt(EncodeRecordPrefix(tableID), handle)
}

// EncodeIndexPrefix returns the prefix of an index's keys.
func EncodeIndexPrefix(tableID, indexID int64) []byte {
	return keycodec.EncodeInt(append(EncodeRecordPrefix(tableID)[:tablePrefixSize], "_i"...), indexID)
}

// CutRecordPrefix returns the encoded handle of a row key.
func CutRecordPrefix(key []byte) ([]byte, error) {
	if len(key) < recordPrefixSize || key[0] != 't' || string(key[tablePrefixSize:recordPrefixSize]) != "_r" {
		return nil, newKeyTypeError("_r", key)
	}
	return key[recordPrefixSize:], nil
}

// CutIndexPrefix returns the datums of an index key.
func CutIndexPrefix(key []byte) ([]byte, error) {
	if len(key) < indexPrefixSize || key[0] != 't' || string(key[tablePrefixSize:recordPrefixSize]) != "_i" {
		return nil, newKeyTypeError("_i", key)
	}
	return key[indexPrefixSize:], nil
}

func newKeyTypeError(separator string, key []byte) error {
	return newCorruptionError("invalid data type: expected key sep type %X, but got key %X)", separator, key)
}

// decodeComparableInt requires at least 8 bytes.
func decodeComparableInt(data []byte) int64 {
	return int64(binary.BigEndian.Uint64(data) ^ signBit)
}

func getTableID(validatedKey []byte) int64 { return decodeComparableInt(validatedKey[1:]) }
