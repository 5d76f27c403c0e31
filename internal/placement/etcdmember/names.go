package etcdmember

import (
	"slices"
)

// ListNames returns the names of all members in order, also of those that have never started.
func (m *Member) ListNames() []string {
	return slices.Sorted(slices.Values(m.config.MemberNames))
}
