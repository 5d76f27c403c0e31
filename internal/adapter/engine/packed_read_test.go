package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const packedRowCount = 300

// startPackedRows returns a region whose rows are in several segments, with cacheBytes for its caches.
func startPackedRows(t *testing.T, cacheBytes int) *packedCluster {
	config := newTestConfig()
	config.Packing, config.CacheBytes = tinyPacking, cacheBytes
	c := newPackedCluster(t, memkv.New(), config, 1)
	c.rewriteRows()
	return c
}

// rewriteRows replaces every run.
func (c *packedCluster) rewriteRows() {
	c.putRows(listRowKeys(0, packedRowCount, 1))
	c.checkpoint()
}

func readsRuns(queries []kv.Query) bool {
	return slices.ContainsFunc(queries, func(query kv.Query) bool { return query.Begin[0] == segment.RunTable })
}

func readsOldVersions(queries []kv.Query) bool {
	key := queries[0].Begin
	return mvcc.GetTableClass(key) == mvcc.HistoryClass || key[0] == segment.RunTable && key[1] == segment.HistoryTable
}

func TestReadWithOldManifestOutlastsAMerge(t *testing.T) {
	c := startPackedRows(t, 0)
	// The new owner reads an index first, and then a block.
	c.move()
	o, key, ts := c.regions[0], formatRowKey(100), c.latestTS
	require.NoError(t, o.Load(t.Context()))
	hold := o.faults.HoldRead(readsRuns, faultkv.BeforeStore)
	value := startAsync(func() string { return o.getAt(key, ts) })
	receive(t, hold.Reached())
	c.rewriteRows()
	hold.Release()
	require.Equal(t, c.snapshots[ts][key], receive(t, value))
}

func TestReadAtTheVersionOfAMergeWhoseReplyIsLate(t *testing.T) {
	c := startPackedRows(t, 0)
	o := c.regions[0]
	c.putRows(listRowKeys(0, packedRowCount, 2))
	hold := o.faults.HoldCommit(func(commit *kv.Commit) bool {
		return slices.ContainsFunc(commit.Mutations, func(mutation kv.Mutation) bool { return mutation.Key[0] == segment.ManifestTable })
	}, faultkv.AfterStore)
	checkpointed := startAsync(func() error { return o.Checkpoint(t.Context()) })
	receive(t, hold.Reached())
	require.NoError(t, o.engine.store.RefreshVersion(t.Context()))
	o.engine.store.Versions.Applied.Raise(o.engine.store.Versions.Latest.Load())
	c.verifyRows()
	hold.Release()
	require.NoError(t, receive(t, checkpointed))
	c.verifyRows()
}

func TestCachedBlocksOutlastMergesCutsAndAMoveAwayAndBack(t *testing.T) {
	c := startPackedRows(t, 1<<20)
	first := c.regions[0]
	for _, change := range []func(){
		c.rewriteRows,
		func() { c.split(formatRowKey(101)) },
		func() { c.deleteRange(formatRowKey(150), formatRowKey(160)) },
		func() {
			c.move()
			c.rewriteRows()
			for index, region := range c.regions {
				require.NoError(t, region.Close(t.Context()))
				c.regions[index] = first.openRange(c.bounds[index], c.bounds[index+1], nil)
			}
		},
	} {
		c.verifyRows()
		change()
	}
	c.verifyRows()
}

func TestScanThatOutlivesAMoveSeesTheNextOwnersMerges(t *testing.T) {
	for _, isReverse := range []bool{false, true} {
		c := startPackedRows(t, 0)
		hasMoved := false
		keys, err := c.regions[0].scanKeys(mvcc.ScanOptions{Timestamp: c.latestTS, Reverse: isReverse, ExpectedRowCount: 2}, func() {
			if !hasMoved {
				hasMoved = true
				c.move()
				c.rewriteRows()
			}
		})
		require.NoError(t, err)
		require.ElementsMatch(t, listRowKeys(0, packedRowCount, 1), keys)
	}
}

func TestDamagedBlockFailsOnlyTheReadsOfItsRows(t *testing.T) {
	for _, mutationType := range []kv.MutationType{kv.Set, kv.Clear} {
		c := startPackedRows(t, 0)
		o := c.regions[0]
		run := o.readManifests()[1].Runs[0]
		_, err := c.store.Commit(t.Context(), &kv.Commit{ReadVersion: o.getReadVersion(), Mutations: []kv.Mutation{{Type: mutationType, Key: run.MakeValueKey(0)}}})
		require.NoError(t, err)
		c.crash()
		o = c.regions[0]
		require.Contains(t, o.getAt(string(mvcc.UserKey(run.FirstKey)), c.latestTS), mvcc.ErrCorrupt.Error())
		require.ErrorIs(t, o.put(string(mvcc.UserKey(run.FirstKey)), c.latestTS+1, "value"), mvcc.ErrCorrupt)
		_, err = o.scanKeys(mvcc.ScanOptions{Timestamp: c.latestTS}, func() {})
		require.ErrorIs(t, err, mvcc.ErrCorrupt)
		lastKey := string(mvcc.UserKey(run.LastKey))
		require.Equal(t, c.snapshots[c.latestTS][lastKey], o.getAt(lastKey, c.latestTS))
	}
}

func TestRegionRefusesASegmentThatSpansItsBound(t *testing.T) {
	c := startPackedRows(t, 0)
	run := c.regions[0].readManifests()[1].Runs[0]
	require.ErrorIs(t, c.regions[0].reopen("", string(mvcc.UserKey(run.LastKey)), false).Load(t.Context()), mvcc.ErrCorrupt)
}

func TestPackedRowCostsOneStoreReadAndItsNeighborNone(t *testing.T) {
	c := startPackedRows(t, 1<<20)
	c.move()
	o := c.regions[0]
	countReads := func(key []byte) int {
		before := o.faults.GetStats().ReadCount
		require.Equal(t, c.snapshots[c.latestTS][string(key)], o.getAt(string(key), c.latestTS))
		return o.faults.GetStats().ReadCount - before
	}
	require.NoError(t, o.Load(t.Context()))
	run := o.readManifests()[0].Runs[0]
	require.Equal(t, 2, countReads(mvcc.UserKey(run.LastKey)), "the index and a block")
	require.Equal(t, 1, countReads([]byte(formatRowKey(0))))
	require.Zero(t, countReads([]byte(formatRowKey(1))))
}

func TestLoggedRowsOfAPackedRegionCostNoStoreRead(t *testing.T) {
	c := newPackedCluster(t, memkv.New(), newTestConfig(), 1)
	o := c.regions[0]
	_, err := o.PackPlainHeads(t.Context())
	require.NoError(t, err)
	o.engine.store.Versions.Applied.Raise(o.engine.store.Versions.Latest.Load())
	o.closeArchive()
	readCount := o.countReads()
	for range 3 {
		c.putRows(listRowKeys(0, packedRowCount, 2))
	}
	c.verifyRows()
	require.Zero(t, *readCount)
}
