// Package blocktable writes and reads RocksDB's block-based tables, in the subset
// that TiKV uses for external files. journal/sst-codec.md describes the format.
//
// Keys are RocksDB's user keys, in bytewise order. Errors name offsets and
// lengths, never keys or values.
package blocktable

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
)

const (
	// DefaultMaxBlockBytes is four times TiKV's default limit on a value.
	DefaultMaxBlockBytes = 32 << 20
	// MaxKeyBytes is eight times TiKV's default limit on a key.
	MaxKeyBytes = 64 << 10
)

var (
	// ErrCorrupt means that a file is truncated, damaged or not an SST file.
	ErrCorrupt = errors.New("SST file is corrupt")
	// ErrUnsupported means that a file or an option uses a feature that the codec lacks.
	ErrUnsupported = errors.New("unsupported SST feature")
	// ErrTooLarge means that a block or a key exceeds its limit.
	ErrTooLarge = errors.New("SST size limit exceeded")
	// ErrKeyOrder means that a writer received a key that is not above the previous one.
	ErrKeyOrder = errors.New("SST keys are not in strictly ascending order")
)

const (
	magicNumber = 0x88e241b785f4cff7
	// footerBytes holds the checksum type, two padded handles, the format version and magicNumber.
	footerBytes       = 1 + footerHandleBytes + 4 + 8
	footerHandleBytes = 40
	// minFormatVersion is TiKV's default, which the writer uses. TiKV's configuration permits up to maxFormatVersion.
	minFormatVersion, maxFormatVersion = 2, 5

	// blockTrailerBytes holds the compression type and the checksum.
	blockTrailerBytes = 5
	// keyTrailerBytes holds the sequence number shifted left by 8 bits, and the entry type.
	keyTrailerBytes = 8
	// The sequence numbers of an external file are 0, so only these key trailers are valid.
	deletionTrailer, valueTrailer uint64 = 0, 1
)

// The names in the metaindex block.
const (
	propertiesBlockName     = "rocksdb.properties"
	rangeDeletionsBlockName = "rocksdb.range_del"
	dictionaryBlockName     = "rocksdb.compression_dict"
)

// The properties that the reader uses, and the values that it requires.
const (
	comparatorProperty   = "rocksdb.comparator"
	entryCountProperty   = "rocksdb.num.entries"
	indexTypeProperty    = "rocksdb.block.based.table.index.type"
	userKeyIndexProperty = "rocksdb.index.key.is.user.key"
	deltaIndexProperty   = "rocksdb.index.value.is.delta.encoded"

	bytewiseComparator = "leveldb.BytewiseComparator"
	binarySearchIndex  = "\x00\x00\x00\x00"
)

// blockHandle locates a stored block. Its length excludes the block trailer.
type blockHandle struct {
	offset, length uint64
}

func (h blockHandle) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, h.offset), h.length)
}

func (h blockHandle) getEnd() uint64 {
	return h.offset + h.length + blockTrailerBytes
}

func readBlockHandle(input *binaryreader.Reader) blockHandle {
	return blockHandle{offset: input.ReadUvarint(), length: input.ReadUvarint()}
}

type footer struct {
	checksumType     checksumType
	metaindex, index blockHandle
}

func (f footer) encode() []byte {
	data := make([]byte, 1+footerHandleBytes, footerBytes)
	f.index.appendTo(f.metaindex.appendTo(append(data[:0], byte(f.checksumType))))
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(data, minFormatVersion), magicNumber)
}

func decodeFooter(data [footerBytes]byte) (footer, error) {
	if magic := binary.LittleEndian.Uint64(data[footerBytes-8:]); magic != magicNumber {
		return footer{}, fmt.Errorf("%w: no magic number at the end; the file is truncated, encrypted or not a block-based table", ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(data[1+footerHandleBytes:]); version < minFormatVersion || version > maxFormatVersion {
		return footer{}, fmt.Errorf("%w: format version %d, expected %d to %d", ErrUnsupported, version, minFormatVersion, maxFormatVersion)
	}
	handles := binaryreader.Reader{Rest: data[1 : 1+footerHandleBytes]}
	result := footer{checksumType: checksumType(data[0]), metaindex: readBlockHandle(&handles), index: readBlockHandle(&handles)}
	if handles.IsInvalid {
		return footer{}, fmt.Errorf("%w: invalid block handle in the footer", ErrCorrupt)
	}
	if checksumFunctions[result.checksumType] == nil {
		return footer{}, fmt.Errorf("%w: checksum type %d, expected crc32c, xxhash64 or xxh3", ErrUnsupported, result.checksumType)
	}
	return result, nil
}
