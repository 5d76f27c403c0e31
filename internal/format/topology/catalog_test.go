package topology

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func mustUpdate(t require.TestingT, catalog *Catalog, build func(*Change)) *Topology {
	topology, err := catalog.Update(context.Background(), func(change *Change) error { build(change); return nil })
	require.NoError(t, err)
	return topology
}

// newTestCatalog registers adapterCount adapters. The first has store id 1 and owns all keys.
func newTestCatalog(t require.TestingT, db kv.DB, adapterCount int) *Catalog {
	catalog := NewCatalog(db, nil)
	for index := range adapterCount {
		mustUpdate(t, catalog, func(change *Change) { change.Register(Adapter{Address: fmt.Sprint("adapter", index)}) })
	}
	return catalog
}

func splitAt(t require.TestingT, catalog *Catalog, rawKeys ...string) {
	var keys [][]byte
	for _, key := range rawKeys {
		keys = append(keys, EncodeKey([]byte(key)))
	}
	mustUpdate(t, catalog, func(change *Change) {
		_, err := change.Split(change.Base().FindRegion(keys[0]).ID, keys)
		require.NoError(t, err)
	})
}

func requireMirrors(t require.TestingT, expected *Topology, mirror *Catalog) {
	actual, err := mirror.Refresh(context.Background())
	require.NoError(t, err)
	require.Equal(t, expected.header, actual.header)
	require.Equal(t, expected.ListAdapters(), actual.ListAdapters())
	require.Equal(t, slices.Collect(expected.ScanRegions(nil, nil)), slices.Collect(actual.ScanRegions(nil, nil)))
	for _, adapter := range expected.ListAdapters() {
		require.Equal(t, expected.GetCounts(adapter.StoreID), actual.GetCounts(adapter.StoreID))
	}
}

func TestRandomChangesKeepInvariantsAndMirrorsEqual(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		db := memkv.NewWithOptions(memkv.Options{Limits: kv.Limits{ValueBytes: 200}})
		defer db.Close()
		writer, follower := newTestCatalog(t, db, 5), NewCatalog(db, nil)
		for range 30 {
			before := writer.Topology()
			key := EncodeKey(rapid.SliceOfN(rapid.ByteRange(0, 3), 1, 9).Draw(t, "key"))
			record, operation := before.FindRegion(key), rapid.IntRange(0, 3).Draw(t, "operation")
			storeID := rapid.SampledFrom(before.ListAdapters()).Draw(t, "adapter").StoreID
			after := mustUpdate(t, writer, func(change *Change) {
				switch operation {
				case 0:
					change.Transfer(record.ID, storeID)
				case 1:
					// A refused merge or split must leave the change as it was.
					_ = change.Merge(record.ID, before.FindRegion(record.EndKey).ID)
				default:
					_, _ = change.Split(record.ID, [][]byte{key})
				}
			})
			require.Same(t, record, before.FindRegion(key), "a snapshot changed")
			require.GreaterOrEqual(t, after.FindRegion(key).Version, record.Version)
			if rapid.Bool().Draw(t, "follow") {
				requireMirrors(t, after, follower)
			}
		}
		requireMirrors(t, writer.Topology(), NewCatalog(db, nil))
		report, err := Check(context.Background(), db)
		require.NoError(t, err)
		require.Equal(t, CheckReport{RegionCount: writer.Topology().RegionCount(), AdapterCount: 5}, report)
	})
}

func TestConcurrentUpdatesApplyExactlyOnceUnderFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount, updateCount = 4, 200
		store := memkv.New()
		defer store.Close()
		allocated := make([]uint64, writerCount*updateCount)
		var writers sync.WaitGroup
		for writer := range writerCount {
			db := faultkv.Wrap(store)
			defer db.Close()
			db.SetFaults(faultkv.NewAllFaults(uint64(writer)))
			catalog := NewCatalog(db, nil)
			writers.Go(func() {
				for index := range updateCount {
					_, err := catalog.Update(t.Context(), func(change *Change) error {
						allocated[writer*updateCount+index] = change.AllocateID()
						return nil
					})
					assert.NoError(t, err)
				}
			})
		}
		writers.Wait()
		time.Sleep(time.Minute)
		slices.Sort(allocated)
		for index, id := range allocated {
			require.EqualValues(t, index+1, id)
		}
		topology, err := NewCatalog(store, nil).Refresh(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, len(allocated), topology.Sequence())
	})
}

