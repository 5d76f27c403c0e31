package tables

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	cacheHits = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_scheduler_cache_hits_total", Help: "Head records found in the cache.",
	})
	cacheMisses = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_scheduler_cache_misses_total", Help: "Head records read from the store by point reads.",
	})
	pageCacheHits = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_scheduler_page_cache_hits_total", Help: "Pages of scans found in the cache.",
	})
	chunkCacheHits = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_scheduler_chunk_cache_hits_total", Help: "Chunks of long values found in the cache, also after a read-ahead.",
	})
	chunkCacheMisses = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_scheduler_chunk_cache_misses_total", Help: "Chunks of long values that needed a store read of their own.",
	})
	indexReads = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_scheduler_index_reads_total", Help: "Indexes of runs that the block cache lacked. A steady rate means that the cache is too small.",
	})
	blockReads = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_scheduler_block_reads_total", Help: "Blocks that the block cache lacked, without those that merges read.",
	})
	filterHits = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_scheduler_filter_hits_total", Help: "Keys that the key filter proved absent.",
	})
	filterLoads = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_scheduler_filter_loads_total", Help: "Key filter segments read from the store.",
	})
)

// addCount skips a zero, which would still contend for the counter's cache line.
func addCount(counter prometheus.Counter, count int) {
	if count > 0 {
		counter.Add(float64(count))
	}
}
