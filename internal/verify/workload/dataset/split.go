package dataset

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

const (
	// maxScatteredCount bounds the regions that one call scatters. Further split
	// keys divide those regions, and the pieces stay with their owner.
	maxScatteredCount = 512
	splitWorkerCount  = 8
)

// SplitRegions splits at keys and spreads the new regions over the adapters.
// Existing boundaries are skipped.
func SplitRegions(ctx context.Context, f *frontend.Frontend, keys [][]byte) error {
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	groups := slices.Collect(slices.Chunk(keys, len(keys)/maxScatteredCount+1))
	firstKeys := make([][]byte, len(groups))
	for i, group := range groups {
		firstKeys[i] = group[0]
	}
	if err := splitAt(ctx, f, firstKeys, true); err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(splitWorkerCount)
	for _, group := range groups {
		workers.Go(func() error { return splitAt(ctx, f, group[1:], false) })
	}
	return workers.Wait()
}

func splitAt(ctx context.Context, f *frontend.Frontend, keys [][]byte, scatter bool) error {
	if len(keys) == 0 {
		return nil
	}
	err := frontend.Retry(ctx, func() error {
		regionIDs, err := f.Store.SplitRegions(ctx, keys, scatter, nil)
		for i := 0; scatter && err == nil && i < len(regionIDs); i++ {
			err = f.Store.WaitScatterRegionFinish(ctx, regionIDs[i], 0)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("split regions at %d keys: %w", len(keys), err)
	}
	return nil
}

// SplitEvenly divides the streams into at least regionCount regions of about equal size.
func SplitEvenly(ctx context.Context, e *Environment, streams []Stream, regionCount int) error {
	start := time.Now()
	byteCount := getTotalSize(streams)
	var keys [][]byte
	for _, stream := range streams {
		share := float64(stream.Count) * float64(stream.EntrySize) / float64(byteCount)
		partCount := min(stream.Count, int64(share*float64(regionCount))+1)
		for part := range partCount {
			keys = append(keys, stream.getKey(part*stream.Count/partCount))
		}
	}
	if len(keys) < regionCount {
		return fmt.Errorf("--regions is %d, but the rows allow only %d: raise --rows", regionCount, len(keys))
	}
	if err := SplitRegions(ctx, e.Pool[0], keys); err != nil {
		return err
	}
	e.Printf("split at %d keys in %.1f s", len(keys), time.Since(start).Seconds())
	return nil
}

// CacheRegions loads the regions of keys into every front end's region cache, in
// batches. That is the state of a SQL node that has run for a while; a cold
// cache would ask PD once for each region.
func CacheRegions(ctx context.Context, pool frontend.Pool, keys table.KeyRange) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, f := range pool {
		group.Go(func() error {
			return frontend.Retry(ctx, func() error {
				_, err := f.Store.GetRegionCache().LoadRegionsInKeyRange(tikv.NewBackofferWithVars(ctx, locateBackoffMilliseconds, nil), keys.Start, keys.End)
				return err
			})
		})
	}
	return group.Wait()
}

// DrawKey returns a key of the initial data, chosen by the two arbitrary numbers.
func DrawKey(streams []Stream, streamChoice, positionChoice uint64) []byte {
	stream := streams[streamChoice%uint64(len(streams))]
	if stream.Count == 0 {
		return stream.Range.Start
	}
	return stream.getKey(int64(positionChoice % uint64(stream.Count)))
}
