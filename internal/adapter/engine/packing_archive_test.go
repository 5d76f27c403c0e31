package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

const generationTS = 4 * testTSStep

func (o *owner) readArchiveManifests() []*segment.Manifest { return o.readTableManifests("a", "b") }

func (c *packedCluster) skipGenerations(count uint64) {
	c.snapshots[c.latestTS+count*generationTS] = c.snapshots[c.latestTS]
	c.latestTS += count * generationTS
}

// archiveRows leaves one run with the first versions of keys, in the first generation.
func (c *packedCluster) archiveRows(keys []string) {
	c.putRows(keys)
	c.putRows(keys)
	c.checkpoint()
	require.Len(c.t, c.regions[0].readArchiveManifests(), 1)
	require.Empty(c.t, c.regions[0].listStoredKeys('a'))
}

func TestCheckpointsWriteOldVersionsAsRunsAndFewAsPlainKeys(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		c.archiveRows(listRowKeys(0, 30, 1))
		c.putRows(listRowKeys(1, 30, 3))
		c.checkpoint()
		o := c.regions[0]
		require.Len(c.t, o.readArchiveManifests()[0].Runs, 2)
		c.putRows(listRowKeys(0, 3, 2))
		c.checkpoint()
		require.Len(c.t, o.listStoredKeys('a'), 2)
		for ts, rows := range c.snapshots {
			require.Equal(c.t, rows, c.scanRows(ts, false))
		}

		c.skipGenerations(2)
		c.collectGarbage()
		require.Empty(c.t, o.readArchiveManifests())
		require.Empty(c.t, o.listStoredKeys('a'))
		c.verifyNowAndAfterCheckpoint()
	})
}

func TestNewerFormOfAnArchivedVersionOverridesTheOlder(t *testing.T) {
	keys := makeKeys(10)
	for name, counts := range map[string][]int{"run, plain": {10, 1}, "plain, run": {1, 10}, "run, run": {10, 10}} {
		runPacked(t, func(c *packedCluster) {
			o := c.regions[0]
			for round, count := range counts {
				require.NoError(c.t, errors.Join(o.putAll(keys[:count], 10, fmt.Sprint("round ", round)), o.putAll(keys[:count], 20, "new"), runCheckpoint(o)))
			}
			require.Equal(c.t, "round 1", o.failOver().getAt(string(keys[0]), 15), name)
		})
	}
}

// readWithOldHead returns the value at ts that a reader finds if change runs after its read of the head.
func (o *owner) readWithOldHead(key string, ts uint64, change func()) string {
	return o.readThrough(o.tables.NewBackgroundReader(o.t.Context()), key, ts, change)
}

func (o *owner) readThrough(reader mvcc.StoreReader, key string, ts uint64, change func()) string {
	state := mvcc.KeyState{Key: []byte(key)}
	results, err := reader.ReadStore([]kv.Query{{Begin: mvcc.HeadKey(mvcc.Transactional, state.Key)}})
	require.NoError(o.t, err)
	require.NoError(o.t, state.SetHead(results[0].Pairs[0].Value))
	change()
	version, err := state.GetVersion(reader, ts)
	require.NoError(o.t, err)
	if version == nil || version.Type != mvcc.RecordPut {
		return "absent"
	}
	return fmt.Sprint("version ", version.CommitTS)
}

// The head points to the archived Put, and only the Delete in the history table hides it.
func TestCollectedPutInARunStaysHiddenAfterItsDeleteIsRemoved(t *testing.T) {
	for name, safePoint := range map[string]uint64{"collected by key": 3 * testTSStep, "generation cleared": 2 * generationTS} {
		for _, splitKeys := range [][]string{nil, {"key0010"}} {
			runPacked(t, func(c *packedCluster) {
				keys := listRowKeys(0, 20, 1)
				c.putRows(keys)
				c.deleteRows(keys)
				c.checkpoint()
				c.skipGenerations(4)
				c.putRows(keys)
				if c.checkpoint(); splitKeys != nil {
					c.split(splitKeys...)
				}
				// The region of the segment's first key does not collect.
				o := c.regions[len(c.regions)-1]
				require.Equal(c.t, "absent", o.readWithOldHead("key0015", safePoint, func() {
					require.NoError(c.t, errors.Join(o.CollectGarbage(c.t.Context(), safePoint), runCheckpoint(o)))
				}), "%s, split at %q", name, splitKeys)
				require.Equal(c.t, "absent", o.getAt("key0015", safePoint))
				o.checkStore()
			})
		}
	}
}