func TestLogIsBoundedAndLateFollowerReloads(t *testing.T) {
	db := memkv.New()
	defer db.Close()
	writer := newTestCatalog(t, db, 1)
	splitAt(t, writer, "m")
	var observedIDs []uint64
	follower := NewCatalog(db, func(_ *Topology, ids []uint64) { observedIDs = ids })
	requireMirrors(t, writer.Topology(), follower)
	left, right := writer.Topology().FindRegion(nil), writer.Topology().FindRegion([]byte("z"))
	mustUpdate(t, writer, func(change *Change) { require.NoError(t, change.Merge(left.ID, right.ID)) })
	for range retainedChangeCount {
		mustUpdate(t, writer, func(change *Change) { change.AllocateID() })
	}
	chunks, _, err := readLatest(t.Context(), db, makePrefixRange(changePrefix), 0)
	require.NoError(t, err)
	require.Len(t, chunks, retainedChangeCount)
	requireMirrors(t, writer.Topology(), follower)
	require.ElementsMatch(t, []uint64{left.ID, right.ID}, observedIDs)
}

func TestLoadIsConsistentWhileRegionsChange(t *testing.T) {
	store := memkv.New()
	defer store.Close()
	writer := newTestCatalog(t, store, 1)
	splitAt(t, writer, "a", "b", "c", "d", "e", "f", "g", "h")
	db := faultkv.Wrap(store)
	db.SetFaults(faultkv.Faults{ShortBatch: 1})
	secondPage := db.HoldRead(func(queries []kv.Query) bool {
		return string(queries[0].Begin[:2]) == regionPrefix && len(queries[0].Begin) > 2
	}, faultkv.BeforeStore)
	loaded := make(chan *Topology)
	go func() {
		topology, err := NewCatalog(db, nil).Refresh(t.Context())
		assert.NoError(t, err)
		loaded <- topology
	}()
	<-secondPage.Reached()
	// The rightmost region has the lowest id, so it is on the page already read.
	splitAt(t, writer, "x")
	secondPage.Release()
	require.Equal(t, slices.Collect(writer.Topology().ScanRegions(nil, nil)), slices.Collect((<-loaded).ScanRegions(nil, nil)))
}

func TestRefreshDoesNotJoinEarlierRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memkv.New()
		defer store.Close()
		writer, db := newTestCatalog(t, store, 1), faultkv.Wrap(store)
		follower := NewCatalog(db, nil)
		requireMirrors(t, writer.Topology(), follower)
		hold := db.HoldRead(nil, faultkv.AfterStore)
		go func() { _, _ = follower.Refresh(t.Context()) }()
		<-hold.Reached()
		splitAt(t, writer, "m")
		time.AfterFunc(time.Millisecond, hold.Release)
		requireMirrors(t, writer.Topology(), follower)
	})
}

func TestRevocationFailsAfterNewerHeartbeat(t *testing.T) {
	db := memkv.New()
	defer db.Close()
	catalog := newTestCatalog(t, db, 1)
	revoke := func(heartbeat []byte) error {
		_, err := catalog.Update(t.Context(), func(change *Change) error { change.Revoke(1, heartbeat); return nil })
		return err
	}
	incarnation := catalog.Topology().GetAdapter(1).Incarnation
	setKey(t, db, HeartbeatKey(1), HeartbeatValue(incarnation, 1))
	require.ErrorIs(t, revoke(HeartbeatValue(incarnation, 0)), ErrHeartbeatChanged)
	require.True(t, catalog.Topology().IsFenceHeld(1, incarnation))
	require.NoError(t, revoke(HeartbeatValue(incarnation, 1)))
	require.True(t, catalog.Topology().IsIncarnationRevoked(incarnation))
}

func TestMergeNeedsOneOwner(t *testing.T) {
	db := memkv.New()
	defer db.Close()
	catalog := newTestCatalog(t, db, 2)
	splitAt(t, catalog, "m")
	topology := catalog.Topology()
	left, right := topology.FindRegion(nil), topology.FindRegion([]byte("z"))
	mustUpdate(t, catalog, func(change *Change) {
		change.Transfer(left.ID, topology.ListAdapters()[1].StoreID)
		require.ErrorContains(t, change.Merge(left.ID, right.ID), "different owners")
	})
}

// setKey writes value, or clears key if value is nil.
func setKey(t *testing.T, db kv.DB, key, value []byte) {
	_, err := kv.Transact(t.Context(), db, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
		if value == nil {
			transaction.Clear(key)
		} else {
			transaction.Set(key, value)
		}
		return nil
	})
	require.NoError(t, err)
}

func TestChangeBeforeTheFirstRegistrationKeepsTheNewestFormat(t *testing.T) {
	db := memkv.New()
	_, err := NewCatalog(db, nil).Update(t.Context(), func(change *Change) error {
		change.AllocateID()
		return nil
	})
	require.NoError(t, err)
	view, err := NewCatalog(db, nil).Refresh(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, SupportedFormat, view.ClusterFormat())
}
