package clientgo_test

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/format/topology"
)

func TestAdapterFindsLockTTLOnOtherAdapters(t *testing.T) {
	const primaryTTL, secondaryTTL = 9000, 3000
	f := newFixture(t)
	startTS := f.getTimestamp()
	sendPrewrite := func(key string, ttl uint64) {
		require.Empty(t, f.sendRequest([]byte(key), tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{{Key: []byte(key)}}, PrimaryLock: []byte("a"), StartVersion: startTS, LockTtl: ttl,
		}).(*kvrpcpb.PrewriteResponse).Errors)
	}
	findTTL := func(isPrimary bool) uint64 {
		return f.Adapter(2).Regions().FindLockTTL(f.ctx, &topology.LockQuery{StartTS: startTS, IsPrimary: isPrimary})
	}

	sendPrewrite("b", secondaryTTL)
	require.Eventually(t, func() bool { return findTTL(false) == secondaryTTL }, timeout, pollInterval)
	require.Zero(t, findTTL(true))
	sendPrewrite("a", primaryTTL)
	require.Eventually(t, func() bool { return findTTL(true) == primaryTTL }, timeout, pollInterval)
}
