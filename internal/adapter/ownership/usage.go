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
	requestCount, readBytes, writtenBytes atomic.Int64

	// samplesMutex guards a ring of recently requested keys.
	samplesMutex sync.Mutex
	samples      [][]byte
	nextIndex    int
}

// recordRequest never blocks, and allocates only until the ring is full.
func (u *usage) recordRequest(key []byte, writtenBytes int) {
	count := u.requestCount.Add(1)
	if writtenBytes > 0 {
		u.writtenBytes.Add(int64(writtenBytes))
	}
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
	return topology.Load{
		Requests: float64(u.requestCount.Swap(0)), ReadBytes: float64(u.readBytes.Swap(0)), WrittenBytes: float64(u.writtenBytes.Swap(0)),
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
