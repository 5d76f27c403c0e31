package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// The first byte of a store key selects its table. encode is the memcomparable
// encoding, and integers are big-endian.
const (
	lockTable    = 'l'                   // key
	historyTable = 'v'                   // encode(key), then ^commitTS or nothing for the garbage marker
	archiveTable = 'a'                   // generation, encode(key), ^commitTS
	queueTable   = 'q'                   // generation, encode(key): a garbage marker
	intentTable  = 'i'                   // chunk id, keyspace, first key
	stagingTable = 's'                   // attempt's chunk id, chunk prefix
	markerTable  = commitlog.MarkerTable // incarnation, slot
)

var (
	headTables  = [KeyspaceCount]byte{'h', '1', '3', '5'} // key
	chunkTables = [KeyspaceCount]byte{'c', '2', '4', '6'} // encode(key), chunk id, index
)

const (
	timestampBytes  = 8
	chunkIDBytes    = 16
	chunkIndexBytes = 4
	// maxKeyOverheadBytes is what the longest store key, a staging key, adds to encode(key).
	maxKeyOverheadBytes = 2 * (1 + chunkIDBytes)
)

func getEncodedLength(key []byte) int {
	return (len(key)/8 + 1) * 9
}

func makePlainKey(table byte, key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), table), key...)
}

func makeEncodedKey(table byte, key []byte, suffixBytes int) []byte {
	return codec.EncodeBytes(append(make([]byte, 0, 1+getEncodedLength(key)+suffixBytes), table), key)
}

func makePlainRange(table byte, span Span) kv.Range {
	if len(span.End) == 0 {
		return kv.Range{Begin: makePlainKey(table, span.Start), End: []byte{table + 1}}
	}
	return kv.Range{Begin: makePlainKey(table, span.Start), End: makePlainKey(table, span.End)}
}

func makeEncodedRange(table byte, span Span) kv.Range {
	if len(span.End) == 0 {
		return kv.Range{Begin: makeEncodedKey(table, span.Start, 0), End: []byte{table + 1}}
	}
	return kv.Range{Begin: makeEncodedKey(table, span.Start, 0), End: makeEncodedKey(table, span.End, 0)}
}

// LockKey returns the store key of key's lock.
func LockKey(key []byte) []byte {
	return makePlainKey(lockTable, key)
}

// HeadKey returns the store key of key's head.
func HeadKey(keyspace Keyspace, key []byte) []byte {
	return makePlainKey(headTables[keyspace], key)
}

// UserKey returns the user key of a lock's or a head's store key.
func UserKey(storeKey []byte) []byte {
	return storeKey[1:]
}

// LockRange returns the store keys of the locks in span.
func LockRange(span Span) kv.Range {
	return makePlainRange(lockTable, span)
}

// HeadRange returns the store keys of the heads in span.
func HeadRange(keyspace Keyspace, span Span) kv.Range {
	return makePlainRange(headTables[keyspace], span)
}

// IntentRange returns the store keys of all intents.
func IntentRange() kv.Range {
	return kv.PrefixRange([]byte{intentTable})
}

// DataRanges returns all store keys that hold data of the keys in span.
func DataRanges(keyspace Keyspace, span Span) []kv.Range {
	ranges := []kv.Range{HeadRange(keyspace, span), makeEncodedRange(chunkTables[keyspace], span)}
	if keyspace == Transactional {
		ranges = append(ranges, LockRange(span), makeEncodedRange(historyTable, span))
	}
	return ranges
}

func makeHistoryKey(key []byte, commitTS uint64) []byte {
	return binary.BigEndian.AppendUint64(makeEncodedKey(historyTable, key, timestampBytes+1), ^commitTS)
}

func makeGenerationPrefix(table byte, generation Generation, capacity int) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 1+generationBytes+capacity), table), uint32(generation))
}

func makeGenerationKey(table byte, generation Generation, key []byte) []byte {
	return codec.EncodeBytes(makeGenerationPrefix(table, generation, getEncodedLength(key)+timestampBytes), key)
}

