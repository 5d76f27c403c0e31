package txn

import (
	"bytes"
	"encoding/binary"
	"strings"

	"github.com/tikv/client-go/v2/util/codec"
)

// TiKV keeps the records of transactions in the column families "write" and "lock", where a raw
// write can create one. Here raw pairs are separate, so transactions would never see such a record.

// RefuseTransactionalRecords returns an error if w puts a pair that TiKV would read as a record of a transaction.
func (w *RawWrite) RefuseTransactionalRecords() error {
	for index, value := range w.Values {
		key := w.Keys[index]
		if w.ColumnFamily == "write" && isWriteRecord(key, value) || w.ColumnFamily == "lock" && isLockRecord(key, value) {
			return NewInvalidRequestError("column family %s takes no raw write of a transactional record: transactions would not see it", w.ColumnFamily)
		}
	}
	return nil
}

// isWriteRecord reports whether key ends in a commit timestamp, and value begins with a type and a start timestamp.
func isWriteRecord(key, value []byte) bool {
	const timestampBytes = 8
	return hasTypeByte(value, "PDLR") && hasVarint(value[1:]) && isEncodedKey(key, timestampBytes)
}

// isLockRecord reports whether value begins like a shared lock, or with a type, a primary key and a start timestamp.
func isLockRecord(key, value []byte) bool {
	if !isEncodedKey(key, 0) {
		return false
	}
	if !hasTypeByte(value, "PDLS") {
		return bytes.HasPrefix(value, []byte("Hh")) || bytes.HasPrefix(value, []byte("Hi"))
	}
	rest, primaryBytes, err := codec.DecodeVarint(value[1:])
	return err == nil && primaryBytes >= 0 && primaryBytes <= int64(len(rest)) && hasVarint(rest[primaryBytes:])
}

// isEncodedKey reports whether key is a memcomparable string followed by suffixBytes bytes.
func isEncodedKey(key []byte, suffixBytes int) bool {
	suffix, _, err := codec.DecodeBytes(key, nil)
	return err == nil && len(suffix) == suffixBytes
}

func hasTypeByte(value []byte, types string) bool {
	return len(value) > 0 && strings.IndexByte(types, value[0]) >= 0
}

func hasVarint(data []byte) bool {
	_, length := binary.Uvarint(data)
	return length > 0
}
