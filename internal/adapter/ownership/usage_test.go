package ownership

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritesBesideTheEndOfAPeriodAreNotCountedAsReads(t *testing.T) {
	const writeCount = 1_000_000
	var u usage
	var isFinished atomic.Bool
	go func() {
		defer isFinished.Store(true)
		for range writeCount {
			u.recordRequest(nil, 10, 1)
		}
	}()
	var requests, reads, writes float64
	for isLast := false; !isLast; {
		isLast = isFinished.Load()
		load := u.endPeriod()
		requests, reads, writes = requests+load.Requests, reads+load.ReadRequests, writes+load.WriteRequests
	}
	require.Equal(t, []float64{writeCount, 0, writeCount}, []float64{requests, reads, writes})
}
