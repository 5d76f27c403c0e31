package engine

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// writePlainRows leaves the rows in table h, in a cluster of format 3.
func (c *packedCluster) writePlainRows(keys []string) {
	c.regions[0].setFormat2()
	c.putRows(keys)
	c.checkpoint()
	require.Empty(c.t, slices.Concat(c.regions[0].listStoredKeys(segment.ManifestTable), c.regions[0].listStoredKeys(segment.RunTable)))
	c.regions[0].engine.SetClusterFormat(mvcc.FormatVersion3)
}

func TestConversionLosesNoWriteBetweenItsReadAndItsClear(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		c.writePlainRows(listRowKeys(0, 20, 2))
		o := c.regions[0]
		hold := o.faults.HoldRead(func(queries []kv.Query) bool { return string(queries[0].Begin) == "h" }, faultkv.AfterStore)
		time.AfterFunc(time.Second, hold.Release)
		converted := startAsync(func() error {
			_, err := o.PackPlainHeads(c.t.Context())
			return err
		})
		receive(c.t, hold.Reached())
		require.NoError(c.t, errors.Join(o.putInBulk("bulk", 10, "value"), o.put("logged", 10, "value"), runCheckpoint(o), receive(c.t, converted)))
		c.crash()
		require.Equal(c.t, "value value", c.regions[0].getAt("bulk", 10)+" "+c.regions[0].getAt("logged", 10))
	})
}

func TestPlainHeadsAreServedAndPackedOverTime(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		c.writePlainRows(listRowKeys(0, 300, 2))
		segmentCount := 0
		for hasPacked := true; hasPacked; segmentCount++ {
			c.putRows(listRowKeys(segmentCount, 300, 37))
			c.deleteRows(listRowKeys(2*segmentCount, 300, 50))
			c.checkpoint()
			c.verifyRows()
			var err error
			hasPacked, err = c.regions[0].PackPlainHeads(c.t.Context())
			require.NoError(c.t, err)
		}
		require.Greater(c.t, segmentCount, 4)
		require.Empty(c.t, c.regions[0].listStoredKeys('h'))
		c.verifyNowAndAfterCheckpoint()
	})
}

// An adapter can get a region before it has learned that the cluster has format 3.
func TestOwnerThatAssumesFormat2WritesExistingSegments(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		c.writeBaseAndRun()
		c.move()
		c.regions[0].setFormat2()
		c.putRows(listRowKeys(0, 100, 9))
		c.verifyNowAndAfterCheckpoint()
	})
}

func TestCachedBlocksStayRightAcrossMergesCutsAndMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.Packing, config.CacheBytes = tinyPacking, 1<<20
		c := newPackedCluster(t, newSmallStore(), config, 1)
		first := c.regions[0]
		for _, change := range []func(){c.checkpoint, func() { c.split("key0020") }, c.move, c.checkpoint} {
			c.putRows(listRowKeys(0, 40, 1))
			change()
			c.verifyRows()
		}
		for index, region := range c.regions {
			require.NoError(t, region.Close(t.Context()))
			c.regions[index] = first.openRange(c.bounds[index], c.bounds[index+1], nil)
		}
		c.verifyRows()
	})
}

func TestScanThatOutlivesMoveSurvivesTheMergesOfTheNextOwner(t *testing.T) {
	for name, isPlain := range map[string]bool{"packed": false, "plain": true} {
		runPacked(t, func(c *packedCluster) {
			keys := listRowKeys(0, 200, 1)
			if isPlain {
				c.writePlainRows(keys)
			} else {
				c.putRows(keys)
				c.checkpoint()
			}
			o := c.regions[0]
			scanned, err := o.scanKeys(mvcc.ScanOptions{Timestamp: c.latestTS, ExpectedRowCount: 1}, sync.OnceFunc(func() {
				c.move()
				_, err := c.regions[0].PackPlainHeads(c.t.Context())
				require.NoError(c.t, err)
				c.deleteRows(keys)
				c.checkpoint()
				time.Sleep(10 * time.Second)
			}))
			require.NoError(c.t, err)
			require.Equal(c.t, keys, scanned, name)
		})
	}
}

