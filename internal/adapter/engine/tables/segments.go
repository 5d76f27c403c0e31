package tables

import (
	"bytes"
	"fmt"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/packed"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// GetDirectory returns the region's manifests. Every commit that changes one must be announced to it.
func (r *Region) GetDirectory() *packed.Directory { return r.directory }

// AppendManifestQueries appends the queries whose results LoadManifests takes.
func (r *Region) AppendManifestQueries(queries []kv.Query) []kv.Query {
	return packed.AppendManifestQueries(queries, r.directory.GetRanges())
}

// LoadManifests loads the directory, unless it is loaded. The manifests cannot change before that. firstPages may be nil.
func (r *Region) LoadManifests(firstPages []kv.Result) error {
	if r.directory.IsLoaded() {
		return nil
	}
	layout := packed.Layout{Ranges: r.directory.GetRanges()}
	manifests, err := packed.ReadRegionManifests(r.tables.ReadStore, layout.Ranges, firstPages)
	if err != nil {
		return err
	}
	for _, manifest := range manifests {
		if bytes.Compare(manifest.Keys.End, layout.FindRange(manifest.Keys.Begin).End) > 0 {
			return fmt.Errorf("%w: the segment at %x extends past its region", mvcc.ErrCorrupt, manifest.Keys.Begin)
		}
	}
	r.directory.Load(manifests)
	return nil
}

// BeforeLongMerge implements packed.Observer. It keeps such work off the event loop.
func (r *Reader) BeforeLongMerge(rowCount int) { scheduler.AddRows(r.request, rowCount) }

// ScanRuns is packed.ScanRuns at the latest version. The rows stay valid after visit returns.
func (r *Region) ScanRuns(runs []sortedrun.Run, keys kv.Range, visit func(key, value []byte) error) error {
	return packed.ScanRuns(r.tables.ReadStore, r.tables.blocks, runs, keys, visit)
}
