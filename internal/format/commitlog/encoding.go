package commitlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/minio/minlz"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// The first byte of a header or record is its format.
const (
	headerFormat           = 1
	plainRecordFormat      = 1
	compressedRecordFormat = 2
	// chainedRecordFlag means that a Chain and a checksum follow the entries. It needs format 4.
	chainedRecordFlag = 0x80
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

const minCompressedBytes = 1 << 10

// Header exists from before a log's first entry until the log is deleted.
type Header struct {
	Incarnation uint64
	// Floor is the sequence number below which the tables hold every entry.
	Floor uint64
	// Settled is the sequence number below which no entry will be added.
	Settled uint64
	// NeedsWitnesses means that lock witnesses may hold entries that the log lacks.
	NeedsWitnesses bool
	// RecoveredSequence, unless 0, names the record with the entries that only witnesses had. It needs format 4.
	RecoveredSequence uint64
}

// Encode returns the mutation that stores the header.
func (h Header) Encode() kv.Mutation {
	value := binary.AppendUvarint(binary.AppendUvarint([]byte{headerFormat, 0}, h.Floor), h.Settled)
	if h.NeedsWitnesses {
		value[1] = 1
	}
	if h.RecoveredSequence > 0 {
		value = binary.AppendUvarint(value, h.RecoveredSequence)
	}
	return kv.Mutation{Key: HeaderKey(h.Incarnation), Value: value}
}

// DecodeHeader decodes a pair of HeaderRange.
func DecodeHeader(pair kv.Pair) (Header, error) {
	key, value := binaryreader.Reader{Rest: pair.Key}, binaryreader.Reader{Rest: pair.Value}
	table, format, flags := key.ReadUint8(), value.ReadUint8(), value.ReadUint8()
	header := Header{Incarnation: key.ReadBigEndian(), Floor: value.ReadUvarint(), Settled: value.ReadUvarint(), NeedsWitnesses: flags == 1}
	if len(value.Rest) > 0 && value.Rest[0] != 0 {
		header.RecoveredSequence = value.ReadUvarint()
	}
	if table != headerTable || format != headerFormat || flags > 1 || key.IsInvalid || value.IsInvalid || len(key.Rest)+len(value.Rest) > 0 {
		return Header{}, fmt.Errorf("%w: header at key %X is missing or invalid", ErrCorrupt, pair.Key)
	}
	return header, nil
}

// Entry is the table mutations of one command. Replay runs no rule.
type Entry struct {
	// Sequence is greater than 0, and orders the entries of a log. It is not contiguous.
	Sequence uint64
	Stream   uint64
	// StreamFloor, unless 0, is a sequence number below which the tables hold the stream's entries.
	StreamFloor uint64
	// Mutations set or clear single keys.
	Mutations []kv.Mutation
	// References shorten the entry in a record, from format 4. They are in the order of Mutations, whose values are whole.
	References []Reference
	// unresolved lists the suffixes that the values of a decoded entry still lack.
	unresolved []Reference
}

// Append appends the encoded entry to buffer, without references.
func (e *Entry) Append(buffer []byte) []byte { return e.appendShortened(buffer, nil) }

// appendShortened omits the suffixes of references.
func (e *Entry) appendShortened(buffer []byte, references []Reference) []byte {
	for _, number := range [...]uint64{e.Sequence, e.Stream, e.StreamFloor, uint64(len(e.Mutations))} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	for index, mutation := range e.Mutations {
		if len(references) > 0 && references[0].MutationIndex == index {
			mutation.Value, references = mutation.Value[:len(mutation.Value)-references[0].ByteCount], references[1:]
		}
		if buffer = binaryreader.AppendPrefixed(buffer, mutation.Key); mutation.Type == kv.Clear {
			buffer = append(buffer, 0)
		} else {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(mutation.Value))+1), mutation.Value...)
		}
	}
	return buffer
}

// DecodeEntries decodes a concatenation of entries, which alias data.
func DecodeEntries(data []byte) (entries []Entry, err error) {
	reader := binaryreader.Reader{Rest: data}
	for len(reader.Rest) > 0 {
		entry := Entry{Sequence: reader.ReadUvarint()}
		if entry.Sequence == 0 {
			entry.unresolved, entry.Sequence = readReferences(&reader)
		}
		entry.Stream, entry.StreamFloor = reader.ReadUvarint(), reader.ReadUvarint()
		entry.Mutations = make([]kv.Mutation, reader.ReadCount())
		for index := range entry.Mutations {
			mutation := &entry.Mutations[index]
			if mutation.Key = reader.ReadPrefixed(); len(mutation.Key) == 0 {
				reader.Fail()
			}
			if length := reader.ReadUvarint(); length == 0 {
				mutation.Type = kv.Clear
			} else {
				mutation.Value = reader.ReadBytes(length - 1)
			}
		}
		entries = append(entries, entry)
	}
	if reader.IsInvalid {
		return nil, fmt.Errorf("%w: invalid entry", ErrCorrupt)
	}
	return entries, nil
}

