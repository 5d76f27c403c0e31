package server_test

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

func TestFollowerRelaysOnlyRepeatedRetriesAndOnlyToAConnectedOwner(t *testing.T) {
	f := startPeerFixture(t)
	f.prewriteRow(true)
	client, peer := f.dialPeer(f.follower)
	ts := f.getTimestamp()
	readRow := func(isRetry bool) (*kvrpcpb.GetResponse, error) {
		header := *peer
		header.IsRetryRequest = isRetry
		return client.KvGet(t.Context(), &kvrpcpb.GetRequest{Context: &header, Key: rowKey, Version: ts})
	}
	requireRedirect := func(isRetry bool) {
		response, err := readRow(isRetry)
		require.NoError(t, err)
		require.NotNil(t, response.RegionError.GetNotLeader().GetLeader(), response)
	}
	for range 10 {
		ts = f.getTimestamp()
		requireRedirect(true)
		requireRedirect(true)
		time.Sleep(10 * time.Millisecond)
	}
	require.Eventually(t, func() bool {
		response, _ := readRow(true)
		return string(response.GetValue()) == string(rowValue)
	}, time.Minute, 10*time.Millisecond)
	requireRedirect(false)

	// The lease keeps the killed adapter the owner. Only a call that races with the reset can fail.
	f.Adapter(f.owner).Close()
	require.Eventually(t, func() bool {
		response, _ := readRow(true)
		return response.GetRegionError().GetNotLeader().GetLeader() != nil
	}, 10*time.Second, 10*time.Millisecond)
}
