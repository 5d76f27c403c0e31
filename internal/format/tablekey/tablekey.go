// Package tablekey finds the table and the index of a key of TiDB.
package tablekey

import (
	"bytes"
	"encoding/binary"
)

// ParseIDs returns the IDs of the table and the index of a raw key, each 0 if the key has none.
// They may be logged: TiDB's IDs are below 2^48, which no text after a "t" decodes to.
func ParseIDs(key []byte) (tableID, indexID uint64) {
	tableID, rest := cutID(key, "t")
	indexID, _ = cutID(rest, "_i")
	return tableID, indexID
}

// cutID returns 0 and nil unless key starts with prefix and a memcomparable ID.
func cutID(key []byte, prefix string) (id uint64, rest []byte) {
	const idBytes, signBit, idLimit = 8, 1 << 63, 1 << 48
	if rest, hasPrefix := bytes.CutPrefix(key, []byte(prefix)); hasPrefix && len(rest) >= idBytes {
		if id = binary.BigEndian.Uint64(rest) ^ signBit; id < idLimit {
			return id, rest[idBytes:]
		}
	}
	return 0, nil
}
