package tables

import (
	"bytes"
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

// MakeManifestQuery returns the query whose result LoadManifests takes.
func (r *Region) MakeManifestQuery() kv.Query { return segment.MakeQuery(r.directory.GetKeys()) }

// LoadManifests loads the directory, unless it is loaded. The manifests cannot change before that.
func (r *Region) LoadManifests(firstPage kv.Result) (err error) {
	if r.directory.IsLoaded() {
		return nil
	}
	var manifests []*segment.Manifest
	if firstPage.More {
		manifests, err = segment.ReadManifests(r.tables.ReadStore, r.directory.GetKeys())
	} else {
		manifests, err = segment.DecodeManifests(firstPage.Pairs)
	}
	if err != nil {
		return err
	} else if count := len(manifests); count > 0 && bytes.Compare(manifests[count-1].Keys.End, r.directory.GetKeys().End) > 0 {
		return fmt.Errorf("%w: the segment at %x extends past its region", mvcc.ErrCorrupt, manifests[count-1].Keys.Begin)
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
