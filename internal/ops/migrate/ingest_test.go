package migrate

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/cdcclient"
	"github.com/parvane/kvbridge/internal/ops/importclient"
)

func (s *testSide) ingestRow(key []byte, commitTS uint64) {
	require.Eventually(s.t, func() bool {
		owner, _ := s.Adapter(s.FindOwner(key)).Regions().GetOwnerByKey(key)
		connection, err := transport.Security{}.DialGRPC(owner.Address)
		require.NoError(s.t, err)
		defer connection.Close()
		region := owner.Region
		metas, err := importclient.OpenWriter(s.t.Context(), []*grpc.ClientConn{connection}, importclient.NewMeta(region.Meta()), false).
			SendPairs(commitTS, &import_sstpb.Pair{Key: key, Value: []byte("ingested")}).Close()
		if err != nil {
			return false
		}
		response, err := import_sstpb.NewImportSSTClient(connection).MultiIngest(s.t.Context(), &import_sstpb.MultiIngestRequest{
			Context: &kvrpcpb.Context{RegionId: region.ID, RegionEpoch: region.Epoch(), Peer: region.Leader()}, Ssts: metas})
		return err == nil && response.Error == nil
	}, testTimeout, pollInterval)
}

func TestIngestCancelsAComparison(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	requireComparison(t, m, CompareOptions{})
	source.ingestRow([]byte(formatKey(100)+"x"), 1) // No feed reaches back to this timestamp.
	requireCutOverError(t, m, true, ErrNotCompared)
	requireCopy(t, m, true)
	require.Equal(t, source.readAll(), target.readAll())
}

// The lock keeps the sync point below the ingested row while the source reports the ingest.
func TestIngestAboveALaggingSyncPointCancelsAComparison(t *testing.T) {
	t.Parallel()
	m, source, _ := startFollowedCopy(t)
	requireComparison(t, m, CompareOptions{})
	olderTS, newerTS := source.getTimestamp(), source.getTimestamp()
	source.prewriteKey(formatKey(1), formatKey(1), olderTS)
	source.prewriteKey(formatKey(2), formatKey(2), newerTS)
	source.ingestRow([]byte(formatKey(300)+"x"), source.getTimestamp())
	// A feed of its own shows when the source has sent its last report of the ingest.
	endTS := source.getTimestamp()
	observer := startFeed(t.Context(), m.source, endTS, newChangeSet(m.config.ChangedKeyBytes))
	defer observer.stop()
	require.Eventually(t, func() (hasPassed bool) {
		observer.subscriber.VisitRanges(func(current cdcclient.Range) {
			hasPassed = hasPassed || current.Span.Contains([]byte(formatKey(300))) && getElapsed(endTS, current.ResolvedTS) > time.Second
		})
		return hasPassed
	}, testTimeout, pollInterval)
	source.rollBackKey(formatKey(1), olderTS)
	waitForState(t, m, func(current state) bool { return current.SyncPoint.SourceTS >= newerTS })
	source.rollBackKey(formatKey(2), newerTS)
	requireCutOverError(t, m, true, ErrNotCompared)
}

func TestIngestOfFutureRowsPreventsACutOver(t *testing.T) {
	t.Parallel()
	for side, expected := range []error{ErrSourceIsWritten, errComparisonOutdated} {
		m, source, target := startFollowedCopy(t)
		written := []*testSide{source, target}[side]
		written.ingestRow([]byte(formatKey(300)+"x"), written.getTimestamp()+oracle.ComposeTS(time.Hour.Milliseconds(), 0))
		requireCutOverError(t, m, false, expected)
	}
}

func TestRepeatedCutOverFindsAnIngestOfFutureRows(t *testing.T) {
	t.Parallel()
	m, source, _ := startFollowedCopy(t)
	requireCutOver(t, m)
	source.ingestRow([]byte(formatKey(300)+"x"), source.getTimestamp()+oracle.ComposeTS(time.Hour.Milliseconds(), 0))
	requireCutOverError(t, m, false, ErrSourceIsWritten)
}
