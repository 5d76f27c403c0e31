package ownership_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// runWithCheckpointBacklog logs rowCount rows that do not compress on a store with slow commits of few rows.
func runWithCheckpointBacklog(t *testing.T, rowCount int, test func(*testing.T, *ownershiptest.Cluster)) {
	options := ownershiptest.Options{AdapterCount: 1, StoreLatency: 500 * time.Millisecond, LeaseDuration: 10 * time.Second}
	options.Limits.TransactionBytes = 512 << 10
	ownershiptest.Run(t, options, func(t *testing.T, c *ownershiptest.Cluster) {
		c.Put("a", "1")
		var writes sync.WaitGroup
		random := rand.NewChaCha8([32]byte{})
		for index := range rowCount {
			value := make([]byte, 4000)
			_, _ = random.Read(value)
			writes.Go(func() { c.Put(ownershiptest.FormatKey(index), string(value)) })
		}
		writes.Wait()
		test(t, c)
	})
}

func TestRegionWithShortCheckpointBacklogIsSplit(t *testing.T) {
	runWithCheckpointBacklog(t, 1100, func(t *testing.T, c *ownershiptest.Cluster) { require.Len(t, c.Split("b"), 2) })
}

func putRawRow(t *testing.T, c *ownershiptest.Cluster, key string) {
	assert.NoError(t, c.RunInRegion(t.Context(), key, 0, func(found *ownership.Region) error {
		return found.Range.Write(t.Context(), engine.WriteOptions{Keyspace: mvcc.Raw, Keys: [][]byte{[]byte(key)}}, func(writer mvcc.Writer) error {
			writer.PutRecord([]byte(key), &mvcc.Record{
				Type: mvcc.RecordPut, StartTS: mvcc.RawTimestamp, CommitTS: mvcc.RawTimestamp, Value: mvcc.NewValue(make([]byte, 4000))})
			return nil
		})
	}))
}

func TestRegionWhoseRowsAreOverwrittenIsSplit(t *testing.T) {
	const rowCount = 400
	runWithCheckpointBacklog(t, 0, func(t *testing.T, c *ownershiptest.Cluster) {
		// During the checkpoint, the log grows by several times the size of the rows.
		var writes sync.WaitGroup
		defer writes.Wait()
		for index := range rowCount {
			writes.Go(func() {
				for range 30 {
					putRawRow(t, c, ownershiptest.FormatKey(index))
				}
			})
		}
		time.Sleep(5 * time.Second)
		require.Len(t, c.Split("b"), 2)
	})
}

func TestRegionWithLongCheckpointBacklogIsNotClosed(t *testing.T) {
	runWithCheckpointBacklog(t, 4000, func(t *testing.T, c *ownershiptest.Cluster) {
		splitErr := make(chan error, 1)
		go func() {
			_, err := c.Router().SplitRegion(t.Context(), c.GetRoute("a").Region.Id, [][]byte{topology.EncodeKey([]byte("b"))})
			splitErr <- err
		}()
		for range 40 {
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			err := c.RunInRegion(ctx, "a", 0, func(*ownership.Region) error { return nil })
			cancel()
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		require.Error(t, <-splitErr)
		time.Sleep(2 * time.Minute)
		require.Len(t, c.Split("b"), 2)
	})
}
