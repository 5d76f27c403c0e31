package importsst_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestRefusedIngestOfFutureRowsLeavesNoRecordInTheFuture(t *testing.T) {
	t.Parallel()
	f := startFixture(t, nil)
	futureTS := f.getTimestamp() + oracle.ComposeTS(time.Hour.Milliseconds(), 0)
	files := f.closeFile(f.openFile(f.newMeta("t")).SendPairs(futureTS, makePairs("t", 10, 10, "")...))
	hasFutureRecord := func() bool {
		changes, err := topology.ReadRangeChanges(t.Context(), f.DB, 0)
		require.NoError(t, err)
		return slices.ContainsFunc(changes, func(change topology.RangeChange) bool { return change.EndTS == futureTS })
	}
	f.faults[f.getOwnerIndex(f.getRegion("t"))].FailCommit(matchPublication, kv.ErrTransactionTooLarge)
	require.NotEmpty(t, f.ingest("t", files))
	require.False(t, hasFutureRecord())
	require.Empty(t, f.ingest("t", files))
	require.True(t, hasFutureRecord())
}
