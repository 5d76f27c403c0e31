package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func TestScanAcrossAMoveShowsCommitWithFutureStartTS(t *testing.T) {
	const issuedTS, commitTS = 30, 36
	config := newTestConfig()
	config.GetSafePoint = func(context.Context) (uint64, error) { return 0, nil }
	config.GetIssuedTimestamp = func() uint64 { return issuedTS }
	o := startOwner(t, memkv.New(), config)
	require.Greater(t, makePut(commitTS, "").StartTS, uint64(issuedTS))
	require.NoError(t, errors.Join(o.put("a", 10, "old"), o.put("b", 10, "old"), o.put("c", 10, "old"), o.put("d", commitTS, "future")))
	o = o.moveToNewOwner()
	o.engine.RaiseMaxTS(issuedTS)
	o.Range = o.engine.OpenRange(o.Bounds(), nil, o.engine.versions.latest.Load())

	moveRange := sync.OnceFunc(func() { o.moveToNewOwner() })
	var descriptions []string
	err := o.Read(t.Context(), ReadOptions{Timestamp: mvcc.MaxTimestamp, Atomic: true, CanOutliveRange: true}, func(s mvcc.Snapshot) (err error) {
		descriptions, err = describeScans(s, moveRange, mvcc.ScanOptions{Timestamp: mvcc.MaxTimestamp, ExpectedRowCount: 1})
		return err
	})
	var violation error
	if err != nil {
		require.ErrorIs(t, err, ErrRangeClosed)
	} else if expected := fmt.Sprintf("d at %d", commitTS); !slices.Contains(descriptions, expected) {
		violation = fmt.Errorf("scan returned %q, which lacks %q", descriptions, expected)
	}
	knownbug.Expect(t, "A scan across a move hides a commit with a future start timestamp", violation)
}
