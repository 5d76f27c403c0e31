package migrate

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/dgryski/go-farm"

	"github.com/parvane/kvbridge/internal/ops/admin"
)

// maxOwnKeyCount bounds ownCommits while the target's feed is stalled. A key beyond it is verified by a read.
const maxOwnKeyCount = 1 << 20

// ownCommits identifies the commits of this process in the target's change feed. A nil value holds none.
type ownCommits struct {
	mutex sync.Mutex
	// keyHashes maps a commit timestamp to the sorted hashes of its keys.
	keyHashes map[uint64][]uint64
	keyCount  int
}

func (o *ownCommits) addCommit(commitTS uint64, rows []row) {
	if o == nil {
		return
	}
	hashes := make([]uint64, len(rows))
	for index := range rows {
		hashes[index] = farm.Fingerprint64(rows[index].key)
	}
	slices.Sort(hashes)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.keyCount < maxOwnKeyCount {
		o.keyHashes[commitTS] = hashes
		o.keyCount += len(hashes)
	}
}

func (o *ownCommits) containsKey(key []byte, commitTS uint64) bool {
	if o == nil {
		return false
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, found := slices.BinarySearch(o.keyHashes[commitTS], farm.Fingerprint64(key))
	return found
}

func (o *ownCommits) removeCommits(maxCommitTS uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	maps.DeleteFunc(o.keyHashes, func(commitTS uint64, hashes []uint64) bool {
		if commitTS <= maxCommitTS {
			o.keyCount -= len(hashes)
		}
		return commitTS <= maxCommitTS
	})
}

// getTargetCheckpointTS returns the timestamp after which the target's changes need a check.
func (s *state) getTargetCheckpointTS() uint64 {
	return max(s.TargetCheckedTS, s.MinCompared.TargetTS)
}

// areUncheckedChangesCollected reports whether garbage collection may have hidden a deletion from
// w.targetFeed. The service safe point follows the sync point, which can be ahead of that feed.
func (w *writer) areUncheckedChangesCollected(ctx context.Context) (bool, error) {
	if w.targetFeed == nil {
		return false, nil
	}
	err := w.target.checkRetained(ctx, w.targetCheckpointTS)
	if errors.Is(err, ErrVersionsCollected) {
		return true, nil
	}
	return false, err
}

// watchTarget collects other clients' changes of the target that no earlier follow has checked.
func (w *writer) watchTarget(ctx context.Context, initial state) (stop func()) {
	w.targetCheckpointTS = initial.getTargetCheckpointTS()
	w.ownCommits = &ownCommits{keyHashes: map[uint64][]uint64{}}
	changes := newChangeSet(w.config.ChangedKeyBytes)
	changes.ignored = w.ownCommits
	w.targetFeed = startFeed(ctx, w.target, w.targetCheckpointTS, changes)
	return w.targetFeed.stop
}

// findUnappliedChange returns a key that differs because of a range deletion, an ingest or another
// client's write to the target, or nil. All of the source's commits up to appliedTS must
// have been applied. The result covers the target's changes up to targetCheckedTS.
func (w *writer) findUnappliedChange(ctx context.Context, sourceFeed *feed, appliedTS uint64) (key admin.Key, targetCheckedTS uint64, err error) {
	// A span whose change follows appliedTS is compared now too, since its report may not be repeated after a restart.
	spans, _ := sourceFeed.changes.takeChangedSpans(appliedTS)
	point := SyncPoint{SourceTS: appliedTS}
	if w.targetFeed != nil {
		if err := context.Cause(w.targetFeed.ctx); err != nil {
			return nil, 0, err
		}
		targetCheckedTS = w.targetFeed.getResolvedTS()
		w.ownCommits.removeCommits(targetCheckedTS)
	}
	if point.TargetTS, err = w.target.getTimestamp(ctx); err != nil {
		return nil, 0, err
	}
	var keys [][]byte
	if w.targetFeed != nil {
		// Keys above targetCheckedTS are taken too, since a full set stops the feed.
		targetSpans, laterSpans := w.targetFeed.changes.takeChangedSpans(point.TargetTS)
		keys, spans = w.targetFeed.changes.takeKeys(point.TargetTS), append(spans, targetSpans...)
		if key, err = w.target.findFutureChange(ctx, w.targetFeed, laterSpans); key != nil || err != nil {
			return key, targetCheckedTS, err
		}
	}
	if key, err = w.findDifference(ctx, spans, point); key == nil && err == nil {
		key, err = w.findDifferingKey(ctx, keys, point)
	}
	return key, targetCheckedTS, err
}

// findFutureChange returns the start of spans, which f has reported, if f has a change that no snapshot shows yet.
func (c *cluster) findFutureChange(ctx context.Context, f *feed, spans spanSet) (admin.Key, error) {
	if len(spans) == 0 {
		return nil, nil
	}
	changeTS := f.changes.getLastChangeTS()
	if now, err := c.getTimestamp(ctx); err != nil || changeTS <= now {
		return nil, err
	}
	return append(admin.Key{}, spans[0].Start...), nil
}

// findDifferingKey returns the first of keys at which the snapshots of point differ, or nil.
func (m *Migration) findDifferingKey(ctx context.Context, keys [][]byte, point SyncPoint) (admin.Key, error) {
	sourceReader, targetReader := m.source.newPageReader(point.SourceTS), m.target.newPageReader(point.TargetTS)
	for len(keys) > 0 {
		sourceRows, err := sourceReader.getRows(ctx, keys[:min(len(keys), targetReader.rowLimit)])
		if err != nil {
			return nil, err
		}
		targetRows, err := targetReader.getRows(ctx, keys[:len(sourceRows)])
		if err != nil {
			return nil, err
		}
		for index := range targetRows {
			if sourceRows[index].isDeleted != targetRows[index].isDeleted || !areRowsEqual(&sourceRows[index], &targetRows[index]) {
				return keys[index], nil
			}
		}
		keys = keys[len(targetRows):]
	}
	return nil, nil
}
