package trace

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

const boundedAsyncCommitTrace = `{"op":"get","request":{"key":"a","version":5}}
{"op":"prewrite","request":{"mutations":[{"key":"a"}],"primary_lock":"a","start_version":10,"use_async_commit":true,"max_commit_ts":20},"answer":{"min_commit_ts":11}}
{"op":"batch_get","request":{"keys":["a"],"version":30}}`

// newDelayedCluster delays each get and then raises max_ts to PD's timestamp, as a leader move does.
func newDelayedCluster(delay, timestampAdvance time.Duration) *fakeCluster {
	cluster := newFakeCluster()
	cluster.changeRequest = changeMessage(func(request *kvrpcpb.GetRequest) {
		time.Sleep(delay)
		cluster.now += uint64(timestampAdvance.Milliseconds()) << logicalBits
		cluster.state.RaiseMaxTS(request.Context.Peer.StoreId, cluster.now)
	})
	return cluster
}

func TestExactReplayOfASlowSection(t *testing.T) {
	const delay = (exactLeadMS + 1000) * time.Millisecond
	steps, err := Parse(strings.NewReader(boundedAsyncCommitTrace))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		options := Options{IsExact: true}
		replayer := NewReplayer(newDelayedCluster(delay, delay), options)
		require.NoError(t, replayer.Replay(t.Context(), steps))
		require.Equal(t, Stats{CommandCount: 3, VariationCount: 1}, replayer.Stats)

		err := NewReplayer(newDelayedCluster(0, delay), options).Replay(t.Context(), steps)
		require.ErrorContains(t, err, "min_commit_ts: expected 11, got 0", "a fallback within exactSectionTimeout is a mismatch")

		faulty := newDelayedCluster(delay, delay)
		faulty.changeResponse = changeMessage(func(response *kvrpcpb.BatchGetResponse) { response.Pairs = nil })
		require.ErrorContains(t, NewReplayer(faulty, options).Replay(t.Context(), steps), "line 3 (batch_get)")

		options.Record = func(int, proto.Message) {}
		require.ErrorIs(t, NewReplayer(newDelayedCluster(delay, delay), options).Replay(t.Context(), steps), ErrIncompleteRecording)
	})
}

func TestRecordingOfAnAbandonedSectionFails(t *testing.T) {
	steps, err := Parse(strings.NewReader(boundedAsyncCommitTrace))
	require.NoError(t, err)
	cluster := newFakeCluster()
	cluster.changeResponse = changeMessage(func(response *kvrpcpb.ScanLockResponse) { response.Error = &kvrpcpb.KeyError{Abort: "injected"} })
	err = NewReplayer(cluster, Options{IsExact: true, Record: func(int, proto.Message) {}}).Replay(t.Context(), steps)
	require.ErrorIs(t, err, ErrIncompleteRecording)
}