func makeGenerationRange(table byte, generation Generation, span Span) kv.Range {
	keys := kv.Range{Begin: makeGenerationKey(table, generation, span.Start), End: makeGenerationPrefix(table, generation+1, 0)}
	if len(span.End) > 0 {
		keys.End = makeGenerationKey(table, generation, span.End)
	}
	return keys
}

// TableClass groups the tables by how the commit log treats them. A checkpoint writes
// the logged classes in ascending order, so the tables alone never show a head without
// its history, nor the removal of a lock without the record that replaced it.
type TableClass uint8

// The classes. Those below DirectClass are logged, and change only by single keys.
const (
	HistoryClass TableClass = iota
	HeadClass
	LockClass
	DirectClass
)

// GetTableClass returns the class of a store key.
func GetTableClass(storeKey []byte) TableClass {
	switch table := storeKey[0]; {
	case table == lockTable:
		return LockClass
	case table == historyTable || table == archiveTable || table == queueTable:
		return HistoryClass
	case slices.Contains(headTables[:], table):
		return HeadClass
	}
	return DirectClass
}

// SortForCheckpoint puts logged mutations in the order in which they may reach the tables:
// by TableClass and key, except that the history table's records are removed oldest first.
// Otherwise the removal of a Delete would expose an older Put.
func SortForCheckpoint(mutations []kv.Mutation) {
	getRank := func(mutation *kv.Mutation) (rank, direction int) {
		if rank = 2 * int(GetTableClass(mutation.Key)); mutation.Key[0] == historyTable && mutation.Type == kv.Clear {
			return rank + 1, -1
		}
		return rank, 1
	}
	slices.SortFunc(mutations, func(a, b kv.Mutation) int {
		rank, direction := getRank(&a)
		otherRank, _ := getRank(&b)
		return cmp.Or(rank-otherRank, direction*bytes.Compare(a.Key, b.Key))
	})
}

// GetRegionKey returns the key of a logged store key in the form of region bounds.
func GetRegionKey(storeKey []byte) ([]byte, error) {
	key, _, err := parseDataKey(storeKey)
	if err != nil || slices.Contains(headTables[Raw:], storeKey[0]) {
		return key, err
	}
	return codec.EncodeBytes(nil, key), nil
}

// parseEncodedKey splits a history or chunk key into its user key and suffix.
func parseEncodedKey(storeKey []byte) (key, suffix []byte, err error) {
	if len(storeKey) == 0 {
		return nil, nil, fmt.Errorf("%w: empty store key", ErrCorrupt)
	}
	encoded := storeKey[1:]
	if storeKey[0] == archiveTable || storeKey[0] == queueTable {
		encoded = encoded[min(len(encoded), generationBytes):]
	}
	suffix, key, err = codec.DecodeBytes(encoded, nil)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: invalid key encoding in table %q", ErrCorrupt, storeKey[0])
	}
	return key, suffix, nil
}

func appendChunkID(buffer []byte, id ChunkID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, id.Incarnation), id.Sequence)
}

func makeChunkPrefix(keyspace Keyspace, key []byte, id ChunkID) []byte {
	return appendChunkID(makeEncodedKey(chunkTables[keyspace], key, chunkIDBytes), id)
}

func makeChunkKey(prefix []byte, index int) []byte {
	key := append(make([]byte, 0, len(prefix)+chunkIndexBytes), prefix...)
	return binary.BigEndian.AppendUint32(key, uint32(index))
}

func makeIncarnationPrefix(table byte, incarnation uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{table}, incarnation)
}

// MarkerKey returns the key by which a commit slot settles an unknown result.
func MarkerKey(incarnation uint64, slot int) []byte {
	return binary.BigEndian.AppendUint16(makeIncarnationPrefix(markerTable, incarnation), uint16(slot))
}

func clearRange(keys kv.Range) kv.Mutation {
	return kv.Mutation{Type: kv.ClearRange, Key: keys.Begin, Value: keys.End}
}

// ClearSpan returns the mutations that remove all data of the keys in span.
func ClearSpan(keyspace Keyspace, span Span) []kv.Mutation {
	var mutations []kv.Mutation
	for _, keys := range DataRanges(keyspace, span) {
		mutations = append(mutations, clearRange(keys))
	}
	return mutations
}
