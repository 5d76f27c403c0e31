package witnessproto

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
)

// ErrInvalidEncoding means that bytes are not what Append wrote.
var ErrInvalidEncoding = errors.New("invalid witness encoding")

// Entry is an encoded commitlog.Entry.
type Entry struct {
	// Index numbers, from 1, the entries that an incarnation sends to witnesses.
	Index uint64
	Data  []byte
}

// Batch is entries of one incarnation, in the order of their indexes.
type Batch struct {
	Incarnation uint64
	// Floor is the index below which the store has every entry.
	Floor   uint64
	Entries []Entry
}

// Append appends the encoded batch to buffer.
func (b *Batch) Append(buffer []byte) []byte {
	buffer = appendUvarints(buffer, b.Incarnation, b.Floor, uint64(len(b.Entries)))
	for _, entry := range b.Entries {
		buffer = binaryreader.AppendPrefixed(binary.AppendUvarint(buffer, entry.Index), entry.Data)
	}
	return buffer
}

func appendUvarints(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

func readBatch(reader *binaryreader.Reader) Batch {
	batch := Batch{Incarnation: reader.ReadUvarint(), Floor: reader.ReadUvarint()}
	var lastIndex uint64
	for range reader.ReadCount() {
		entry := Entry{Index: reader.ReadUvarint(), Data: reader.ReadPrefixed()}
		if entry.Index <= lastIndex {
			reader.Fail()
			break
		}
		batch.Entries, lastIndex = append(batch.Entries, entry), entry.Index
	}
	return batch
}

// DecodeBatches decodes a concatenation of batches, which alias data.
func DecodeBatches(data []byte) (batches []Batch, err error) {
	reader := binaryreader.Reader{Rest: data}
	for len(reader.Rest) > 0 {
		batches = append(batches, readBatch(&reader))
	}
	if reader.IsInvalid {
		return nil, fmt.Errorf("%w: batches of %d bytes", ErrInvalidEncoding, len(data))
	}
	return batches, nil
}

// Message is every request and response of the service. Server says which fields each uses.
type Message struct {
	// ClusterID and BootID name the witness that a request is for. Any other refuses it.
	ClusterID, BootID uint64
	// SyncedCount is the number of the stream's requests that are durable.
	SyncedCount uint64
	// IsComplete means that Batch has every entry that the store lacks and that this
	// member has acknowledged, in any boot, whatever became of its disk.
	IsComplete bool
	Batch      Batch
}

// Encode returns the message's bytes. The service name carries their version.
func (m *Message) Encode() []byte {
	const maxFixedBytes, maxEntryOverheadBytes = 7 * binary.MaxVarintLen64, 2 * binary.MaxVarintLen64
	capacity, flags := maxFixedBytes, uint64(0)
	for _, entry := range m.Batch.Entries {
		capacity += maxEntryOverheadBytes + len(entry.Data)
	}
	if m.IsComplete {
		flags = 1
	}
	return m.Batch.Append(appendUvarints(make([]byte, 0, capacity), flags, m.ClusterID, m.BootID, m.SyncedCount))
}

// DecodeMessage returns a message that aliases data.
func DecodeMessage(data []byte) (Message, error) {
	reader := binaryreader.Reader{Rest: data}
	flags := reader.ReadUvarint()
	message := Message{
		IsComplete: flags == 1, ClusterID: reader.ReadUvarint(), BootID: reader.ReadUvarint(), SyncedCount: reader.ReadUvarint(), Batch: readBatch(&reader)}
	if flags > 1 || reader.IsInvalid || len(reader.Rest) > 0 {
		return Message{}, fmt.Errorf("%w: message of %d bytes", ErrInvalidEncoding, len(data))
	}
	return message, nil
}
