package atomicmax

import (
	"math"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRaiseComparesInTheValueType(t *testing.T) {
	var signed Value[int64]
	signed.Raise(5)
	signed.Raise(-1)
	require.EqualValues(t, 5, signed.Load())

	var unsigned Value[uint64]
	unsigned.Raise(math.MaxUint64)
	unsigned.Raise(5)
	require.Equal(t, uint64(math.MaxUint64), unsigned.Load())
}

func TestConcurrentRaisesNeverLowerTheValue(t *testing.T) {
	const goroutineCount, limit = 8, 80_000
	var value Value[int64]
	var group sync.WaitGroup
	for first := range int64(goroutineCount) {
		group.Go(func() {
			for candidate := first; candidate < limit; candidate += goroutineCount {
				if value.Raise(candidate); !assert.GreaterOrEqual(t, value.Load(), candidate) {
					return
				}
			}
		})
	}
	group.Wait()
	require.EqualValues(t, limit-1, value.Load())
}
