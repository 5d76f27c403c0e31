package log

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestConflictHistoryMatchesListOfWrites(t *testing.T) {
	const window = 40
	random := rand.New(rand.NewPCG(1, 2))
	newRange := func() kv.Range {
		key := []byte{byte(random.IntN(200))}
		if random.IntN(2) == 0 {
			return kv.KeyRange(key)
		}
		return kv.Range{Begin: key, End: []byte{key[0] + 1 + byte(random.IntN(8))}}
	}
	history := newConflictHistory(window, 0)
	// writes[i] was written at version i+1.
	var writes []kv.Range
	for version := kv.Version(1); version < 5000; version++ {
		readVersion, keys := max(version-1-kv.Version(random.IntN(window+5)), 0), newRange()
		require.Equal(t, version-readVersion > window, history.isTooOld(readVersion, version))
		if !history.isTooOld(readVersion, version) {
			require.Equal(t, slices.ContainsFunc(writes[readVersion:], keys.Overlaps), history.hasConflict([]kv.Range{keys}, readVersion))
		}
		writes = append(writes, newRange())
		history.addWrites(writes[len(writes)-1:], version)
	}
}
