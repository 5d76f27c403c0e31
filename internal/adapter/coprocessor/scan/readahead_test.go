package scan_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan/plantest"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
)

// The row counts surround the threshold and the first batch boundaries.
func TestReadAheadKeepsRowsAndErrorsInOrder(t *testing.T) {
	var pairs []scan.Pair
	for handle := range int64(30000) {
		pairs = append(pairs, scan.Pair{Key: codec.EncodeRowKey(plantest.TableID, handle)})
	}
	for _, rowCount := range []int{0, 4095, 4096, 4097, 12288, 12289, 29999} {
		for _, failure := range []error{nil, errors.New("key is locked")} {
			snapshot := &plantest.Snapshot{Pairs: pairs[:rowCount]}
			if failure != nil {
				snapshot = &plantest.Snapshot{Pairs: pairs, FailingKey: pairs[rowCount].Key, Failure: failure}
			}
			source := snapshot.NewSource()
			source.Snapshot = &scan.ReadAhead{Snapshot: snapshot}
			var keys []string
			err := source.NewScanner(scan.Options{}, false).VisitPairs(func(pair *scan.Pair) error {
				keys = append(keys, string(pair.Key))
				return nil
			})
			require.ErrorIs(t, err, failure)
			require.True(t, slices.EqualFunc(keys, pairs[:rowCount], func(key string, pair scan.Pair) bool { return key == string(pair.Key) }), rowCount)
		}
	}
}
