package blocktable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
)

// defaultBlockBytes is TiKV's block size for the default and write column families.
const defaultBlockBytes = 32 << 10

var errFinished = errors.New("SST writer is already finished")

// WriterOptions configures NewWriter.
type WriterOptions struct {
	Compression Compression
	// ZstdLevel is a level of the zstd program. 0 selects the fastest.
	ZstdLevel int
	// BlockBytes is the uncompressed length at which a data block ends. 0 selects 32 KiB.
	BlockBytes int
	// MaxBlockBytes makes the writer fail on a block that a reader with the same limit would refuse.
	// 0 selects DefaultMaxBlockBytes.
	MaxBlockBytes int
}

// Writer streams a table of format version 2 with CRC-32C checksums, which RocksDB
// can ingest. It holds one data block and the index. An error is permanent, so a
// table that lacks an entry never gets a footer.
type Writer struct {
	output   io.Writer
	options  WriterOptions
	compress compressFunc

	data, index             blockBuilder
	keyBuffer, storedBuffer []byte

	offset, dataBlockCount                          uint64
	entryCount, deletionCount, keyBytes, valueBytes uint64
	err                                             error
}

// NewWriter returns a writer that calls output.Write once for each block.
func NewWriter(output io.Writer, options WriterOptions) (*Writer, error) {
	options.BlockBytes = cmp.Or(options.BlockBytes, defaultBlockBytes)
	options.MaxBlockBytes = cmp.Or(options.MaxBlockBytes, DefaultMaxBlockBytes)
	compress, err := newCompressor(options.Compression, options.ZstdLevel)
	if err != nil {
		return nil, err
	}
	return &Writer{output: output, options: options, compress: compress}, nil
}

// Put adds a value. key must be above the previous key.
func (w *Writer) Put(key, value []byte) error {
	if w.err == nil {
		w.err = w.addEntry(key, value, valueTrailer)
	}
	return w.err
}

// Delete adds a tombstone. key must be above the previous key.
func (w *Writer) Delete(key []byte) error {
	if w.err == nil {
		w.deletionCount++
		w.err = w.addEntry(key, nil, deletionTrailer)
	}
	return w.err
}

// GetIndexBytes returns the uncompressed length of the index so far.
func (w *Writer) GetIndexBytes() int {
	return len(w.index.data)
}

// Finish completes the table, with userProperties beside RocksDB's own, and returns its
// length. RocksDB refuses a table without entries, so Finish then writes nothing.
func (w *Writer) Finish(userProperties map[string][]byte) (fileBytes uint64, err error) {
	if w.err == nil && w.entryCount > 0 {
		w.err = w.writeTail(userProperties)
	}
	if w.err != nil {
		return 0, w.err
	}
	w.err = errFinished
	return w.offset, nil
}

func (w *Writer) addEntry(key, value []byte, trailer uint64) error {
	switch {
	case len(key) > MaxKeyBytes:
		return newKeySizeError(len(key))
	case len(value) > w.options.MaxBlockBytes:
		return newBlockSizeError(uint64(len(value)), w.options.MaxBlockBytes)
	case w.entryCount > 0 && bytes.Compare(w.getLastKey(), key) >= 0:
		return fmt.Errorf("%w: entry %d", ErrKeyOrder, w.entryCount)
	case w.data.entryCount > 0 && len(w.data.data) >= w.options.BlockBytes:
		if err := w.writeDataBlock(chooseSeparator(w.getLastKey(), key)); err != nil {
			return err
		}
	}
	w.keyBuffer = binary.LittleEndian.AppendUint64(append(w.keyBuffer[:0], key...), trailer)
	w.data.addEntry(w.keyBuffer, value)
	w.entryCount++
	w.keyBytes += uint64(len(w.keyBuffer))
	w.valueBytes += uint64(len(value))
	return nil
}

func (w *Writer) getLastKey() []byte {
	return w.data.lastKey[:len(w.data.lastKey)-keyTrailerBytes]
}

// chooseSeparator returns a short key in [lastKey, nextKey).
func chooseSeparator(lastKey, nextKey []byte) []byte {
	if length := countSharedBytes(lastKey, nextKey) + 1; length < min(len(lastKey), len(nextKey)) {
		return nextKey[:length]
	}
	return lastKey
}

