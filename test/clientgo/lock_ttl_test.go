package clientgo_test

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"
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
	findTTL := func() uint64 { return f.Adapter(2).Regions().FindLockTTL(f.ctx, startTS) }

	require.Eventually(t, func() bool { return findTTL() == 0 }, timeout, pollInterval)
	sendPrewrite("b", secondaryTTL)
	require.Eventually(t, func() bool { return findTTL() == secondaryTTL }, timeout, pollInterval)
	sendPrewrite("a", primaryTTL)
	require.Eventually(t, func() bool { return findTTL() == primaryTTL }, timeout, pollInterval)
}
