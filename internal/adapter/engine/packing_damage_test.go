package engine

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/placement/safepoint"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

func TestLostManifestFailsOnlyItsRegion(t *testing.T) {
	for _, table := range []string{"1", "h", "v"} {
		runPacked(t, func(c *packedCluster) {
			keys := listRowKeys(0, 200, 1)
			c.regions[0].closeArchive()
			c.putRows(keys)
			c.putRows(keys)
			for _, key := range keys {
				require.NoError(c.t, c.regions[0].putWithOptions(WriteOptions{Keyspace: mvcc.Raw}, key, 1, c.drawValue()))
			}
			c.checkpoint()
			c.split("key0190")
			o := c.regions[0]
			manifests := o.readTableManifests(table, table+"\xff")
			require.Greater(c.t, len(manifests), 2, table)
			for _, lost := range manifests[:len(manifests)-1] {
				parts := lost.Encode(c.store.Limits().ValueBytes)
				o.changeFence(func(tx *kv.Transaction) {
					tx.ClearRange(segment.GetTableRange(segment.ManifestTable, kv.KeyRange(lost.Keys.Begin)))
				})
				c.crash()
				require.Contains(c.t, c.regions[0].getAt(keys[0], c.latestTS), "is in no manifest", table)
				require.Equal(c.t, c.snapshots[c.latestTS][keys[199]], c.regions[1].getAt(keys[199], c.latestTS))
				o.changeFence(func(tx *kv.Transaction) {
					for _, part := range parts {
						tx.Set(part.Key, part.Value)
					}
				})
				c.crash()
				c.verifyRows()
			}
		})
	}
}

func TestLostArchiveManifestFailsOldReadsUntilItsGenerationIsGarbage(t *testing.T) {
	// The archived versions are in generation 1.
	for _, safePoint := range []uint64{0, generationTS, 2 * generationTS} {
		runPacked(t, func(c *packedCluster) {
			keys := listRowKeys(0, 20, 1)
			c.skipGenerations(1)
			c.archiveRows(keys)
			o, key, oldTS := c.regions[0], []byte(keys[0]), c.latestTS-testTSStep
			lost := o.readArchiveManifests()[0]
			o.changeFence(func(tx *kv.Transaction) {
				tx.ClearRange(segment.GetTableRange(segment.ManifestTable, kv.KeyRange(lost.Keys.Begin)))
			})
			c.move()
			o = c.regions[0]
			require.Equal(c.t, c.snapshots[c.latestTS], c.scanRows(c.latestTS, false))
			// The engine has loaded the region, and does not know this safe point.
			_, err := safepoint.UpdateGC(c.t.Context(), c.store, safePoint)
			require.NoError(c.t, errors.Join(err, o.put("other", c.latestTS, "value"), runCheckpoint(o)))
			if safePoint == 2*generationTS {
				require.Equal(c.t, "absent", o.getAt(keys[0], oldTS))
				return
			}
			require.Contains(c.t, o.getAt(keys[0], oldTS), mvcc.ErrCorrupt.Error())
			_, err = o.scanKeys(mvcc.ScanOptions{Timestamp: oldTS}, func() {})
			require.ErrorIs(c.t, err, mvcc.ErrCorrupt)
			require.ErrorIs(c.t, o.Write(c.t.Context(), WriteOptions{Keys: [][]byte{key}}, func(w mvcc.Writer) error {
				_, err := w.SeekRecord(key, oldTS, oldTS)
				return err
			}), mvcc.ErrCorrupt)
			require.Zero(c.t, o.engine.GetMaxCollectedTS())
		})
	}
}

func TestArchivedVersionThatIsCollectedDuringAReadIsNoDamage(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		c.archiveRows(listRowKeys(0, 20, 1))
		o := c.regions[0]
		require.Equal(c.t, "absent", o.readWithOldHead("key0000", testTSStep, func() {
			require.NoError(c.t, o.CollectGarbage(c.t.Context(), c.latestTS))
		}))
	})
}

func TestArchivedVersionThatASuccessorIsCollectingIsNoDamage(t *testing.T) {
	runWithOwner(t, newDefaultStore, func(t *testing.T, o *owner) {
		o.setFormat2()
		require.NoError(t, errors.Join(o.put("key", 10, "old"), o.put("key", 20, "new")))
		key := []byte("key")
		require.ErrorIs(t, o.Read(t.Context(), ReadOptions{Timestamp: 15}, func(s mvcc.Snapshot) error {
			if err := s.Prefetch([][]byte{key}, mvcc.PrefetchRecords); err != nil {
				return err
			}
			o.reopen("", "", false)
			// This is the first step of the successor's checkpoint.
			require.NoError(t, o.engine.log.CommitUnlogged([]kv.Mutation{{Type: kv.Clear, Key: []byte(o.listStoredKeys('a')[0])}}))
			o.engine.store.Versions.Applied.Raise(o.engine.store.Versions.Latest.Load())
			_, err := s.GetVersion(key, 15)
			return err
		}), ErrRangeClosed)
	})
}

func TestAbandonedRunThatIsRemovedDuringALoadIsNoLostManifest(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		c.putRows(listRowKeys(0, 100, 1))
		o := c.regions[0]
		o.faults.CutOffAfterCommits(1)
		startAsync(func() error { return runCheckpoint(o) })
		synctest.Wait()
		require.NotEmpty(c.t, o.listStoredKeys(segment.RunTable))
		require.Empty(c.t, o.readManifests())

		c.crash()
		o = c.regions[0]
		hold := o.faults.HoldRead(func(queries []kv.Query) bool { return queries[0].Begin[0] == 'u' }, faultkv.BeforeStore)
		loaded := startAsync(func() error { return o.Load(c.t.Context()) })
		receive(c.t, hold.Reached())
		require.NoError(c.t, o.engine.CollectAbandoned(c.t.Context(), o.lease.IsRevoked))
		require.Empty(c.t, o.listStoredKeys(segment.RunTable))
		hold.Release()
		require.NoError(c.t, receive(c.t, loaded))
		c.verifyRows()
	})
}

func TestDamagedArchiveManifestDoesNotStopCheckpoints(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		keys := listRowKeys(0, 20, 1)
		c.archiveRows(keys)
		o := c.regions[0]
		part := o.readArchiveManifests()[0].Encode(c.store.Limits().ValueBytes)[0]
		o.changeFence(func(tx *kv.Transaction) { tx.Set(part.Key, []byte("damaged")) })
		c.putRows(keys)
		c.move()
		require.Equal(c.t, c.snapshots[c.latestTS], c.scanRows(c.latestTS, false))
		require.Contains(c.t, c.regions[0].getAt(keys[0], testTSStep), mvcc.ErrCorrupt.Error())

		o.changeFence(func(tx *kv.Transaction) { tx.Set(part.Key, part.Value) })
		c.move()
		for ts, rows := range c.snapshots {
			require.Equal(c.t, rows, c.scanRows(ts, false))
		}
	})
}
