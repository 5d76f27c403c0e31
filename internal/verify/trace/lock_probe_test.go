package trace

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
)

func TestExactReplayReadsLocksAfterLeaderMove(t *testing.T) {
	const failedProbeCount = 10
	for name, injectFault := range map[string]func(*fakeCluster) func(proto.Message){
		"leader moves after the prewrite": func(cluster *fakeCluster) func(proto.Message) {
			return changeMessage(func(*kvrpcpb.PrewriteResponse) {
				for _, region := range cluster.state.GetRegions() {
					cluster.moveLeader(region.Meta.Id)
				}
			})
		},
		"new leader is not ready": func(*fakeCluster) func(proto.Message) {
			probeCount := 0
			return changeMessage(func(response *kvrpcpb.ScanLockResponse) {
				if probeCount++; probeCount <= failedProbeCount {
					*response = kvrpcpb.ScanLockResponse{RegionError: &errorpb.Error{ServerIsBusy: &errorpb.ServerIsBusy{}}}
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			steps, err := Parse(strings.NewReader(boundedAsyncCommitTrace))
			require.NoError(t, err)
			synctest.Test(t, func(t *testing.T) {
				cluster := newFakeCluster()
				cluster.changeResponse = injectFault(cluster)
				replayer := NewReplayer(cluster, Options{IsExact: true})
				require.NoError(t, replayer.Replay(t.Context(), steps))
				require.Zero(t, replayer.Stats.AbandonedCount)
				require.Equal(t, len(steps), replayer.Stats.CommandCount)
			})
		})
	}
}
