package blocktable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
)

// ReaderOptions configures Open.
type ReaderOptions struct {
	// MaxBlockBytes bounds every block, stored and uncompressed. 0 selects DefaultMaxBlockBytes.
	MaxBlockBytes int
}

// Reader is an open table. It holds the index and the properties, and is safe for concurrent use.
type Reader struct {
	file            io.ReaderAt
	footerOffset    uint64
	maxBlockBytes   int
	computeChecksum func([]byte) uint32
	properties      namedValues
	entryCount      uint64
	index           tableIndex
}

// Open reads and verifies the footer, the properties and the index of the first fileBytes of file.
func Open(file io.ReaderAt, fileBytes int64, options ReaderOptions) (*Reader, error) {
	if fileBytes < footerBytes {
		return nil, fmt.Errorf("%w: %d bytes are shorter than the footer", ErrCorrupt, fileBytes)
	}
	r := &Reader{file: file, footerOffset: uint64(fileBytes - footerBytes), maxBlockBytes: cmp.Or(options.MaxBlockBytes, DefaultMaxBlockBytes)}
	var data [footerBytes]byte
	if err := r.readBytes(data[:], r.footerOffset); err != nil {
		return nil, fmt.Errorf("read the footer: %w", err)
	}
	footer, err := decodeFooter(data)
	if err != nil {
		return nil, err
	}
	r.computeChecksum = checksumFunctions[footer.checksumType]
	if err := r.loadProperties(footer.metaindex); err != nil {
		return nil, err
	}
	if r.index.entries, err = r.readBlock(footer.index, &blockBuffers{}); err == nil {
		err = r.index.verifyEntries(r.footerOffset)
	}
	if err != nil {
		return nil, fmt.Errorf("index block at offset %d: %w", footer.index.offset, err)
	}
	return r, nil
}

// GetProperty returns the value of a table property, or nil if it is absent. The caller must not modify it.
func (r *Reader) GetProperty(name string) []byte {
	return r.properties.findValue(name)
}

func (r *Reader) loadProperties(metaindexHandle blockHandle) error {
	metaindex, err := r.readNamedValues(metaindexHandle)
	if err != nil {
		return fmt.Errorf("metaindex block at offset %d: %w", metaindexHandle.offset, err)
	}
	for _, name := range []string{rangeDeletionsBlockName, dictionaryBlockName} {
		if metaindex.findValue(name) != nil {
			return fmt.Errorf("%w: block %s", ErrUnsupported, name)
		}
	}
	input := binaryreader.Reader{Rest: metaindex.findValue(propertiesBlockName)}
	handle := readBlockHandle(&input)
	if input.IsInvalid {
		return fmt.Errorf("%w: no properties block", ErrCorrupt)
	}
	if r.properties, err = r.readNamedValues(handle); err != nil {
		return fmt.Errorf("properties block at offset %d: %w", handle.offset, err)
	}
	return r.applyProperties()
}

func (r *Reader) applyProperties() error {
	if name := r.GetProperty(comparatorProperty); string(name) != bytewiseComparator {
		return fmt.Errorf("%w: comparator %.64q, expected %q", ErrUnsupported, name, bytewiseComparator)
	}
	if indexType := r.GetProperty(indexTypeProperty); indexType != nil && string(indexType) != binarySearchIndex {
		return fmt.Errorf("%w: index type %.4x, expected a binary search index", ErrUnsupported, indexType)
	}
	var length int
	if r.entryCount, length = binary.Uvarint(r.GetProperty(entryCountProperty)); length <= 0 {
		return fmt.Errorf("%w: property %s is absent or invalid", ErrCorrupt, entryCountProperty)
	}
	r.index.hasUserKeys = string(r.GetProperty(userKeyIndexProperty)) == "\x01"
	r.index.omitsValueLengths = string(r.GetProperty(deltaIndexProperty)) == "\x01"
	return nil
}

