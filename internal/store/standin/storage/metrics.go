package storage

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	queryCount         = newCounter("queries_total", "Point and range reads answered.")
	waitingReadCount   = newCounter("version_waits_total", "Read requests that arrived before their version.")
	mutationCount      = newCounter("mutations_total", "Mutations applied to the version window.")
	expiredKeyCount    = newCounter("expired_keys_total", "Distinct keys of the generations that left the version window.")
	shortLivedKeyCount = newCounter("short_lived_keys_total", "Expired keys that needed no write to Pebble.")
	fetchedBytes       = newCounter("fetched_bytes_total", "Bytes copied from other replicas.")
	stagedBytes        = newCounter("staged_bytes_total", "Bytes that clients sent directly instead of through the log.")

	stagingRetainedBytes = newGauge("staging_retained_bytes", "Staged bytes that a replay may still need.")
	windowBytes          = newGauge("window_bytes", "Memory of the version window's complete generations.")
	lagSeconds           = newGauge("lag_seconds", "Distance between the log's version and the applied version.")
	diskBytes            = newGauge("disk_bytes", "Size of all files in the data directory.")
	diskFreeBytes        = newGauge("disk_free_bytes", "Available disk space, less the version window.")
	diskReservedBytes    = newGauge("disk_reserved_bytes", "Free space at which commits are refused. At twice this value they are slowed.")
	writeAmplification   = newGauge("write_amplification", "Bytes that Pebble has written for each byte flushed.")
	readAmplification    = newGauge("read_amplification", "Sorted runs that a read may consult.")
	compactionDebtBytes  = newGauge("compaction_debt_bytes", "Estimated bytes that Pebble still has to compact.")
	cacheHitRatio        = newGauge("cache_hit_ratio", "Fraction of block reads served by the block cache since the start.")
)

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "kvbridge_storage_" + name, Help: help})
}

func newGauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "kvbridge_storage_" + name, Help: help})
}

func exportPebbleMetrics(metrics *pebble.Metrics) {
	var writtenBytes, flushedBytes uint64
	for _, level := range metrics.Levels {
		flushedBytes += level.TableBytesFlushed + level.BlobBytesFlushed
		writtenBytes += level.TableBytesCompacted + level.BlobBytesCompacted
	}
	writeAmplification.Set(1 + float64(writtenBytes)/float64(max(flushedBytes, 1)))
	readAmplification.Set(float64(metrics.ReadAmp()))
	compactionDebtBytes.Set(float64(metrics.Compact.EstimatedDebt))
	cacheHitRatio.Set(float64(metrics.BlockCache.Hits) / float64(max(metrics.BlockCache.Hits+metrics.BlockCache.Misses, 1)))
}
