package commitlog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// A slot's records are in any order of sequence numbers, and a truncation has removed some.
func TestLossOfAnyPartAboveTheFloorIsCorrupt(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var builder RecordBuilder
		var chain Chain
		var parts []kv.Mutation
		for _, index := range random.Perm(8) {
			builder.Add(&Entry{Sequence: uint64(index + 1), Mutations: []kv.Mutation{{Key: []byte("hkey"), Value: make([]byte, random.IntN(60))}}})
			parts, chain = builder.FinishChained(parts, 1, 30, chain)
			for index := range parts {
				parts[index].Value = slices.Clone(parts[index].Value)
			}
		}
		db := memkv.New()
		commit(t, db, append(parts, kv.Mutation{Key: appendNumbers([]byte{MarkerTable}, 1), Value: EncodeMarker(8, chain)}))
		header := Header{Incarnation: 1, Floor: 1 + random.Uint64N(8)}
		commit(t, db, Truncate(header, 0))
		_, err := (&SnapshotSource{DB: db}).GetSnapshot(t.Context(), nil)
		require.NoError(t, err)
		for _, part := range parts {
			if sequence := part.Key[recordKeyBytes-3]; uint64(sequence) < header.Floor {
				continue
			}
			changed := slices.Clone(part.Value)
			changed[random.IntN(len(changed))] ^= 0x40
			for _, damage := range []kv.Mutation{{Type: kv.Clear, Key: part.Key}, {Key: part.Key, Value: changed}} {
				commit(t, db, []kv.Mutation{damage})
				_, err := (&SnapshotSource{DB: db}).GetSnapshot(t.Context(), nil)
				require.ErrorIs(t, err, ErrCorrupt, "seed %d, key %x", seed, part.Key)
			}
			commit(t, db, []kv.Mutation{part})
		}
	}
}
