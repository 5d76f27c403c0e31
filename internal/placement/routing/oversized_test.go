package routing_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// defaultLimitsDB hides a lower value limit from topology.Change, so that it splits as an earlier release did.
type defaultLimitsDB struct{ kv.DB }

func (defaultLimitsDB) Limits() kv.Limits { return kv.DefaultLimits() }

// createLongBound returns the id and the stored length of the largest of the resulting records.
func createLongBound(t *testing.T, c *cluster, isCorrupt bool) (regionID uint64, recordBytes int) {
	_, err := topology.NewCatalog(defaultLimitsDB{c.Store}, nil).Update(t.Context(), func(change *topology.Change) error {
		parts, err := change.Split(change.Base().FindRegion(nil).ID, [][]byte{
			topology.EncodeKey([]byte(strings.Repeat("y", 40_000))), topology.EncodeKey([]byte(strings.Repeat("z", 40_000))),
		})
		require.NoError(t, err)
		if regionID = parts[1].ID; isCorrupt {
			// An invalid group marker leaves the region without a compact record.
			parts[1].EndKey[8] = 0
			t.Cleanup(func() { repairLongBound(t, c, parts[1].ID, parts[2].ID) })
		}
		return nil
	})
	require.NoError(t, err)
	_, err = kv.Transact(t.Context(), c.Store, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
		record, _, err := transaction.Get(t.Context(), makeRegionKey(regionID))
		recordBytes = len(record)
		return err
	})
	require.NoError(t, err)
	return regionID, recordBytes
}

func makeRegionKey(regionID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte("Rr"), regionID)
}

// repairLongBound precedes the cluster's final check of the topology.
func repairLongBound(t *testing.T, c *cluster, regionIDs ...uint64) {
	for _, regionID := range regionIDs {
		_, err := kv.Transact(context.Background(), c.Store, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
			record, _, err := transaction.Get(context.Background(), makeRegionKey(regionID))
			transaction.Set(makeRegionKey(regionID), bytes.Replace(record, []byte("z\x00z"), []byte("z\xffz"), 1))
			return err
		})
		require.NoError(t, err)
	}
}

func TestRecordAtValueLimitBlocksNoOtherRegion(t *testing.T) {
	options := ownershiptest.Options{AdapterCount: 1}
	ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
		_, options.Limits.ValueBytes = createLongBound(t, c, false)
	})
	for _, isGraceful := range []bool{false, true} {
		ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
			regionID, _ := createLongBound(t, c, false)
			owner, successor := c.ListAdapters()[0], c.AddAdapter()
			// The split has bypassed the owner, which must not write with the earlier bounds.
			_, err := owner.RefreshTopology(t.Context(), c.ReadTopology().Sequence())
			require.NoError(t, err)
			c.Put("a", "1")
			lengthenOwnerSequence(t, c)
			if isGraceful {
				require.NoError(t, owner.Shutdown(t.Context()))
			}
			owner.Kill()
			c.WaitUntil(10*time.Second, "all regions move", func() bool { return countOwned(c, successor) == 3 })
			require.Equal(t, "1", c.Get("a"))
			require.Equal(t, successor.StoreID(), c.ReadTopology().GetRegion(regionID).OwnerStoreID)
			require.Equal(t, c.Router().Topology().GetRegion(regionID).EndKey, c.ReadTopology().GetRegion(regionID).EndKey)
			c.Put("yz", "2")
			require.Equal(t, "2", c.Get("yz"))
		})
	}
}

func TestRefusedTransferChangesNoRecord(t *testing.T) {
	options := ownershiptest.Options{AdapterCount: 1, StoreLatency: time.Millisecond}
	ownershiptest.Run(t, options, func(t *testing.T, c *cluster) { _, options.Limits.ValueBytes = createLongBound(t, c, true) })
	for name, isGraceful := range map[string]bool{"failover": false, "shutdown": true} {
		t.Run(name, func(t *testing.T) {
			ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
				regionID, _ := createLongBound(t, c, true)
				owner, successor := c.ListAdapters()[0], c.AddAdapter()
				ownerID := owner.StoreID()
				lengthenOwnerSequence(t, c)
				if isGraceful {
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
					defer cancel()
					require.NoError(t, owner.Shutdown(ctx))
				}
				owner.Kill()
				c.WaitUntil(10*time.Second, "the other regions move", func() bool { return countOwned(c, successor) == 2 })
				sequence := c.ReadTopology().Sequence()
				time.Sleep(5 * time.Second)
				require.Equal(t, sequence, c.ReadTopology().Sequence())
				require.Equal(t, ownerID, c.ReadTopology().GetRegion(regionID).OwnerStoreID)
			})
		})
	}
}

// lengthenOwnerSequence makes the next OwnerSequence need two bytes.
func lengthenOwnerSequence(t *testing.T, c *cluster) {
	for range 128 {
		_, err := c.Router().AllocateID(t.Context())
		require.NoError(t, err)
	}
}
