package coprocessor_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/plan"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

// loadingSnapshot holds the reply budget for sizeMiB of values, and loads one MiB in 10 ms.
type loadingSnapshot struct {
	scan.Snapshot
	sizeMiB int
}

func (s loadingSnapshot) Scan(options scan.Options) (scan.Iterator, error) {
	var charge replybudget.Charge
	defer charge.Release()
	if err := charge.AddLoad(min(s.sizeMiB, 8) << 20); err != nil {
		return nil, err
	}
	time.Sleep(time.Duration(s.sizeMiB) * 10 * time.Millisecond)
	return s.Snapshot.Scan(options)
}

func TestShorterQueryIsNotOvertakenByLaterWideScans(t *testing.T) {
	require.Zero(t, countOvertakingScans(t, 2))
	require.Zero(t, countOvertakingScans(t, 4))
}

func TestQueryWithFullReadAheadIsNotOvertakenByLaterWideScans(t *testing.T) {
	// In order of arrival, at most one scan of each client would finish first.
	// Some orders of goroutines hide the bug, so one trial does not show that it is gone.
	var violation error
	for trial := 0; trial < 50 && violation == nil; trial++ {
		if count := countOvertakingScans(t, 8); count > 2*wideClientCount {
			violation = fmt.Errorf("%d scans of %d clients finished while the query waited", count, wideClientCount)
		}
	}
	knownbug.Expect(t, "Scans of wide rows overtake each other", violation)
}

const wideClientCount = 100

// countOvertakingScans returns the scans that finish before a query of shortMiB.
func countOvertakingScans(t *testing.T, shortMiB uint64) (count int64) {
	synctest.Test(t, func(t *testing.T) {
		const wideScanCount, wideMiB = 1000, 24
		table := newNumberTable(1)
		service := coprocessor.NewServiceOnSnapshots(1<<40, func(_ *kvrpcpb.Context, sizeMiB uint64) (scan.Snapshot, error) {
			return loadingSnapshot{new(*table), int(sizeMiB)}, nil
		})
		runQuery := func(sizeMiB uint64) {
			request, err := newDAGRequest(t, plan.NewDAG(1, numberScan)), replybudget.ErrExhausted
			for request.StartTs = sizeMiB; errors.Is(err, replybudget.ErrExhausted); {
				_, err = service.Coprocessor(t.Context(), request)
			}
			assert.NoError(t, err)
		}
		var finishedCount atomic.Int64
		var clients sync.WaitGroup
		defer clients.Wait()
		for range wideClientCount {
			clients.Go(func() {
				for runQuery(wideMiB); finishedCount.Add(1) < wideScanCount; {
					runQuery(wideMiB)
				}
			})
			time.Sleep(time.Microsecond)
		}
		runQuery(shortMiB)
		count = finishedCount.Load()
	})
	return count
}
