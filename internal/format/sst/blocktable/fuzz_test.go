package blocktable

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var fuzzOptions = ReaderOptions{MaxBlockBytes: 256 << 10}

// checkFuzzedFile requires a format error, or ascending entries on which a seek agrees with the scan.
func checkFuzzedFile(t *testing.T, file []byte) {
	entries, err := readTable(file, fuzzOptions)
	for index := 1; index < len(entries); index++ {
		require.Less(t, entries[index-1].key, entries[index].key)
	}
	reader, openErr := openTable(file, fuzzOptions)
	if err != nil {
		requireFormatError(t, err)
		if openErr == nil {
			reader.NewIterator().Seek([]byte("\x01"))
		}
		return
	}
	iterator := reader.NewIterator()
	requireSeek(t, iterator, entries, "")
	for index := 0; index < len(entries); index += 1 + len(entries)/4 {
		requireSeek(t, iterator, entries, entries[index].key+"\x00")
		requireSeek(t, iterator, entries, entries[index].key)
	}
}

func FuzzFile(f *testing.F) {
	for _, compression := range compressions {
		f.Add(writeTable(f, generateEntries(rand.New(rand.NewPCG(1, 1)), 30), WriterOptions{Compression: compression, BlockBytes: 100}))
	}
	paths, err := filepath.Glob("../testdata/format-*.sst")
	require.NoError(f, err)
	for _, path := range paths {
		file, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(file)
	}
	f.Fuzz(checkFuzzedFile)
}

// FuzzBlocks gives its input valid checksums, so that it reaches the decoders behind them.
func FuzzBlocks(f *testing.F) {
	data := buildBlock(addTrailer("a", valueTrailer), "valuevaluevaluevaluevalue", addTrailer("ab", deletionTrailer), "")
	for _, compression := range compressions {
		stored := data
		if compress, _ := newCompressor(compression, 0); compress != nil {
			var err error
			stored, err = compress(nil, data)
			require.NoError(f, err)
		}
		handle := string(blockHandle{length: uint64(len(stored))}.appendTo(nil))
		f.Add(stored, byte(compression), []byte{}, []byte{}, uint8(2), false, false)
		f.Add(stored, byte(compression), buildBlock("b", handle), []byte{}, uint8(2), true, false)
		f.Add(stored, byte(compression), []byte("\x00\x01b"+handle+"\x00\x00\x00\x00"), []byte{}, uint8(2), true, true)
		f.Add(stored, byte(compression), []byte{}, buildBlock(propertiesBlockName, handle), uint8(2), false, false)
	}
	f.Fuzz(func(t *testing.T, data []byte, compression byte, index, metaindex []byte, entryCount uint8, hasUserKeys, omitsValueLengths bool) {
		flags := map[bool]string{false: "\x00", true: "\x01"}
		checkFuzzedFile(t, tableParts{
			data: data, compression: Compression(compression), index: append([]byte(nil), index...), metaindex: append([]byte(nil), metaindex...),
			properties: map[string]string{
				entryCountProperty: string(binary.AppendUvarint(nil, uint64(entryCount))), userKeyIndexProperty: flags[hasUserKeys], deltaIndexProperty: flags[omitsValueLengths],
			},
		}.buildFile())
	})
}

func FuzzCompressionRoundTrip(f *testing.F) {
	f.Add(bytes.Repeat([]byte("block"), 50))
	compressors := map[Compression]compressFunc{}
	for _, compression := range compressions[1:] {
		compress, err := newCompressor(compression, 0)
		require.NoError(f, err)
		compressors[compression] = compress
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		// No block is empty.
		block := append(bytes.Clone(data), 0)
		for compression, compress := range compressors {
			stored, err := compress(nil, block)
			require.NoError(t, err)
			actual, err := decompressBlock(compression, nil, stored, len(block))
			require.NoError(t, err)
			require.Equal(t, block, actual)
		}
	})
}