func (r *Reader) readNamedValues(handle blockHandle) (namedValues, error) {
	entries, err := r.readBlock(handle, &blockBuffers{})
	if err != nil {
		return nil, err
	}
	return newNamedValues(entries)
}

type blockBuffers struct {
	stored, uncompressed []byte
}

// VerifyBlocks compares every data block with its checksum, and decompresses none.
func (r *Reader) VerifyBlocks() error {
	var buffers blockBuffers
	for cursor := r.index.newCursor(); cursor.hasNext(); {
		err := cursor.advance()
		if err == nil {
			_, err = r.readStoredBlock(cursor.handle, &buffers)
		}
		if err != nil {
			return fmt.Errorf("data block at offset %d: %w", cursor.handle.offset, err)
		}
	}
	return nil
}

// FindKeyBefore returns the greatest key below end, or nil. A nil end is above all keys. It reads up to two data blocks.
func (r *Reader) FindKeyBefore(end []byte) (key []byte, _ error) {
	// The key is in the first block whose separator is not below end, or in the previous one.
	var start, nextStart []byte
	for cursor := r.index.newCursor(); cursor.hasNext(); {
		if err := cursor.advance(); err != nil {
			return nil, err
		} else if end != nil && bytes.Compare(cursor.getUserKey(), end) >= 0 {
			break
		}
		start, nextStart = nextStart, append(append(start[:0], cursor.getUserKey()...), 0)
	}
	entries := r.NewIterator()
	for hasEntry := entries.Seek(start); hasEntry && (end == nil || bytes.Compare(entries.Key(), end) < 0); hasEntry = entries.Next() {
		key = append(key[:0], entries.Key()...)
	}
	return key, entries.Err()
}

// readStoredBlock returns a verified block, which aliases buffers.stored. Its trailer follows it there.
func (r *Reader) readStoredBlock(handle blockHandle, buffers *blockBuffers) ([]byte, error) {
	if handle.offset > r.footerOffset || handle.length > r.footerOffset || handle.getEnd() > r.footerOffset {
		return nil, fmt.Errorf("%w: %d bytes end beyond the footer at offset %d", ErrCorrupt, handle.length, r.footerOffset)
	} else if handle.length > uint64(r.maxBlockBytes) {
		return nil, newBlockSizeError(handle.length, r.maxBlockBytes)
	}
	buffers.stored = resizeBuffer(buffers.stored, int(handle.length)+blockTrailerBytes)
	if err := r.readBytes(buffers.stored, handle.offset); err != nil {
		return nil, err
	}
	block, trailer := buffers.stored[:handle.length], buffers.stored[handle.length:]
	if actual, expected := r.computeChecksum(buffers.stored[:handle.length+1]), binary.LittleEndian.Uint32(trailer[1:]); actual != expected {
		return nil, fmt.Errorf("%w: checksum is %#08x, expected %#08x", ErrCorrupt, actual, expected)
	}
	return block, nil
}

// readBlock verifies and decompresses a block, and returns its entries, which alias buffers.
func (r *Reader) readBlock(handle blockHandle, buffers *blockBuffers) (entries []byte, err error) {
	block, err := r.readStoredBlock(handle, buffers)
	if err != nil {
		return nil, err
	}
	if compression := Compression(buffers.stored[handle.length]); compression != CompressionNone {
		if block, err = decompressBlock(compression, buffers.uncompressed, block, r.maxBlockBytes); err != nil {
			return nil, err
		}
		buffers.uncompressed = block
	}
	return getBlockEntries(block)
}

func (r *Reader) readBytes(buffer []byte, offset uint64) error {
	length, err := r.file.ReadAt(buffer, int64(offset))
	if length == len(buffer) {
		return nil
	} else if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the file is shorter than its stated %d bytes", ErrCorrupt, r.footerOffset+footerBytes)
	}
	return cmp.Or(err, io.ErrNoProgress)
}
