package witness

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/witnessproto"
)

// tearingFile replaces a random part of each write with zeros, and fails it, while random is set.
type tearingFile struct {
	content   []byte
	random    *rand.Rand
	syncCount int
}

func newTearingFile() *tearingFile { return &tearingFile{content: make([]byte, 16*pageBytes)} }

func (f *tearingFile) GetSize() int { return len(f.content) }
func (f *tearingFile) Close() error { return nil }

func (f *tearingFile) Sync() error {
	f.syncCount++
	return nil
}

func (f *tearingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.content).ReadAt(buffer, offset)
}

func (f *tearingFile) WriteAt(data []byte, offset int64) (int, error) {
	written := f.content[offset:][:len(data)]
	if copy(written, data); f.random == nil {
		return len(data), nil
	}
	start := f.random.IntN(len(data))
	clear(written[start : start+f.random.IntN(len(data)-start)])
	return 0, syscall.EIO
}

func TestLogKeepsSyncedPayloadsThroughTornWritesAndRestarts(t *testing.T) {
	random, file := rand.New(rand.NewPCG(1, 0)), newTearingFile()
	log := blockLog{file: file, clusterID: 1}
	var durable []byte
	for step := range 3000 {
		payload := bytes.Repeat([]byte{byte(step%255 + 1)}, 1+random.IntN(2*pageBytes))
		isSnapshot, attempted := !log.hasSpace(len(payload)), payload
		if !isSnapshot {
			attempted = slices.Concat(durable, payload)
		}
		if file.random = nil; random.IntN(5) == 0 {
			file.random = random
		}
		if log.write(payload, isSnapshot) == nil {
			durable = attempted
		}
		restarted := blockLog{file: file, clusterID: 1}
		loaded, err := restarted.load()
		require.NoError(t, err)
		require.True(t, bytes.Equal(loaded, attempted) || bytes.HasPrefix(loaded, durable), "step %d", step)
		if random.IntN(8) == 0 {
			log, durable = restarted, loaded
		}
	}
}

func TestLogIgnoresOtherClusterAndRefusesNewerFormat(t *testing.T) {
	file := newTearingFile()
	require.NoError(t, (&blockLog{file: file, clusterID: 1}).write([]byte("x"), true))
	loaded, err := (&blockLog{file: file, clusterID: 2}).load()
	require.NoError(t, err)
	require.Empty(t, loaded)

	stored := file.content[len(file.content)/2:][:blockHeaderBytes+1]
	binary.BigEndian.PutUint64(stored[8:], blockFormat+1)
	binary.BigEndian.PutUint64(stored, uint64(crc32.Checksum(stored[8:], checksumTable)))
	_, err = (&blockLog{file: file, clusterID: 1}).load()
	require.ErrorContains(t, err, "block has format 2")
}

func addEntry(t testing.TB, entries *table, incarnation, floor, index uint64) {
	state, err := entries.getState(incarnation)
	require.NoError(t, err)
	_, err = entries.add(state, witnessproto.Batch{Incarnation: state.Incarnation, Floor: floor, Entries: []witnessproto.Entry{{Index: index, Data: []byte("lock")}}})
	require.NoError(t, err)
}

func TestAdaptersShareOneSync(t *testing.T) {
	file := newTearingFile()
	entries, err := loadTable(file, 1)
	require.NoError(t, err)
	require.Equal(t, 1, file.syncCount, "the loaded blocks must be durable")
	addEntry(t, entries, 7, 1, 1)
	addEntry(t, entries, 8, 1, 1)
	require.NoError(t, entries.sync(t.Context(), entries.addedCount))
	require.NoError(t, entries.sync(t.Context(), entries.addedCount))
	require.Equal(t, 2, file.syncCount)
}

func TestReopenedFileHasTheEntriesFromTheFloor(t *testing.T) {
	directory := t.TempDir()
	openTable := func() *table {
		file, err := OpenFile(directory)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, file.Close()) })
		entries, err := loadTable(file, 1)
		require.NoError(t, err)
		return entries
	}
	entries := openTable()
	for floor := range uint64(4) {
		addEntry(t, entries, 7, floor, floor+1)
		require.NoError(t, entries.sync(t.Context(), entries.addedCount))
	}
	entries = openTable()
	expected := witnessproto.Batch{Incarnation: 7, Floor: 3, Entries: []witnessproto.Entry{{Index: 3, Data: []byte("lock")}, {Index: 4, Data: []byte("lock")}}}
	require.Equal(t, witnessproto.Message{Batch: expected}, entries.seal(entries.incarnations[7]))
}

func FuzzDecodeBlock(f *testing.F) {
	log := blockLog{file: newTearingFile(), clusterID: 1}
	require.NoError(f, log.write([]byte("x"), true))
	f.Add(log.buffer[:2*blockHeaderBytes])
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, isValid := decodeBlock(data); isValid {
			damaged := bytes.Clone(data)
			damaged[8+len(decoded.payload)] ^= 1
			_, isValid = decodeBlock(damaged)
			require.False(t, isValid)
		}
	})
}
