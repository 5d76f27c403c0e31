package engine

import (
	"fmt"
	"maps"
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

// changeLocks runs rule for each of keys, in one command for each region, and sets their locks in the model. A startTS of 0 removes them.
func (c *packedCluster) changeLocks(keys []string, startTS uint64, rule func(w mvcc.Writer, key []byte)) {
	batches := make([][][]byte, len(c.regions))
	for _, key := range keys {
		index := c.findRegion(key)
		if batches[index], c.locks[key] = append(batches[index], []byte(key)), startTS; startTS == 0 {
			delete(c.locks, key)
		}
	}
	for index, keys := range batches {
		require.NoError(c.t, c.regions[index].Write(c.t.Context(), WriteOptions{Keys: keys, IsBulk: c.random.IntN(2) == 0}, func(w mvcc.Writer) error {
			for _, key := range keys {
				rule(w, key)
			}
			return nil
		}))
	}
}

func (c *packedCluster) putLocks(keys []string) {
	startTS := 1 + c.random.Uint64N(1<<40)
	c.changeLocks(keys, startTS, func(w mvcc.Writer, key []byte) {
		w.PutLock(key, &mvcc.Lock{Type: mvcc.LockPessimistic, Primary: []byte(keys[0]), StartTS: startTS, ForUpdateTS: startTS})
	})
}

func (c *packedCluster) releaseLocks(keys []string) { c.changeLocks(keys, 0, mvcc.Writer.DeleteLock) }

// commitLocks replaces the locks of keys by new versions, which a bulk command can append past the log.
func (c *packedCluster) commitLocks(keys []string) {
	rows := maps.Clone(c.snapshots[c.latestTS])
	c.latestTS += testTSStep
	c.changeLocks(keys, 0, func(w mvcc.Writer, key []byte) {
		rows[string(key)] = fmt.Sprint(string(key), " at ", c.latestTS)
		w.DeleteLock(key)
		w.PutRecord(key, makePut(c.latestTS, rows[string(key)]))
	})
	c.snapshots[c.latestTS] = rows
}

func (o *owner) getLockTS(key string) (startTS uint64, _ error) {
	err := o.Read(o.t.Context(), ReadOptions{KeepMaxTS: true}, func(s mvcc.Snapshot) error {
		lock, err := s.GetLock([]byte(key))
		if lock != nil {
			startTS = lock.StartTS
		}
		return err
	})
	return startTS, err
}

// verifyLocks compares a scan of all locks, and point reads of some, with the model.
func (c *packedCluster) verifyLocks() {
	c.t.Helper()
	scanned := map[string]uint64{}
	for index, region := range c.regions {
		options := mvcc.ScanLocksOptions{Start: []byte(c.bounds[index]), End: []byte(c.bounds[index+1])}
		require.NoError(c.t, region.Read(c.t.Context(), ReadOptions{KeepMaxTS: true}, func(s mvcc.Snapshot) error {
			return s.ScanLocks(options, func(key []byte, lock *mvcc.Lock) bool { scanned[string(key)] = lock.StartTS; return true })
		}))
	}
	require.Equal(c.t, c.locks, scanned)
	for index := 0; len(c.locks) > 0 && index < 300; index += 23 {
		key := formatRowKey(index)
		startTS, err := c.regions[c.findRegion(key)].getLockTS(key)
		require.NoError(c.t, err)
		require.Equal(c.t, c.locks[key], startTS, key)
	}
}

func (o *owner) readLockManifests() []*segment.Manifest { return o.readTableManifests("l", "m") }

func (c *packedCluster) writeLockSegment() {
	c.putLocks(listRowKeys(0, 100, 2))
	c.checkpoint()
	require.Len(c.t, c.regions[0].readLockManifests(), 1)
}

func joinAllSegments(o *owner) error {
	_, err := o.PackPlainHeads(o.t.Context())
	for hasJoined := err == nil; hasJoined; {
		hasJoined, err = o.JoinSegments(o.t.Context())
	}
	return err
}

func TestPackedLocksMatchTheirModel(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				config := newTestConfig()
				config.CacheBytes, config.Packing = []int{0, 1, 1 << 20}[seed%3], tinyPacking
				if seed&8 != 0 {
					config.Packing.TailBytes = 200
				}
				if seed&4 != 0 {
					config.LockTableBytes = int(seed%3) * 10_000
				}
				if seed&2 != 0 {
					config.LogBytes, config.CheckpointDelay = 30_000, 100*time.Millisecond
				}
				c, packedStepCount := newPackedCluster(t, newSmallStore(), config, seed), 0
				for range 250 {
					if seed&1 != 0 {
						c.regions[0].faults.SetFaults(faultkv.NewErrorFaults(c.random.Uint64()))
					}
					start := c.random.IntN(300)
					keys := listRowKeys(start, min(start+1+c.random.IntN(200), 300), 1+c.random.IntN(2)*c.random.IntN(20))
					switch choice := c.random.IntN(100); {
					case choice < 18:
						c.putLocks(keys)
					case choice < 30:
						c.releaseLocks(keys)
					case choice < 40:
						c.commitLocks(keys)
					case choice < 45:
						require.NoError(t, c.regions[c.random.IntN(len(c.regions))].RestoreLockTable(t.Context()))
					default:
						c.runRandomStep()
					}
					packedStepCount += min(len(c.regions[0].readLockManifests()), 1)
				}
				require.Positive(t, packedStepCount)
				c.verifyNowAndAfterCheckpoint()
			})
		})
	}
}

