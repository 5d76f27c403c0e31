package topology

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestLongestSplitKeysLeaveRoomForAnyChange(t *testing.T) {
	db := memkv.New()
	defer db.Close()
	catalog := newTestCatalog(t, db, PeerCount)
	splitAt(t, catalog, strings.Repeat("a", mvcc.MaxSplitKeyBytes), strings.Repeat("c", mvcc.MaxSplitKeyBytes))
	bounds := catalog.Topology().FindRegion(EncodeKey([]byte("b")))
	const n = math.MaxUint64
	largest := &Region{
		ID: n, StartKey: bounds.StartKey, EndKey: bounds.EndKey, Version: n, ConfVersion: n, Term: n,
		Peers: []Peer{{n, n}, {n, n}, {n, n}}, OwnerStoreID: n, OwnerSequence: n, IsInFlashback: true, FlashbackStartTS: n,
	}
	require.LessOrEqual(t, len(encodeRegion(largest))-len(bounds.StartKey)-len(bounds.EndKey), maxRecordOverheadBytes)

	require.NoError(t, CheckSplitSize(db.Limits(), [][]byte{bounds.EndKey}))
	err := CheckSplitSize(db.Limits(), [][]byte{EncodeKey(bytes.Repeat([]byte("b"), mvcc.MaxSplitKeyBytes+1))})
	require.ErrorIs(t, err, kv.ErrKeyTooLarge)
	require.True(t, kv.IsInvalid(err))
}

// newChangeAtValueLimit returns a change for which the first region's record is exactly at the value limit.
func newChangeAtValueLimit(catalog *Catalog) (*Change, *Region) {
	region, limits := catalog.Topology().FindRegion(nil), kv.DefaultLimits()
	limits.ValueBytes = len(encodeRegion(region))
	return newChange(catalog.Topology(), limits), region
}

func TestRecordAtValueLimitBlocksNoRegistrationOrTransfer(t *testing.T) {
	for _, peerCount := range []int{1, 2} {
		db := memkv.New()
		defer db.Close()
		catalog := newTestCatalog(t, db, peerCount)
		splitAt(t, catalog, strings.Repeat("k", 1000))
		// The next OwnerSequence then needs two bytes.
		for range 128 {
			mustUpdate(t, catalog, func(change *Change) { change.AllocateID() })
		}
		change, region := newChangeAtValueLimit(catalog)
		successor := change.Register(Adapter{Address: "new"}).StoreID
		require.Same(t, region, change.GetRegion(region.ID))
		require.Zero(t, change.GetCounts(successor))

		if peerCount == 1 {
			require.True(t, change.Transfer(region.ID, successor))
			require.Equal(t, successor, change.GetRegion(region.ID).OwnerStoreID)
		} else {
			require.True(t, change.Transfer(region.ID, region.Peers[1].StoreID))
			require.Equal(t, region.Peers[1:], change.GetRegion(region.ID).Peers)
		}
		record := encodeStoredRegion(change.GetRegion(region.ID), change.limits.ValueBytes)
		require.LessOrEqual(t, len(record), change.limits.ValueBytes)
		require.Equal(t, peerCount == 1, record[0] == compactRecordMarker)
		decoded, err := decodeRegion(record)
		require.NoError(t, err)
		require.Equal(t, change.GetRegion(region.ID), decoded)
	}
}

func TestLongBoundOfAnEarlierReleaseCanOnlyBeRemoved(t *testing.T) {
	db := memkv.New()
	defer db.Close()
	catalog := newTestCatalog(t, db, 1)
	splitAt(t, catalog, strings.Repeat("k", 1000), "m")
	change, first := newChangeAtValueLimit(catalog)
	second := change.Base().FindRegion(first.EndKey)
	_, err := change.Split(first.ID, [][]byte{EncodeKey([]byte("a"))})
	require.ErrorIs(t, err, kv.ErrValueTooLarge)
	require.ErrorIs(t, change.Merge(second.ID, change.Base().FindRegion(second.EndKey).ID), kv.ErrValueTooLarge)
	require.NoError(t, change.Merge(first.ID, second.ID))
}
