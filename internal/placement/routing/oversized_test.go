package routing_test

import (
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
func createLongBound(t *testing.T, c *cluster) (regionID uint64, recordBytes int) {
	_, err := topology.NewCatalog(defaultLimitsDB{c.Store}, nil).Update(t.Context(), func(change *topology.Change) error {
		parts, err := change.Split(change.Base().FindRegion(nil).ID, [][]byte{
			topology.EncodeKey([]byte(strings.Repeat("y", 40_000))), topology.EncodeKey([]byte(strings.Repeat("z", 40_000))),
		})
		require.NoError(t, err)
		regionID = parts[1].ID
		return nil
	})
	require.NoError(t, err)
	_, err = kv.Transact(t.Context(), c.Store, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
		record, _, err := transaction.Get(t.Context(), binary.BigEndian.AppendUint64([]byte("Rr"), regionID))
		recordBytes = len(record)
		return err
	})
	require.NoError(t, err)
	return regionID, recordBytes
}

func TestRecordAtValueLimitBlocksNoOtherRegion(t *testing.T) {
	options := ownershiptest.Options{AdapterCount: 1}
	ownershiptest.Run(t, options, func(t *testing.T, c *cluster) { _, options.Limits.ValueBytes = createLongBound(t, c) })
	for _, isGraceful := range []bool{false, true} {
		ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
			regionID, _ := createLongBound(t, c)
			owner, successor := c.ListAdapters()[0], c.AddAdapter()
			c.Put("a", "1")
			// The next OwnerSequence then needs two bytes.
			for range 128 {
				_, err := c.Router().AllocateID(t.Context())
				require.NoError(t, err)
			}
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