// RecordBuilder encodes the entries of one group commit. It reuses its buffers.
type RecordBuilder struct {
	entries, compressed, record []byte
	highestSequence             uint64
}

// Add appends entry to the record.
func (b *RecordBuilder) Add(entry *Entry) {
	if len(entry.References) > 0 {
		b.entries = entry.appendReferences(b.entries)
	}
	b.entries, b.highestSequence = entry.appendShortened(b.entries, entry.References), max(b.highestSequence, entry.Sequence)
}

// Finish appends to mutations the parts of the record, each of at most partBytes,
// and starts a new record. The parts are valid until the next Finish.
func (b *RecordBuilder) Finish(mutations []kv.Mutation, incarnation uint64, partBytes int) []kv.Mutation {
	if len(b.entries) == 0 {
		return mutations
	}
	b.encodeRecord()
	return b.appendParts(mutations, incarnation, partBytes)
}

// FinishChained is Finish for format 4. It stores chain in the record, and returns it with the record added, in the same memory.
func (b *RecordBuilder) FinishChained(mutations []kv.Mutation, incarnation uint64, partBytes int, chain Chain) ([]kv.Mutation, Chain) {
	if len(b.entries) == 0 {
		return mutations, chain
	}
	b.encodeRecord()
	b.record[0] |= chainedRecordFlag
	b.record = chain.Append(b.record)
	b.record, chain = binary.BigEndian.AppendUint32(b.record, crc32.Checksum(b.record, checksumTable)), chain.add(b.highestSequence)
	return b.appendParts(mutations, incarnation, partBytes), chain
}

func (b *RecordBuilder) encodeRecord() {
	format, payload := byte(plainRecordFormat), b.entries
	if len(payload) >= minCompressedBytes {
		if compressed, err := minlz.Encode(b.compressed[:cap(b.compressed)], payload, minlz.LevelFastest); err == nil && len(compressed) < len(payload) {
			format, payload, b.compressed = compressedRecordFormat, compressed, compressed
		}
	}
	b.record = binaryreader.AppendPrefixed(append(b.record[:0], format), payload)
}

func (b *RecordBuilder) appendParts(mutations []kv.Mutation, incarnation uint64, partBytes int) []kv.Mutation {
	partIndex := 0
	for part := range slices.Chunk(b.record, partBytes) {
		mutations = append(mutations, kv.Mutation{Key: makeRecordKey(incarnation, b.highestSequence, partIndex), Value: part})
		partIndex++
	}
	b.entries, b.highestSequence = b.entries[:0], 0
	return mutations
}

// DecodeRecord decodes the concatenated parts of a record.
func DecodeRecord(data []byte) ([]Entry, error) {
	entries, _, err := decodeChainedRecord(data)
	return entries, err
}

// decodeChainedRecord returns an empty chain for a record without chainedRecordFlag.
func decodeChainedRecord(data []byte) (entries []Entry, chain Chain, err error) {
	reader := binaryreader.Reader{Rest: data}
	format, payload := reader.ReadUint8(), reader.ReadPrefixed()
	isValid := !reader.IsInvalid && len(reader.Rest) == 0
	if bodyBytes := len(data) - crc32.Size; format&chainedRecordFlag != 0 {
		if isValid = len(reader.Rest) >= crc32.Size && crc32.Checksum(data[:bodyBytes], checksumTable) == binary.BigEndian.Uint32(data[bodyBytes:]); isValid {
			chain, isValid = decodeChain(reader.Rest[:len(reader.Rest)-crc32.Size])
		}
	}
	encoding := format &^ chainedRecordFlag
	if isValid && encoding == compressedRecordFormat {
		payload, err = minlz.Decode(nil, payload)
	}
	if !isValid || err != nil || encoding != plainRecordFormat && encoding != compressedRecordFormat {
		return nil, nil, fmt.Errorf("%w: invalid record of %d bytes with format %d", ErrCorrupt, len(data), format)
	}
	entries, err = DecodeEntries(payload)
	return entries, chain, err
}
