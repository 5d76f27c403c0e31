package engine

import (
	"context"
	"math"

	"github.com/parvane/kvbridge/internal/adapter/engine/latch"
	"github.com/parvane/kvbridge/internal/adapter/engine/packer"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// runWithoutLatches runs work that commits and needs no latch. It continues if the caller leaves, and makes a region transfer wait.
func (r *Range) runWithoutLatches(ctx context.Context, work func() error) error {
	request := &latch.Request{}
	if err := r.requestLatches(request); err != nil {
		return err
	}
	go func() { r.releaseLatches(request, work(), nil) }()
	return r.engine.store.WaitForResult(ctx, &request.Outcome)
}

// IsEmpty reports whether the range is loaded and has neither segments nor logged writes, so that a split has nothing to write.
func (r *Range) IsEmpty() bool {
	return r.IsLoaded() && len(r.tables.GetDirectory().GetManifests()) == 0 && !r.log.GetOverlay().HasChangedSince(math.MaxInt64)
}

// PrepareSplit does most of the work of CutForSplit while the loaded range serves.
func (r *Range) PrepareSplit(ctx context.Context, keys [][]byte) error {
	return r.runWithoutLatches(ctx, func() error { return r.CutForSplit(keys) })
}

// CutForSplit divides the segments at the ascending, distinct keys. A split requires it after Close.
func (r *Range) CutForSplit(keys [][]byte) error {
	return r.log.CutSegments(mvcc.ListCutKeys(keys)...)
}

// PackPlainHeads converts some of the heads that were written in format 2, and reports whether there were any.
func (r *Range) PackPlainHeads(ctx context.Context) (hasPacked bool, err error) {
	directory := r.tables.GetDirectory()
	if directory.IsPacked() || r.engine.format.Load().Version < mvcc.FormatVersion3 {
		return false, nil
	}
	if err := r.Load(ctx); err != nil {
		return false, err
	}
	err = r.runWithoutLatches(ctx, func() (err error) {
		hasPacked := false
		if !r.hasNoPlainKeys.Load() {
			hasPacked, err = r.log.PackPlainHeads()
		}
		// In format 3 a checkpoint writes plain heads only beside others.
		if !hasPacked && err == nil {
			directory.MarkPacked(r.engine.store.Versions.Latest.Load())
		}
		return err
	})
	return err == nil && !directory.IsPacked(), err
}

// JoinSegments joins some of the small segments that cuts and deletions have left, and reports whether there were any.
// It does nothing while the range may have plain heads.
func (r *Range) JoinSegments(ctx context.Context) (hasJoined bool, err error) {
	if directory := r.tables.GetDirectory(); !directory.IsPacked() || packer.FindSmallSegments(r.engine.config.Packing, directory.GetManifests()) == nil {
		return false, nil
	}
	err = r.runWithoutLatches(ctx, func() error {
		_, err := r.log.JoinSegments()
		return err
	})
	return err == nil, err
}
