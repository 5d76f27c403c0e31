// Package log is the replicated commit log of the stand-in store. Three nodes run
// Raft. The leader assigns versions, checks conflicts and places shards; every
// node streams committed entries to storage nodes.
package log

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/balancer"
	"github.com/parvane/kvbridge/internal/store/standin/process"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

const (
	// A follower campaigns 400 to 800 ms after it last heard the leader.
	tickInterval  = 50 * time.Millisecond
	electionTicks = 8

	// idleAdvanceInterval is the longest time for which the version stands still.
	idleAdvanceInterval = 100 * time.Millisecond
	// recoveryVersionJump is added to the version by each new leader.
	recoveryVersionJump = kv.VersionsPerSecond

	// maxCachedBytes bounds the synced entries kept in memory. Older ones are read from disk.
	maxCachedBytes = 64 << 20
	// maxInflightBytes bounds a follower's unacknowledged entries. The leader encodes that
	// much under its mutex when a follower catches up; see journal/log-node-return.md.
	maxInflightBytes = 4 << 20
	// maxPeerQueueBytes bounds a peer's send queue. Further messages are dropped.
	maxPeerQueueBytes = 64 << 20
)

// Defaults of Config.
const (
	DefaultRetainedBytes         = 4 << 30
	DefaultStagingBytesPerSecond = 32 << 20
)

// Config describes one log node. Zero fields select defaults.
type Config struct {
	process.Environment
	// Peers lists all three log nodes, in the same order on each. Address is one of them.
	Peers []string

	VersionWindow kv.Version
	SegmentBytes  int
	// RetainedBytes is the log size above which the log stops waiting for a
	// shard's slowest replica. At twice this size, commits are delayed.
	RetainedBytes int64
	// StagingBytesPerSecond is the commit traffic above which clients of a large
	// cluster send large blocks directly to storage nodes; see journal/log-bandwidth.md.
	StagingBytesPerSecond int64
	// CheckpointInterval is the granularity of truncation.
	CheckpointInterval time.Duration
	Balancer           balancer.Config
}

func (c Config) withDefaults() Config {
	c.VersionWindow = cmp.Or(c.VersionWindow, kv.DefaultLimits().VersionWindow)
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 32<<20)
	c.RetainedBytes = cmp.Or(c.RetainedBytes, DefaultRetainedBytes)
	c.CheckpointInterval = cmp.Or(c.CheckpointInterval, 2*time.Second)
	c.StagingBytesPerSecond = cmp.Or(c.StagingBytesPerSecond, DefaultStagingBytesPerSecond)
	return c
}

// findMemberIndex validates Peers and returns the index of Address in it.
func (c Config) findMemberIndex() (int, error) {
	distinct := slices.Compact(slices.Sorted(slices.Values(c.Peers)))
	if len(c.Peers) != protocol.MemberCount || len(distinct) != protocol.MemberCount {
		return 0, fmt.Errorf("peers must be %d distinct addresses, got %q", protocol.MemberCount, c.Peers)
	}
	index := slices.Index(c.Peers, c.Address)
	if index < 0 {
		return 0, fmt.Errorf("advertised address %q is not one of the peers %q", c.Address, c.Peers)
	}
	return index, nil
}
