package tables

import (
	"slices"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// PublishSegments is Publish for heads that were added to span past the log. It drops all
// cached heads of the region, and the parts of the key filter that overlap span or are loading.
func (r *Region) PublishSegments(span mvcc.Span) {
	r.PublishDeletion()
	f := &r.filter
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isLoadStale = f.isLoading
	f.segments = slices.DeleteFunc(f.segments, func(segment filterSegment) bool {
		overlaps := !segment.span.Intersect(span).IsEmpty()
		if overlaps {
			f.budget.usedBytes.Add(-segment.computeBytes())
		}
		return overlaps
	})
}
