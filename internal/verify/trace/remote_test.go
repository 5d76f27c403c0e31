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
