package blocktable

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"
)

var compressions = slices.Sorted(maps.Keys(compressionNames))

type entry struct {
	key, value string
	isDeletion bool
}

func writeTable(t testing.TB, entries []entry, options WriterOptions) []byte {
	var output bytes.Buffer
	writer, err := NewWriter(&output, options)
	require.NoError(t, err)
	for _, entry := range entries {
		if entry.isDeletion {
			require.NoError(t, writer.Delete([]byte(entry.key)))
		} else {
			require.NoError(t, writer.Put([]byte(entry.key), []byte(entry.value)))
		}
	}
	fileBytes, err := writer.Finish(map[string][]byte{"user.property": []byte("content")})
	require.NoError(t, err)
	require.EqualValues(t, output.Len(), fileBytes)
	return output.Bytes()
}

func openTable(file []byte, options ReaderOptions) (*Reader, error) {
	return Open(bytes.NewReader(file), int64(len(file)), options)
}

func copyEntry(iterator *Iterator) entry {
	return entry{string(iterator.Key()), string(iterator.Value()), iterator.IsDeletion()}
}

// readTable returns the entries up to the first error.
func readTable(file []byte, options ReaderOptions) (entries []entry, err error) {
	reader, err := openTable(file, options)
	if err != nil {
		return nil, err
	}
	iterator := reader.NewIterator()
	for iterator.Next() {
		entries = append(entries, copyEntry(iterator))
	}
	return entries, iterator.Err()
}

// generateBytes uses the bytes of a key trailer, so that keys are prefixes of each other and share bytes with trailers.
func generateBytes(random *rand.Rand, maxLength int) string {
	data := make([]byte, random.IntN(maxLength+1))
	for index := range data {
		data[index] = "\x00\x00\x00\x01\xff"[random.IntN(5)]
	}
	return string(data)
}

func generateEntries(random *rand.Rand, maxCount int) (entries []entry) {
	keys := map[string]bool{}
	for range 1 + random.IntN(maxCount) {
		keys[generateBytes(random, 12)] = true
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if random.IntN(8) == 0 {
			entries = append(entries, entry{key: key, isDeletion: true})
		} else {
			entries = append(entries, entry{key: key, value: generateBytes(random, 1<<random.IntN(10))})
		}
	}
	return entries
}

// requireSeek compares a seek, and the step after it, with a search in entries.
func requireSeek(t testing.TB, iterator *Iterator, entries []entry, key string) {
	position := sort.Search(len(entries), func(index int) bool { return entries[index].key >= key })
	for step, hasEntry := 0, iterator.Seek([]byte(key)); step < 2; step, hasEntry = step+1, iterator.Next() {
		require.Equal(t, position+step < len(entries), hasEntry, "seek to %q: %v", key, iterator.Err())
		if hasEntry {
			require.Equal(t, entries[position+step], copyEntry(iterator))
		}
	}
	require.NoError(t, iterator.Err())
}

func TestRandomTablesRoundTrip(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			entries := generateEntries(random, 600)
			file := writeTable(t, entries, WriterOptions{Compression: compressions[seed%4], ZstdLevel: random.IntN(6), BlockBytes: 1 << random.IntN(16)})
			actual, err := readTable(file, ReaderOptions{})
			require.NoError(t, err)
			require.Equal(t, entries, actual)

			reader, err := openTable(file, ReaderOptions{})
			require.NoError(t, err)
			require.Equal(t, "content", string(reader.GetProperty("user.property")))
			require.Nil(t, reader.GetProperty("user"))
			iterator := reader.NewIterator()
			for range 50 {
				requireSeek(t, iterator, entries, generateBytes(random, 13))
				requireSeek(t, iterator, entries, entries[random.IntN(len(entries))].key)
			}
		})
	}
}

// TestPebbleReadsTables checks the restart points and separators, which only other readers depend on. Pebble lacks LZ4.
func TestPebbleReadsTables(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 1))
		entries := generateEntries(random, 600)
		compression := []Compression{CompressionNone, CompressionSnappy, CompressionZstd}[seed%3]
		var file objstorage.MemObj
		require.NoError(t, file.Write(writeTable(t, entries, WriterOptions{Compression: compression, BlockBytes: 1 << random.IntN(16)})))
		reader, err := sstable.NewReader(t.Context(), &file, sstable.ReaderOptions{})
		require.NoError(t, err)
		iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		require.NoError(t, err)
		for _, index := range random.Perm(len(entries)) {
			pair := iterator.SeekGE([]byte(entries[index].key), 0)
			require.NotNil(t, pair, "seed %d: %v", seed, iterator.Error())
			require.Equal(t, entries[index], entry{string(pair.K.UserKey), string(pair.InPlaceValue()), pair.Kind() == sstable.InternalKeyKindDelete}, "seed %d", seed)
		}
		require.NoError(t, errors.Join(iterator.Close(), reader.Close()))
	}
}

func TestEverySixteenthEntryIsARestartPoint(t *testing.T) {
	var builder blockBuilder
	for index := range 2*restartInterval + 1 {
		builder.addEntry([]byte{'k', byte(index)}, nil)
	}
	// A restart point takes 5 bytes and each other entry 4.
	require.Equal(t, "\x00\x00\x00\x00"+"\x41\x00\x00\x00"+"\x82\x00\x00\x00"+"\x03\x00\x00\x00", string(builder.finishBlock()[0x87:]))
}

