package coprocessor_test

import (
	"testing"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/stretchr/testify/require"
)

// sendCached sends request at a new timestamp, as from a client that has a result of version.
func (c clusterClient) sendCached(request *wire.Request, version uint64) *wire.Response {
	request.StartTs, request.IsCacheEnabled, request.CacheIfMatchVersion = c.getTimestamp(), true, version
	return c.send(request)
}

func TestCachedResultIsValidUntilTheNextChange(t *testing.T) {
	for name, change := range map[string]func(clusterClient){
		"commit":   func(c clusterClient) { c.commit(map[string][]byte{string(getRowKey(3)): nil}) },
		"prewrite": func(c clusterClient) { c.prewriteRow(3, 0, c.getTimestamp()) },
		"range deletion": func(c clusterClient) {
			require.NoError(c.t, c.UnsafeDestroyRange(c.t.Context(), getRowKey(3), getRowKey(4)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			client, request := startNumberCluster(t)
			first := client.sendCached(request, 0)
			require.True(t, first.CanBeCached && !first.IsCacheHit)
			require.Len(t, decodeReply(t, first.Data, intType), 10)

			client.commit(map[string][]byte{string(getRowKey(15)): nil}) // It is in the other region.
			hit := client.sendCached(request, first.CacheLastVersion)
			require.True(t, hit.IsCacheHit)
			require.Equal(t, first.CacheLastVersion, hit.CacheLastVersion)
			require.Empty(t, hit.Data)
			request.IsCacheEnabled = false
			require.Equal(t, first.Data, client.send(request).Data)

			change(client)
			require.False(t, client.sendCached(request, first.CacheLastVersion).IsCacheHit)
		})
	}
}

func TestCacheHitRaisesMaxTS(t *testing.T) {
	client, request := startNumberCluster(t)
	startTS := client.getTimestamp()
	require.True(t, client.sendCached(request, client.sendCached(request, 0).CacheLastVersion).IsCacheHit)
	require.Greater(t, client.prewriteRow(3, 0, startTS).MinCommitTs, request.StartTs)
}

func TestResultBesideNewerDataIsNotCacheable(t *testing.T) {
	client, request := startNumberCluster(t)
	request.IsCacheEnabled = true
	client.commit(map[string][]byte{string(getRowKey(3)): nil})
	client.prewriteRow(5, 0, client.getTimestamp())
	for _, test := range []struct {
		start, end  int64
		isCacheable bool
	}{{1, 3, true}, {2, 3, true}, {2, 4, false}, {3, 4, false}, {4, 6, false}, {5, 6, false}} {
		request.Ranges = getRowRange(test.start, test.end)
		response := client.send(request)
		require.Len(t, decodeReply(t, response.Data, intType), int(test.end-test.start))
		require.Equal(t, test.isCacheable, response.CanBeCached, test)
	}
}
