package cache

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRingReturnsLatestValueOrNothing(t *testing.T) {
	for seed, maxValueBytes := range []int{0, 300, maxCacheEntryBytes - 16} {
		r, random, expected := newRing(1), rand.New(rand.NewPCG(uint64(seed), 0)), map[string][]byte{}
		for index := range r.shards {
			r.shards[index].endPosition = math.MaxUint32 - 1000 // Positions wrap around early.
		}
		content := make([]byte, 2*maxCacheEntryBytes)
		for index := range content {
			content[index] = byte(random.Uint32())
		}
		for range min(300_000, 2<<30/(maxValueBytes+1)) {
			key := fmt.Append(nil, random.IntN(5000))
			switch random.IntN(5) {
			case 0:
				r.remove(key)
				delete(expected, string(key))
			case 1, 2:
				expected[string(key)] = content[random.IntN(maxCacheEntryBytes):][:random.IntN(maxValueBytes+1)]
				r.set(key, expected[string(key)])
			default:
				value, isCached := r.get(key)
				latest, exists := expected[string(key)]
				// Only the large values fill the buffers.
				if isCached && (!exists || !bytes.Equal(latest, value)) || !isCached && exists && maxValueBytes <= 300 {
					t.Fatalf("values of up to %d bytes: key %s is cached: %v; exists: %v", maxValueBytes, key, isCached, exists)
				}
			}
		}
		r.close()
	}
}

func TestRingKeepsNewestEntriesWithinBoundedIndex(t *testing.T) {
	r := newRing(1)
	defer r.close()
	const keyCount = 3_000_000
	var key []byte
	for index := range keyCount {
		key = fmt.Append(key[:0], index)
		r.set(key, nil)
	}
	for index := range 10_000 {
		_, isOldCached := r.get(fmt.Append(nil, index))
		_, isNewCached := r.get(fmt.Append(nil, keyCount-1-index))
		require.True(t, isNewCached && !isOldCached, "index %d", index)
	}
	require.Len(t, r.shards[0].index, minShardBytes/maxIndexDivisor/128)
}

func TestEvictedEntryStaysEvictedWhenItsPositionRecurs(t *testing.T) {
	r, key := newRing(1), []byte("key")
	defer r.close()
	r.set(key, []byte("evicted"))
	s, _ := r.lockShard(key)
	for range 1 << 32 / (len(s.data) / unitBytes) {
		s.advanceEnd(len(s.data))
		s.endOffset -= len(s.data)
	}
	s.mutex.Unlock()
	_, isCached := r.get(key)
	require.False(t, isCached)
}

func TestClosedRingHoldsNothing(t *testing.T) {
	r, key := newRing(1), []byte("key")
	r.set(key, key)
	r.close()
	r.set(key, key)
	r.remove([]byte("other"))
	_, isCached := r.get(key)
	require.False(t, isCached)
	r.close()
}

func TestConcurrentClosesUnmapNoOtherRing(t *testing.T) {
	key := []byte("key")
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			for range 500 {
				r := newRing(1)
				var closes sync.WaitGroup
				r.set(key, key)
				value, _ := r.get(key)
				assert.Equal(t, key, value)
				closes.Go(r.close)
				closes.Go(r.close)
				closes.Wait()
			}
		})
	}
	workers.Wait()
}
