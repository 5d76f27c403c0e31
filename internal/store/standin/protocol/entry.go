package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/minio/minlz"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// EntryType selects the meaning of an entry's body.
type EntryType uint8

const (
	// EntryCommit has a sequence of blocks as its body.
	EntryCommit EntryType = iota + 1
	// EntryTick advances the version. Its body is the index through which the log
	// may be truncated.
	EntryTick
	// EntryMap has an encoded ClusterMap as its body.
	EntryMap
)

// EntryHeaderBytes holds the type (1) and the version (8).
const EntryHeaderBytes = 9

// Entry is the data of a Raft entry. Versions increase strictly along the log.
type Entry []byte

// AppendEntryHeader starts an entry whose version the leader sets later.
func AppendEntryHeader(buffer []byte, entryType EntryType) []byte {
	return AppendVersion(append(buffer, byte(entryType)), 0)
}

// NewTickEntry returns an EntryTick.
func NewTickEntry(truncationIndex uint64) Entry {
	return binary.AppendUvarint(AppendEntryHeader(nil, EntryTick), truncationIndex)
}

// IsEmpty reports whether the entry lacks a header, as a new leader's first one
// does. The other methods require a header.
func (e Entry) IsEmpty() bool { return len(e) < EntryHeaderBytes }

// Type returns the entry's type.
func (e Entry) Type() EntryType { return EntryType(e[0]) }

// Version returns the entry's version.
func (e Entry) Version() kv.Version { return kv.Version(binary.LittleEndian.Uint64(e[1:])) }

// SetVersion stores the entry's version.
func (e Entry) SetVersion(version kv.Version) { binary.LittleEndian.PutUint64(e[1:], uint64(version)) }

// Body returns the bytes after the header.
func (e Entry) Body() []byte { return e[EntryHeaderBytes:] }

// TruncationIndex returns the body of an EntryTick.
func (e Entry) TruncationIndex() uint64 {
	index, _ := binary.Uvarint(e.Body())
	return index
}

// Encoding is the representation of a block's mutations.
type Encoding uint8

const (
	// EncodingPlain is a sequence of AppendMutation records.
	EncodingPlain Encoding = iota
	// EncodingMinLZ is EncodingPlain compressed as one MinLZ block.
	EncodingMinLZ
	// EncodingReference names a block that every node of the team has synced.
	EncodingReference
)

const (
	// minCompressedBytes is the size below which compression gains too little.
	minCompressedBytes = 256
	// maxBlockBytes bounds the decompressed size of a block.
	maxBlockBytes = 32 << 20
)

// Block holds the mutations of one commit for one team. The log routes it
// without decompressing it.
type Block struct {
	Team     Team
	Encoding Encoding
	Data     []byte
}

// CompressBlock returns the block for a sequence of AppendMutation records. The
// block's data aliases mutations or *scratch.
func CompressBlock(team Team, mutations []byte, scratch *[]byte) Block {
	if len(mutations) >= minCompressedBytes {
		// MinLZ refuses more than 8 MiB, which then stays uncompressed.
		if compressed, err := minlz.Encode((*scratch)[:cap(*scratch)], mutations, minlz.LevelFastest); err == nil && len(compressed) < len(mutations) {
			*scratch = compressed
			return Block{Team: team, Encoding: EncodingMinLZ, Data: compressed}
		}
	}
	return Block{Team: team, Encoding: EncodingPlain, Data: mutations}
}

// AppendBlock appends block to the body of an EntryCommit.
func AppendBlock(buffer []byte, block Block) []byte {
	for _, node := range block.Team {
		buffer = binary.AppendUvarint(buffer, uint64(node))
	}
	return binaryreader.AppendPrefixed(append(buffer, byte(block.Encoding)), block.Data)
}

// DecodeBlock returns the first block of body and the bytes after it.
func DecodeBlock(body []byte) (block Block, rest []byte, err error) {
	input := newDecoder(body)
	for index := range block.Team {
		block.Team[index] = NodeID(input.ReadUvarint())
	}
	block.Encoding = Encoding(input.ReadUint8())
	block.Data = input.ReadPrefixed()
	return block, input.Rest, input.getError()
}

// AppendEntryParts appends the slices of entry that make up node's copy of it:
// all but the blocks of other nodes. The entry must have been validated.
func AppendEntryParts(parts [][]byte, entry Entry, node NodeID) [][]byte {
	if entry.Type() != EntryCommit {
		return append(parts, entry)
	}
	parts = append(parts, entry[:EntryHeaderBytes])
	for body := entry.Body(); len(body) > 0; {
		block, rest, _ := DecodeBlock(body)
		if slices.Contains(block.Team[:], node) {
			parts = append(parts, body[:len(body)-len(rest)])
		}
		body = rest
	}
	return parts
}

// GetDecodedLength returns the size of the buffer that Decompress needs.
func (b Block) GetDecodedLength() (int, error) {
	switch b.Encoding {
	case EncodingPlain:
		return len(b.Data), nil
	case EncodingMinLZ:
		if length, err := minlz.DecodedLen(b.Data); err == nil && length <= maxBlockBytes {
			return length, nil
		}
	}
	return 0, ErrMalformed
}

// Decompress fills buffer, which has the decoded length, with mutation records.
func (b Block) Decompress(buffer []byte) error {
	if b.Encoding == EncodingPlain {
		copy(buffer, b.Data)
	} else if decoded, err := minlz.Decode(buffer, b.Data); err != nil || len(decoded) != len(buffer) {
		return ErrMalformed
	}
	return nil
}

// AppendMutation appends a mutation record: the type, the two lengths, then the
// key directly followed by the value.
func AppendMutation(buffer []byte, mutation kv.Mutation) []byte {
	if mutation.Type == kv.Clear {
		mutation.Value = nil
	}
	buffer = append(buffer, byte(mutation.Type))
	buffer = binary.AppendUvarint(buffer, uint64(len(mutation.Key)))
	buffer = binary.AppendUvarint(buffer, uint64(len(mutation.Value)))
	return append(append(buffer, mutation.Key...), mutation.Value...)
}

// DecodeMutation returns the first mutation of records and the bytes after it.
func DecodeMutation(records []byte) (mutation kv.Mutation, rest []byte, err error) {
	input := newDecoder(records)
	mutation.Type = kv.MutationType(input.ReadUint8())
	keyLength, valueLength := input.ReadCount(), input.ReadCount()
	end := keyLength + valueLength
	if input.IsInvalid || end > len(input.Rest) || mutation.Type > kv.ClearRange {
		return kv.Mutation{}, nil, ErrMalformed
	}
	mutation.Key, mutation.Value = input.Rest[:keyLength:keyLength], input.Rest[keyLength:end:end]
	return mutation, input.Rest[end:], nil
}
