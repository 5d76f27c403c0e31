package trace

import (
	"context"
	"strings"
	"testing"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

// recordingCluster collects the logical parts of the start timestamps of prewrites.
type recordingCluster struct {
	*RemoteCluster
	logicalParts map[uint64]bool
}

func (c recordingCluster) Send(ctx context.Context, storeID uint64, request proto.Message, via Transport) (proto.Message, error) {
	if prewrite, isPrewrite := request.(*kvrpcpb.PrewriteRequest); isPrewrite {
		c.logicalParts[prewrite.StartVersion%(1<<logicalBits)] = true
	}
	return c.RemoteCluster.Send(ctx, storeID, request, via)
}

// Sections with equal logical parts share start timestamps whenever they overlap in time.
func TestSeparateProcessesUseDifferentStartTimestamps(t *testing.T) {
	const processCount = 4
	steps, err := Parse(strings.NewReader(`{"op":"prewrite","request":{"mutations":[{"key":"a","value":"1"}],"primary_lock":"a","start_version":10}}`))
	require.NoError(t, err)
	cluster, logicalParts := testcluster.Start(t, testcluster.Options{}), map[uint64]bool{}
	for range processCount {
		localSectionCount.Store(0)
		remote, err := Connect(t.Context(), cluster.PlacementAddresses(), transport.Security{})
		require.NoError(t, err)
		t.Cleanup(remote.Close)
		require.NoError(t, NewReplayer(recordingCluster{remote, logicalParts}, Options{}).Replay(t.Context(), steps))
	}
	require.Len(t, logicalParts, processCount)
}

func TestSectionShiftedIntoThePastSendsNothingBelowSafePoint(t *testing.T) {
	for name, test := range map[string]struct {
		readTS                     string
		commandCount, skippedCount int
	}{
		"waits":          {readTS: "10000:0", commandCount: 2},
		"skips commands": {readTS: "600000:0", commandCount: 1, skippedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			const safePointAgeMS = 9_000
			steps, err := Parse(strings.NewReader(`{"op":"prewrite","request":{"mutations":[{"key":"a"}],"primary_lock":"a","start_version":10}}
{"op":"get","request":{"key":"a","version":"` + test.readTS + `"}}`))
			require.NoError(t, err)
			remote, err := Connect(t.Context(), testcluster.Start(t, testcluster.Options{}).PlacementAddresses(), transport.Security{})
			require.NoError(t, err)
			t.Cleanup(remote.Close)
			now, err := remote.GetTimestamp(t.Context())
			require.NoError(t, err)
			cluster := safePointCheckingCluster{remote, t, now - safePointAgeMS<<logicalBits}
			require.NoError(t, remote.SetSafePoint(t.Context(), cluster.safePoint))

			replayer := NewReplayer(cluster, Options{})
			require.NoError(t, replayer.Replay(t.Context(), steps))
			require.Equal(t, test.commandCount, replayer.Stats.CommandCount)
			require.Equal(t, test.skippedCount, replayer.Stats.SkippedCount)
		})
	}
}

// safePointCheckingCluster fails the test at a prewrite that does not start above safePoint.
type safePointCheckingCluster struct {
	*RemoteCluster
	t         *testing.T
	safePoint uint64
}

func (c safePointCheckingCluster) Send(ctx context.Context, storeID uint64, request proto.Message, via Transport) (proto.Message, error) {
	if prewrite, isPrewrite := request.(*kvrpcpb.PrewriteRequest); isPrewrite && prewrite.StartVersion <= c.safePoint {
		c.t.Errorf("start_version %d is not above the safe point %d", prewrite.StartVersion, c.safePoint)
	}
	return c.RemoteCluster.Send(ctx, storeID, request, via)
}
