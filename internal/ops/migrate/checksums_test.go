package migrate

import (
	"context"
	"maps"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
	"google.golang.org/grpc"
)

func TestServersChecksumEachLongRow(t *testing.T) {
	forEachTarget(t, func(t *testing.T, open func(...func(*Config)) *Migration, source, target *testSide) {
		const rowCount, valueBytes = 800, 2 * minChecksumRowBytes
		source.loadRows(rowCount, valueBytes)
		m := open()
		prewriteCount := countPrewrites(m.target)
		requireCopy(t, m, false)
		require.Equal(t, target.Cluster != nil, prewriteCount.Load() > 0, "only TiKV ingests long values")
		m = open()
		// All values pass these connections.
		var receivedBytes atomic.Int64
		for _, c := range []*cluster{m.source, m.target} {
			redialStores(t, c, grpc.WithChainUnaryInterceptor(
				func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
					err := invoke(ctx, method, request, reply, connection, options...)
					receivedBytes.Add(int64(reply.(interface{ Size() int }).Size()))
					return err
				}))
		}
		result := requireComparison(t, m, CompareOptions{})
		require.Zero(t, result.DifferenceCount)
		require.Equal(t, result.Source, result.Target)
		require.EqualValues(t, rowCount, result.Source.KeyCount)
		require.Less(t, receivedBytes.Load(), result.Source.ByteCount/3)

		// The exchange keeps the XOR of the CRCs.
		rows := source.readAll()
		target.writeValues(map[string]string{formatKey(150): rows[formatKey(151)], formatKey(151): rows[formatKey(150)],
			formatKey(350): "", formatKey(350) + "x": strings.Repeat("v", valueBytes), formatKey(550): rows[formatKey(550)] + "\x00"})
		// Ordinary reads replace the tasks that meet a lock or a region error.
		source.prewriteLiveKey(formatKey(750))
		observeRequests(m.source, func(request *tikvrpc.Request) {
			if request.Type == tikvrpc.CmdCop && len(request.Cop().Tasks) > 0 {
				request.Cop().Tasks[0].RegionId = 1 << 40
			}
		})
		result = requireComparison(t, m, CompareOptions{})
		require.EqualValues(t, 5, result.DifferenceCount)
		require.EqualValues(t, rowCount, result.Source.KeyCount)
		require.EqualValues(t, 5, requireCopy(t, open(), true).KeyCount)
		require.True(t, maps.Equal(rows, target.readAll()))
	})
}
