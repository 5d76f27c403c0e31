package benchmark

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikv"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/codec"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

func TestBenchmarkChecksItsResult(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	pool, err := frontend.OpenPool(t.Context(), 1, func(context.Context) (*tikv.KVStore, error) { return cluster.NewClient().KVStore, nil })
	require.NoError(t, err)
	var output strings.Builder
	config := Config{Pool: pool, Store: cluster.DB, RowCount: 10000, Concurrency: 4, RepeatCount: 1, Output: &output, Progress: io.Discard}
	require.NoError(t, Run(t.Context(), config))
	require.Contains(t, output.String(), "rows=10000 raw_rows_per_second=")

	charges, err := dataset.Open(t.Context(), pool[0], "aggregate", config.RowCount, 0)
	require.NoError(t, err)
	require.NoError(t, dataset.Transact(t.Context(), pool[0], func(transaction *frontend.Transaction) error {
		return transaction.Set(codec.EncodeRowKey(charges.FirstTableID, 1), plan.EncodeRowV2(columns, make([]sqltype.Value, len(columns))))
	}))
	require.ErrorContains(t, Run(t.Context(), config), "wrong result")
}

func TestBenchmarkWaitsForRowsInTheCommitLog(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{AdapterCount: 1, ConfigureAdapter: func(_ int, config *adapter.Config) {
		config.Engine.CheckpointDelay = 3 * time.Second
	}})
	pool, err := frontend.OpenPool(t.Context(), 1, func(context.Context) (*tikv.KVStore, error) { return cluster.NewClient().KVStore, nil })
	require.NoError(t, err)
	// So small an import is not bulk work, which would bypass the log.
	require.NoError(t, Run(t.Context(), Config{Pool: pool, Store: cluster.DB, RowCount: 10, Concurrency: 1, RepeatCount: 1, Output: io.Discard, Progress: io.Discard}))
}
