package restore

import (
	"context"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

const maxConcurrency = 16

// visitConcurrently calls visit with each index below count, until one call fails.
func visitConcurrently(ctx context.Context, activity string, count int, visit func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrency)
	var doneCount atomic.Int64
	progressLog := rate.Sometimes{Interval: maxSilentDuration}
	progressLog.Do(func() {}) // A short pass logs nothing.
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		progressLog.Do(func() { slog.Info(activity, "done", doneCount.Load(), "total", count) })
		group.Go(func() error {
			defer doneCount.Add(1)
			return visit(groupContext, index)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
