package etcdmember

import (
	"context"
	"time"
)

// seedTimeout is how long a seed must be unreachable before another member replaces it.
const seedTimeout = 10 * time.Second

// seedContact is when the seed of generation last answered, or was first seen.
type seedContact struct {
	generation uint64
	time       time.Time
}

// shouldReplaceSeed reports whether a seed that no member has joined has been unreachable
// for seedTimeout, while this member has an equally new log and reaches a majority.
func (m *Member) shouldReplaceSeed(ctx context.Context, members *memberList) bool {
	seedName := members.findSoleSeed()
	if seedName == "" || !members.cloneWithoutSoleSeed().canSeed(m.config.Name) {
		return false
	}
	if m.seedContact.generation != members.Generation || m.probePeer(ctx, members.Entries[seedName].PeerURL) != 0 {
		m.seedContact = seedContact{members.Generation, time.Now()}
	}
	if time.Since(m.seedContact.time) < seedTimeout {
		return false
	}
	reachableCount := 1
	for name, entry := range members.Entries {
		if name != m.config.Name && name != seedName && m.probePeer(ctx, entry.PeerURL) != 0 {
			reachableCount++
		}
	}
	return 2*reachableCount > len(members.Entries)
}
