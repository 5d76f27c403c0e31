package coprocessor_test

import (
	"testing"
	"time"

	wire "github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/stretchr/testify/require"
)

// sendCached sends request at a new timestamp, as from a client that has a result of version.
func (c clusterClient) sendCached(request *wire.Request, version uint64) *wire.Response {
	request.StartTs, request.IsCacheEnabled, request.CacheIfMatchVersion = c.getTimestamp(), true, version
	return c.send(request)
}

// waitForCacheHit repeats the query while the load's last commands, which no client waits for, change the data version.
func (c clusterClient) waitForCacheHit(request *wire.Request) (first, hit *wire.Response) {
	require.Eventually(c.t, func() bool {
		first = c.sendCached(request, 0)
		hit = c.sendCached(request, first.CacheLastVersion)
		return first.CanBeCached && hit.IsCacheHit
	}, time.Minute, 5*time.Millisecond)
	return first, hit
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
			first, hit := client.waitForCacheHit(request)
			require.False(t, first.IsCacheHit)
			require.Len(t, decodeReply(t, first.Data, intType), 10)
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
	client.waitForCacheHit(request)
	require.Greater(t, client.prewriteRow(3, 0, startTS).MinCommitTs, request.StartTs)
}

func TestResultBesideNewerDataIsNotCacheable(t *testing.T) {
	client, request := startNumberCluster(t)
	client.commit(map[string][]byte{string(getRowKey(3)): nil})
	client.prewriteRow(5, 0, client.getTimestamp())
	oldTS := request.StartTs
	request.Ranges = getRowRange(1, 3)
	client.waitForCacheHit(request)
	request.StartTs, request.CacheIfMatchVersion = oldTS, 0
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
