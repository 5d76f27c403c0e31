package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/adapter/txn"
)

// listSafeTSReaders returns a function for placement and one for each adapter but the first owner.
func (f *peerFixture) listSafeTSReaders() []func() uint64 {
	readers := []func() uint64{func() uint64 {
		safeTS, _, err := f.placement.GetMinResolvedTSByStoresIDs(f.t.Context(), nil)
		require.NoError(f.t, err)
		return safeTS
	}}
	for offset := 1; offset < peerCount; offset++ {
		client, _ := f.dialPeer((f.owner + offset) % peerCount)
		readers = append(readers, func() uint64 {
			response, err := client.GetStoreSafeTS(f.t.Context(), &kvrpcpb.StoreSafeTSRequest{})
			require.NoError(f.t, err)
			return response.SafeTs
		})
	}
	return readers
}

func (f *peerFixture) waitForSafeTS(ts uint64) {
	for _, readSafeTS := range f.listSafeTSReaders() {
		for deadline := time.Now().Add(time.Minute); readSafeTS() < ts; time.Sleep(10 * time.Millisecond) {
			require.True(f.t, time.Now().Before(deadline), "the safe timestamp stays below %d", ts)
		}
	}
}

func TestSafeTSStaysBelowLockOfMovedRegionOnEveryPeer(t *testing.T) {
	f := startPeerFixture(t)
	previous := f.getTimestamp()
	minCommitTS := f.prewriteRow(false).MinCommitTs
	_, err := f.client.SplitRegions(t.Context(), [][]byte{[]byte("a"), []byte("x")}, true, nil)
	require.NoError(t, err)
	f.waitForSafeTS(previous)
	f.owner = f.FindOwner(rowKey)
	readers := f.listSafeTSReaders()
	highest := slices.Repeat([]uint64{previous}, len(readers))
	stopped := make(chan error, 1)
	go func() { stopped <- f.Adapter(f.owner).Shutdown(t.Context()) }()
	for len(stopped) == 0 {
		for index, readSafeTS := range readers {
			safeTS := readSafeTS()
			require.GreaterOrEqual(t, safeTS, highest[index])
			require.Less(t, safeTS, minCommitTS)
			highest[index] = safeTS
		}
	}
	require.NoError(t, <-stopped)
}

func TestBroadcastMinCommitTSAdvancesSafeTS(t *testing.T) {
	f := startPeerFixture(t)
	startTS := f.getTimestamp()
	require.Empty(t, f.sendRequest(tikvrpc.CmdFlush, &kvrpcpb.FlushRequest{
		Mutations: []*kvrpcpb.Mutation{{Key: rowKey, Value: rowValue}}, PrimaryKey: rowKey,
		StartTs: startTS, MinCommitTs: startTS + 1, Generation: 1, LockTtl: 60_000,
	}).(*kvrpcpb.FlushResponse).Errors)
	f.waitForSafeTS(startTS)
	minCommitTS := f.getTimestamp() + 1
	owner, _ := f.dialPeer(f.owner)
	_, err := owner.BroadcastTxnStatus(t.Context(), &kvrpcpb.BroadcastTxnStatusRequest{
		TxnStatus: []*kvrpcpb.TxnStatus{{StartTs: startTS, MinCommitTs: minCommitTS}}})
	require.NoError(t, err)
	f.waitForSafeTS(minCommitTS - 1)
	require.Equal(t, minCommitTS-1, f.listSafeTSReaders()[0]())
}

func TestLockHoldsBackOnlyTheSafeTSOfItsRegion(t *testing.T) {
	f := startPeerFixture(t)
	f.prewriteRow(false)
	_, err := f.client.SplitRegions(t.Context(), [][]byte{[]byte("a")}, false, nil)
	require.NoError(t, err)
	now, bound := f.getTimestamp(), txn.EncodeKey([]byte("a"))
	for index := range peerCount {
		client, _ := f.dialPeer(index)
		readSafeTS := func(keys *kvrpcpb.KeyRange) uint64 {
			response, err := client.GetStoreSafeTS(t.Context(), &kvrpcpb.StoreSafeTSRequest{KeyRange: keys})
			require.NoError(t, err)
			return response.SafeTs
		}
		require.Eventually(t, func() bool { return readSafeTS(&kvrpcpb.KeyRange{EndKey: bound}) >= now }, time.Minute, 10*time.Millisecond)
		require.Less(t, readSafeTS(&kvrpcpb.KeyRange{StartKey: bound}), now)
		require.Less(t, readSafeTS(nil), now)
	}
}

func TestFollowerRefusesStaleReadAboveItsSafeTS(t *testing.T) {
	f := startPeerFixture(t)
	earlierTS := f.getTimestamp()
	f.prewriteRow(false)
	f.waitForSafeTS(earlierTS)
	client, peer := f.dialPeer(f.follower)
	peer.StaleRead = true
	response, err := client.KvGet(t.Context(), &kvrpcpb.GetRequest{Context: peer, Key: []byte("other"), Version: f.getTimestamp()})
	require.NoError(t, err)
	require.GreaterOrEqual(t, response.RegionError.GetDataIsNotReady().GetSafeTs(), earlierTS)
	response, err = client.KvGet(t.Context(), &kvrpcpb.GetRequest{Context: peer, Key: []byte("other"), Version: earlierTS})
	require.NoError(t, err)
	require.True(t, response.NotFound, response)
}
