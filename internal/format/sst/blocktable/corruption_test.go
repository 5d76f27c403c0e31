package blocktable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireFormatError(t testing.TB, err error) {
	require.True(t, errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnsupported) || errors.Is(err, ErrTooLarge), "error: %v", err)
}

func TestEveryTruncationIsRefused(t *testing.T) {
	file := writeTable(t, generateEntries(rand.New(rand.NewPCG(1, 2)), 100), WriterOptions{BlockBytes: 200})
	for length := range len(file) {
		_, err := openTable(file[:length], ReaderOptions{})
		require.ErrorIs(t, err, ErrCorrupt, "first %d bytes", length)
		_, err = Open(bytes.NewReader(file[:length]), int64(len(file)), ReaderOptions{})
		require.ErrorIs(t, err, ErrCorrupt, "first %d bytes with the original length", length)
		_, err = readTable(file[length+1:], ReaderOptions{})
		require.ErrorIs(t, err, ErrCorrupt, "without the first %d bytes", length+1)
	}
}

func TestNoBitFlipGivesAWrongEntry(t *testing.T) {
	var entries []entry
	for index := range 20 {
		entries = append(entries, entry{key: fmt.Sprintf("key%02d", index), value: "valuevaluevaluevalue"})
	}
	for _, compression := range compressions {
		file := writeTable(t, entries, WriterOptions{Compression: compression, BlockBytes: 200})
		for bit := range 8 * len(file) {
			file[bit/8] ^= 1 << (bit % 8)
			actual, err := readTable(file, ReaderOptions{})
			file[bit/8] ^= 1 << (bit % 8)
			require.True(t, slices.Equal(entries[:len(actual)], actual), "bit %d", bit)
			if err == nil {
				require.GreaterOrEqual(t, bit/8, len(file)-footerBytes, "only the footer lacks a checksum")
				require.Len(t, actual, len(entries))
			} else {
				requireFormatError(t, err)
			}
		}
	}
}

func TestBlockAtAnotherOffsetIsRefused(t *testing.T) {
	entries := []entry{{key: "a", value: "1"}, {key: "b", value: "2"}, {key: "c", value: "3"}}
	const storedBytes = 3 + 1 + keyTrailerBytes + 1 + 2*restartOffsetBytes + blockTrailerBytes
	for _, source := range []int{0, 2} {
		file := writeTable(t, entries, WriterOptions{BlockBytes: 1})
		copy(file[storedBytes:2*storedBytes], file[source*storedBytes:])
		actual, err := readTable(file, ReaderOptions{})
		require.Equal(t, entries[:1], actual)
		require.ErrorContains(t, err, "data block at offset 26: SST file is corrupt: a key is outside the block's range")

		reader, err := openTable(file, ReaderOptions{})
		require.NoError(t, err)
		iterator := reader.NewIterator()
		require.False(t, iterator.Seek([]byte("b")))
		require.ErrorIs(t, iterator.Err(), ErrCorrupt)
	}
}

// tableParts is a table with one data block. Its file has valid checksums whatever the parts contain.
type tableParts struct {
	data        []byte
	compression Compression
	// index and metaindex replace the valid blocks unless they are nil.
	index, metaindex []byte
	properties       map[string]string
}

func buildBlock(keysAndValues ...string) []byte {
	var builder blockBuilder
	for pair := range slices.Chunk(keysAndValues, 2) {
		builder.addEntry([]byte(pair[0]), []byte(pair[1]))
	}
	return builder.finishBlock()
}

func addTrailer(key string, trailer uint64) string {
	return string(binary.LittleEndian.AppendUint64([]byte(key), trailer))
}

func (p tableParts) buildFile() (file []byte) {
	appendBlock := func(block []byte, compression Compression) blockHandle {
		handle := blockHandle{offset: uint64(len(file)), length: uint64(len(block))}
		file = append(append(file, block...), byte(compression))
		file = binary.LittleEndian.AppendUint32(file, computeMaskedCRC32C(file[handle.offset:]))
		return handle
	}
	dataHandle := appendBlock(p.data, p.compression)
	if p.index == nil {
		p.index = buildBlock(addTrailer("\xff\xff\xff", valueTrailer), string(dataHandle.appendTo(nil)))
	}
	properties := map[string][]byte{comparatorProperty: []byte(bytewiseComparator), entryCountProperty: {1}}
	for name, value := range p.properties {
		properties[name] = []byte(value)
	}
	propertiesHandle := appendBlock(newNamedValuesBuilder(properties).finishBlock(), CompressionNone)
	if p.metaindex == nil {
		p.metaindex = buildBlock(propertiesBlockName, string(propertiesHandle.appendTo(nil)))
	}
	tail := footer{checksumType: checksumCRC32C, index: appendBlock(p.index, CompressionNone), metaindex: appendBlock(p.metaindex, CompressionNone)}
	return append(file, tail.encode()...)
}

