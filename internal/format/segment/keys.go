package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// The first byte of a store key selects its table. Both tables are in the order of the
// segments, so one range clear in each removes any number of adjacent segments.
const (
	// ManifestTable is followed by the memcomparable form of a segment's first key, and a part's index.
	ManifestTable = 'e'
	// RunTable is followed by the same form, a RunID and a value's index.
	RunTable = 'r'
)

const (
	partIndexBytes = 4
	runIDBytes     = 16
)

// RunID is never reused.
type RunID struct {
	Incarnation, Sequence uint64
}

func makePrefix(table byte, begin []byte) []byte {
	return codec.EncodeBytes([]byte{table}, begin)
}

// MakeRunPrefix returns sortedrun.Run.Prefix for a run of the segment that starts at begin.
func MakeRunPrefix(begin []byte, id RunID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(makePrefix(RunTable, begin), id.Incarnation), id.Sequence)
}

// CanBeginAt reports whether limits allow the store keys of a segment that starts at begin. They do for the key of any stored row.
func CanBeginAt(limits kv.Limits, begin []byte) bool {
	return len(MakeRunPrefix(begin, RunID{}))+sortedrun.ValueIndexBytes <= limits.KeyBytes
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
	if suffix, begin, err = codec.DecodeBytes(storeKey[1:], nil); err != nil || len(begin) == 0 {
		return nil, nil, fmt.Errorf("%w: invalid key encoding in table %q", block.ErrCorrupt, storeKey[0])
	}
	return begin, suffix, nil
}

func makePartKey(prefix []byte, partIndex int) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(prefix), uint32(partIndex))
}