func TestNeitherHalfOfASplitChangesTheArchiveSegmentThatSpansIt(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		keys := listRowKeys(0, 20, 1)
		c.archiveRows(keys)
		c.split("key0010")
		c.putRows(keys)
		left := c.regions[0]
		hold := left.faults.HoldCommit(nil, faultkv.BeforeStore)
		checkpointed := startAsync(func() error { return runCheckpoint(left) })
		synctest.Wait()
		require.NoError(c.t, runCheckpoint(c.regions[1]))
		hold.Release()
		require.NoError(c.t, receive(c.t, checkpointed))
		c.move()
		for ts, rows := range c.snapshots {
			require.Equal(c.t, rows, c.scanRows(ts, false))
		}
		c.verifyStore()
	})
}

func TestDamagedArchiveRunFailsOldReadsAndTheCheck(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		c.archiveRows(listRowKeys(0, 20, 1))
		o := c.regions[0]
		o.changeFence(func(tx *kv.Transaction) { tx.Clear(o.readArchiveManifests()[0].Runs[0].MakeValueKey(0)) })
		c.move()
		o = c.regions[0]
		require.Contains(c.t, o.getAt("key0000", testTSStep), mvcc.ErrCorrupt.Error())
		require.Equal(c.t, c.snapshots[c.latestTS], c.scanRows(c.latestTS, false))
		report, err := mvcc.Check(c.t.Context(), c.store)
		require.NoError(c.t, err)
		require.Contains(c.t, fmt.Sprint(report.Problems), "segment: ")
		require.Contains(c.t, fmt.Sprint(report.Problems), "keys were not checked")
	})
}

func TestMarkersOfAnExpiredGenerationAreNotClearedOneByOne(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		keys := listRowKeys(0, 20, 1)
		c.deleteRows(keys)
		c.checkpoint()
		o := c.regions[0]
		require.Len(c.t, o.listStoredKeys('q'), len(keys))
		o.faults.FailCommit(func(commit *kv.Commit) bool {
			return slices.ContainsFunc(commit.Mutations, func(m kv.Mutation) bool { return m.Type == kv.Clear && m.Key[0] == 'q' })
		}, kv.ErrUnknownResult)
		require.NoError(c.t, errors.Join(o.CollectGarbage(c.t.Context(), generationTS), runCheckpoint(o)))
		require.Zero(c.t, o.faults.GetStats().ErrorCount)
		require.Empty(c.t, o.listStoredKeys('q'))
		require.Zero(c.t, o.checkStore().KeyCount)
	})
}

func TestFrequentCollectionLeavesALargeGenerationToItsRangeClear(t *testing.T) {
	config := newTestConfig()
	// The store's pages then end before their row limit.
	config.InlineValueBytes = 64 << 10
	for keyCount, expectedRecordCount := range map[int]int{10: 10, 400: 800} {
		o, keys := startOwner(t, memkv.New(), config), makeKeys(keyCount)
		require.NoError(t, o.CollectGarbage(t.Context(), generationTS))
		for _, commitTS := range []uint64{generationTS + 10, generationTS + 20} {
			require.NoError(t, o.putAll(keys, commitTS, strings.Repeat("v", 5000)))
		}
		require.NoError(t, errors.Join(runCheckpoint(o), o.CollectGarbage(t.Context(), generationTS+30)))
		require.Equal(t, expectedRecordCount, o.checkStore().RecordCount)
		require.NoError(t, o.CollectGarbage(t.Context(), 2*generationTS))
		require.Equal(t, keyCount, o.checkStore().RecordCount)
	}
}

func TestManifestThatShrinksLosesItsLastParts(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		var keys []string
		for range 30 {
			keys = append(keys, c.drawValue()+c.drawValue())
		}
		slices.Sort(keys)
		c.putRows(keys)
		var partCounts []int
		for index := range 4 {
			c.checkpoint()
			c.putRows([]string{keys[index], keys[index+10]})
			partCounts = append(partCounts, len(c.regions[0].readManifests()[0].Encode(c.store.Limits().ValueBytes)))
		}
		require.False(c.t, slices.IsSorted(partCounts), partCounts)
		c.verifyNowAndAfterCheckpoint()
	})
}
