package ownership_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// Each character is a key. lastKey lies beyond a scan's first page.
const firstKeys, lastKey = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwx", "y"

func TestScanAcrossASplitShowsCommitWithFutureStartTS(t *testing.T) {
	moveRegion := func(c *ownershiptest.Cluster, index int) { c.Transfer("a", c.ListAdapters()[index]) }
	failOver := func(_ *testing.T, c *ownershiptest.Cluster) {
		failedID := c.GetOwner("a").StoreID()
		c.GetOwner("a").Kill()
		c.WaitUntil(5*time.Second, "the region fails over", func() bool { return c.GetRoute("a").Leader.StoreId != failedID })
	}
	for name, changeOwner := range map[string]func(*testing.T, *ownershiptest.Cluster){
		"move":      func(_ *testing.T, c *ownershiptest.Cluster) { moveRegion(c, 1) },
		"two moves": func(_ *testing.T, c *ownershiptest.Cluster) { moveRegion(c, 1); moveRegion(c, 2) },
		"failover":  failOver,
		"failover and move": func(t *testing.T, c *ownershiptest.Cluster) {
			failOver(t, c)
			survivors := slices.DeleteFunc(slices.Clone(c.ListAdapters()[1:]), func(adapter *ownershiptest.Adapter) bool { return adapter == c.GetOwner("a") })
			c.Transfer("a", survivors[0])
		},
		"restart": func(t *testing.T, c *ownershiptest.Cluster) {
			owner := c.GetOwner("a")
			for _, adapter := range c.ListAdapters() {
				adapter.Kill()
			}
			_, err := c.StartAdapter(owner.Address)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 3}, func(t *testing.T, c *ownershiptest.Cluster) {
				commitKeys(t, c, c.NextTimestamp(), firstKeys)
				commitKeys(t, c, c.NextTimestamp()+oracle.ComposeTS(10_000, 0), lastKey)
				changeOwner(t, c)
				if keys, err := scanAcrossSplit(t, c); err != nil {
					require.ErrorIs(t, err, engine.ErrRangeClosed)
				} else {
					require.Equal(t, firstKeys+lastKey, keys)
				}
			})
		})
	}
}

func TestScanOutlivesASplitAfterAMove(t *testing.T) {
	ownershiptest.Run(t, ownershiptest.Options{AdapterCount: 2}, func(t *testing.T, c *ownershiptest.Cluster) {
		commitKeys(t, c, c.NextTimestamp(), firstKeys+lastKey)
		c.Transfer("a", c.ListAdapters()[1])
		keys, err := scanAcrossSplit(t, c)
		require.NoError(t, err)
		require.Equal(t, firstKeys+lastKey, keys)
	})
}

func commitKeys(t *testing.T, c *ownershiptest.Cluster, startTS uint64, keys string) {
	for key := range strings.SplitSeq(keys, "") {
		require.NoError(t, c.RunInRegion(t.Context(), key, 0, func(found *ownership.Region) error {
			return found.Range.Write(t.Context(), engine.WriteOptions{Keys: [][]byte{[]byte(key)}}, func(writer mvcc.Writer) error {
				writer.PutRecord([]byte(key), &mvcc.Record{Type: mvcc.RecordPut, StartTS: startTS, CommitTS: startTS + 1, Value: mvcc.NewValue(nil)})
				return nil
			})
		}))
	}
}

// scanAcrossSplit returns the concatenated keys of a scan whose region splits after its first row.
func scanAcrossSplit(t *testing.T, c *ownershiptest.Cluster) (keys string, scanErr error) {
	options := engine.ReadOptions{Timestamp: mvcc.MaxTimestamp, Atomic: true, CanOutliveRange: true}
	require.NoError(t, c.RunInRegion(t.Context(), "a", 0, func(found *ownership.Region) error {
		scanErr = found.Range.Read(t.Context(), options, func(snapshot mvcc.Snapshot) error {
			for iterator := snapshot.Scan(mvcc.ScanOptions{Timestamp: mvcc.MaxTimestamp, ExpectedRowCount: 1}); ; {
				row, err := iterator.Next()
				if row == nil {
					return err
				}
				if row.Version == nil {
					continue
				}
				if keys += string(row.Key); len(keys) == 1 {
					c.Split("z")
				}
			}
		})
		return nil
	}))
	return keys, scanErr
}
