package upgrade_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/upgrade"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

// requireFormat3 requires all data in its new form, and a store that fits under the longest key prefix.
func (c *format2Cluster) requireFormat3() {
	view := c.ReadTopology()
	require.True(c.t, view.HasFormat3())
	require.Equal(c.t, 2, view.RegionCount(), "only the bound of 7,807 bytes remains")
	c.failOverAllRegions()
	c.requireRawRows()
	c.requireRollbacks()
	require.Equal(c.t, len(c.rawRows)+len(c.rolledBackKeys), c.checkStore().KeyCount)
	c.runInLastRegion(func(region *ownership.Region) error { return region.Range.Checkpoint(c.t.Context()) })
	for _, pair := range readAllPairs(c.t, c.Store, "") {
		require.LessOrEqual(c.t, len(pair.Key), kv.DefaultLimits().WithKeyPrefix(32).KeyBytes, "table %q", pair.Key[0])
		require.NotContains(c.t, []string{"Qo", "Qu"}, string(pair.Key))
		if mvcc.GetTableClass(pair.Key) == mvcc.HeadClass {
			require.LessOrEqual(c.t, len(mvcc.UserKey(pair.Key)), mvcc.ShortenedKeyBytes)
		}
	}
}

func TestMigrationKeepsLongKeysThatClientsWriteMeanwhile(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startFormat2Cluster(t, seed)
				c.requireRawRows()
				// Each call comes between the scan that found a key and its rewrite.
				require.NoError(t, upgrade.RaiseFormat(t.Context(), c.Store, func(address string) (*grpc.ClientConn, error) {
					if c.random.IntN(3) == 0 {
						c.writeRandomRawRow()
					}
					c.requireRawRows()
					return c.DialAdapter(address)
				}))
				c.requireFormat3()
			})
		})
	}
}

// interruptMigration ends a migration before its commit or call number eventCount, and reports whether it has that many.
func (c *format2Cluster) interruptMigration(eventCount int) (isInterrupted bool) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	connection := faultkv.Wrap(c.Store)
	if eventCount == 0 {
		connection.CutOffAfterCommits(0)
	}
	err := upgrade.RaiseFormat(ctx, connection, func(address string) (*grpc.ClientConn, error) {
		switch eventCount--; eventCount {
		case 0:
			cancel()
		case 1:
			// The only later commit activates the format.
			connection.CutOffAfterCommits(0)
		}
		return c.DialAdapter(address)
	})
	return err != nil
}

func TestMigrationResumesAfterAnInterruptionAtEachStep(t *testing.T) {
	eventCount := 0
	for isInterrupted := true; isInterrupted; eventCount++ {
		synctest.Test(t, func(t *testing.T) {
			c := startFormat2Cluster(t, 1)
			isInterrupted = c.interruptMigration(eventCount)
			require.Equal(t, !isInterrupted, c.ReadTopology().HasFormat3(), "after %d events", eventCount)
			c.failOverAllRegions()
			c.requireRawRows()
			c.checkStore()
			require.NoError(t, upgrade.RaiseFormat(t.Context(), c.Store, c.DialAdapter))
			c.requireFormat3()
		})
	}
	require.Greater(t, eventCount, 8, "two commits, a transfer, two merges and the keys")
}

func TestMigrationSurvivesACrashOfTheAdapterAtEachCommit(t *testing.T) {
	commitCount := 0
	for isCutOff := true; isCutOff; commitCount++ {
		synctest.Test(t, func(t *testing.T) {
			c := startFormat2Cluster(t, 2)
			owner := c.GetOwner("z")
			owner.DB.CutOffAfterCommits(commitCount)
			require.NoError(t, upgrade.RaiseFormat(t.Context(), c.Store, c.DialAdapter))
			isCutOff = !c.ReadTopology().GetAdapter(owner.StoreID()).HoldsFence()
			c.requireFormat3()
		})
	}
	require.Greater(t, commitCount, 8)
}

func TestLongBoundNeedsARunningAdapter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFormat2Cluster(t, 1)
		for _, adapter := range c.ListAdapters() {
			adapter.Kill()
		}
		_, err := topology.NewCatalog(c.Store, nil).Update(t.Context(), func(change *topology.Change) error {
			for _, adapter := range change.Base().ListAdapters() {
				change.ReleaseFence(adapter.StoreID)
			}
			return nil
		})
		require.NoError(t, err)
		require.ErrorContains(t, upgrade.RaiseFormat(t.Context(), c.Store, c.DialAdapter), "start the cluster, then repeat the command")
		require.False(t, c.ReadTopology().HasFormat3())
	})
}

func TestRollbacksOfFormat2AreCollectedBeforeTheMigration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFormat2Cluster(t, 1)
		expected := c.checkStore().KeyCount - len(c.rolledBackKeys)
		c.runInLastRegion(func(region *ownership.Region) error { return region.Range.CollectGarbage(t.Context(), 1<<40) })
		require.Equal(t, expected, c.checkStore().KeyCount)
	})
}

// Its remaining steps can hold long keys that no table has yet.
func TestInterruptedLargeCommandIsFinishedBeforeTheMigration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, lastSequence := newFormat2Store(t), uint64(0)
		batch := mvcc.Batch{Format: &mvcc.Format{Limits: db.Limits(), InlineValueBytes: 4096, NewChunkID: func() mvcc.ChunkID {
			lastSequence++
			return mvcc.ChunkID{Incarnation: 1, Sequence: lastSequence}
		}}}
		const rowCount = 10
		for index := range byte(rowCount) {
			state := &mvcc.KeyState{Keyspace: mvcc.Raw, Key: []byte{index}}
			state.PushChange(mvcc.Change{CommitTS: mvcc.RawTimestamp, Record: newRawRecord(string(make([]byte, 1000)))})
			require.NoError(t, batch.AddKey(nil, state))
		}
		for _, step := range batch.MakePlan(mvcc.Raw, 4000).Steps {
			if len(readAllPairs(t, db, "i")) == 0 {
				version, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
				require.NoError(t, err)
				_, err = db.Commit(t.Context(), &kv.Commit{ReadVersion: version, Mutations: step})
				require.NoError(t, err)
			}
		}
		require.ErrorContains(t, upgrade.RaiseFormat(t.Context(), db, nil), "start the cluster")

		c := &format2Cluster{t: t, Cluster: ownershiptest.Start(t, ownershiptest.Options{AdapterCount: 1, Store: db})}
		require.NoError(t, upgrade.RaiseFormat(t.Context(), db, c.DialAdapter))
		require.Equal(t, mvcc.CheckReport{KeyCount: rowCount, RecordCount: rowCount}, c.checkStore())
	})
}
