package reference

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/verify/pddouble/tikvtest"
)

// The first region's end then decodes to the empty key, which client-go takes for the end of the key space.
func TestEmptySplitKeyGivesOverlappingRegionsOnTiKV(t *testing.T) {
	tikv := connectEngine(t, tikvtest.Start(t, "--cores", "4", "--cache-mib", "128", "--balance-leaders=false").PDAddresses, true)
	s := tikv.openSession(t, "empty", tikv.getTimestamp(t))
	s.waitUntil("the first region", func() bool { return s.locateRegion(nil) })
	parts := s.requireSuccess(&kvrpcpb.SplitRegionRequest{SplitKeys: [][]byte{{}}}).(*kvrpcpb.SplitRegionResponse).Regions
	require.Len(t, parts, 2)
	_, end, err := codec.DecodeBytes(parts[0].EndKey, nil)
	require.NoError(t, err)
	require.Empty(t, end)
}
