package writelog

import (
	"errors"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/engine/fencedstore"
	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/adapter/engine/packer"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/packed"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// A region's heads and history reach the store's tables only through a packer.Change, under
// checkpointMutex. So no write can fall between a change's reads and its commit.

// SetDirectory must precede the region's first write, and directory must be loaded by then.
func (r *RegionLog) SetDirectory(directory *packed.Directory, scanRuns packer.ScanFunc) {
	r.directory, r.scanRuns = directory, scanRuns
}

type storeReader commitlog.ReadFunc

func (read storeReader) ReadStore(queries []kv.Query) ([]kv.Result, error) { return read(queries) }

// newChange requires checkpointMutex until completeChange.
func (r *RegionLog) newChange() *packer.Change {
	config := &r.log.config
	layout := packed.Layout{Ranges: r.directory.GetRanges(), Manifests: r.directory.GetManifests(), IsPacked: r.directory.IsPacked()}
	region := packer.Region{Layout: layout, Span: r.bounds.GetSpan(mvcc.Transactional), Store: storeReader(config.ReadStore), ScanRuns: r.scanRuns}
	return packer.NewChange(config.Packing, config.GetFormat(), region)
}

// stageChange commits all steps of change but the last, and returns the request for that. Unless
// it fails, the request must be committed, and its outcome passed to completeChange.
func (r *RegionLog) stageChange(change *packer.Change, queue Queue) (groupcommit.Request, error) {
	l := r.log
	if r.hasUnknownChange {
		return groupcommit.Request{}, fencedstore.ErrNotOwner
	}
	stepBytes := l.stepBytes
	if queue == background {
		stepBytes = l.getFlushStepBytes()
	}
	steps := change.MakeSteps(stepBytes)
	defer r.stagedBytes.Store(0)
	for _, step := range steps[:len(steps)-1] {
		if _, err := l.queues[queue].CommitRequest(groupcommit.Request{Step: step, Bytes: step.Size(), SkipsCommitInterval: true}); err != nil {
			// Whatever became of the step, it is invisible.
			return groupcommit.Request{}, fencedstore.ErrNotOwner
		}
		r.checkpointStepCount.Add(1)
		r.stagedBytes.Add(int64(step.Size()))
	}
	if change.ChangesManifests() {
		r.directory.BeginChange(l.store.Versions.Latest.Load())
	}
	last := steps[len(steps)-1]
	return groupcommit.Request{Step: last, Bytes: last.Size() + sentinel.CountBytes(last...)}, nil
}

func (r *RegionLog) completeChange(change *packer.Change, version kv.Version, err error) {
	// The next change reads at that version. The marker can prove a commit at one that has not passed the fence check.
	r.log.store.Versions.Latest.Raise(version)
	switch {
	case !change.ChangesManifests():
	case err == nil:
		r.directory.EndChange(version, change.Removed, change.Added, change.Runs...)
		for _, written := range change.Runs {
			packedRows.Add(float64(written.Run.RowCount))
			packedBytes.Add(float64(written.Run.StoredBytes))
		}
	case errors.Is(err, fencedstore.ErrUnknownOutcome):
		r.hasUnknownChange = true
	default:
		r.directory.CancelChange()
	}
}

// changeTables commits the change that build makes, unless it is empty. The caller must keep the region from being transferred.
func (r *RegionLog) changeTables(queue Queue, build func(*packer.Change) error) (hasChanged bool, err error) {
	if r.checkpointMutex.Acquire(r.log.store.Lifetime, 1) != nil {
		return false, fencedstore.ErrNotOwner
	}
	defer r.checkpointMutex.Release(1)
	return r.commitChange(queue, build)
}

// commitChange is changeTables for a caller that holds checkpointMutex.
func (r *RegionLog) commitChange(queue Queue, build func(*packer.Change) error) (hasChanged bool, err error) {
	change := r.newChange()
	if err := build(change); err != nil || change.IsEmpty() {
		return false, err
	}
	request, err := r.stageChange(change, queue)
	if err != nil {
		return false, err
	}
	version, err := r.log.queues[queue].CommitRequest(request)
	if r.completeChange(change, version, err); err == nil {
		r.overlay.Publish(&commitlog.Entry{}, version, nil)
	}
	return err == nil, err
}

// canBeAppend is false if tryAppend would refuse step.
func (r *RegionLog) canBeAppend(step mvcc.Step) bool {
	byteCount := 0
	for _, mutation := range step {
		switch class := mvcc.GetTableClass(mutation.Key); {
		case class == mvcc.HeadClass:
			byteCount += len(mutation.Key) + len(mutation.Value)
		case class == mvcc.LockClass && mutation.Type == kv.Set:
			// The replay of an earlier lock of the key would clear this one.
			return false
		}
	}
	return byteCount >= r.log.config.Packing.TailBytes
}

// tryAppend commits step past the log, if it appends many rows to a table and the region has no other change
// in progress. Unless it does so or fails, it has no effect. The caller holds the latches of its keys.
func (r *RegionLog) tryAppend(queue Queue, step mvcc.Step) (isAppended bool, err error) {
	if !r.canBeAppend(step) || r.overlay.HasAnyKey(slices.DeleteFunc(slices.Clone(step), isDirect)) || !r.checkpointMutex.TryAcquire(1) {
		return false, nil
	}
	defer r.checkpointMutex.Release(1)
	var planErr error
	isAppended, err = r.commitChange(queue, func(change *packer.Change) error {
		planErr = change.AddAppend(step)
		return planErr
	})
	if planErr != nil {
		// The log needs no read.
		return false, nil
	}
	return isAppended, err
}

// CutSegments returns once no segment spans one of the ascending, distinct store keys. A later checkpoint can undo that.
func (r *RegionLog) CutSegments(keys ...[]byte) (err error) {
	for hasChanged := true; hasChanged; {
		hasChanged, err = r.changeTables(background, func(change *packer.Change) error {
			return change.CutSegments(keys, r.log.stepBytes/2)
		})
	}
	if errors.Is(err, fencedstore.ErrUnknownOutcome) {
		// A cut changes no row.
		return fencedstore.ErrNotOwner
	}
	return err
}

// PackPlainHeads converts some of the heads that format 2 has left, and reports whether there were any.
func (r *RegionLog) PackPlainHeads() (hasPacked bool, err error) {
	return r.changeTables(background, (*packer.Change).PackPlainKeys)
}

// JoinSegments joins some small segments, and reports whether there were any. The region must have no plain key.
func (r *RegionLog) JoinSegments() (hasJoined bool, err error) {
	return r.changeTables(background, func(change *packer.Change) error { return change.JoinSegments(r.log.stepBytes / 4) })
}

// ClearSpan atomically removes all data of span. The caller holds the latches of all keys, and has called Flush.
func (r *RegionLog) ClearSpan(keyspace mvcc.Keyspace, span mvcc.Span) error {
	ranges := mvcc.PackableRanges(keyspace, span)
	return r.replaceKeys(ranges, func(change *packer.Change) {
		change.AddMutations(mvcc.ClearSpan(keyspace, span)...)
		for _, keys := range ranges {
			change.ClearSegments(keys)
		}
	})
}

// AddSegments atomically replaces the heads in keys by manifests, whose runs are stored already, and
// commits extra. The caller holds the latches of the keys, and has called Flush.
func (r *RegionLog) AddSegments(keys kv.Range, manifests []*segment.Manifest, extra mvcc.Step) error {
	return r.replaceKeys([]kv.Range{keys}, func(change *packer.Change) {
		change.AddMutations(kv.Mutation{Type: kv.ClearRange, Key: keys.Begin, Value: keys.End})
		change.ReplaceSegments(keys, manifests)
		change.AddMutations(extra...)
	})
}

// AddHeads writes ascending heads to the tables as a checkpoint does, in any number of commits.
// The caller holds the latches of their keys, and has called Flush.
func (r *RegionLog) AddHeads(heads []kv.Mutation) (err error) {
	budget := packer.Budget{MutationBytes: r.log.stepBytes / 2, CommitBytes: r.log.stepBytes / 2, MergeBytes: maxFlushMergeBytes}
	for count := 0; len(heads) > 0 && err == nil; heads = heads[count:] {
		count = 0
		_, err = r.changeTables(Bulk, func(change *packer.Change) (err error) {
			count, err = change.AddCheckpoint(heads, budget)
			return err
		})
	}
	return err
}

// replaceKeys commits the change that build makes at a time when no segment spans a bound of the ascending ranges.
func (r *RegionLog) replaceKeys(ranges []kv.Range, build func(*packer.Change)) error {
	for isReplaced := false; !isReplaced; {
		_, err := r.changeTables(Foreground, func(change *packer.Change) error {
			err := change.CutSegments(ListBounds(ranges), r.log.stepBytes/2)
			if isReplaced = err == nil && change.IsEmpty(); isReplaced {
				build(change)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ListBounds returns both bounds of each range.
func ListBounds(ranges []kv.Range) (bounds [][]byte) {
	for _, keys := range ranges {
		bounds = append(bounds, keys.Begin, keys.End)
	}
	return bounds
}
