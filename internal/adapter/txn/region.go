package txn

import (
	"bytes"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// Region is the region that a command runs in.
type Region struct {
	Record *topology.Region
	// Start and End bound the keys of the command's key space. An empty End is unbounded.
	Start, End []byte
}

// Contains reports whether key lies in the region.
func (r *Region) Contains(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && (len(r.End) == 0 || bytes.Compare(key, r.End) < 0)
}

// IsPastEnd reports whether key is greater than the exclusive end of the region.
func (r *Region) IsPastEnd(key []byte) bool {
	return len(r.End) > 0 && bytes.Compare(key, r.End) > 0
}

// IsSeekable reports whether a scan can start at key. The region's end is allowed.
func (r *Region) IsSeekable(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && !r.IsPastEnd(key)
}

// checkSeek refuses a scan of transactional data that starts outside the region.
func (r *Region) checkSeek(key []byte) error {
	if !r.IsSeekable(key) {
		return r.NewKeyNotInRegionError(EncodeKey(key))
	}
	return nil
}

// CheckDeletedRange takes keys in the form of the region's wire bounds.
func (r *Region) CheckDeletedRange(start, end []byte) error {
	switch {
	case isEmptyRange(start, end):
		return regionerror.NewInvertedDeletion(formatBytes(start), formatBytes(end))
	case !r.Contains(start):
		return r.NewKeyNotInRegionError(start)
	case r.IsPastEnd(end) || (len(end) == 0 && len(r.End) > 0):
		return r.NewKeyNotInRegionError(end)
	}
	return nil
}

// SelectKeys returns the keys that lie in the region, without a copy if all do.
// The others fail when a rule reaches them, so that earlier keys' errors win.
func (r *Region) SelectKeys(keys [][]byte) [][]byte {
	for index, key := range keys {
		if r.Contains(key) {
			continue
		}
		selected := keys[:index:index]
		for _, later := range keys[index+1:] {
			if r.Contains(later) {
				selected = append(selected, later)
			}
		}
		return selected
	}
	return keys
}
