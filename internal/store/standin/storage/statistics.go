package storage

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

const (
	// An operation weighs operationBytes plus the bytes that it moves.
	operationBytes = 1024
	// loadSampleBytes is the mean weight between two load samples.
	loadSampleBytes = 256 * operationBytes
	// maxLoadSampleCount bounds the samples of one interval. Further ones are dropped.
	maxLoadSampleCount = 16384
	// loadIntervalCount is the number of statistics intervals over which load is averaged.
	loadIntervalCount  = 4
	statisticsInterval = time.Second
	// statisticsPauseRatio stretches the interval on a large node, to bound the CPU share.
	statisticsPauseRatio = 50
)

type shardStatistics []protocol.ShardStatistics

type measuredSize struct {
	protocol.ShardStatistics
	measureTime time.Time
}

// sizeCache holds the last size of each shard, by its first key.
type sizeCache map[string]measuredSize

// isCurrentFor reports whether writes can have changed the size by at most a tenth.
func (s *measuredSize) isCurrentFor(shard *protocol.ShardStatistics, maxAge time.Duration) bool {
	age := time.Since(s.measureTime)
	return age < maxAge && bytes.Equal(s.Keys.End, shard.Keys.End) &&
		max(s.WriteLoad, shard.WriteLoad)*operationBytes*age.Seconds() < float64(s.Bytes)/10
}

type loadSample struct {
	key     []byte
	weight  int
	isWrite bool
}

// loadMeter accumulates the weight of one goroutine's operations up to a random threshold.
type loadMeter struct{ weight, threshold int }

// loadSampler collects keys in proportion to the work done on them.
type loadSampler struct {
	writeMeter loadMeter
	mutex      sync.Mutex
	samples    []loadSample
}

func (s *loadSampler) observe(meter *loadMeter, key []byte, byteCount int, isWrite bool) {
	if meter.weight += operationBytes + byteCount; meter.weight < meter.threshold {
		return
	}
	s.mutex.Lock()
	if len(s.samples) < maxLoadSampleCount {
		s.samples = append(s.samples, loadSample{bytes.Clone(key), meter.weight, isWrite})
	}
	s.mutex.Unlock()
	*meter = loadMeter{threshold: rand.IntN(2 * loadSampleBytes)}
}

func (s *loadSampler) observeWrite(mutation kv.Mutation) {
	s.observe(&s.writeMeter, mutation.Key, len(mutation.Value), true)
}

func (s *loadSampler) takeSamples() []loadSample {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	samples := s.samples
	s.samples = nil
	return samples
}

// runStatistics measures the node's shards for the balancer.
func (n *Node) runStatistics() error {
	var intervals [][]loadSample
	sizes := sizeCache{}
	startTimes := []time.Time{time.Now()}
	baseInterval := min(statisticsInterval, n.config.FlushInterval)
	for pause := baseInterval; clock.Sleep(n.Context, pause) == nil; {
		if len(intervals) == loadIntervalCount {
			intervals, startTimes = intervals[1:], startTimes[1:]
		}
		now := time.Now()
		intervals, startTimes = append(intervals, n.load.takeSamples()), append(startTimes, now)
		clusterMap := n.tracker.GetView().Map
		if clusterMap == nil || len(clusterMap.Shards) == 0 {
			continue
		}
		statistics, err := n.measureShards(clusterMap, &sizes, slices.Concat(intervals...), now.Sub(startTimes[0]))
		if err != nil {
			return err
		}
		n.statistics.Store(&statistics)
		pause = max(baseInterval, statisticsPauseRatio*time.Since(now))
	}
	return n.Context.Err()
}

func (n *Node) measureShards(clusterMap *protocol.ClusterMap, sizes *sizeCache, samples []loadSample, duration time.Duration) (shardStatistics, error) {
	samplesByShard := map[int][]loadSample{}
	for _, sample := range samples {
		index := clusterMap.FindShard(sample.key)
		samplesByShard[index] = append(samplesByShard[index], sample)
	}
	var statistics shardStatistics
	previous := *sizes
	*sizes = sizeCache{}
	for index := range clusterMap.Shards {
		shard := protocol.ShardStatistics{Keys: clusterMap.GetShardRange(index)}
		if !n.readable.Load().covers(&kv.Query{Begin: shard.Keys.Begin, End: shard.Keys.End}, kv.Version(n.appliedVersion.Load())) {
			continue
		}
		measureLoad(&shard, samplesByShard[index], duration)
		size := previous[string(shard.Keys.Begin)]
		if size.isCurrentFor(&shard, n.config.FlushInterval) {
			shard.Bytes, shard.SizeMedian = size.Bytes, size.SizeMedian
		} else if err := n.measureSize(&shard); err != nil {
			return nil, err
		} else {
			size = measuredSize{shard, time.Now()}
		}
		(*sizes)[string(shard.Keys.Begin)] = size
		statistics = append(statistics, shard)
	}
	return statistics, nil
}

// measureSize finds the median in one pass, among candidates at geometric distances.
func (n *Node) measureSize(shard *protocol.ShardStatistics) error {
	type candidate struct {
		key    []byte
		offset int64
	}
	var candidates []candidate
	nextOffset := int64(1)
	err := visitSamples(n.db, shard.Keys, func(key []byte, byteCount int64) {
		if shard.Bytes >= nextOffset {
			candidates, nextOffset = append(candidates, candidate{bytes.Clone(key), shard.Bytes}), shard.Bytes*9/8
		}
		shard.Bytes += byteCount
	})
	for _, next := range candidates {
		if shard.SizeMedian = next.key; next.offset*17/16 >= shard.Bytes/2 {
			break
		}
	}
	return err
}

// measureLoad proposes no median that leaves a side nearly idle, as one hot key would.
func measureLoad(shard *protocol.ShardStatistics, samples []loadSample, duration time.Duration) {
	totalWeight := 0
	for _, sample := range samples {
		load := float64(sample.weight) / operationBytes / duration.Seconds()
		if totalWeight += sample.weight; sample.isWrite {
			shard.WriteLoad += load
		} else {
			shard.ReadLoad += load
		}
	}
	slices.SortFunc(samples, func(first, second loadSample) int { return bytes.Compare(first.key, second.key) })
	bestSide, lowerWeight := totalWeight/8, 0
	for index, sample := range samples {
		if side := min(lowerWeight, totalWeight-lowerWeight); side > bestSide && !bytes.Equal(samples[index-1].key, sample.key) {
			bestSide, shard.LoadMedian = side, sample.key
		}
		lowerWeight += sample.weight
	}
}
