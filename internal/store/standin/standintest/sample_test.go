package standintest_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/client"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

// silentConn discards what is written, and counts the sample requests in it.
type silentConn struct {
	net.Conn
	requestCount *atomic.Int64
}

func (c silentConn) Write(data []byte) (int, error) {
	c.requestCount.Add(int64(bytes.Count(data, []byte("part_bytes"))))
	return len(data), nil
}

func TestSizeEstimatesAvoidSilentNode(t *testing.T) {
	options := newFastOptions()
	options.Log.Balancer.ShardBytes = 4 << 10
	f := newFixture(t, options)
	f.startWriters()
	f.waitForStatus("there are many shards", func(status protocol.Status) bool { return status.ShardCount >= 24 })
	f.stopWriters()

	var requestCount atomic.Int64
	for _, silent := range f.Storage {
		dial := f.Network.NewDialer("client")
		db, err := client.Open(client.Config{LogAddresses: f.GetLogAddresses(), Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := dial(ctx, address)
			if err == nil && address == silent.Address {
				conn = silentConn{conn, &requestCount}
			}
			return conn, err
		}})
		require.NoError(t, err)
		byteCount, err := db.EstimateSize(f.ctx, kv.PrefixRange(nil))
		require.NoError(t, err)
		require.Positive(t, byteCount)
		require.NoError(t, db.Close())
	}
	// Each shard prefers one of the nodes, so without failover each would cost a timeout.
	require.Positive(t, requestCount.Load())
	require.LessOrEqual(t, requestCount.Load(), int64(2*len(f.Storage)))
}
