package future

import (
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryWaiterGetsTheOutcome(t *testing.T) {
	for range 1000 {
		var f Future
		require.False(t, f.IsResolved())
		var waiters sync.WaitGroup
		for range 4 {
			waiters.Go(func() {
				<-f.Done()
				assert.True(t, f.IsResolved())
				assert.Equal(t, io.EOF, f.Err())
			})
		}
		f.Resolve(io.EOF)
		waiters.Wait()
	}
}

func TestFutureWithoutWaiterAllocatesNothing(t *testing.T) {
	f := new(Future)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		*f = Future{}
		f.Resolve(nil)
		<-f.Done()
	}))
}
