package preempt

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
)

// lockingPool locks its mutex often enough for about 50 pauses.
type lockingPool struct {
	mem.NopBufferPool
	mutex Mutex
}

func (p *lockingPool) Put(*[]byte) {
	for range 50 * backgroundPeriod {
		p.mutex.Lock()
		p.mutex.Unlock() //nolint:staticcheck // It only pauses.
	}
}

func TestReleaseOfAGRPCBufferDoesNotPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		SetSchedule(&Schedule{Period: 1})
		defer SetSchedule(nil)
		pool, initialCount := &lockingPool{}, GetPauseCount()
		mem.NewBuffer(pool.Get(4096), pool).Free()
		require.Equal(t, initialCount, GetPauseCount())
		pool.Put(nil)
		require.Greater(t, GetPauseCount(), initialCount)
	})
}
