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
{"op":"prewrite","request":{"mutations":[{"key":"a"}],"primary_lock":"a","start_version":10,"for_update_ts":10,"pessimistic_actions":["SKIP_PESSIMISTIC_CHECK"],"use_async_commit":true,"max_commit_ts":20},"answer":{"min_commit_ts":11}}
{"op":"batch_get","request":{"keys":["a"],"version":30}}`

// newDelayedCluster delays the first get and then raises max_ts to PD's timestamp, as a leader move does.
func newDelayedCluster(delay, timestampAdvance time.Duration) *fakeCluster {
	cluster := newFakeCluster()
	cluster.changeRequest = changeMessage(func(request *kvrpcpb.GetRequest) {
		cluster.changeRequest = nil
		time.Sleep(delay)
		cluster.now += uint64(timestampAdvance.Milliseconds()) << logicalBits
		cluster.state.RaiseMaxTS(request.Context.Peer.StoreId, cluster.now)
	})
	return cluster
}

func TestExactReplayOfASlowSection(t *testing.T) {
	const delay, excessiveDelay = (exactLeadMS + 1000) * time.Millisecond, (maxLeadMS + 1000) * time.Millisecond
	for name, test := range map[string]struct {
		delay, timestampAdvance time.Duration
		suffix, expectedError   string
		changeResponse          func(proto.Message)
	}{
		"within the longest lead": {delay: delay, timestampAdvance: delay},
		"too slow for every lead": {delay: excessiveDelay, timestampAdvance: excessiveDelay, expectedError: "too slow: within 56s, PD's timestamps passed"},
		"early fallback":          {timestampAdvance: excessiveDelay, expectedError: "min_commit_ts: expected 11, got 0"},
		"late fallback without a raise": {
			delay: delay, expectedError: "min_commit_ts: expected 11, got 0",
			changeResponse: changeMessage(func(response *kvrpcpb.PrewriteResponse) { response.MinCommitTs = 0 }),
		},
		"wrong min_commit_ts": {
			delay: delay, timestampAdvance: delay, expectedError: "min_commit_ts: expected 11, got 0",
			changeResponse: changeMessage(func(response *kvrpcpb.PrewriteResponse) { response.MinCommitTs = 0 }),
		},
		"wrong read": {
			delay: delay, timestampAdvance: delay, expectedError: "line 3 (batch_get)",
			changeResponse: changeMessage(func(response *kvrpcpb.BatchGetResponse) { response.Pairs = nil }),
		},
		"different recorded answer": {
			delay: delay, expectedError: "differ from the recorded answer",
			suffix: `{"op":"batch_get","request":{"keys":["b"],"version":30},"answer":{"pairs":[{"key":"b"}]}}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			steps, err := Parse(strings.NewReader(boundedAsyncCommitTrace + "\n" + test.suffix))
			require.NoError(t, err)
			synctest.Test(t, func(t *testing.T) {
				cluster := newDelayedCluster(test.delay, test.timestampAdvance)
				cluster.changeResponse = test.changeResponse
				replayer := NewReplayer(cluster, Options{IsExact: true})
				if err := replayer.Replay(t.Context(), steps); test.expectedError != "" {
					require.ErrorContains(t, err, test.expectedError)
				} else {
					require.NoError(t, err)
					require.Equal(t, Stats{CommandCount: 3, AnswerCount: 1}, replayer.Stats)
				}
			})
		})
	}
}

func TestExactReplayStartsAboveAnEarlierReplay(t *testing.T) {
	steps, err := Parse(strings.NewReader(boundedAsyncCommitTrace + "\n" + `{"op":"get","request":{"key":"b","version":"10000:0"}}`))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster()
		for range 2 {
			require.NoError(t, NewReplayer(cluster, Options{IsExact: true}).Replay(t.Context(), steps))
		}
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
