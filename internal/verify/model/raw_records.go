package model

import (
	"bytes"
	"encoding/binary"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// isTransactionalRecord reports whether TiKV would read a raw pair as a commit record or a lock.
func isTransactionalRecord(columnFamily string, pair *kvrpcpb.KvPair) bool {
	suffix, isEncoded := cutEncodedKey(pair.Key)
	if !isEncoded || len(pair.Value) == 0 {
		return false
	}
	kind, fields := pair.Value[:1], pair.Value[1:]
	switch {
	case columnFamily == writeFamily:
		return len(suffix) == timestampBytes && bytes.ContainsAny(kind, "PDLR") && startsWithUvarint(fields)
	case columnFamily != lockFamily || len(suffix) > 0:
		return false
	case bytes.HasPrefix(pair.Value, []byte("Hh")) || bytes.HasPrefix(pair.Value, []byte("Hi")):
		return true // shared locks
	}
	primaryLength, size := binary.Varint(fields)
	return bytes.ContainsAny(kind, "PDLS") && size > 0 && primaryLength >= 0 && primaryLength <= int64(len(fields)-size) &&
		startsWithUvarint(fields[size+int(primaryLength):])
}

func startsWithUvarint(data []byte) bool {
	_, size := binary.Uvarint(data)
	return size > 0
}

// cutEncodedKey returns what follows the memcomparable string at the start of key.
func cutEncodedKey(key []byte) (suffix []byte, isFound bool) {
	const groupBytes = 8
	for ; len(key) > groupBytes; key = key[groupBytes+1:] {
		if padding := 0xff - int(key[groupBytes]); padding > 0 {
			return key[groupBytes+1:], padding <= groupBytes && bytes.HasSuffix(key[:groupBytes], make([]byte, padding))
		}
	}
	return nil, false
}
