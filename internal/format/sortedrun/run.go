package sortedrun

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// ValueIndexBytes is what a store key adds to Run.Prefix.
const ValueIndexBytes = 4

// Run describes a run, which has at least one row.
type Run struct {
	// Prefix starts the store keys of this run and of no other.
	Prefix            []byte
	FirstKey, LastKey []byte
	// The values from BlockValueCount up to ValueCount hold the index. A run of one block has neither index nor filter.
	BlockValueCount, ValueCount int
	// RowCount includes tombstones. DecodedBytes counts keys and values, and StoredBytes the run's stored values.
	RowCount, DecodedBytes, StoredBytes int64
}

// AppendEncoded appends all fields but Prefix.
func (r *Run) AppendEncoded(buffer []byte) []byte {
	buffer = binaryreader.AppendPrefixed(binaryreader.AppendPrefixed(buffer, r.FirstKey), r.LastKey)
	for _, field := range [...]int64{int64(r.BlockValueCount), int64(r.ValueCount), r.RowCount, r.DecodedBytes, r.StoredBytes} {
		buffer = binary.AppendUvarint(buffer, uint64(field))
	}
	return buffer
}

// ReadRun reads what AppendEncoded wrote. The run aliases the input. It fails reader if the run is invalid.
func ReadRun(reader *binaryreader.Reader, prefix []byte) Run {
	readNumber := func(limit uint64) int64 {
		number := reader.ReadUvarint()
		if number == 0 || number > limit {
			reader.Fail()
		}
		return int64(number)
	}
	run := Run{Prefix: prefix, FirstKey: reader.ReadPrefixed(), LastKey: reader.ReadPrefixed(),
		BlockValueCount: int(readNumber(math.MaxInt32)), ValueCount: int(readNumber(math.MaxInt32)),
		RowCount: readNumber(math.MaxInt64), DecodedBytes: readNumber(math.MaxInt64), StoredBytes: readNumber(math.MaxInt64)}
	if len(run.FirstKey) == 0 || bytes.Compare(run.FirstKey, run.LastKey) > 0 || run.BlockValueCount > run.ValueCount {
		reader.Fail()
	}
	return run
}

// Contains reports whether key lies between the run's bounds.
func (r *Run) Contains(key []byte) bool {
	return bytes.Compare(key, r.LastKey) <= 0 && bytes.Compare(r.FirstKey, key) <= 0
}

// Overlaps reports whether a key of keys, which is not empty, lies between the run's bounds.
func (r *Run) Overlaps(keys kv.Range) bool {
	return bytes.Compare(keys.Begin, r.LastKey) <= 0 && bytes.Compare(r.FirstKey, keys.End) < 0
}

// MakeValueKey returns the store key of a value of the run.
func (r *Run) MakeValueKey(valueIndex int) []byte {
	key := append(make([]byte, 0, len(r.Prefix)+ValueIndexBytes), r.Prefix...)
	return binary.BigEndian.AppendUint32(key, uint32(valueIndex))
}

// Extent is the values of a run from Start up to End.
type Extent struct {
	Start, End int
}

// GetIndexExtent returns the values that hold the index.
func (r *Run) GetIndexExtent() Extent { return Extent{r.BlockValueCount, r.ValueCount} }

// MakeQuery returns the query for the values of extent, which is not empty. The store can return fewer, with Result.More.
func (r *Run) MakeQuery(extent Extent) kv.Query {
	query := kv.Query{Begin: r.MakeValueKey(extent.Start)}
	if count := extent.End - extent.Start; count > 1 {
		query.End, query.Limit, query.ByteLimit = r.MakeValueKey(extent.End), count, maxQueryBytes
	}
	return query
}

// maxQueryBytes lets the store return as many values as it can in one reply.
const maxQueryBytes = 1 << 20

// joinValues returns the concatenation of the values of extent, which must be the first of pairs.
func (r *Run) joinValues(extent Extent, pairs []kv.Pair) (joined []byte, err error) {
	for offset := range extent.End - extent.Start {
		if key := r.MakeValueKey(extent.Start + offset); offset >= len(pairs) || !bytes.Equal(pairs[offset].Key, key) {
			return nil, fmt.Errorf("%w: value %x of a run is missing", block.ErrCorrupt, key)
		} else if extent.End-extent.Start == 1 {
			return pairs[0].Value, nil
		}
		joined = append(joined, pairs[offset].Value...)
	}
	return joined, nil
}

// DecodeBlock returns the block at extent, whose values must be the first of pairs.
func (r *Run) DecodeBlock(extent Extent, pairs []kv.Pair) (*block.Block, error) {
	rows := &block.Block{}
	return rows, r.DecodeBlockInto(rows, extent, pairs)
}

// DecodeBlockInto is DecodeBlock in the memory of rows.
func (r *Run) DecodeBlockInto(rows *block.Block, extent Extent, pairs []kv.Pair) error {
	stored, err := r.joinValues(extent, pairs)
	if err != nil {
		return err
	}
	return rows.Decode(pairs[0].Key, stored)
}
