package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/standin/files"
)

const (
	pebbleDirectoryName = "pebble"
	// Level 0 is compacted from 6 sublevels, and writes stall at 32. In between,
	// compactions first become urgent, and then batch commits are delayed.
	maxPacedSublevelCount = 9
	maxBatchSublevelCount = 18
	maxCompactionCount    = 3
	engineMonitorInterval = 500 * time.Millisecond
)

// engineState holds the flags and counters that the node shares with Pebble's goroutines.
type engineState struct {
	compactions compactionScheduler
	flushCount  atomic.Int64
	// readNanoseconds is the total time of the file reads that fill the block cache.
	readNanoseconds atomic.Int64
	// Until isCompactionUrgent is set, one compaction runs at a time, at half speed.
	isCompactionUrgent, isCompactionBehind atomic.Bool
}

func (s *engineState) getCompactionCountRange() (lower, upper int) {
	if s.isCompactionUrgent.Load() {
		return 1, maxCompactionCount
	}
	return 1, 1
}

func (n *Node) runEngineMonitor() error {
	for clock.Sleep(n.Context, engineMonitorInterval) == nil {
		metrics := n.db.Metrics()
		n.engine.isCompactionUrgent.Store(metrics.Levels[0].Sublevels > maxPacedSublevelCount)
		// Level 0 can have many sublevels and yet no compaction due. A delay would not shorten it.
		n.engine.isCompactionBehind.Store(metrics.Levels[0].Sublevels > maxBatchSublevelCount && metrics.Compact.NumInProgress > 0)
		n.engine.compactions.grantWaiting()
		exportPebbleMetrics(metrics)
	}
	// Closing the database waits for the running compaction.
	n.engine.isCompactionUrgent.Store(true)
	return n.Context.Err()
}

// pebbleLogger forwards Pebble's messages to slog.
type pebbleLogger struct{}

// Infof implements pebble.Logger.
func (pebbleLogger) Infof(format string, args ...any) { slog.Debug(fmt.Sprintf(format, args...)) }

// Errorf implements pebble.Logger.
func (pebbleLogger) Errorf(format string, args ...any) { slog.Error(fmt.Sprintf(format, args...)) }

// Fatalf implements pebble.Logger, which requires that it does not return.
func (pebbleLogger) Fatalf(format string, args ...any) {
	slog.Error("storage node stops", "error", fmt.Sprintf(format, args...))
	os.Exit(1)
}

// openPebble opens a database without a write-ahead log: the commit log is kept
// until Pebble has flushed. onError receives background failures.
func openPebble(directory *files.Directory, config Config, state *engineState, onError func(error)) (*pebble.DB, error) {
	onWriteError := func(err error) { onError(fmt.Errorf("cannot write to %s: %w", directory.Path, err)) }
	// Replicas receive the same writes. Equal memtables would make them all flush and compact at once.
	memTableBytes := config.MemTableBytes - rand.Uint64N(config.MemTableBytes/4)
	options := &pebble.Options{
		FS:                          engineFS{directory.FS, onWriteError, state},
		Logger:                      pebbleLogger{},
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   config.CacheBytes + 2*int64(memTableBytes), // Pebble charges memtables to the cache.
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       12, // Pebble counts each sublevel twice.
		L0StopWritesThreshold:       32,
		LBaseMaxBytes:               8 * int64(config.MemTableBytes),
		MaxOpenFiles:                16384,
		CompactionConcurrencyRange:  state.getCompactionCountRange,
		EventListener: &pebble.EventListener{
			FlushEnd:        func(pebble.FlushInfo) { state.flushCount.Add(1) },
			BackgroundError: onWriteError,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				onError(fmt.Errorf("%w: %s fails its checksum", files.ErrCorrupt, info.Path))
			},
		},
	}
	// Compactions that reads trigger cost more disk bandwidth than they save.
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.CompactionScheduler = &state.compactions
	// Compactions rewrite these values only beyond MaxBlobReferenceDepth, which under
	// constant load is also what reclaims their garbage. See journal/storage-engine.md.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 48, RewriteMinimumAge: time.Minute, TargetGarbageRatio: 0.3,
		}
	}
	options.TargetFileSizes[0] = 8 << 20
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].BlockSize = 8 << 10
		options.Levels[level].IndexBlockSize = 256 << 10
	}
	// Lookups never use a filter in the last level.
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	path := directory.GetPath(pebbleDirectoryName)
	if err := files.CreateDirectory(directory.FS, path); err != nil {
		return nil, err
	}
	db, err := pebble.Open(path, options)
	if pebble.IsCorruptionError(err) {
		err = errors.Join(files.ErrCorrupt, err)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot open %s: %w", path, err)
	}
	state.compactions.grantWaiting()
	return db, nil
}
