package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// The first byte of a store key selects its table. Both tables are in the order of the
// segments, so one range clear in each removes any number of adjacent segments.
const (
	// ManifestTable is followed by an order-preserving form of a segment's first key, and a part's index.
	ManifestTable = 'e'
	// RunTable is followed by the same form, a RunID and a value's index.
	RunTable = 'r'
)

const (
	partIndexBytes = 4
	runIDBytes     = 16
)

const (
	// packableTables are the heads of all keyspaces, the locks and the history table of package mvcc.
	packableTables = "135hlv"
	// LockTable has segments only where locks are many, so its gaps can always have plain keys.
	LockTable = 'l'
	// HistoryTable is followed by a memcomparable key, and a suffix of up to historySuffixBytes.
	HistoryTable       = 'v'
	historySuffixBytes = 8
)

// IsPackable reports whether the table of storeKey can have segments.
func IsPackable(storeKey []byte) bool {
	return len(storeKey) > 0 && strings.IndexByte(packableTables, storeKey[0]) >= 0
}

// ArchiveTable is followed by a generation of 4 bytes. It has segments that each lie within one generation, but
// IsPackable is false for it: a plain key can lie inside a segment, and then overrides the runs.
const ArchiveTable = 'a'

const generationPrefixBytes = 1 + 4

// IsArchiveKey reports whether storeKey lies in a generation of ArchiveTable.
func IsArchiveKey(storeKey []byte) bool {
	return len(storeKey) >= generationPrefixBytes && storeKey[0] == ArchiveTable
}

// GetGenerationKeys returns the keys of the generation of archiveKey.
func GetGenerationKeys(archiveKey []byte) kv.Range {
	keys := kv.PrefixRange(archiveKey[:generationPrefixBytes:generationPrefixBytes])
	// The prefix of the next generation is also the end.
	keys.End = append(keys.End, make([]byte, generationPrefixBytes-len(keys.End))...)
	return keys
}

// cutHistoryKey divides a key of HistoryTable after its memcomparable key. It reports false if that is incomplete.
func cutHistoryKey(storeKey []byte) (prefix, suffix []byte, isComplete bool) {
	const groupBytes, fullGroupMarker = 9, 0xff
	for length := 1 + groupBytes; length <= len(storeKey); length += groupBytes {
		if storeKey[length-1] != fullGroupMarker {
			return storeKey[:length], storeKey[length:], true
		}
	}
	return storeKey, nil, false
}

// RunID is never reused.
type RunID struct {
	Incarnation, Sequence uint64
}

// makePrefix preserves the order of begin. A history key is not encoded a second time, which the
// longest would not survive. Its suffix is padded and followed by its length instead.
func makePrefix(table byte, begin []byte) []byte {
	if len(begin) == 0 || begin[0] != HistoryTable {
		return codec.EncodeBytes([]byte{table}, begin)
	}
	prefix, suffix, isComplete := cutHistoryKey(begin)
	if !isComplete {
		// No segment starts here, and the key differs from all that do within its own bytes.
		return append([]byte{table}, begin...)
	}
	padded := [historySuffixBytes + 1]byte{historySuffixBytes: byte(min(len(suffix), historySuffixBytes+1))}
	copy(padded[:historySuffixBytes], suffix)
	return slices.Concat([]byte{table}, prefix, padded[:])
}

// MakeSeparator returns the shortest prefix of the stored key next that exceeds previous and at which a segment can start.
func MakeSeparator(previous, next []byte) []byte {
	length := 0
	for length < len(previous) && previous[length] == next[length] {
		length++
	}
	if prefix, _, _ := cutHistoryKey(next); next[0] == HistoryTable && len(prefix) > length {
		return prefix
	}
	return next[:length+1]
}

// MakeRunPrefix returns sortedrun.Run.Prefix for a run of the segment that starts at begin.
func MakeRunPrefix(begin []byte, id RunID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(makePrefix(RunTable, begin), id.Incarnation), id.Sequence)
}

// CanBeginAt reports whether limits allow the store keys of a segment that starts at begin. They do for the key of any stored row.
func CanBeginAt(limits kv.Limits, begin []byte) bool {
	return len(MakeRunPrefix(begin, RunID{}))+sortedrun.ValueIndexBytes <= limits.GetPortableKeyBytes()
}

// GetTableRange returns the store keys in table of the segments that start in keys.
func GetTableRange(table byte, keys kv.Range) kv.Range {
	return kv.Range{Begin: makePrefix(table, keys.Begin), End: makePrefix(table, keys.End)}
}

// ListClears returns the mutations that remove the segments that start in keys.
func ListClears(keys kv.Range) []kv.Mutation {
	manifests, runs := GetTableRange(ManifestTable, keys), GetTableRange(RunTable, keys)
	return []kv.Mutation{
		{Type: kv.ClearRange, Key: manifests.Begin, Value: manifests.End}, {Type: kv.ClearRange, Key: runs.Begin, Value: runs.End}}
}

// ParseKey returns the first key of the segment that storeKey belongs to, and what follows it.
func ParseKey(storeKey []byte) (begin, suffix []byte, err error) {
	if len(storeKey) > 1 && storeKey[1] == HistoryTable {
		if prefix, rest, _ := cutHistoryKey(storeKey[1:]); len(rest) > historySuffixBytes && rest[historySuffixBytes] <= historySuffixBytes {
			begin, suffix = slices.Concat(prefix, rest[:rest[historySuffixBytes]]), rest[historySuffixBytes+1:]
		}
	} else {
		suffix, begin, err = codec.DecodeBytes(storeKey[1:], nil)
	}
	if err != nil || len(begin) == 0 {
		return nil, nil, fmt.Errorf("%w: invalid key encoding in table %q", block.ErrCorrupt, storeKey[0])
	}
	return begin, suffix, nil
}

func makePartKey(prefix []byte, partIndex int) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(prefix), uint32(partIndex))
}
