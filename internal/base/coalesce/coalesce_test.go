package coalesce_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/coalesce"
)

func TestCallersShareOnlyACallThatStartsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group coalesce.Group[int]
		release, callCount := make(chan struct{}), 0
		countCall := func() (int, error) {
			callCount++
			<-release
			return callCount, nil
		}
		results := make([]int, 4)
		for index := range results {
			go func() { results[index], _ = group.Call(t.Context(), 1, countCall) }()
			synctest.Wait()
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := group.Call(ctx, 1, countCall)
		require.ErrorIs(t, err, context.Canceled)

		close(release)
		synctest.Wait()
		require.Equal(t, []int{1, 2, 2, 2}, results)
	})
}
