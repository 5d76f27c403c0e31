package engine

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestCollectionFreesTheSpaceOfAFewWideRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newPackedCluster(t, memkv.New(), newTestConfig(), 1)
		countStoredBytes := func() int64 {
			c.checkpoint()
			byteCount, err := c.store.EstimateSize(t.Context(), kv.PrefixRange([]byte{segment.RunTable}))
			require.NoError(t, err)
			return byteCount
		}
		// Every twentieth row is wide, and those hold most of the bytes.
		rows, wideKeys := map[string]string{}, listRowKeys(0, 2000, 20)
		for _, key := range listRowKeys(0, 2000, 1) {
			rows[key] = "narrow"
		}
		for _, key := range wideKeys {
			for range 120 {
				rows[key] += c.drawValue()
			}
		}
		c.commit(rows)
		initialBytes := countStoredBytes()
		require.Greater(t, initialBytes, int64(150_000))
		c.deleteRows(wideKeys)
		for range 3 {
			c.checkpoint()
			c.skipGenerations(3)
			c.commit(nil)
			c.collectGarbage()
		}
		var violation error
		if finalBytes := countStoredBytes(); finalBytes > initialBytes/2 {
			violation = fmt.Errorf("the runs have %d of their %d bytes after the collection", finalBytes, initialBytes)
		}
		require.Equal(t, 1900, c.regions[0].checkStore().KeyCount)
		knownbug.Expect(t, "garbage collection does not free a few wide rows", violation)
	})
}

func TestCollectionOfARowInUseRemovesManyVersionsInEachPass(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		const versionCount = 1000
		o.closeArchive()
		require.NoError(t, o.write("key", func(w mvcc.Writer, key []byte) {
			for index := range uint64(versionCount + 1) {
				w.PutRecord(key, makePut(10*(index+1), strings.Repeat("v", 4000)))
			}
		}))
		require.NoError(t, runCheckpoint(o))
		initialCount := o.countCommits()
		require.NoError(t, o.CollectGarbage(t.Context(), 10*versionCount))
		require.Less(t, o.countCommits()-initialCount, versionCount/20)
		require.Equal(t, 2, o.checkStore().RecordCount)
	})
}
