package wal

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/standin/files"
)

const testSegmentBytes = 4 * pageBytes

func openLog(t testing.TB, disk vfs.FS) (log *Log, payloads [][]byte, err error) {
	directory, err := files.Open(disk, "/data")
	require.NoError(t, err)
	log, err = Open(directory, Options{SegmentBytes: testSegmentBytes, PreparesSegments: true}, func(_ Position, payload []byte) error {
		payloads = append(payloads, bytes.Clone(payload))
		return nil
	})
	return log, payloads, err
}

func appendSynced(t testing.TB, log *Log, payload []byte) Position {
	if log.IsSegmentFull() {
		require.NoError(t, log.StartSegment())
	}
	position := log.Append(payload)
	require.NoError(t, log.Sync())
	return position
}

// unsyncedFile leaves its writes in the page cache.
type unsyncedFile struct{ vfs.File }

func (unsyncedFile) SyncData() error { return nil }

func TestPowerLossKeepsSyncedRecordsInRecycledSegments(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	newPayload := func() []byte { return bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(3*pageBytes)) }
	disk := vfs.NewCrashableMem()
	var expected [][]byte
	var tornPayload []byte
	for range 200 {
		log, payloads, err := openLog(t, disk)
		require.NoError(t, err)
		if len(payloads) == len(expected)+1 {
			expected = append(expected, tornPayload)
		}
		require.Equal(t, expected, payloads)

		require.NoError(t, log.RemoveBefore(log.sequence))
		expected = nil
		for range random.IntN(8) {
			payload := newPayload()
			stored, err := log.Read(appendSynced(t, log, payload))
			require.NoError(t, err)
			require.Equal(t, payload, stored)
			expected = append(expected, payload)
		}
		log.current, tornPayload = unsyncedFile{log.current}, newPayload()
		log.Append(tornPayload)
		require.NoError(t, log.Sync())
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 60, RNG: random})
	}
}

func TestDamageBeforeLastGroupIsReported(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log, _, err := openLog(t, disk)
	require.NoError(t, err)
	var positions []Position
	for range 8 {
		positions = append(positions, appendSynced(t, log, []byte("payload")))
	}
	damage := func(disk vfs.FS, position Position) {
		file, err := disk.OpenReadWrite("/data/"+formatName(position.Segment, segmentSuffix), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("X"), int64(position.Offset)+headerBytes)
		require.NoError(t, err)
	}
	for _, position := range positions[:len(positions)-1] {
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		damage(damaged, position)
		_, _, err := openLog(t, damaged)
		require.ErrorIs(t, err, files.ErrCorrupt, "position %+v", position)
	}

	incomplete := disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, incomplete.Remove("/data/"+formatName(2, segmentSuffix)))
	_, _, err = openLog(t, incomplete)
	require.ErrorIs(t, err, files.ErrCorrupt)

	damage(disk, positions[0])
	_, err = log.Read(positions[0])
	require.ErrorIs(t, err, files.ErrCorrupt)
}

func FuzzDecodeSegment(f *testing.F) {
	log, _, err := openLog(f, vfs.NewMem())
	require.NoError(f, err)
	appendSynced(f, log, []byte("payload"))
	content, err := log.directory.ReadBytes(formatName(1, segmentSuffix))
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		records, end, _ := decodeSegment(content, 1)
		for _, record := range records {
			require.LessOrEqual(t, int(record.position.Offset)+headerBytes+len(record.payload), end)
		}
	})
}
