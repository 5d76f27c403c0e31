package routing

import (
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/rules"
)

// isPinned reports whether a label keeps automatic scheduling from moving the region. An import sets
// that label, because a change of the region's epoch makes it write its files again.
func (r *Router) isPinned(record *topology.Region) bool {
	return r.restrictions.IsDenied(rules.ScheduleLabel, record.StartKey, record.EndKey)
}

func (r *Router) isMergeDenied(record *topology.Region) bool {
	return r.isPinned(record) || r.restrictions.IsDenied(rules.MergeLabel, record.StartKey, record.EndKey)
}
