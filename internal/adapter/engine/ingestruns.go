package engine

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/engine/writelog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// errRemovalIsLogged repeats an attachment. A checkpoint's floor cannot pass an uncommitted entry, even one of another key.
var errRemovalIsLogged = errors.New("the log still has the removal of a head in the span of a run")

// GetUploadOptions returns the sizes with which files are staged for any engine of the cluster.
func (e *Engine) GetUploadOptions() upload.WriterOptions {
	// A frame's rows, and what they displace, then fit in one step.
	return upload.WriterOptions{Format: e.format.Load(), PartBytes: e.log.GetStepBytes() / 2,
		BlockBytes: e.config.Packing.BlockBytes, RunBytes: e.config.Packing.SegmentBytes}
}

// applyRuns makes segments of the runs whose keys have no head, and copies the rows of the others.
// Either step also removes its runs from the file, so a successor continues with the rest.
func (in *ingestion) applyRuns(ctx context.Context, file *upload.File, runs []sortedrun.Run) error {
	if len(runs) == 0 {
		return nil
	}
	r := in.region
	keys := kv.Range{Begin: runs[0].FirstKey, End: kv.KeyAfter(runs[len(runs)-1].LastKey)}
	manifests, step, decodedBytes := make([]*segment.Manifest, len(runs)), mvcc.Step{}, int64(0)
	manifestBytes := 0
	for index := range runs {
		// The segments are adjacent, because a read in a gap always goes to the store.
		manifests[index] = &segment.Manifest{Keys: kv.Range{Begin: runs[index].FirstKey, End: keys.End}, Runs: runs[index : index+1 : index+1]}
		if index+1 < len(runs) {
			manifests[index].Keys.End = runs[index+1].FirstKey
		}
		step, decodedBytes = append(step, file.UnlistRun(&runs[index])), decodedBytes+runs[index].DecodedBytes
		manifestBytes += mvcc.Step(manifests[index].Encode(r.engine.format.Load().Limits.ValueBytes)).Size()
	}
	// A small segment is not worth the cuts at its bounds.
	canAttach := decodedBytes >= int64(r.engine.config.Packing.TailBytes) && (len(runs) == 1 || manifestBytes+step.Size() <= r.engine.log.GetStepBytes()/2)
	if canAttach {
		heads, err := r.tables.NewBackgroundReader(ctx).ReadStore([]kv.Query{{Begin: keys.Begin, End: keys.End, Limit: 1}})
		if err != nil {
			return err
		}
		canAttach = len(heads[0].Pairs) == 0
	}
	switch {
	case canAttach:
		return in.attachSegments(keys, manifests, step)
	case len(runs) == 1:
		return in.copyRun(ctx, file, &runs[0])
	}
	if err := in.applyRuns(ctx, file, runs[:len(runs)/2]); err != nil {
		return err
	}
	return in.applyRuns(ctx, file, runs[len(runs)/2:])
}

// attachSegments relies on the gate in place of the latches of keys.
func (in *ingestion) attachSegments(keys kv.Range, manifests []*segment.Manifest, step mvcc.Step) error {
	r := in.region
	return in.runCommit(func() error {
		if err := r.flushHeads(keys); err != nil {
			return err
		} else if err := r.log.AddSegments(keys, manifests, step); err != nil {
			return err
		}
		r.tables.PublishSegments(mvcc.Span{Start: mvcc.UserKey(keys.Begin), End: mvcc.UserKey(keys.End)})
		return nil
	})
}

// flushHeads returns nil once neither a checkpoint nor a replay can clear a head in keys.
func (r *Range) flushHeads(keys kv.Range) error {
	if err := r.log.Flush(); err != nil {
		return err
	} else if r.log.GetOverlay().Capture([]kv.Query{{Begin: keys.Begin, End: keys.End, Limit: 1}}, 0).Patches != nil {
		return errRemovalIsLogged
	}
	return nil
}

// copyRun writes the rows of run as it would those of frames.
func (in *ingestion) copyRun(ctx context.Context, file *upload.File, run *sortedrun.Run) error {
	r, e := in.region, in.region.engine
	steps, ctx := errgroup.WithContext(ctx)
	var rows []upload.Row
	byteCount, stepBytes := 0, e.GetUploadOptions().PartBytes
	startStep := func() error {
		stepRows, weight := rows, int64(min(byteCount, maxIngestStepBytes))
		if err := e.ingestSteps.Acquire(ctx, weight); err != nil {
			return err
		}
		steps.Go(func() error {
			defer e.ingestSteps.Release(weight)
			return in.writeRows(ctx, stepRows)
		})
		rows, byteCount = nil, 0
		return nil
	}
	err := r.tables.ScanRuns([]sortedrun.Run{*run}, kv.Range{Begin: run.FirstKey, End: kv.KeyAfter(run.LastKey)}, func(key, head []byte) error {
		row, err := upload.DecodeRow(key, head)
		if rows, byteCount = append(rows, row), byteCount+row.GetBytes(); err != nil || byteCount < stepBytes {
			return err
		}
		return startStep()
	})
	if err == nil && len(rows) > 0 {
		err = startStep()
	}
	if err = cmp.Or(steps.Wait(), err); err != nil {
		return err
	}
	return in.runCommit(func() error { return r.log.CommitStep(writelog.Foreground, file.RemoveRun(run), true) })
}
