// Package sst converts between kvbridge's records and the SST files of TiKV's
// backup and import services. journal/sst-codec.md describes the files.
//
// Keys are raw user keys unless a name says otherwise. Errors wrap those of
// package blocktable, and never contain a key or a value.
package sst

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
)

const (
	// MaxShortValueBytes is the largest value that TiKV keeps inside a lock or record.
	MaxShortValueBytes = 255
	// ProtectedRollbackValue is the short value that marks a protected Rollback in TiKV.
	ProtectedRollbackValue = "p"
)

const (
	// dataPrefix starts every key of a file.
	dataPrefix     = 'z'
	timestampBytes = 8
)

// The tags of a record's optional fields, in their order.
const (
	shortValueTag         = 'v'
	overlappedRollbackTag = 'R'
	gcFenceTag            = 'F'
	lastChangeTag         = 'l'
	txnSourceTag          = 'S'
)

var recordTypeTags = []byte{mvcc.RecordPut: 'P', mvcc.RecordDelete: 'D', mvcc.RecordLock: 'L', mvcc.RecordRollback: 'R'}

// appendRowKey appends the part of a data key that all versions of key share.
func appendRowKey(buffer, key []byte) []byte {
	return codec.EncodeBytes(append(buffer, dataPrefix), key)
}

// appendTimestamp completes a data key, so that newer versions sort first.
func appendTimestamp(rowKey []byte, ts uint64) []byte {
	return binary.BigEndian.AppendUint64(rowKey, ^ts)
}

// getRowKey removes the timestamp from a valid data key.
func getRowKey(dataKey []byte) []byte {
	return dataKey[:len(dataKey)-timestampBytes]
}

// decodeDataKey returns the user key, in buffer if that is large enough, and the timestamp.
func decodeDataKey(buffer, dataKey []byte) (key []byte, ts uint64, err error) {
	if len(dataKey) > 0 && dataKey[0] == dataPrefix {
		// The codec's error is dropped because it quotes the key.
		if rest, key, err := codec.DecodeBytes(dataKey[1:], buffer); err == nil && len(rest) == timestampBytes {
			return key, ^binary.BigEndian.Uint64(rest), nil
		}
	}
	return nil, 0, fmt.Errorf("%w: key of %d bytes is not %q, a memcomparable key and a timestamp", blocktable.ErrCorrupt, len(dataKey), dataPrefix)
}

// appendRecord appends the value of the write column family. value is the content of a Put.
func appendRecord(buffer []byte, record *mvcc.Record, value []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, recordTypeTags[record.Type]), record.StartTS)
	if record.Type == mvcc.RecordPut && len(value) <= MaxShortValueBytes {
		buffer = append(append(buffer, shortValueTag, byte(len(value))), value...)
	} else if record.Type == mvcc.RecordRollback && record.IsProtected {
		buffer = append(append(buffer, shortValueTag, byte(len(ProtectedRollbackValue))), ProtectedRollbackValue...)
	}
	if record.HasOverlappedRollback {
		buffer = append(buffer, overlappedRollbackTag)
	}
	if change := record.LastChange; change.VersionCount > 0 {
		buffer = binary.AppendUvarint(binary.BigEndian.AppendUint64(append(buffer, lastChangeTag), change.CommitTS), change.VersionCount)
	}
	if record.TxnSource != 0 {
		buffer = binary.AppendUvarint(append(buffer, txnSourceTag), record.TxnSource)
	}
	return buffer
}

// decodeRecord parses a value of the write column family into record, whose Value aliases data.
// hasLongValue means that the record is a Put whose value is in the default column family.
func decodeRecord(record *mvcc.Record, data []byte, commitTS uint64) (hasLongValue bool, err error) {
	input := binaryreader.Reader{Rest: data}
	recordType := bytes.IndexByte(recordTypeTags, input.ReadUint8())
	*record = mvcc.Record{Type: mvcc.RecordType(recordType), StartTS: input.ReadUvarint(), CommitTS: commitTS}
	var shortValue []byte
	for len(input.Rest) > 0 {
		switch input.ReadUint8() {
		case shortValueTag:
			shortValue = input.ReadBytes(uint64(input.ReadUint8()))
		case overlappedRollbackTag:
			record.HasOverlappedRollback = true
		case gcFenceTag:
			// The fence refers to a newer version in the source cluster, which a backup omits.
			input.ReadBigEndian()
		case lastChangeTag:
			if change := (mvcc.LastChange{CommitTS: input.ReadBigEndian(), VersionCount: input.ReadUvarint()}); change.VersionCount > 0 {
				record.LastChange = change
			}
		case txnSourceTag:
			record.TxnSource = input.ReadUvarint()
		default:
			// As in TiKV, the fields of a later release follow the known ones and are ignored.
			input.Rest = nil
		}
	}
	if input.IsInvalid || recordType < 0 {
		return false, fmt.Errorf("%w: invalid record of %d bytes at commit_ts %d", blocktable.ErrCorrupt, len(data), commitTS)
	} else if err := checkTimestamps(record); err != nil {
		return false, fmt.Errorf("%w: %w", blocktable.ErrCorrupt, err)
	}
	record.IsProtected = record.Type == mvcc.RecordRollback && string(shortValue) == ProtectedRollbackValue
	if record.Type == mvcc.RecordPut {
		record.Value = mvcc.NewValue(shortValue)
	}
	return record.Type == mvcc.RecordPut && shortValue == nil, nil
}

// checkTimestamps permits equal timestamps, which an import writes.
func checkTimestamps(record *mvcc.Record) error {
	if record.StartTS > record.CommitTS || record.Type == mvcc.RecordRollback && record.StartTS != record.CommitTS {
		return fmt.Errorf("record of type %c has start_ts %d and commit_ts %d", recordTypeTags[record.Type], record.StartTS, record.CommitTS)
	}
	return nil
}
