package admin

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConcurrentReadersOfThrottledPagesKeepToTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readerCount, readCount, rateMiB = 16, 16, 128
		require.Equal(t, 1<<20, GetThrottledPageBytes(rateMiB<<20, readerCount))
		require.Equal(t, 8<<10, GetThrottledPageBytes(1<<20, readerCount))
		db, startTime := ThrottleReads(mebibyteDB{}, rateMiB<<20), time.Now()
		var group sync.WaitGroup
		for range readerCount {
			group.Go(func() {
				for range readCount {
					_, err := db.Read(t.Context(), 1, nil)
					assert.NoError(t, err)
				}
			})
		}
		group.Wait()
		require.InDelta(t, readerCount*readCount/rateMiB, time.Since(startTime).Seconds(), 0.01)
	})
}
