package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/parvane/kvbridge/internal/standin/files"
	"github.com/parvane/kvbridge/internal/timeutil"
)

const (
	pebbleDirectoryName = "pebble"
	// Level 0 is compacted from 8 sublevels, and writes stall at 32. Batch commits
	// are delayed in between.
	maxBatchSublevelCount = 18
	engineMonitorInterval = 500 * time.Millisecond
)

func (n *Node) runEngineMonitor() error {
	for timeutil.Sleep(n.ctx, engineMonitorInterval) == nil {
		metrics := n.db.Metrics()
		n.isCompactionBehind.Store(metrics.Levels[0].Sublevels > maxBatchSublevelCount)
		exportPebbleMetrics(metrics)
	}
	return n.ctx.Err()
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
func openPebble(directory *files.Directory, config Config, onError func(error), onFlush func()) (*pebble.DB, error) {
	onWriteError := func(err error) { onError(fmt.Errorf("cannot write to %s: %w", directory.Path, err)) }
	options := &pebble.Options{
		FS:                          bufferedFS{directory.FS, onWriteError},
		Logger:                      pebbleLogger{},
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   config.CacheBytes + 2*int64(config.MemTableBytes), // Pebble charges memtables to the cache.
		MemTableSize:                config.MemTableBytes,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       32,
		LBaseMaxBytes:               4 * int64(config.MemTableBytes),
		MaxOpenFiles:                16384,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			FlushEnd:        func(pebble.FlushInfo) { onFlush() },
			BackgroundError: onWriteError,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				onError(fmt.Errorf("%w: %s fails its checksum", files.ErrCorrupt, info.Path))
			},
		},
	}
	// Compactions that reads trigger cost more disk bandwidth than they save.
	options.Experimental.ReadSamplingMultiplier = -1
	// Compactions do not rewrite these values; see journal/storage-engine.md.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 16, RewriteMinimumAge: time.Minute, TargetGarbageRatio: 0.3,
		}
	}
	options.TargetFileSizes[0] = 8 << 20
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].BlockSize = 8 << 10
		options.Levels[level].IndexBlockSize = 256 << 10
	}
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
	return db, nil
}
