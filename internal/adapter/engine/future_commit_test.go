package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// checkScanOfUncoveredCommit returns a violation if a scan that outlives its range hides an earlier owner's
// commit at commitTS. RaiseMaxCommitTS does not cover that commit, as after a failover if it was over 60 s ahead.
func checkScanOfUncoveredCommit(t *testing.T, commitTS, storedBoundTS uint64) error {
	const issuedTS = 30
	config := newTestConfig()
	config.GetSafePoint = func(context.Context) (uint64, error) { return 0, nil }
	config.GetIssuedTimestamp = func() uint64 { return issuedTS }
	config.ReadFutureCommitTS = func(context.Context) (uint64, error) { return storedBoundTS, nil }
	o := startOwner(t, memkv.New(), config)
	require.Greater(t, makePut(commitTS, "").StartTS, uint64(issuedTS))
	require.NoError(t, errors.Join(o.put("a", 10, "old"), o.put("b", 10, "old"), o.put("c", 10, "old"), o.put("d", commitTS, "future")))
	o = o.moveToNewOwner()
	o.engine.RaiseMaxTS(issuedTS)
	o.engine.RaiseMaxCommitTS(issuedTS)
	o.Range = o.engine.OpenRange(o.Bounds(), nil, o.engine.store.Versions.Latest.Load())

	moveRange := sync.OnceFunc(func() { o.moveToNewOwner() })
	var descriptions []string
	err := o.Read(t.Context(), ReadOptions{Timestamp: mvcc.MaxTimestamp, Atomic: true, CanOutliveRange: true}, func(s mvcc.Snapshot) (err error) {
		descriptions, err = describeScans(s, moveRange, mvcc.ScanOptions{Timestamp: mvcc.MaxTimestamp, ExpectedRowCount: 1})
		return err
	})
	if err != nil {
		require.ErrorIs(t, err, ErrRangeClosed)
	} else if expected := fmt.Sprintf("d at %d", commitTS); !slices.Contains(descriptions, expected) {
		return fmt.Errorf("scan returned %q, which lacks %q", descriptions, expected)
	}
	return nil
}

func TestScanAcrossAMoveHidesNoCommitFarAheadOfPlacement(t *testing.T) {
	require.NoError(t, checkScanOfUncoveredCommit(t, oracle.ComposeTS(600_000, 0), 0))
}

func TestScanAcrossAMoveHidesNoFutureCommitThatPlacementAlmostReaches(t *testing.T) {
	commitTS := oracle.ComposeTS(1000, 0)
	require.NoError(t, checkScanOfUncoveredCommit(t, commitTS, commitTS))
}