func (o *owner) countMutations() *int {
	mutationCount := new(int)
	o.faults.FailCommit(func(commit *kv.Commit) bool { *mutationCount += len(commit.Mutations); return false }, nil)
	return mutationCount
}

func TestManyLocksCostFewMutationsAndLeaveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lockCount = 20_000
		c := newPackedCluster(t, memkv.New(), newTestConfig(), 1)
		o, keys := c.regions[0], listRowKeys(0, lockCount, 1)
		// These are plain, and the next checkpoint converts them.
		c.putLocks(keys[:10])
		c.checkpoint()
		require.Len(t, o.listStoredKeys('l'), 10)
		mutationCount := o.countMutations()
		c.putLocks(keys[10:])
		c.checkpoint()
		require.Empty(t, o.listStoredKeys('l'))
		require.Equal(t, lockCount, o.checkStore().LockCount)
		// A flush postpones the merge of the tombstones.
		c.releaseLocks(keys[1:])
		c.checkpoint()
		require.NotEmpty(t, o.readLockManifests())
		require.NoError(t, joinAllSegments(o))
		require.Less(t, *mutationCount, lockCount/50)
		require.Empty(t, o.listStoredKeys(segment.RunTable))
		require.Equal(t, []string{"l" + keys[0]}, o.listStoredKeys('l'))
		c.verifyNowAndAfterCheckpoint()
	})
}

func TestLocksStayPlainInFormat3AndBesideManyPlainLocks(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		o := c.regions[0]
		format := *o.engine.format.Load()
		format.Version = mvcc.FormatVersion3
		o.engine.format.Store(&format)
		c.putLocks(listRowKeys(0, 600, 2))
		c.checkpoint()
		require.Empty(c.t, o.readLockManifests())
		o.engine.SetClusterFormat(mvcc.FormatVersion4)
		c.putLocks(listRowKeys(1, 200, 2))
		c.checkpoint()
		require.NoError(c.t, joinAllSegments(o))
		require.Len(c.t, o.listStoredKeys('l'), 400)
		c.verifyNowAndAfterCheckpoint()
	})
}

func TestPlainLocksBetweenSegmentsOfLocksSurviveJoins(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		c.writeLockSegment()
		c.deleteRange("key0040", "key0060")
		c.putLocks([]string{"key0050"})
		c.checkpoint()
		require.NoError(c.t, joinAllSegments(c.regions[0]))
		require.Len(c.t, c.regions[0].readLockManifests(), 2)
		c.verifyNowAndAfterCheckpoint()
	})
}

func TestLostPlainLockIsNotPackedAsAbsent(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		c.putLocks([]string{"key0001"})
		c.checkpoint()
		c.regions[0].changeFence(func(tx *kv.Transaction) { tx.Clear(mvcc.LockKey([]byte("key0001"))) })
		c.putLocks(listRowKeys(0, 100, 2))
		c.move()
		_, err := c.regions[0].getLockTS("key0001")
		require.ErrorIs(c.t, err, mvcc.ErrCorrupt)
	})
}

func TestLostBlockOfLocksFailsOnlyItsKeys(t *testing.T) {
	for name, replaceOwner := range map[string]func(*packedCluster){"move": (*packedCluster).move, "crash": (*packedCluster).crash} {
		runPacked(t, func(c *packedCluster) {
			c.writeLockSegment()
			o := c.regions[0]
			c.putRows([]string{"key0200"})
			o.changeFence(func(tx *kv.Transaction) { tx.Clear(o.readLockManifests()[0].Runs[0].MakeValueKey(0)) })
			replaceOwner(c)
			_, err := c.regions[0].getLockTS("key0000")
			require.ErrorIs(c.t, err, mvcc.ErrCorrupt, name)
			startTS, err := c.regions[0].getLockTS("key0098")
			require.NoError(c.t, err, name)
			require.Equal(c.t, c.locks["key0098"], startTS, name)
			report, err := mvcc.Check(c.t.Context(), c.store)
			require.NoError(c.t, err)
			require.NotEmpty(c.t, report.Problems, name)
			c.deleteRange("key", "key0100")
			c.verifyNowAndAfterCheckpoint()
		})
	}
}

func TestLostManifestOfLocksFailsItsRegion(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		c.writeLockSegment()
		c.regions[0].changeFence(func(tx *kv.Transaction) { tx.ClearRange(kv.PrefixRange([]byte("el"))) })
		c.move()
		_, err := c.regions[0].getLockTS("key0000")
		require.ErrorIs(c.t, err, mvcc.ErrCorrupt)
	})
}
