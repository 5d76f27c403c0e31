package main

import (
	"bytes"
	"context"

	"github.com/parvane/kvbridge/internal/ops/txnclient"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

const (
	usualRegionCount = 2000
	rowsPerRegion    = 10
)

// lookUpRegion asks PD for a region of a table that was split at every rowsPerRegion rows.
func (v *view) lookUpRegion(ctx context.Context, index int64) error {
	key := v.EncodeKey(index * rowsPerRegion)
	region, err := v.frontend.Store.GetRegionCache().BatchLoadRegionsWithKeyRange(txnclient.NewBackoffer(ctx), key, v.EncodeKey(index*rowsPerRegion+1), 1)
	if err != nil {
		return err
	}
	if len(region) != 1 || index > 0 && !bytes.Equal(region[0].StartKey(), key) {
		return measure.Violationf("PD has no region that starts at key %x", key)
	}
	return nil
}

// loadRegions times its own steps, so that the group creates its many regions only once.
func loadRegions(ctx context.Context, s *session) (err error) {
	regionCount := s.scaleSize(usualRegionCount)
	if s.newest, err = s.createTable(ctx, shape{rowCount: regionCount * rowsPerRegion, rowBytes: narrowRowBytes}); err != nil {
		return err
	}
	v := &s.newest
	return chain(
		s.measureLoadStep("split", func(ctx context.Context) error {
			return dataset.SplitRegions(ctx, s.frontend, v.listSplitKeys(regionCount))
		}),
		func(ctx context.Context) error { return dataset.CacheRegions(ctx, s.pool, v.getAllKeys()) },
		s.measureLoadStep("insert", v.apply(inBulk, insertRows)),
		v.checkContent,
	)(ctx)
}

func timeRegionLookups(ctx context.Context, s *session) error {
	return s.measure(ctx, repeat(s.newest.rowCount/rowsPerRegion, bulkSessionCount, s.newest.lookUpRegion))
}

// timeLockScan is the scan of every region with which garbage collection starts.
func timeLockScan(ctx context.Context, s *session) error {
	return s.measure(ctx, func(ctx context.Context) error { return s.newest.checkLockCount(ctx, 0) })
}

func timeUpdateOfAllRegions(ctx context.Context, s *session) error {
	return timeUpdate(inOneTransaction(frontend.Optimistic))(ctx, s, &s.newest)
}

func timeDropOfAllRegions(ctx context.Context, s *session) error { return s.timeDrop(ctx, &s.newest) }
