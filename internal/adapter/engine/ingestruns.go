package engine

import (
	"bytes"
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

const (
	// maxScanFactor bounds the stored heads that the copy of a run scans, relative to the run's size. The rows beyond them are looked up one by one.
	maxScanFactor = 16
	// maxDirectRowBytes is the mean size up to which rows are added past the log. Larger ones gain more from the log's concurrent commits.
	maxDirectRowBytes = 256
	// maxReservedHeadCount bounds the effect of a damaged row count.
	maxReservedHeadCount = 1 << 20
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
		return in.changeHeads(keys, func() error { return r.log.AddSegments(keys, manifests, step) })
	case len(runs) == 1:
		return in.copyRun(ctx, file, &runs[0])
	}
	if err := in.applyRuns(ctx, file, runs[:len(runs)/2]); err != nil {
		return err
	}
	return in.applyRuns(ctx, file, runs[len(runs)/2:])
}

// changeHeads calls change, which writes heads in keys past the log. It relies on the gate in place of their latches.
func (in *ingestion) changeHeads(keys kv.Range, change func() error) error {
	r := in.region
	return in.runCommit(func() error {
		if err := r.flushHeads(keys); err != nil {
			return err
		}
		// A change can fail after some of its commits.
		defer r.tables.PublishSegments(mvcc.Span{Start: mvcc.UserKey(keys.Begin), End: mvcc.UserKey(keys.End)})
		return change()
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

// copyRun adds the heads of run's new keys to the tables, and writes its other rows as it would those of frames.
// A repetition finds the keys that it has added, and writes the same records again.
func (in *ingestion) copyRun(ctx context.Context, file *upload.File, run *sortedrun.Run) error {
	r, e := in.region, in.region.engine
	keys, heads := kv.Range{Begin: run.FirstKey, End: kv.KeyAfter(run.LastKey)}, make([]kv.Mutation, 0, min(run.RowCount, maxReservedHeadCount))
	err := r.tables.ScanRuns([]sortedrun.Run{*run}, keys, func(key, head []byte) error {
		heads = append(heads, kv.Mutation{Type: kv.Set, Key: key, Value: head})
		return nil
	})
	// A small run is not worth a checkpoint and the region's cached heads.
	if err == nil && run.DecodedBytes >= int64(e.config.Packing.TailBytes) && run.DecodedBytes/run.RowCount <= maxDirectRowBytes {
		var newHeads []kv.Mutation
		if newHeads, heads, err = in.selectNewHeads(ctx, keys, heads, maxScanFactor*run.DecodedBytes); err == nil && len(newHeads) > 0 {
			err = in.runBulk(ctx, mvcc.Step(newHeads).Size(), func() error {
				return in.changeHeads(keys, func() error { return r.log.AddHeads(newHeads) })
			})
		}
	}
	if err == nil {
		err = in.writeHeads(ctx, heads)
	}
	if err != nil {
		return err
	}
	return in.runCommit(func() error { return r.log.CommitStep(writelog.Foreground, file.RemoveRun(run), true) })
}

// selectNewHeads divides heads, which it modifies, into those whose keys certainly have no head and the others.
// It scans up to about maxBytes of the stored heads in keys.
func (in *ingestion) selectNewHeads(ctx context.Context, keys kv.Range, heads []kv.Mutation, maxBytes int64) (newHeads, others []kv.Mutation, _ error) {
	newHeads = heads[:0]
	err := mvcc.ScanStore(in.region.tables.NewBackgroundReader(ctx), keys, func(stored kv.Pair) (bool, error) {
		for order := -1; len(heads) > 0 && order < 0; {
			if order = bytes.Compare(heads[0].Key, stored.Key); order < 0 {
				newHeads, heads = append(newHeads, heads[0]), heads[1:]
			} else if order == 0 {
				others, heads = append(others, heads[0]), heads[1:]
			}
		}
		maxBytes -= int64(len(stored.Key) + len(stored.Value))
		return maxBytes >= 0, nil
	})
	if maxBytes < 0 {
		return newHeads, append(others, heads...), err
	}
	return append(newHeads, heads...), others, err
}

// writeHeads writes the rows of heads in concurrent steps.
func (in *ingestion) writeHeads(ctx context.Context, heads []kv.Mutation) (err error) {
	e := in.region.engine
	steps, ctx := errgroup.WithContext(ctx)
	for stepBytes := e.GetUploadOptions().PartBytes; len(heads) > 0 && err == nil; {
		var rows []upload.Row
		byteCount := 0
		for ; len(heads) > 0 && byteCount < stepBytes && err == nil; heads = heads[1:] {
			var row upload.Row
			row, err = upload.DecodeRow(heads[0].Key, heads[0].Value)
			rows, byteCount = append(rows, row), byteCount+max(row.GetBytes(), minIngestRowBytes)
		}
		weight := int64(min(byteCount, maxIngestStepBytes))
		if err != nil {
			break
		} else if err = e.ingestSteps.Acquire(ctx, weight); err == nil {
			steps.Go(func() error {
				defer e.ingestSteps.Release(nil, weight)
				return in.writeRows(ctx, rows)
			})
		}
	}
	return cmp.Or(steps.Wait(), err)
}
