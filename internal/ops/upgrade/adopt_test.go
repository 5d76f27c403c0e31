package upgrade_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/upgrade"
	"github.com/parvane/kvbridge/internal/placement/safepoint"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

func adoptStore(t *testing.T, db kv.DB) error {
	return upgrade.AdoptStore(t.Context(), db, transport.Security{})
}

func readTopology(t *testing.T, db kv.DB) *topology.Topology {
	view, err := topology.NewCatalog(db, nil).Refresh(t.Context())
	require.NoError(t, err)
	return view
}

func readAllPairs(t *testing.T, db kv.DB, prefix string) (pairs []kv.Pair) {
	_, err := kv.Transact(t.Context(), db, kv.TransactOptions{}, func(transaction *kv.Transaction) (err error) {
		pairs, err = transaction.GetRange(t.Context(), kv.PrefixRange([]byte(prefix)), 0)
		return err
	})
	require.NoError(t, err)
	return pairs
}

// startHeartbeats registers an adapter that writes heartbeats until stop is called.
func startHeartbeats(t *testing.T, db kv.DB, composeNumber func(counter uint64) uint64) (stop func()) {
	updateAdapter(t, db, func(change *topology.Change, storeID uint64) {
		change.UpdateAdapter(storeID, func(adapter *topology.Adapter) { adapter.SupportedFormat = 2 })
	})
	adapter := readTopology(t, db).FindAdapter("adapter")
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		for counter := uint64(1); clock.Sleep(ctx, adapter.LeaseDuration/7) == nil; counter++ {
			transact(t, db, func(transaction *kv.Transaction, _ func(string) []byte) {
				transaction.Set(topology.HeartbeatKey(adapter.StoreID), topology.HeartbeatValue(adapter.Incarnation, composeNumber(counter)))
			})
		}
	}()
	return cancel
}

func TestAdoptionIsRefusedUntilAnUnsupportedAdapterHasStopped(t *testing.T) {
	for _, format := range []byte{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			db := newOldStore(t, format)
			stop := startHeartbeats(t, db, func(counter uint64) uint64 { return counter })
			binding := readAllPairs(t, db, "Qb")
			require.ErrorIs(t, adoptStore(t, db), upgrade.ErrUnsupportedNode)
			require.Equal(t, storedFormats{format, format, format}, readFormats(t, db))
			require.Equal(t, binding, readAllPairs(t, db, "Qb"))

			stop()
			stopTime := time.Now()
			require.NoError(t, adoptStore(t, db))
			adapter := readTopology(t, db).FindAdapter("adapter")
			require.False(t, adapter.HoldsFence())
			require.GreaterOrEqual(t, time.Since(stopTime), adapter.RevocationDelay())
			require.Equal(t, storedFormats{2, 2, 2}, readFormats(t, db))
			require.EqualValues(t, 2, readAllPairs(t, db, "Qb")[0].Value[0], "c28cc45 accepts only a binding of format 1")
		})
	}
}

func TestAdoptionLeavesItsFenceToAnAdapterOfThePreviousRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := newOldStore(t, 1)
		defer startHeartbeats(t, db, topology.ComposeHeartbeatNumber)()
		require.NoError(t, adoptStore(t, db))
		require.True(t, readTopology(t, db).FindAdapter("adapter").HoldsFence())
		require.Equal(t, storedFormats{2, 2, 2}, readFormats(t, db))
	})
}

func TestInterruptedAdoptionChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := newOldStore(t, 1)
		expected, connection := readAllPairs(t, db, ""), faultkv.Wrap(db)
		connection.CutOffAfterCommits(0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.Error(t, upgrade.AdoptStore(ctx, connection, transport.Security{}))
		require.Equal(t, expected, readAllPairs(t, db, ""))
	})
}

// putAdapterRecord stores the record of a revoked adapter with further JSON fields.
func putAdapterRecord(t *testing.T, db kv.DB, storeID uint64, fields string) {
	transact(t, db, func(transaction *kv.Transaction, _ func(string) []byte) {
		document := fmt.Appendf(nil, `{"store_id":%d,"state":%d,%s}`, storeID, topology.AdapterRevoked, fields)
		transaction.Set(binary.BigEndian.AppendUint64([]byte("Ra"), storeID), binaryreader.AppendPrefixed([]byte{1}, document))
	})
}

func TestAdoptionRecordsTheCollectedSafePointOnce(t *testing.T) {
	for minUncollectedSafePoint, expected := range map[int]uint64{0: 1000, 1: 0, 901: 900} {
		db := newOldStore(t, 2)
		putAdapterRecord(t, db, 1, fmt.Sprint(`"address":"a:1","min_uncollected_safe_point":`, minUncollectedSafePoint))
		for _, safePoint := range []uint64{1000, 2000} {
			_, err := safepoint.UpdateGC(t.Context(), db, safePoint)
			require.NoError(t, err)
			require.NoError(t, adoptStore(t, db))
			actual, _, err := topology.ReadCollectedSafePoint(t.Context(), db)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}

func TestAdoptedAdapterRecordsKeepTheirMeaning(t *testing.T) {
	db := newOldStore(t, 2)
	putAdapterRecord(t, db, 1, `"address":"retired/1"`)
	putAdapterRecord(t, db, 2, `"address":"127.0.0.1:7","advertised_address":"node:7"`)
	require.NoError(t, adoptStore(t, db))
	view := readTopology(t, db)
	require.Equal(t, topology.AdapterRemoved, view.GetAdapter(1).State)
	require.EqualValues(t, 2, view.FindAdapter("node:7").StoreID)
}
