package blocktable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
)

// A block is a list of entries, the offsets of its restart points, and their
// count. An entry has three varints (the length of the prefix that its key shares
// with the previous key, of the rest of the key, and of the value), the rest of
// the key, and the value. A restart point is an entry that shares nothing.

const (
	restartInterval    = 16
	restartOffsetBytes = 4
)

type blockBuilder struct {
	data, restartOffsets []byte
	// lastKey outlives reset.
	lastKey    []byte
	entryCount int
}

func (b *blockBuilder) addEntry(key, value []byte) {
	sharedLength := 0
	if b.entryCount%restartInterval == 0 {
		b.restartOffsets = binary.LittleEndian.AppendUint32(b.restartOffsets, uint32(len(b.data)))
	} else {
		sharedLength = countSharedBytes(b.lastKey, key)
	}
	data := binary.AppendUvarint(b.data, uint64(sharedLength))
	data = binary.AppendUvarint(data, uint64(len(key)-sharedLength))
	data = binary.AppendUvarint(data, uint64(len(value)))
	b.data = append(append(data, key[sharedLength:]...), value...)
	b.lastKey = append(b.lastKey[:sharedLength], key[sharedLength:]...)
	b.entryCount++
}

// finishBlock empties the builder and returns its block, which is valid until the next addEntry.
func (b *blockBuilder) finishBlock() []byte {
	block := binary.LittleEndian.AppendUint32(append(b.data, b.restartOffsets...), uint32(len(b.restartOffsets)/restartOffsetBytes))
	b.data, b.restartOffsets, b.entryCount = block[:0], b.restartOffsets[:0], 0
	return block
}

func newNamedValuesBuilder(values map[string][]byte) *blockBuilder {
	builder := &blockBuilder{}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		builder.addEntry([]byte(name), values[name])
	}
	return builder
}

func countSharedBytes(left, right []byte) int {
	limit := min(len(left), len(right))
	for index := range limit {
		if left[index] != right[index] {
			return index
		}
	}
	return limit
}

// getBlockEntries removes the restart offsets from block. The reader never uses
// them, so a seek and a scan cannot parse one block differently.
func getBlockEntries(block []byte) ([]byte, error) {
	if len(block) >= restartOffsetBytes {
		restartCount := binary.LittleEndian.Uint32(block[len(block)-restartOffsetBytes:])
		if length := int64(len(block)) - (int64(restartCount)+1)*restartOffsetBytes; length >= 0 {
			return block[:length], nil
		}
	}
	return nil, fmt.Errorf("%w: invalid restart count in a block of %d bytes", ErrCorrupt, len(block))
}

var (
	errInvalidEntry = fmt.Errorf("%w: invalid entry", ErrCorrupt)
	errEntryOrder   = fmt.Errorf("%w: keys are not in strictly ascending order", ErrCorrupt)
)

// blockCursor decodes the entries of a block, and verifies their order.
type blockCursor struct {
	input binaryreader.Reader
	// trailerBytes is the length of the suffix that is not part of the user key.
	trailerBytes int
	// omitsValues means that an entry ends after its key and has no value length. The caller reads the value from input.
	omitsValues bool

	hasEntry, isRestart bool
	key, value          []byte
}

func (c *blockCursor) reset(entries []byte) {
	c.input, c.key, c.value, c.hasEntry = binaryreader.Reader{Rest: entries}, c.key[:0], nil, false
}

func (c *blockCursor) hasNext() bool {
	return len(c.input.Rest) > 0
}

func (c *blockCursor) getUserKey() []byte {
	length := len(c.key) - c.trailerBytes
	return c.key[:length:length]
}

func (c *blockCursor) readEntry() error {
	var valueLength uint64
	sharedLength, suffixLength := c.input.ReadUvarint(), c.input.ReadUvarint()
	if !c.omitsValues {
		valueLength = c.input.ReadUvarint()
	}
	suffix, value := c.input.ReadBytes(suffixLength), c.input.ReadBytes(valueLength)
	if c.input.IsInvalid || sharedLength > uint64(len(c.key)) {
		return errInvalidEntry
	}
	shared := int(sharedLength)
	length, previousLength := shared+len(suffix)-c.trailerBytes, len(c.key)-c.trailerBytes
	switch {
	case length < 0:
		return errInvalidEntry
	case length > MaxKeyBytes:
		return newKeySizeError(length)
	case !c.hasEntry:
	case shared >= min(length, previousLength):
		// One user key is a prefix of the other.
		if length <= previousLength {
			return errEntryOrder
		}
	case bytes.Compare(c.key[shared:previousLength], suffix[:length-shared]) >= 0:
		return errEntryOrder
	}
	c.key, c.value, c.hasEntry, c.isRestart = append(c.key[:shared], suffix...), value, true, shared == 0
	return nil
}

func newKeySizeError(length int) error {
	return fmt.Errorf("%w: key of %d bytes, the limit is %d", ErrTooLarge, length, MaxKeyBytes)
}

// namedValues are the verified entries of the metaindex or the properties block.
type namedValues []byte

func newNamedValues(entries []byte) (namedValues, error) {
	var cursor blockCursor
	for cursor.reset(entries); cursor.hasNext(); {
		if err := cursor.readEntry(); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// findValue returns nil if name is absent.
func (n namedValues) findValue(name string) []byte {
	var cursor blockCursor
	for cursor.reset(n); cursor.hasNext() && cursor.readEntry() == nil; {
		if string(cursor.key) == name {
			return cursor.value
		}
	}
	return nil
}
