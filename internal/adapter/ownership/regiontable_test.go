package ownership

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRegionTableBehavesLikeMap(t *testing.T) {
	var table regionTable
	expected, random := map[uint64]*Region{}, rand.New(rand.NewPCG(1, 2))
	for step := range 20_000 {
		id := random.Uint64N(uint64(1 + step/10))
		if random.IntN(2) == 0 {
			expected[id] = &Region{ID: id}
			table.put(expected[id])
		} else {
			require.Same(t, expected[id], table.remove(id))
			delete(expected, id)
		}
		require.Same(t, expected[id/2], table.get(id/2))
	}
	require.Nil(t, table.get(math.MaxUint64))
	var ids []uint64
	for opened := range table.all() {
		ids = append(ids, opened.ID)
	}
	require.Equal(t, slices.Sorted(maps.Keys(expected)), ids)
	for _, id := range ids {
		table.remove(id)
	}
	for id := range uint64(2000) {
		require.Nil(t, table.getPage(id), "an empty page is retained")
	}
}