func TestTombstoneOutlivesMergesOfDeltas(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		c.putRows(listRowKeys(0, 50, 1))
		c.checkpoint()
		// The collection removes the Delete, so only a tombstone hides the Put in the base.
		c.deleteRows(listRowKeys(7, 8, 1))
		c.collectGarbage()
		for index := range 4 {
			c.checkpoint()
			c.putRows(listRowKeys(20+index, 21+index, 1))
		}
		require.Less(c.t, c.countRuns()[0], 4)
		c.verifyNowAndAfterCheckpoint()
	})
}

func TestCollectedRowsLeaveNothingInTheStore(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		c.putRows(listRowKeys(0, 200, 1))
		c.checkpoint()
		c.deleteRows(listRowKeys(0, 200, 1))
		c.checkpoint()
		c.skipGenerations(1)
		c.collectGarbage()
		c.checkpoint()
		require.Empty(c.t, slices.Concat(c.regions[0].listStoredKeys(segment.ManifestTable), c.regions[0].listStoredKeys(segment.RunTable)))
	})
}

func TestDamagedBaseFailsItsReadsAndNotTheCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.Packing, config.CacheBytes = tinyPacking, 0
		c := newPackedCluster(t, newSmallStore(), config, 1)
		c.putRows(listRowKeys(0, 20, 1))
		c.checkpoint()
		o := c.regions[0]
		o.changeFence(func(tx *kv.Transaction) { tx.Set(o.readManifests()[0].Runs[0].MakeValueKey(0), []byte("damaged")) })
		c.move()
		for range 20 {
			c.putRows(listRowKeys(10, 20, 1))
			c.checkpoint()
		}
		o = c.regions[0]
		require.Equal(t, []int{2}, c.countRuns())
		require.Contains(t, o.getAt("key0000", c.latestTS), mvcc.ErrCorrupt.Error())
		require.Equal(t, c.snapshots[c.latestTS]["key0015"], o.getAt("key0015", c.latestTS))
		require.ErrorIs(t, o.PrepareSplit(t.Context(), [][]byte{[]byte("key0010")}), mvcc.ErrCorrupt)
		c.deleteRange("", "")
		c.verifyNowAndAfterCheckpoint()
	})
}

func TestLongestKeysAndLargestHeadsArePacked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits, config := kv.DefaultLimits(), newTestConfig()
		limits.KeyBytes -= 32 // The longest key prefix.
		config.InlineValueBytes, config.Packing = limits.ValueBytes, PackingConfig{BlockBytes: 3900, SegmentBytes: 200_000, TailBytes: 100_000, FanOut: 8}
		c := newPackedCluster(t, memkv.NewWithOptions(memkv.Options{Limits: limits}), config, 1)
		makeKey := func(index int) string { return strings.Repeat("k", mvcc.ShortenedKeyBytes-8) + formatRowKey(index) }
		for round := range 12 {
			values := map[string]string{}
			for index := round % 3; index < 30; index += 1 + round {
				var value bytes.Buffer
				for value.Len() < []int{1, 99_800}[index%7/6] {
					value.WriteString(c.drawValue())
				}
				values[makeKey(index)] = value.String()
			}
			c.commit(values)
			c.checkpoint()
		}
		require.Empty(t, c.regions[0].listStoredKeys('c'))
		// These bounds are too long to start a segment.
		suffix := strings.Repeat("x", 1000)
		c.deleteRange(makeKey(3)+suffix, makeKey(17)+suffix)
		c.commit(map[string]string{makeKey(9): "value"})
		c.verifyNowAndAfterCheckpoint()
	})
}

// countRunBytes returns the size of the runs of heads that the owner commits from now on.
func (o *owner) countRunBytes() *int {
	byteCount := new(int)
	o.faults.FailCommit(func(commit *kv.Commit) bool {
		for _, mutation := range commit.Mutations {
			if bytes.HasPrefix(mutation.Key, []byte("rh")) && mutation.Type == kv.Set {
				*byteCount += len(mutation.Value)
			}
		}
		return false
	}, nil)
	return byteCount
}

func (c *packedCluster) sumStoredBytes() (byteCount int) {
	for _, m := range c.regions[0].readManifests() {
		for _, run := range m.Runs {
			byteCount += int(run.StoredBytes)
		}
	}
	return byteCount
}

// runWithLargeSegments runs test with the default merge policy at a sixteenth of its sizes.
func runWithLargeSegments(t *testing.T, test func(c *packedCluster)) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.Packing.SegmentBytes, config.Packing.TailBytes, config.CheckpointDelay = 512<<10, 4<<10, time.Second
		test(newPackedCluster(t, memkv.New(), config, 1))
	})
}

