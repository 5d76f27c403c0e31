package engine

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// spanKeyCount is large enough for a write to test whether its span is empty.
const spanKeyCount = 128

// findExistingKeys returns the keys for which a write sees a version.
func (o *owner) findExistingKeys(keys [][]byte) (existingKeys [][]byte) {
	require.NoError(o.t, o.Write(o.t.Context(), WriteOptions{Keys: keys}, func(w mvcc.Writer) error {
		require.NoError(o.t, w.Prefetch(keys, mvcc.PrefetchRecords))
		existingKeys = slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
			version, err := w.GetVersion(key, 100)
			require.NoError(o.t, err)
			return version == nil
		})
		return nil
	}))
	return existingKeys
}

func TestLargeInsertIntoEmptySpanCostsNoPointRead(t *testing.T) {
	o := startOwner(t, memkv.New(), newTestConfig())
	var pointReadCount atomic.Int64
	o.faults.FailRead(func(queries []kv.Query) bool {
		if queries[0].End == nil && queries[0].Begin[0] == 'h' {
			pointReadCount.Add(int64(len(queries)))
		}
		return false
	}, nil)
	require.Empty(t, o.findExistingKeys(makeKeys(spanKeyCount)))
	require.Zero(t, pointReadCount.Load())
}

func TestLargeWriteFindsSingleRowInItsSpan(t *testing.T) {
	keys := makeKeys(spanKeyCount)
	slices.Reverse(keys)
	config := newTestConfig()
	config.CacheBytes = 0
	for _, key := range [][]byte{keys[0], keys[len(keys)/2], keys[len(keys)-1]} {
		o := startOwner(t, memkv.New(), config)
		require.NoError(t, o.put(string(key), 10, "value"))
		require.Equal(t, [][]byte{key}, o.findExistingKeys(keys))
		require.Equal(t, [][]byte{key}, o.failOver().findExistingKeys(keys))
	}
}