func TestCompressionShrinksOnlyCompressibleBlocks(t *testing.T) {
	randomValue := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(randomValue)
	for _, compression := range compressions[1:] {
		options := WriterOptions{Compression: compression}
		require.Less(t, len(writeTable(t, []entry{{value: string(make([]byte, 100_000))}}, options)), 10_000)
		file := writeTable(t, []entry{{value: string(randomValue)}}, options)
		reader, err := openTable(file, ReaderOptions{})
		require.NoError(t, err)
		cursor := reader.index.newCursor()
		require.NoError(t, cursor.advance())
		require.Equal(t, CompressionNone, Compression(file[cursor.handle.length]))
	}
}

func TestIndexOfLongKeysIsSmall(t *testing.T) {
	padding := string(make([]byte, 4000))
	var entries []entry
	for index := range 1000 {
		entries = append(entries, entry{key: fmt.Sprintf("%s%04d%s", padding, index, padding)})
	}
	reader, err := openTable(writeTable(t, entries, WriterOptions{BlockBytes: 1}), ReaderOptions{})
	require.NoError(t, err)
	require.Less(t, len(reader.index.entries), 300*len(entries))
}

func TestEmptyTableIsNotWritten(t *testing.T) {
	require.Empty(t, writeTable(t, nil, WriterOptions{}))
}

func TestWriterErrorsArePermanent(t *testing.T) {
	for name, test := range map[string]struct {
		key, value []byte
		expected   error
	}{
		"equal key":   {[]byte("b"), nil, ErrKeyOrder},
		"lower key":   {[]byte("a"), nil, ErrKeyOrder},
		"long key":    {bytes.Repeat([]byte("c"), MaxKeyBytes+1), nil, ErrTooLarge},
		"large value": {[]byte("c"), make([]byte, 1001), ErrTooLarge},
	} {
		var output bytes.Buffer
		writer, err := NewWriter(&output, WriterOptions{MaxBlockBytes: 1000})
		require.NoError(t, err)
		require.NoError(t, writer.Put([]byte("b"), nil))
		require.ErrorIs(t, writer.Put(test.key, test.value), test.expected, name)
		require.ErrorIs(t, writer.Delete([]byte("d")), test.expected, name)
		_, err = writer.Finish(nil)
		require.ErrorIs(t, err, test.expected, name)
		require.Zero(t, output.Len(), name)
	}
	_, err := NewWriter(&bytes.Buffer{}, WriterOptions{Compression: 2})
	require.ErrorIs(t, err, ErrUnsupported)
}

func TestWriterAndReaderHaveTheSameBlockLimit(t *testing.T) {
	const maxBlockBytes = 1000
	finishedCount := 0
	for valueBytes := 970; valueBytes <= maxBlockBytes; valueBytes++ {
		options, value := WriterOptions{Compression: CompressionLZ4, MaxBlockBytes: maxBlockBytes}, make([]byte, valueBytes)
		writer, err := NewWriter(&bytes.Buffer{}, options)
		require.NoError(t, err)
		require.NoError(t, writer.Put(nil, value))
		_, writeErr := writer.Finish(nil)
		_, readErr := readTable(writeTable(t, []entry{{value: string(value)}}, WriterOptions{Compression: CompressionLZ4}), ReaderOptions{MaxBlockBytes: maxBlockBytes})
		require.Equal(t, writeErr == nil, readErr == nil, "value of %d bytes: %v, %v", valueBytes, writeErr, readErr)
		if writeErr == nil {
			finishedCount++
		}
	}
	require.Equal(t, 11, finishedCount)
}

func TestWriterBoundsItsIndex(t *testing.T) {
	writer, err := NewWriter(&bytes.Buffer{}, WriterOptions{BlockBytes: 1, MaxBlockBytes: 1000})
	for index := 0; err == nil && index < 1000; index++ {
		err = writer.Put(fmt.Appendf(nil, "%04d", index), nil)
	}
	require.ErrorIs(t, err, ErrTooLarge)
}

var errInjected = errors.New("injected I/O error")

// failingFile fails the call with the index failingCall, and no other.
type failingFile struct {
	content                []byte
	callCount, failingCall int
}

func (f *failingFile) Write(data []byte) (int, error) {
	if f.callCount++; f.callCount-1 == f.failingCall {
		return 0, errInjected
	}
	f.content = append(f.content, data...)
	return len(data), nil
}

func (f *failingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.callCount++; f.callCount-1 == f.failingCall {
		return 0, errInjected
	}
	return bytes.NewReader(f.content).ReadAt(buffer, offset)
}

func TestEveryIOErrorIsReported(t *testing.T) {
	// There are three data blocks, the index, the properties, the metaindex and the footer.
	const callCount = 7
	entries := []entry{{key: "a"}, {key: "b"}, {key: "c"}}
	for failingCall := range callCount + 1 {
		var expected error
		if failingCall < callCount {
			expected = errInjected
		}
		writer, err := NewWriter(&failingFile{failingCall: failingCall}, WriterOptions{BlockBytes: 1})
		require.NoError(t, err)
		for _, entry := range entries {
			_ = writer.Put([]byte(entry.key), nil)
		}
		_, err = writer.Finish(nil)
		require.ErrorIs(t, err, expected, "write %d", failingCall)

		file := &failingFile{content: writeTable(t, entries, WriterOptions{BlockBytes: 1}), failingCall: failingCall}
		reader, err := Open(file, int64(len(file.content)), ReaderOptions{})
		if err == nil {
			iterator := reader.NewIterator()
			for iterator.Next() {
			}
			if err = iterator.Err(); err != nil {
				require.False(t, iterator.Seek(nil))
			}
		}
		require.ErrorIs(t, err, expected, "read %d", failingCall)
		require.NotErrorIs(t, err, ErrCorrupt)
	}
}
