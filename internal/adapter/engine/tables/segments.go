package tables

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/packed"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// GetDirectory returns the region's manifests. Every commit that changes one must be announced to it.
func (r *Region) GetDirectory() *packed.Directory { return r.directory }

// AppendManifestQueries appends the queries whose results LoadManifests takes.
func AppendManifestQueries(queries []kv.Query, regions []*Region) []kv.Query {
	for _, r := range regions {
		queries = packed.AppendManifestQueries(queries, r.directory.GetRanges())
	}
	return append(queries, newRunProbes(regions).Queries...)
}

func newRunProbes(regions []*Region) mvcc.RunProbes {
	ranges := make([][]kv.Range, len(regions))
	for index, r := range regions {
		ranges[index] = r.directory.GetRanges()
	}
	return mvcc.NewRunProbes(ranges)
}

// LoadManifests loads the directories that are not loaded, and returns an error or nil for each region. The manifests
// cannot change before that. firstPages starts with the results of AppendManifestQueries.
func (t *Tables) LoadManifests(regions []*Region, firstPages []kv.Result) []error {
	errs, manifests, gaps := make([]error, len(regions)), make([][]*segment.Manifest, len(regions)), make([][]kv.Range, len(regions))
	for index, r := range regions {
		ranges := r.directory.GetRanges()
		if !r.directory.IsLoaded() {
			if manifests[index], errs[index] = r.readManifests(firstPages[:len(ranges)]); errs[index] == nil {
				gaps[index] = segment.ListGaps(manifests[index], ranges)
			}
		}
		firstPages = firstPages[len(ranges):]
	}
	store := t.NewBackgroundReader(t.store.Lifetime)
	suspectGaps, err := newRunProbes(regions).SelectGaps(store, firstPages, gaps)
	for index, r := range regions {
		if errs[index] = cmp.Or(errs[index], err); errs[index] == nil {
			errs[index] = mvcc.VerifyRunsAreStaged(store, suspectGaps[index])
		}
		if errs[index] == nil {
			r.directory.Load(manifests[index])
		}
	}
	return errs
}

// FindPackedLocks reports for each region whether it had a segment of locks at the version of firstPages, which are those of
// LoadManifests. A loaded directory cannot tell, because a merge may have turned the segment into plain keys since.
func FindPackedLocks(regions []*Region, firstPages []kv.Result) []bool {
	hasPackedLocks := make([]bool, len(regions))
	for index, r := range regions {
		for _, keys := range r.directory.GetRanges() {
			if keys.Begin[0] == segment.LockTable {
				hasPackedLocks[index] = len(firstPages[0].Pairs) > 0 || firstPages[0].More
			}
			firstPages = firstPages[1:]
		}
	}
	return hasPackedLocks
}

func (r *Region) readManifests(firstPages []kv.Result) ([]*segment.Manifest, error) {
	layout := packed.Layout{Ranges: r.directory.GetRanges()}
	manifests, err := packed.ReadRegionManifests(r.tables.ReadStore, layout.Ranges, firstPages)
	if err != nil {
		return nil, err
	}
	for _, manifest := range manifests {
		if bytes.Compare(manifest.Keys.End, layout.FindRange(manifest.Keys.Begin).End) > 0 {
			return nil, fmt.Errorf("%w: the segment at %x extends past its region", mvcc.ErrCorrupt, manifest.Keys.Begin)
		}
	}
	return manifests, nil
}

// BeforeLongMerge implements packed.Observer. It keeps such work off the event loop.
func (r *Reader) BeforeLongMerge(rowCount int) { scheduler.AddRows(r.request, rowCount) }

// OnFetch implements packed.Observer.
func (r *Reader) OnFetch(indexCount, blockCount int) {
	addCount(indexReads, indexCount)
	addCount(blockReads, blockCount)
}

// ScanRuns is packed.ScanRuns at the latest version. The rows stay valid after visit returns.
func (r *Region) ScanRuns(runs []sortedrun.Run, keys kv.Range, visit func(key, value []byte) error) error {
	return packed.ScanRuns(r.tables.ReadStore, r.tables.blocks, runs, keys, visit)
}
