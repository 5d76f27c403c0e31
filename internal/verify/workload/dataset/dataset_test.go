package dataset

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

func TestZipfDistribution(t *testing.T) {
	const rowCount, drawCount = 1000, 1_000_000
	for _, exponent := range []float64{ReadSkew, WriteSkew} {
		zipf, random := NewZipf(rowCount, exponent), rand.New(rand.NewPCG(1, 2))
		counts, ids := make([]float64, rowCount+1), make([]int, rowCount)
		for range drawCount {
			counts[zipf.DrawID(random)]++
		}
		var weightSum float64
		for i := range ids {
			ids[i] = i + 1
			weightSum += math.Pow(float64(i+1), -exponent)
		}
		slices.SortFunc(ids, func(a, b int) int { return cmp.Compare(counts[b], counts[a]) })
		for _, rank := range []int{1, 2, 3, 10, 100} {
			assert.InEpsilon(t, drawCount*math.Pow(float64(rank), -exponent)/weightSum, counts[ids[rank-1]], 0.05, "rank %d", rank)
		}
		assert.Positive(t, counts[ids[rowCount-1]], "every id is drawn")
		assert.Greater(t, slices.Max(ids[:10])-slices.Min(ids[:10]), rowCount/2, "popular ids are scattered")
	}
	assert.EqualValues(t, 1, NewZipf(1, ReadSkew).DrawID(rand.New(rand.NewPCG(1, 2))))
}

func TestVersionTracker(t *testing.T) {
	tracker := NewVersionTracker(&table.Table{Name: "test"})
	require.NoError(t, tracker.RecordCommit(1, 5, 100))
	assert.NoError(t, tracker.RecordCommit(1, 4, 90), "acknowledgements may arrive out of order")
	assert.Error(t, tracker.RecordCommit(1, 5, 110), "two commits of one version")
	assert.Error(t, tracker.RecordCommit(1, 3, 110), "an older version with a later commit")

	assert.NoError(t, tracker.CheckRead(1, 4, 99))
	assert.NoError(t, tracker.CheckRead(1, 5, 100))
	assert.NoError(t, tracker.CheckRead(1, 6, 120), "another process may have written")
	assert.NoError(t, tracker.CheckRead(1+versionSlotCount, 0, 120), "another row in the same slot")
	assert.Error(t, tracker.CheckRead(1, 4, 100), "a stale read")
	assert.Error(t, tracker.CheckRead(1, 5, 99), "a read of a later commit")
}

func TestNewerCatalogIsRefused(t *testing.T) {
	_, err := decodeRecord[int64]([]byte("key"), []byte(`{"version":2,"value":1}`))
	assert.ErrorContains(t, err, "has version 2, this release supports 1")
}
