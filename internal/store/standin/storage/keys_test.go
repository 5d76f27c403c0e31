package storage

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func makeNumberedKey(number int) []byte {
	return binary.BigEndian.AppendUint32([]byte("row"), uint32(number))
}

func openMemoryPebble(t *testing.T) *pebble.DB {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: pebbleLogger{}, DisableAutomaticCompactions: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

func TestProbeAgreesWithMap(t *testing.T) {
	const keyCount = 600
	db, random, isStored := openMemoryPebble(t), rand.New(rand.NewPCG(1, 2)), map[int]bool{}
	var buffer []byte
	for range 8 {
		for range 20 {
			first, isSet := random.IntN(keyCount), random.IntN(2) == 0
			for number := first; number < first+random.IntN(40); number++ {
				key := dataSpace.encodeKey(&buffer, makeNumberedKey(number))
				if isStored[number] = isSet; isSet {
					require.NoError(t, db.Set(key, key[1:], pebble.NoSync))
				} else {
					require.NoError(t, db.Delete(key, pebble.NoSync))
				}
			}
		}
		var probe keyProbe
		for number := 0; number < keyCount; number += random.IntN(6) - 1 {
			key := makeNumberedKey(number)
			isFound, err := probe.seek(db, key)
			require.NoError(t, err)
			require.Equal(t, isStored[number], isFound, "key %d", number)
			if isFound {
				require.Equal(t, key, probe.iterator.Value())
			}
		}
		require.NoError(t, probe.release())
		require.NoError(t, db.Flush())
	}
}

func TestLookupsAndClearsDoNotPassLaterTombstones(t *testing.T) {
	const absentCount, tombstoneCount = 100, 10_000
	db := openMemoryPebble(t)
	var buffer []byte
	for number := absentCount; number < absentCount+tombstoneCount; number++ {
		require.NoError(t, db.Delete(dataSpace.encodeKey(&buffer, makeNumberedKey(number)), pebble.NoSync))
	}
	writer := diskWriter{db: db}
	for number := range absentCount {
		isFound, err := writer.probe.seek(db, makeNumberedKey(number))
		require.NoError(t, err)
		require.False(t, isFound)
	}
	require.NoError(t, writer.clearRange(kv.Range{Begin: makeNumberedKey(0), End: makeNumberedKey(absentCount)}))
	for _, iterator := range []*spaceIterator{&writer.probe.iterator, &writer.iterator} {
		statistics := iterator.Stats()
		require.Zero(t, statistics.ForwardStepCount[pebble.InternalIterCall])
		require.Equal(t, 1, statistics.ForwardSeekCount[pebble.InternalIterCall])
		require.NoError(t, iterator.release())
	}
}