func (c *packedCluster) putAllInBulk(keys []string) {
	var byteKeys [][]byte
	for _, key := range keys {
		byteKeys = append(byteKeys, []byte(key))
	}
	c.latestTS++
	require.NoError(c.t, c.regions[0].Write(c.t.Context(), WriteOptions{Keys: byteKeys, IsBulk: true}, func(w mvcc.Writer) error {
		for _, key := range byteKeys {
			w.PutRecord(key, makePut(c.latestTS, c.drawValue()+c.drawValue()+c.drawValue()))
		}
		return nil
	}))
}

func TestImportWritesEachRowOnceInOneCommitForEachChunk(t *testing.T) {
	runWithLargeSegments(t, func(c *packedCluster) {
		o := c.regions[0]
		runBytes := o.countRunBytes()
		for chunk := range slices.Chunk(listRowKeys(0, 10_000, 1), 250) {
			c.putAllInBulk(chunk)
		}
		require.Equal(c.t, 40, o.countCommits())
		require.Empty(c.t, slices.Concat(o.listStoredKeys('w'), o.listStoredKeys('h')))
		require.Equal(c.t, []int{16, 16, 8}, c.countRuns())
		// The first updates do not take the chunks for deltas.
		c.putAllInBulk(listRowKeys(0, 10_000, 500))
		time.Sleep(time.Minute)
		require.Equal(c.t, []int{17, 17, 9}, c.countRuns())
		require.Equal(c.t, c.sumStoredBytes(), *runBytes)
		require.Equal(c.t, 10_000, o.checkStore().KeyCount)
	})
}

func TestMergesBoundRunCountSpaceAndWrittenBytes(t *testing.T) {
	const rowCount, updatedRowCount, sweepCount = 4000, 80, 150
	runWithLargeSegments(t, func(c *packedCluster) {
		c.putAllInBulk(listRowKeys(0, rowCount, 1))
		baseBytes, runBytes := c.sumStoredBytes(), c.regions[0].countRunBytes()
		for range sweepCount {
			c.putAllInBulk(listRowKeys(c.random.IntN(rowCount/updatedRowCount), rowCount, rowCount/updatedRowCount))
			time.Sleep(3 * c.config.CheckpointDelay)
			require.LessOrEqual(c.t, slices.Max(c.countRuns()), 9)
			require.Less(c.t, c.sumStoredBytes(), 2*baseBytes)
		}
		updatedBytes := baseBytes * updatedRowCount * sweepCount / rowCount
		require.Less(c.t, *runBytes, 7*updatedBytes)
	})
}

func TestFlushPostponesLargeMergesUntilThereAreTooManyDeltas(t *testing.T) {
	runWithLargeSegments(t, func(c *packedCluster) {
		var runCounts []int
		for range 19 {
			c.putAllInBulk(listRowKeys(0, 1000, 1))
			c.checkpoint()
			runCounts = append(runCounts, slices.Max(c.countRuns()))
		}
		require.Equal(c.t, []int{16, 17, 1, 2}, runCounts[15:])
	})
}

func TestLargeCheckpointChangesEachSegmentOnceInAStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.Packing = tinyPacking
		c := newPackedCluster(t, memkv.New(), config, 1)
		c.putRows(listRowKeys(299, 300, 1))
		c.putRows(listRowKeys(0, 300, 1))
		c.verifyNowAndAfterCheckpoint()
	})
}

// The write lies in an empty gap, so its checkpoint adds a segment across the bounds after the first cuts.
func TestRangeDeletionCutsASegmentThatSpansItsBoundAgain(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		o := c.regions[0]
		hold := o.faults.HoldCommit(nil, faultkv.BeforeStore)
		written := startAsync(func() error { return o.putAll([][]byte{[]byte("a"), []byte("m"), []byte("z")}, 10, "value") })
		receive(c.t, hold.Reached())
		time.AfterFunc(time.Second, hold.Release)
		require.NoError(c.t, errors.Join(o.DeleteRange(c.t.Context(), mvcc.Transactional, []byte("b"), []byte("y")), receive(c.t, written)))
		keys, err := o.failOver().scanKeys(mvcc.ScanOptions{Timestamp: 10}, func() {})
		require.NoError(c.t, err)
		require.Equal(c.t, []string{"a", "z"}, keys)
	})
}
