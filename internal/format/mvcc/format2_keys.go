package mvcc

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// Releases of format 2 shorten a key to a length that depends on the key prefix.
// The migration to format 3 moves those records to the result of ShortenKey.

// format2KeyLengths holds those lengths for key prefixes of 0 to 32 bytes.
var format2KeyLengths = [...]int{8855, 8847, 8839, 8831, ShortenedKeyBytes}

// listFormat2Keys is ListStoredKeys for a key above ShortenedKeyBytes before the migration.
func (f *Format) listFormat2Keys(key []byte, region Span) (keys [][]byte, writeIndex int) {
	canBeWhole, digest := len(key) <= format2KeyLengths[0], sha256.Sum256(key)
	keys = [][]byte{f.ShortenKey(key)}
	if !region.Contains(keys[0]) {
		keys[0] = key
	}
	for _, length := range format2KeyLengths {
		if length < len(key) && length != len(keys[0]) {
			if short := replaceTail(key, length, digest); region.Contains(short) {
				keys = append(keys, short)
			}
		}
	}
	if canBeWhole && len(keys[0]) != len(key) {
		keys = append(keys, key)
	}
	// Of the rows that c28cc45 has left, the newest has the form of the recorded original prefix.
	originalBytes := min(len(key), computeMaxKeyBytes(f.Limits.KeyBytes+f.Limits.PrefixGrowthBytes))
	if index := slices.IndexFunc(keys, func(stored []byte) bool { return len(stored) == originalBytes }); index > 0 {
		return slices.Concat(keys[index:index+1], keys[:index], keys[index+1:]), 1
	}
	return keys, 0
}

// VisitIntentKeys calls visit with a key in the region of each intent.
func VisitIntentKeys(store StoreReader, visit func(keyspace Keyspace, key []byte) error) error {
	return ScanStore(store, IntentRange(), func(pair kv.Pair) (bool, error) {
		intent, err := decodeIntent(pair)
		if err == nil {
			err = visit(intent.keyspace, intent.key)
		}
		return true, err
	})
}

// VisitFormat2Keys calls visit at least once for each stored key above ShortenedKeyBytes. Such a
// transactional key has only rollback records, and so a garbage marker; no such head is read.
func VisitFormat2Keys(store StoreReader, visit func(keyspace Keyspace, storedKey []byte) error) error {
	scanTable := func(keyspace Keyspace, table byte) error {
		var previous []byte
		return ScanStore(store, kv.PrefixRange([]byte{table}), func(pair kv.Pair) (bool, error) {
			if len(pair.Key) <= ShortenedKeyBytes {
				return true, nil
			}
			key, _, err := parseDataKey(pair.Key)
			if err == nil && len(key) > ShortenedKeyBytes && !bytes.Equal(key, previous) {
				previous, err = key, visit(keyspace, key)
			}
			return true, err
		})
	}
	// A marker can move from the queue to the history table, but not back.
	for _, table := range []byte{queueTable, historyTable} {
		if err := scanTable(Transactional, table); err != nil {
			return err
		}
	}
	for keyspace := Raw; keyspace < KeyspaceCount; keyspace++ {
		if err := scanTable(keyspace, headTables[keyspace]); err != nil {
			return err
		}
	}
	return nil
}
