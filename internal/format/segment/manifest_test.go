package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func makeManifest(begin, end string, runCount int) *Manifest {
	m := &Manifest{Keys: kv.Range{Begin: []byte(begin), End: []byte(end)}}
	for index := range runCount {
		m.Runs = append(m.Runs, sortedrun.Run{Prefix: MakeRunPrefix(m.Keys.Begin, RunID{7, uint64(index)}), FirstKey: m.Keys.Begin,
			LastKey: m.Keys.Begin, BlockValueCount: 1, ValueCount: 1, RowCount: 1, DecodedBytes: 20, StoredBytes: 30})
	}
	return m
}

func encodePairs(valueBytes int, manifests ...*Manifest) (pairs []kv.Pair) {
	for _, m := range manifests {
		for _, mutation := range m.Encode(valueBytes) {
			pairs = append(pairs, kv.Pair{Key: mutation.Key, Value: mutation.Value})
		}
	}
	return pairs
}

func TestReadManifestsReturnsExactlyTheOverlappingSegments(t *testing.T) {
	manifests := []*Manifest{makeManifest("1", "2", 1), makeManifest("hb", "hb\x00", 1), makeManifest("hb\x00", "hd", 9), makeManifest("hf", "i", 2)}
	bounds := []string{"h", "ha", "hb", "hb\x00", "hc", "hd", "he", "hf", "hg", "i"}
	for _, valueBytes := range []int{50, 100_000} {
		db := memkv.New()
		version, err := kv.Transact(t.Context(), db, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
			for _, pair := range encodePairs(valueBytes, manifests...) {
				transaction.Set(pair.Key, pair.Value)
			}
			return nil
		})
		require.NoError(t, err)
		readOnePair := func(queries []kv.Query) ([]kv.Result, error) {
			queries = slices.Clone(queries)
			queries[0].Limit = 1
			return db.Read(t.Context(), version, queries)
		}
		for index, begin := range bounds {
			for _, end := range bounds[index+1:] {
				keys := kv.Range{Begin: []byte(begin), End: []byte(end)}
				expected := slices.DeleteFunc(slices.Clone(manifests), func(m *Manifest) bool { return !m.Keys.Overlaps(keys) })
				actual, err := ReadManifests(readOnePair, keys)
				require.NoError(t, err)
				require.Equal(t, expected, append([]*Manifest{}, actual...), "[%q, %q)", begin, end)
			}
		}
	}
}

func TestDamagedManifestIsAnError(t *testing.T) {
	pairs := encodePairs(50, makeManifest("hb", "hd", 30))
	require.Greater(t, len(pairs), 2)
	cases := map[string][]kv.Pair{
		"overlap":   encodePairs(50, makeManifest("hb", "hd", 1), makeManifest("hc", "he", 1)),
		"misplaced": {{Key: encodePairs(1000, makeManifest("ha", "hd", 1))[0].Key, Value: encodePairs(1000, makeManifest("hb", "hd", 1))[0].Value}},
		"short key": {{Key: []byte{ManifestTable}}},
	}
	for index, pair := range pairs {
		cases[fmt.Sprint("missing part ", index)] = slices.Delete(slices.Clone(pairs), index, index+1)
		changed := slices.Clone(pairs)
		changed[index].Value = bytes.Clone(pair.Value)
		changed[index].Value[0] ^= 1
		cases[fmt.Sprint("changed part ", index)] = changed
	}
	for name, pairs := range cases {
		_, err := DecodeManifests(pairs)
		require.ErrorIs(t, err, block.ErrCorrupt, name)
	}
}

func FuzzDecodeManifest(f *testing.F) {
	prefix := makePrefix(ManifestTable, []byte("hb"))
	stored := makeManifest("hb", "hd", 2).Encode(1000)[0].Value
	f.Add(stored[:len(stored)-4])
	f.Fuzz(func(t *testing.T, body []byte) {
		m, err := decodeManifest(prefix, binary.BigEndian.AppendUint32(bytes.Clone(body), computeChecksum(prefix, body)))
		if err != nil {
			require.ErrorIs(t, err, block.ErrCorrupt)
			return
		}
		decoded, err := DecodeManifests(encodePairs(7, m))
		require.NoError(t, err)
		require.Equal(t, []*Manifest{m}, decoded)
	})
}
