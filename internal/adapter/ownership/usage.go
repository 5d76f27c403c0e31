package ownership

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// A region is sampled only after quietRequestCount requests in one report
	// period, so that the many quiet regions hold no samples.
	quietRequestCount = 16
	samplingPeriod    = 8
	maxSampleCount    = 512
	// maxSampleBytes truncates a sampled key. A prefix is a valid split key too.
	maxSampleBytes = 256
)

// usage counts the requests of one region in the current report period.
type usage struct {
	readRequestCount, readBytes, writtenBytes        atomic.Int64
	writeRequestCount, readKeyCount, writtenKeyCount atomic.Int64

	// samplesMutex guards a ring of recently requested keys.
	samplesMutex sync.Mutex
	samples      [][]byte
	nextIndex    int
}

// recordRequest never blocks, and allocates only until the ring is full.
func (u *usage) recordRequest(key []byte, writtenBytes, writtenKeyCount int) {
	if writtenBytes > 0 {
		u.writtenBytes.Add(int64(writtenBytes))
		u.writeRequestCount.Add(1)
		u.writtenKeyCount.Add(int64(writtenKeyCount))
	} else {
		u.readRequestCount.Add(1)
	}
	count := u.readRequestCount.Load() + u.writeRequestCount.Load()
	if count > quietRequestCount && len(key) > 0 && rand.Uint32()%samplingPeriod == 0 && u.samplesMutex.TryLock() {
		if u.nextIndex == len(u.samples) {
			u.samples = append(u.samples, nil)
		}
		u.samples[u.nextIndex] = append(u.samples[u.nextIndex][:0], key[:min(len(key), maxSampleBytes)]...)
		u.nextIndex = (u.nextIndex + 1) % maxSampleCount
		u.samplesMutex.Unlock()
	}
}

// endPeriod returns the amounts of the period and starts the next.
func (u *usage) endPeriod() topology.Load {
	readCount, writeCount := float64(u.readRequestCount.Swap(0)), float64(u.writeRequestCount.Swap(0))
	return topology.Load{
		Requests: readCount + writeCount, ReadBytes: float64(u.readBytes.Swap(0)), WrittenBytes: float64(u.writtenBytes.Swap(0)),
		ReadRequests: readCount, WriteRequests: writeCount,
		ReadKeys: float64(u.readKeyCount.Swap(0)), WrittenKeys: float64(u.writtenKeyCount.Swap(0)),
	}
}

// copySamples returns the samples from oldest to newest.
func (u *usage) copySamples() [][]byte {
	u.samplesMutex.Lock()
	defer u.samplesMutex.Unlock()
	samples := make([][]byte, len(u.samples))
	for index := range samples {
		samples[index] = bytes.Clone(u.samples[(u.nextIndex+index)%len(samples)])
	}
	return samples
}

func (u *usage) dropSamples() {
	u.samplesMutex.Lock()
	defer u.samplesMutex.Unlock()
	u.samples, u.nextIndex = nil, 0
}