func TestInvalidContentWithValidChecksumsIsRefused(t *testing.T) {
	keyA, keyB := addTrailer("a", valueTrailer), addTrailer("b", valueTrailer)
	valid := buildBlock(keyA, "value")
	encodeHandle := func(offset, length uint64) string { return string(blockHandle{offset, length}.appendTo(nil)) }
	validHandle := encodeHandle(0, uint64(len(valid)))
	_, err := readTable(tableParts{data: valid}.buildFile(), ReaderOptions{})
	require.NoError(t, err)

	for _, test := range []struct {
		parts    tableParts
		expected string
	}{
		{tableParts{data: buildBlock(keyB, "", keyA, "")}, "not in strictly ascending order"},
		{tableParts{data: buildBlock(keyA, "", addTrailer("a", deletionTrailer), "")}, "not in strictly ascending order"},
		{tableParts{data: buildBlock(addTrailer("a\x01", valueTrailer), "", keyA, "")}, "not in strictly ascending order"},
		{tableParts{data: buildBlock("short", "")}, "invalid entry"},
		{tableParts{data: append([]byte{1}, valid[1:]...)}, "invalid entry"},
		{tableParts{data: buildBlock(string(make([]byte, MaxKeyBytes+keyTrailerBytes+1)), "")}, "key of 65537 bytes"},
		{tableParts{data: buildBlock(addTrailer("a", 2), "")}, "entry of type 2"},
		{tableParts{data: buildBlock(addTrailer("a", 7<<8|1), "")}, "sequence number 7"},
		{tableParts{data: buildBlock()}, "no entries"},
		{tableParts{data: []byte{0, 0, 0, 0x80}}, "invalid restart count"},
		{tableParts{data: buildBlock(keyA, "", keyB, "")}, "2 entries, but property rocksdb.num.entries is 1"},
		{tableParts{data: valid, compression: 2}, "unsupported SST feature: compression type 2"},
		{tableParts{data: []byte{0x80}, compression: CompressionZstd}, "invalid uncompressed length"},
		{tableParts{data: []byte{9, 0x10, 'x'}, compression: CompressionLZ4}, "LZ4 gave 1 bytes, expected 9"},
		{tableParts{data: valid, index: buildBlock(keyA, validHandle, keyB, validHandle)}, "at offset 0, expected offset 30"},
		{tableParts{data: valid, index: buildBlock(keyA, encodeHandle(0, math.MaxUint64))}, "data block of 18446744073709551615 bytes"},
		{tableParts{data: valid, index: buildBlock(keyA, "\x00")}, "invalid block handle"},
		{tableParts{data: valid, metaindex: buildBlock()}, "no properties block"},
		{tableParts{data: valid, metaindex: buildBlock(propertiesBlockName, encodeHandle(math.MaxUint64, 1))}, "end beyond the footer"},
		{tableParts{data: valid, metaindex: buildBlock(rangeDeletionsBlockName, validHandle)}, "block rocksdb.range_del"},
		{tableParts{data: valid, metaindex: buildBlock(dictionaryBlockName, validHandle)}, "block rocksdb.compression_dict"},
		{tableParts{data: valid, properties: map[string]string{comparatorProperty: "reverse"}}, `comparator "reverse"`},
		{tableParts{data: valid, properties: map[string]string{indexTypeProperty: "\x02\x00\x00\x00"}}, "index type 02000000"},
		{tableParts{data: valid, properties: map[string]string{entryCountProperty: ""}}, "absent or invalid"},
		{tableParts{
			data: valid, index: []byte("\x00\x01a" + validHandle + "\x01\x01b\x00" + "\x00\x00\x00\x00"),
			properties: map[string]string{userKeyIndexProperty: "\x01", deltaIndexProperty: "\x01"},
		}, "delta-encoded block handle"},
	} {
		_, err := readTable(test.parts.buildFile(), ReaderOptions{})
		require.ErrorContains(t, err, test.expected)
		requireFormatError(t, err)
	}
}

func TestUnsupportedFooterIsNamed(t *testing.T) {
	for _, test := range []struct {
		offset   int
		value    byte
		expected string
	}{
		{0, 0, "checksum type 0"}, {0, 2, "checksum type 2"}, {1 + footerHandleBytes, 1, "format version 1"}, {1 + footerHandleBytes, 6, "format version 6"},
	} {
		file := writeTable(t, []entry{{key: "a"}}, WriterOptions{})
		file[len(file)-footerBytes+test.offset] = test.value
		_, err := openTable(file, ReaderOptions{})
		require.ErrorIs(t, err, ErrUnsupported)
		require.ErrorContains(t, err, test.expected)
	}
}

func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestDecompressionBombAllocatesLittle(t *testing.T) {
	const bombBytes, maxBlockBytes = 64 << 20, 1 << 20
	for _, compression := range compressions[1:] {
		compress, err := newCompressor(compression, 0)
		require.NoError(t, err)
		bomb, err := compress(nil, make([]byte, bombBytes))
		require.NoError(t, err)
		_, headerBytes := binary.Uvarint(bomb)
		for _, claimedBytes := range []uint64{100, bombBytes, math.MaxUint64} {
			file := tableParts{data: append(binary.AppendUvarint(nil, claimedBytes), bomb[headerBytes:]...), compression: compression}.buildFile()
			allocatedBytes := measureAllocatedBytes(func() { _, err = readTable(file, ReaderOptions{MaxBlockBytes: maxBlockBytes}) })
			requireFormatError(t, err)
			require.Less(t, allocatedBytes, uint64(2*maxBlockBytes), "%s, claimed %d bytes", compression, claimedBytes)
		}
	}
}
