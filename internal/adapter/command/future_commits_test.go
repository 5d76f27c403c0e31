package command

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

func TestOnlyCommitsFarAheadOfPlacementStoreABound(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		readBound := func() uint64 {
			boundTS, err := topology.ReadFutureCommitTS(f.ctx, f.store)
			require.NoError(t, err)
			return boundTS
		}
		commitKey := func(key string, commitTS uint64) (boundTS uint64) {
			response, err := f.KvCommit(f.ctx, &kvrpcpb.CommitRequest{
				Context: f.context, StartVersion: f.prewriteKeys("value", []byte(key)), CommitVersion: commitTS, Keys: [][]byte{[]byte(key)}})
			require.NoError(t, err)
			require.Equal(t, &kvrpcpb.CommitResponse{CommitVersion: commitTS}, response)
			return readBound()
		}
		require.Zero(t, commitKey("a", addDuration(f.allocateTS(), maxTimestampDrift)))
		futureTS := addDuration(f.allocateTS(), maxTimestampDrift+time.Second)
		require.GreaterOrEqual(t, commitKey("b", futureTS), futureTS)

		onePhase := f.buildPrewrite(f.allocateTS(), []byte("value"), []byte("c"))
		onePhase.TryOnePc, onePhase.MinCommitTs = true, addDuration(f.allocateTS(), time.Hour)
		response, err := f.KvPrewrite(f.ctx, onePhase)
		require.NoError(t, err)
		require.Equal(t, onePhase.MinCommitTs, response.OnePcCommitTs)
		require.GreaterOrEqual(t, readBound(), response.OnePcCommitTs)

		require.Equal(t, mvcc.MaxTimestamp-1, commitKey("d", mvcc.MaxTimestamp-1))
	})
}
