package packer

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"sort"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// A generation of the archive is written for a short time and then cleared as a whole, so its runs are never merged or
// cut. What cannot be a new run is stored plainly, and overrides the runs; an empty value then stands for a removal.

const (
	// maxArchiveRunCount bounds the manifest of a segment of the archive.
	maxArchiveRunCount = 64
	// maxPlainArchiveCount bounds the mutations that are searched for a removal at once.
	maxPlainArchiveCount = 4096
)

// archiveTarget is where the mutations in keys go: a segment of one generation, or a gap if manifest is nil.
type archiveTarget struct {
	keys     kv.Range
	manifest *segment.Manifest
	// If takesRun is set, plainPairs has all plain keys among those of the mutations.
	takesRun   bool
	plainPairs []kv.Pair
}

// addArchived adds the first of the ascending mutations of the archive, at least one, and returns their
// count. Unless isComplete is set, the next belongs to the same segment, and so to a later change.
func (c *Change) addArchived(mutations []kv.Mutation, budget *Budget) (count int, isComplete bool, err error) {
	target, mutations, err := c.findArchiveTarget(mutations)
	if err != nil {
		return 0, false, err
	}
	var rows []kv.Pair
	for rowBytes := 0; count < len(mutations) && (count == 0 || rowBytes < c.config.SegmentBytes); count++ {
		next := mutations[count]
		index := seekRow(target.plainPairs, next.Key)
		if target.takesRun && next.Type == kv.Set && (index == len(target.plainPairs) || !bytes.Equal(target.plainPairs[index].Key, next.Key)) {
			rows, rowBytes = append(rows, makeRow(next)), rowBytes+len(next.Key)+len(next.Value)
			budget.MutationBytes -= next.Size()
			continue
		}
		if size := next.Size(); count > 0 && (!target.takesRun && size > budget.MutationBytes || c.byteCount-c.valueBytes+size > budget.CommitBytes) {
			break
		}
		if budget.MutationBytes -= next.Size(); next.Type == kv.Clear && target.manifest != nil {
			next.Type, next.Value = kv.Set, []byte{}
		}
		c.AddMutations(next)
	}
	if len(rows) > 0 {
		err = c.addArchiveRun(target, rows)
	}
	return count, count == len(mutations), err
}

// findArchiveTarget returns the target of the first mutation, and the mutations that share it.
func (c *Change) findArchiveTarget(mutations []kv.Mutation) (target archiveTarget, selected []kv.Mutation, err error) {
	firstKey, store := mutations[0].Key, c.region.Store
	generation := mvcc.GetArchiveRange(firstKey, c.region.Span)
	if mutations = selectMutations(mutations, generation); !c.isWorthRun(mutations) {
		mutations = mutations[:min(len(mutations), maxPlainArchiveCount)]
		if !slices.ContainsFunc(mutations, func(mutation kv.Mutation) bool { return mutation.Type == kv.Clear }) {
			return target, mutations, nil
		}
	}
	manifests, err := segment.ReadManifests(store.ReadStore, generation)
	if errors.Is(err, block.ErrCorrupt) {
		// Plain keys override whatever runs there are, so the checkpoint can continue.
		slog.Error("old versions are not packed, because a manifest of the archive is damaged", "error", err)
		return archiveTarget{manifest: &segment.Manifest{}}, mutations, nil
	} else if err != nil {
		return target, nil, err
	}
	var index int
	target.keys = kv.Range{Begin: firstKey, End: generation.End}
	if target.manifest, index = segment.Find(manifests, firstKey); target.manifest != nil {
		target.keys = target.manifest.Keys
	} else if index < len(manifests) {
		target.keys.End = manifests[index].Keys.Begin
	}
	// Another region may use or remove a segment that spans a bound, but none changes it.
	isOwned := generation.Contains(target.keys.Begin) && bytes.Compare(target.keys.End, generation.End) <= 0
	isFull := target.manifest != nil && len(target.manifest.Runs) >= maxArchiveRunCount
	mutations = selectMutations(mutations, target.keys)
	if !c.isWorthRun(mutations) || !isOwned || isFull || !segment.CanBeginAt(c.format.Limits, target.keys.Begin) {
		return target, mutations, nil
	}
	results, err := store.ReadStore([]kv.Query{{Begin: firstKey, End: kv.KeyAfter(mutations[len(mutations)-1].Key), ByteLimit: mvcc.ScanPageBytes}})
	if err == nil {
		target.takesRun, target.plainPairs = !results[0].More, results[0].Pairs
	}
	return target, mutations, err
}

// selectMutations returns the first of mutations, which lie in keys.
func selectMutations(mutations []kv.Mutation, keys kv.Range) []kv.Mutation {
	return mutations[:sort.Search(len(mutations), func(index int) bool { return !keys.Contains(mutations[index].Key) })]
}

func (c *Change) isWorthRun(mutations []kv.Mutation) bool {
	if c.format.Version < mvcc.FormatVersion3 {
		return false
	}
	setCount := 0
	for _, mutation := range mutations {
		if mutation.Type == kv.Set {
			if setCount++; setCount >= c.config.ArchiveRowCount {
				return true
			}
		}
	}
	return false
}

// addArchiveRun lists the run in neither Runs nor Added, because the region's directory and cache do not take it.
func (c *Change) addArchiveRun(target archiveTarget, rows []kv.Pair) error {
	written, err := c.encodeRun(target.keys.Begin, rows, sortedrun.Options{HasFilters: target.manifest != nil})
	if err != nil {
		return err
	}
	successor := &segment.Manifest{Keys: target.keys, Runs: []sortedrun.Run{written.Run}}
	if target.manifest != nil {
		successor.Runs = append(successor.Runs, target.manifest.Runs...)
		c.clearExtraParts(target.manifest, len(successor.Encode(c.format.Limits.ValueBytes)))
	}
	c.AddMutations(successor.Encode(c.format.Limits.ValueBytes)...)
	return nil
}