func (w *Writer) writeDataBlock(separator []byte) error {
	handle, err := w.writeBlock(&w.data, w.compress)
	if err != nil {
		return err
	}
	// RocksDB orders equal user keys by descending trailer, so this one is at or above any entry's.
	w.keyBuffer = binary.LittleEndian.AppendUint64(append(w.keyBuffer[:0], separator...), deletionTrailer)
	w.index.addEntry(w.keyBuffer, handle.appendTo(make([]byte, 0, 2*binary.MaxVarintLen64)))
	w.dataBlockCount++
	if length := len(w.index.data); length > w.options.MaxBlockBytes {
		return fmt.Errorf("index: %w", newBlockSizeError(uint64(length), w.options.MaxBlockBytes))
	}
	return nil
}

// writeBlock stores the block uncompressed if compress is nil or saves less than an eighth, as RocksDB does.
func (w *Writer) writeBlock(builder *blockBuilder, compress compressFunc) (handle blockHandle, err error) {
	stored, compression := builder.finishBlock(), CompressionNone
	if len(stored) > w.options.MaxBlockBytes {
		return blockHandle{}, newBlockSizeError(uint64(len(stored)), w.options.MaxBlockBytes)
	}
	if compress != nil {
		if w.storedBuffer, err = compress(w.storedBuffer, stored); err != nil {
			return blockHandle{}, fmt.Errorf("compress a block of %d bytes: %w", len(stored), err)
		} else if len(w.storedBuffer) <= len(stored)-len(stored)/8 {
			stored, compression = w.storedBuffer, w.options.Compression
		}
	}
	handle = blockHandle{offset: w.offset, length: uint64(len(stored))}
	stored = append(stored, byte(compression))
	return handle, w.writeBytes(binary.LittleEndian.AppendUint32(stored, computeMaskedCRC32C(stored)))
}

func (w *Writer) writeBytes(data []byte) error {
	if _, err := w.output.Write(data); err != nil {
		return fmt.Errorf("write %d bytes at offset %d: %w", len(data), w.offset, err)
	}
	w.offset += uint64(len(data))
	return nil
}

// writeTail writes the last data block, the index, the properties, the metaindex and the footer.
func (w *Writer) writeTail(userProperties map[string][]byte) error {
	if err := w.writeDataBlock(w.getLastKey()); err != nil {
		return err
	}
	indexHandle, err := w.writeBlock(&w.index, w.compress)
	if err != nil {
		return err
	}
	properties := w.buildProperties(indexHandle)
	maps.Copy(properties, userProperties)
	propertiesHandle, err := w.writeBlock(newNamedValuesBuilder(properties), nil)
	if err != nil {
		return err
	}
	metaindexHandle, err := w.writeBlock(newNamedValuesBuilder(map[string][]byte{propertiesBlockName: propertiesHandle.appendTo(nil)}), nil)
	if err != nil {
		return err
	}
	return w.writeBytes(footer{checksumType: checksumCRC32C, metaindex: metaindexHandle, index: indexHandle}.encode())
}

func (w *Writer) buildProperties(indexHandle blockHandle) map[string][]byte {
	properties := map[string][]byte{
		comparatorProperty:    []byte(bytewiseComparator),
		indexTypeProperty:     []byte(binarySearchIndex),
		"rocksdb.compression": []byte(w.options.Compression.String()),
		// RocksDB ingests no file without these two, and TiKV then panics.
		"rocksdb.external_sst_file.version":      binary.LittleEndian.AppendUint32(nil, 2),
		"rocksdb.external_sst_file.global_seqno": make([]byte, 8),
	}
	const anyColumnFamily = math.MaxInt32
	for name, number := range map[string]uint64{
		entryCountProperty:         w.entryCount,
		"rocksdb.column.family.id": anyColumnFamily,
		"rocksdb.data.size":        indexHandle.offset,
		"rocksdb.deleted.keys":     w.deletionCount,
		"rocksdb.index.size":       indexHandle.length + blockTrailerBytes,
		"rocksdb.num.data.blocks":  w.dataBlockCount,
		"rocksdb.raw.key.size":     w.keyBytes,
		"rocksdb.raw.value.size":   w.valueBytes,
	} {
		properties[name] = binary.AppendUvarint(nil, number)
	}
	return properties
}
