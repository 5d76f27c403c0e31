package frontend

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

func openTestPool(t *testing.T) Pool {
	ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	addresses := testcluster.Start(t, testcluster.Options{AdapterCount: 1}).PlacementAddresses()
	pool, err := OpenPool(t.Context(), 2, func(ctx context.Context) (*tikv.KVStore, error) { return Connect(ctx, addresses) })
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

// fixedOracle is a timestamp source that went back.
type fixedOracle struct {
	oracle.Oracle
	timestamp uint64
}

func (o fixedOracle) GetTimestamp(context.Context, *oracle.Option) (uint64, error) {
	return o.timestamp, nil
}

func TestStatements(t *testing.T) {
	ctx, pool := t.Context(), openTestPool(t)
	tbl := &table.Table{Name: "test", ID: 1, ColumnCount: 1}
	index := &table.Index{Name: "test_value", TableID: 1, ID: 1, Columns: []int{0}}
	rows := make([]table.Row, 20)
	for i := range rows {
		rows[i] = table.Row{ID: int64(i + 1), Columns: [table.MaxColumnCount]int64{int64(i / 10)}, Size: 100}
	}
	insert := func(txn *Transaction) error { return txn.InsertRows(ctx, tbl, rows, index) }
	commitTS, err := pool[0].Execute(ctx, Pessimistic, insert)
	require.NoError(t, err)

	t.Run("a duplicate key is a violation", func(t *testing.T) {
		for _, mode := range []Mode{Pessimistic, PessimisticUnfair, Optimistic} {
			_, err := pool[0].Execute(ctx, mode, insert)
			require.True(t, measure.IsViolation(err), "mode %d: %v", mode, err)
		}
	})
	t.Run("a lock wait ends at its timeout", func(t *testing.T) {
		lockRow := func(txn *Transaction) error {
			_, err := txn.LockRow(ctx, tbl, 1)
			return err
		}
		pool[1].LockWaitTimeout = 100 * time.Millisecond
		_, err := pool[0].Execute(ctx, Pessimistic, func(holder *Transaction) error {
			require.NoError(t, lockRow(holder))
			waitContext, cancel := context.WithTimeout(ctx, DefaultLockWaitTimeout/2)
			defer cancel()
			_, err := pool[1].Execute(waitContext, Pessimistic, lockRow)
			require.ErrorIs(t, err, tikverr.ErrLockWaitTimeout)
			return nil
		})
		require.NoError(t, err)
	})
	t.Run("range reads cross regions", func(t *testing.T) {
		entryKey, _ := index.EncodeEntry(&rows[6])
		_, err := pool[0].Store.SplitRegions(ctx, [][]byte{entryKey, tbl.EncodeKey(8)}, false, nil)
		require.NoError(t, err)
		for _, pool[1].UseCoprocessor = range []bool{true, false} {
			snapshot, err := pool[1].BeginSnapshot(ctx)
			require.NoError(t, err)
			scanned, err := snapshot.ScanRows(ctx, nil, tbl, 5, 7)
			require.NoError(t, err)
			require.Equal(t, rows[4:11], scanned)
			entries, err := snapshot.ScanIndexDescending(ctx, nil, index, 0, 6)
			require.NoError(t, err)
			require.Equal(t, []table.Row{{ID: 10}, {ID: 9}, {ID: 8}, {ID: 7}, {ID: 6}, {ID: 5}}, entries)
		}
	})
	t.Run("a timestamp below an acknowledged commit is a violation", func(t *testing.T) {
		pool[1].Store.SetOracle(fixedOracle{pool[1].Store.GetOracle(), commitTS - 1})
		_, err := pool[1].BeginSnapshot(ctx)
		require.True(t, measure.IsViolation(err), err)
	})
}
