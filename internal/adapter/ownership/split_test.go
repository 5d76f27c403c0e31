package ownership

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func startManager(t *testing.T) *Manager {
	manager, err := Start(t.Context(), Config{
		DB: memkv.New(), Address: "a:1", Engine: engine.DefaultConfig(), Logger: slog.New(slog.DiscardHandler),
		GetTimestamp: func(context.Context) (uint64, error) { return 1, nil },
	})
	require.NoError(t, err)
	t.Cleanup(manager.Close)
	return manager
}

func TestSplitBySizeIsolatesOneLargeKeyAndThenDoesNotFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager, largeKey := startManager(t), []byte("k")
		findRecord := func(key []byte) *topology.Region { return manager.Topology().FindRegion(topology.EncodeKey(key)) }
		splitRegion := func(operation topology.SplitOperation) []uint64 {
			operation.RegionID, operation.Version = findRecord(largeKey).ID, findRecord(largeKey).Version
			var result topology.OperationResult
			require.NoError(t, manager.executeSplit(t.Context(), &operation, &result))
			return result.RegionIDs
		}
		putValue := func(key []byte, byteCount int) {
			region, regionErr := manager.OpenRegion(t.Context(), findRecord(key).ID)
			require.Nil(t, regionErr)
			require.NoError(t, region.Range.Write(t.Context(), engine.WriteOptions{Keys: [][]byte{key}}, func(writer mvcc.Writer) error {
				writer.PutRecord(key, &mvcc.Record{Type: mvcc.RecordPut, StartTS: 1, CommitTS: 2, Value: mvcc.NewValue(make([]byte, byteCount))})
				return nil
			}))
		}
		splitRegion(topology.SplitOperation{Keys: [][]byte{topology.EncodeKey(largeKey)}})
		// The chunks of largeKey form the largest table, and the heads of the other keys the next.
		putValue(largeKey, 300_000)
		for index := range 200 {
			putValue([]byte{'m', byte(index)}, 1000)
		}
		require.GreaterOrEqual(t, len(splitRegion(topology.SplitOperation{PartBytes: 100_000})), 3)
		require.NotEqual(t, findRecord(largeKey).ID, findRecord([]byte{'m', 20}).ID)
		splitRegion(topology.SplitOperation{PartBytes: 100_000})
		require.Empty(t, splitRegion(topology.SplitOperation{PartBytes: 100_000}))
	})
}

func TestAutomaticSplitAmongLongKeysTruncatesItsKey(t *testing.T) {
	for name, operation := range map[string]topology.SplitOperation{"size": {PartBytes: 400_000}, "load": {LoadFraction: 0.5}} {
		synctest.Test(t, func(t *testing.T) {
			manager := startManager(t)
			record := manager.Topology().FindRegion(nil)
			region, regionErr := manager.OpenRegion(t.Context(), record.ID)
			require.Nil(t, regionErr)
			for index := range 100 {
				key := append([]byte{byte(index % 10), byte(index)}, make([]byte, 8100)...)
				region.usage.samples = append(region.usage.samples, key)
				require.NoError(t, region.Range.Write(t.Context(), engine.WriteOptions{Keys: [][]byte{key}}, func(writer mvcc.Writer) error {
					writer.PutRecord(key, &mvcc.Record{Type: mvcc.RecordPut, StartTS: 1, CommitTS: 2, Value: mvcc.NewValue([]byte("v"))})
					return nil
				}))
			}
			operation.RegionID, operation.Version = record.ID, record.Version
			require.NoError(t, manager.executeSplit(t.Context(), &operation, &topology.OperationResult{}), name)
			bound, err := topology.DecodeKey(manager.Topology().FindRegion(nil).EndKey)
			require.NoError(t, err)
			require.Equal(t, mvcc.MaxSplitKeyBytes, len(bound), name)
		})
	}
}
