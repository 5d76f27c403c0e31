package ownership_test

import (
	"context"
	"crypto/rand"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/ownership/ownershiptest"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// readCounter counts the bytes of the values that a DB returns.
type readCounter struct {
	kv.DB
	byteCount *atomic.Int64
}

func (c readCounter) Read(ctx context.Context, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	results, err := c.DB.Read(ctx, version, queries)
	for _, result := range results {
		for _, pair := range result.Pairs {
			c.byteCount.Add(int64(len(pair.Value)))
		}
	}
	return results, err
}

// runWithLoggedRows passes test an owner whose log holds loggedBytes, and the count of the bytes that all adapters read from then on.
func runWithLoggedRows(t *testing.T, test func(t *testing.T, c *cluster, loggedBytes int64, readBytes *atomic.Int64)) {
	var readBytes atomic.Int64
	options := ownershiptest.Options{AdapterCount: 2, ConfigureAdapter: func(config *ownership.Config) { config.DB = readCounter{config.DB, &readBytes} }}
	ownershiptest.Run(t, options, func(t *testing.T, c *cluster) {
		const rowCount, textCount = 500, 100
		for index := range rowCount {
			var value strings.Builder
			for range textCount {
				value.WriteString(rand.Text())
			}
			c.Put(ownershiptest.FormatKey(index), value.String())
		}
		time.Sleep(time.Second)
		readBytes.Store(0)
		test(t, c, rowCount*textCount*16, &readBytes) // A text has 16 random bytes.
	})
}

func TestSuccessorReadsTheLogBeforeTheRevocation(t *testing.T) {
	runWithLoggedRows(t, func(t *testing.T, c *cluster, loggedBytes int64, readBytes *atomic.Int64) {
		c.Put("a", "unsettled")
		owner := c.GetOwner("a")
		isHeld := isFenceHeld(c, owner)
		owner.Kill()
		c.WaitUntil(leaseDuration, "the log is read", func() bool { return readBytes.Load() >= loggedBytes })
		time.Sleep(20 * time.Millisecond) // loggedBytes is a lower bound, so a stripe can still be unread.
		require.True(t, isHeld())
		readBytes.Store(0)
		require.Equal(t, "unsettled", c.Get("a"))
		require.NotEmpty(t, c.Get(ownershiptest.FormatKey(0)))
		require.Less(t, readBytes.Load(), loggedBytes/10)
	})
}

func TestPrefetchedLogLacksNoLaterWrite(t *testing.T) {
	runWithLoggedRows(t, func(t *testing.T, c *cluster, loggedBytes int64, readBytes *atomic.Int64) {
		owner := c.GetOwner("a")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go c.ListAdapters()[1].Engine().PrefetchLog(ctx, c.ReadTopology().GetAdapter(owner.StoreID()).Incarnation)
		c.WaitUntil(time.Second, "the log is read", func() bool { return readBytes.Load() >= loggedBytes })
		c.Put(ownershiptest.FormatKey(0), "overwritten")
		time.Sleep(2 * time.Second)
		c.Put("a", "unsettled")
		owner.Kill()
		require.Equal(t, "overwritten", c.Get(ownershiptest.FormatKey(0)))
		require.Equal(t, "unsettled", c.Get("a"))
	})
}
