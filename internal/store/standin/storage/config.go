// Package storage is the read side of the stand-in store. A node follows the
// committed log for its shards, keeps the version window in memory and keeps one
// older version of each key in Pebble.
package storage

import (
	"cmp"
	"net"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/process"
)

// Defaults of Config.
const (
	DefaultCacheBytes  = 1 << 30
	DefaultWindowBytes = 1 << 30
)

// Config describes one storage node. Zero fields select defaults.
type Config struct {
	process.Environment
	LogAddresses []string
	// FailureDomain defaults to the host of Address, or to all of a loopback Address.
	FailureDomain string

	CacheBytes    int64
	MemTableBytes uint64
	VersionWindow kv.Version
	// WindowBytes bounds the version window's memory. At the bound the window
	// gets shorter, and the node stops reading the log until Pebble has caught up.
	WindowBytes int64
	// FlushInterval is the longest time between Pebble flushes, and so bounds the
	// log that is replayed after a crash.
	FlushInterval time.Duration
	// SampleBytes is the mean distance between the keys sampled for size estimates.
	SampleBytes         int
	StagingSegmentBytes int
}

func (c Config) withDefaults() Config {
	c.FailureDomain = cmp.Or(c.FailureDomain, getDefaultFailureDomain(c.Address))
	c.CacheBytes = cmp.Or(c.CacheBytes, DefaultCacheBytes)
	// Each compaction of level 0 rewrites most of the base level, so fewer flushes save work.
	c.MemTableBytes = cmp.Or(c.MemTableBytes, uint64(min(max(c.CacheBytes/4, 128<<20), 256<<20)))
	c.VersionWindow = cmp.Or(c.VersionWindow, kv.DefaultLimits().VersionWindow)
	c.WindowBytes = cmp.Or(c.WindowBytes, DefaultWindowBytes)
	c.FlushInterval = cmp.Or(c.FlushInterval, 20*time.Second)
	c.SampleBytes = cmp.Or(c.SampleBytes, 32<<10)
	c.StagingSegmentBytes = cmp.Or(c.StagingSegmentBytes, 32<<20)
	return c
}

func getDefaultFailureDomain(address string) string {
	host, _, err := net.SplitHostPort(address)
	if err != nil || host == "localhost" || net.ParseIP(host).IsLoopback() {
		return address
	}
	return host
}
