package record

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestTableMatchesMap(t *testing.T) {
	const table, neighbor = Table[string]("t"), Table[string]("t2")
	ctx := context.Background()
	ids := rapid.StringOfN(rapid.RuneFrom([]rune{0, 1, 'a'}), 0, 3, -1)
	sizes := rapid.SampledFrom([]int{0, 1, chunkBytes - 4, chunkBytes - 3, 150_000})
	rapid.Check(t, func(t *rapid.T) {
		db, expected := memkv.New(), map[string]string{}
		for range 10 {
			id := ids.Draw(t, "id")
			require.NoError(t, Transact(ctx, db, func(tx *kv.Transaction) error {
				require.NoError(t, neighbor.Set(tx, id, "neighbor"))
				value, found, err := table.Get(ctx, tx, id)
				require.NoError(t, err)
				expectedValue, isExpected := expected[id]
				require.True(t, found == isExpected && value == expectedValue)
				if rapid.Bool().Draw(t, "delete") {
					delete(expected, id)
					table.Delete(tx, id)
					return nil
				}
				expected[id] = strings.Repeat("v", sizes.Draw(t, "size"))
				return table.Set(tx, id, expected[id])
			}))
		}
		require.NoError(t, Transact(ctx, db, func(tx *kv.Transaction) error {
			values, err := table.List(ctx, tx)
			require.Len(t, values, len(expected))
			for index, id := range slices.Sorted(maps.Keys(expected)) {
				require.True(t, expected[id] == values[index], "value of %q", id)
			}
			return err
		}))
	})
}

func TestCellRefusesNewerFormat(t *testing.T) {
	ctx, db := context.Background(), memkv.New()
	require.NoError(t, Transact(ctx, db, func(tx *kv.Transaction) error {
		tx.Set([]byte("Pcell"), []byte{MaxFormatVersion + 1, '7'})
		return nil
	}))
	_, err := Cell[int]("cell").Update(ctx, db, func(*int) error { return nil })
	require.ErrorIs(t, err, ErrInvalidFormat)
	require.ErrorContains(t, err, "format version is 5")
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("\x01{\"a\":1}"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		value, err := decode[map[string]uint64]("fuzz", encoded)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidFormat)
			return
		}
		encoded, err = encode(value)
		require.NoError(t, err)
		decoded, err := decode[map[string]uint64]("fuzz", encoded)
		require.NoError(t, err)
		require.Equal(t, value, decoded)
	})
}
