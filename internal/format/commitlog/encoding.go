package commitlog

import (
	"encoding/binary"
	"fmt"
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
)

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
}

// Encode returns the mutation that stores the header.
func (h Header) Encode() kv.Mutation {
	value := binary.AppendUvarint(binary.AppendUvarint([]byte{headerFormat, 0}, h.Floor), h.Settled)
	if h.NeedsWitnesses {
		value[1] = 1
	}
	return kv.Mutation{Key: HeaderKey(h.Incarnation), Value: value}
}

// DecodeHeader decodes a pair of HeaderRange.
func DecodeHeader(pair kv.Pair) (Header, error) {
	key, value := binaryreader.Reader{Rest: pair.Key}, binaryreader.Reader{Rest: pair.Value}
	table, format, flags := key.ReadUint8(), value.ReadUint8(), value.ReadUint8()
	header := Header{Incarnation: key.ReadBigEndian(), Floor: value.ReadUvarint(), Settled: value.ReadUvarint(), NeedsWitnesses: flags == 1}
	if table != headerTable || format != headerFormat || flags > 1 || key.IsInvalid || value.IsInvalid || len(key.Rest)+len(value.Rest) > 0 {
		return Header{}, fmt.Errorf("%w: invalid header at key %X", ErrCorrupt, pair.Key)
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
	format, payload := byte(plainRecordFormat), b.entries
	if len(payload) >= minCompressedBytes {
		if compressed, err := minlz.Encode(b.compressed[:cap(b.compressed)], payload, minlz.LevelFastest); err == nil && len(compressed) < len(payload) {
			format, payload, b.compressed = compressedRecordFormat, compressed, compressed
		}
	}
	b.record = binaryreader.AppendPrefixed(append(b.record[:0], format), payload)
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
	reader := binaryreader.Reader{Rest: data}
	format, payload := reader.ReadUint8(), reader.ReadPrefixed()
	switch {
	case reader.IsInvalid || len(reader.Rest) > 0:
	case format == plainRecordFormat:
		return DecodeEntries(payload)
	case format == compressedRecordFormat:
		if payload, err := minlz.Decode(nil, payload); err == nil {
			return DecodeEntries(payload)
		}
	}
	return nil, fmt.Errorf("%w: invalid record of %d bytes with format %d", ErrCorrupt, len(data), format)
}
