package upgrade_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/upgrade"
	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/safepoint"
	"github.com/parvane/kvbridge/internal/store/connect"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func getError[Result any](_ Result, err error) error { return err }

// The records are written in the earlier format, except the range change.
func TestLostControlRecordIsAnErrorAfterTheUpgrade(t *testing.T) {
	ctx := t.Context()
	readTopology := func(db kv.DB) error { return getError(topology.NewCatalog(db, nil).Refresh(ctx)) }
	for _, test := range []struct {
		prefix string
		read   func(db kv.DB) error
	}{
		{"Pgc-safe-point", func(db kv.DB) error { return getError(safepoint.GetGC(ctx, db)) }},
		{"Pgc-safe-point", func(db kv.DB) error { return getError(safepoint.UpdateGC(ctx, db, 1)) }},
		{"Pgc-safe-point", func(db kv.DB) error { return getError(topology.ReadSafePoint(ctx, db)) }},
		{"Pexternal-timestamp", func(db kv.DB) error { return getError(safepoint.GetExternalTimestamp(ctx, db)) }},
		{"Pservice-safe-point/backup", func(db kv.DB) error { return getError(safepoint.ListServices(ctx, db)) }},
		{"Please", func(db kv.DB) error {
			return getError(kv.Transact(ctx, db, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
				return election.RaiseLeaseFormat(ctx, transaction, 4)
			}))
		}},
		{"Rh", readTopology},
		{"Ra", readTopology},
		{"Rd", func(db kv.DB) error { return getError(topology.ReadRangeChanges(ctx, db, 0)) }},
		{"Ru", func(db kv.DB) error {
			if boundTS, err := topology.ReadFutureCommitTS(ctx, db); boundTS != math.MaxUint64 {
				return err
			}
			return topology.ErrCorrupt // The maximum is always a valid bound.
		}},
	} {
		store := newFormat2Store(t)
		db, err := connect.Attach(ctx, store, "")
		require.NoError(t, err)
		require.NoError(t, getError(safepoint.UpdateGC(ctx, db, 100)))
		require.NoError(t, safepoint.SetExternalTimestamp(ctx, db, 100))
		require.NoError(t, getError(safepoint.UpdateService(ctx, db, "backup", 100, 60, 0)))
		require.NoError(t, getError(topology.RaiseFutureCommitTS(ctx, db, 100)))
		require.NoError(t, upgrade.RaiseFormat(ctx, db, nil))
		require.NoError(t, topology.WriteRangeChange(ctx, db, topology.RangeChange{StartTS: 100, EndTS: 200}))
		require.NoError(t, test.read(db), test.prefix)

		transact(t, store, func(transaction *kv.Transaction, _ func(string) []byte) {
			transaction.ClearRange(kv.PrefixRange([]byte(test.prefix)))
		})
		require.Error(t, test.read(db), test.prefix)
		lostKeys, err := connect.ListLostControlKeys(ctx, db)
		require.NoError(t, err)
		require.Len(t, lostKeys, 1, test.prefix)
		require.Equal(t, test.prefix, string(lostKeys[0][:len(test.prefix)]))
	}
}
