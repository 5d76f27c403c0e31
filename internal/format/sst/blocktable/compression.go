package blocktable

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// Compression is the compression type in a block's trailer.
type Compression byte

// The compression types. Each compressed block starts with its uncompressed length as a varint.
const (
	CompressionNone   Compression = 0
	CompressionSnappy Compression = 1
	CompressionLZ4    Compression = 4
	CompressionZstd   Compression = 7
)

var compressionNames = map[Compression]string{
	CompressionNone: "NoCompression", CompressionSnappy: "Snappy", CompressionLZ4: "LZ4", CompressionZstd: "ZSTD",
}

// String returns RocksDB's name of the compression type.
func (c Compression) String() string {
	if name, isKnown := compressionNames[c]; isKnown {
		return name
	}
	return fmt.Sprintf("compression type %d", byte(c))
}

// compressFunc returns the compressed form of block, in buffer if that is large enough.
type compressFunc func(buffer, block []byte) ([]byte, error)

// newCompressor returns nil for CompressionNone. Its result is not safe for concurrent use.
func newCompressor(compression Compression, zstdLevel int) (compressFunc, error) {
	switch compression {
	case CompressionNone:
		return nil, nil
	case CompressionSnappy:
		return func(buffer, block []byte) ([]byte, error) {
			return s2.EncodeSnappy(buffer[:cap(buffer)], block), nil
		}, nil
	case CompressionLZ4:
		var compressor lz4.Compressor
		return func(buffer, block []byte) ([]byte, error) {
			buffer = slices.Grow(binary.AppendUvarint(buffer[:0], uint64(len(block))), lz4.CompressBlockBound(len(block)))
			length, err := compressor.CompressBlock(block, buffer[len(buffer):cap(buffer)])
			return buffer[:len(buffer)+length], err
		}, nil
	case CompressionZstd:
		// A block rarely exceeds the window, and the block trailer has a checksum already.
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.EncoderLevelFromZstd(zstdLevel)),
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<18))
		return func(buffer, block []byte) ([]byte, error) {
			return encoder.EncodeAll(block, binary.AppendUvarint(buffer[:0], uint64(len(block)))), nil
		}, err
	default:
		return nil, fmt.Errorf("%w: %s", ErrUnsupported, compression)
	}
}

// getZstdDecoder returns the decoder of all readers. It stops at the capacity of the output buffer.
var getZstdDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0))
})

// decompressBlock returns the content of a compressed block, in buffer if that is large enough.
func decompressBlock(compression Compression, buffer, stored []byte, maxBlockBytes int) ([]byte, error) {
	if compressionNames[compression] == "" {
		return nil, fmt.Errorf("%w: %s", ErrUnsupported, compression)
	}
	length, headerBytes := binary.Uvarint(stored)
	if headerBytes <= 0 {
		return nil, fmt.Errorf("%w: invalid uncompressed length", ErrCorrupt)
	} else if length > uint64(maxBlockBytes) {
		return nil, newBlockSizeError(length, maxBlockBytes)
	}
	block, payload := resizeBuffer(buffer, int(length)), stored[headerBytes:]
	var err error
	switch compression {
	case CompressionSnappy:
		block, err = s2.Decode(block, stored)
	case CompressionLZ4:
		var actualLength int
		actualLength, err = lz4.UncompressBlock(payload, block)
		block = block[:actualLength]
	case CompressionZstd:
		block, err = decompressZstd(payload, block[:0])
	}
	if err != nil {
		return nil, fmt.Errorf("%w: decompress %s: %w", ErrCorrupt, compression, err)
	} else if uint64(len(block)) != length {
		return nil, fmt.Errorf("%w: %s gave %d bytes, expected %d", ErrCorrupt, compression, len(block), length)
	}
	return block, nil
}

func decompressZstd(payload, buffer []byte) ([]byte, error) {
	decoder, err := getZstdDecoder()
	if err != nil {
		return nil, err
	}
	return decoder.DecodeAll(payload, buffer)
}

func newBlockSizeError(length uint64, maxBlockBytes int) error {
	return fmt.Errorf("%w: block of %d bytes, MaxBlockBytes is %d", ErrTooLarge, length, maxBlockBytes)
}

// resizeBuffer returns length bytes of undefined content.
func resizeBuffer(buffer []byte, length int) []byte {
	return slices.Grow(buffer[:0], length)[:length]
}
