package cache

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/parvane/kvbridge/internal/base/hugepages"
)

const (
	shardCount = 32
	// The minimum holds several of the largest entries. The maximum keeps the age of a live entry below sweepUnits.
	minShardBytes, maxShardBytes = 1 << 20, 4 << 30
	// Entries start at multiples of unitBytes, with the lengths of the key and of the value.
	unitBytes, headerBytes = 8, 4
	// The index is cleared of evicted entries after each sweepUnits, long before their positions recur.
	sweepUnits = 1 << 30
	// maxIndexDivisor bounds a shard's index relative to its entries.
	maxIndexDivisor = 4
	// A shard's memory becomes writable in steps of a huge page, and only then counts against the process's limits.
	growthBytes = 2 << 20
)

// ring maps keys to values outside the Go heap, and evicts the oldest. A lookup misses the
// processor's cache twice, in the index and in the entry. It is safe for concurrent use.
type ring struct {
	seed maphash.Seed
	// unmap takes effect once. Afterwards another ring can have the same addresses.
	unmap  func() error
	shards [shardCount]shard
}

// shard appends its entries to a circular buffer.
type shard struct {
	mutex sync.Mutex
	// data is nil after ring.close.
	data          []byte
	writableBytes int
	// endOffset is where the next entry starts. endPosition is the count of units written, modulo 2^32.
	endOffset   int
	endPosition uint32
	// The length of index is a power of two. The low bits of a tag select its bucket.
	index []bucket
	_     [48]byte
}

type bucket [16]slot

// slot is unused if its tag is 0 or its entry has been overwritten.
type slot struct{ tag, position uint32 }

func newRing(capacityBytes int) *ring {
	shardBytes := min(max(capacityBytes/shardCount, minShardBytes), maxShardBytes) / os.Getpagesize() * os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, shardCount*shardBytes, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("map a cache of %d bytes: %v", shardCount*shardBytes, err))
	}
	hugepages.Advise(memory)
	r := &ring{seed: maphash.MakeSeed(), unmap: sync.OnceValue(func() error { return unix.Munmap(memory) })}
	for index := range r.shards {
		r.shards[index].data, r.shards[index].index = memory[index*shardBytes:][:shardBytes], make([]bucket, 1)
	}
	return r
}

// close frees the memory. The ring then holds nothing.
func (r *ring) close() {
	for index := range r.shards {
		s := &r.shards[index]
		s.mutex.Lock()
		s.data, s.index = nil, make([]bucket, 1)
		s.mutex.Unlock()
	}
	_ = r.unmap() // It fails only for invalid arguments.
}

// lockShard returns the locked shard of key, and the tag of key.
func (r *ring) lockShard(key []byte) (*shard, uint32) {
	keyHash := maphash.Bytes(r.seed, key)
	s := &r.shards[keyHash>>32%shardCount]
	s.mutex.Lock()
	return s, max(uint32(keyHash), 1)
}

// get returns a copy of the value of key. An empty value is nil.
func (r *ring) get(key []byte) (value []byte, isCached bool) {
	s, tag := r.lockShard(key)
	defer s.mutex.Unlock()
	found, value := s.findSlot(tag, key)
	return append([]byte(nil), value...), found != nil
}

// copyTo copies the value of key if it has the length of target. isOld means that it is in the older half of its shard.
func (r *ring) copyTo(target, key []byte) (isCached, isOld bool) {
	s, tag := r.lockShard(key)
	defer s.mutex.Unlock()
	found, value := s.findSlot(tag, key)
	if found == nil || len(value) != len(target) {
		return false, false
	}
	copy(target, value)
	return true, s.getAge(*found) > len(s.data)/2
}

func (r *ring) remove(key []byte) {
	s, tag := r.lockShard(key)
	defer s.mutex.Unlock()
	if found, _ := s.findSlot(tag, key); found != nil {
		*found = slot{}
	}
}

// set requires that key and value have at most maxCacheEntryBytes together.
func (r *ring) set(key, value []byte) {
	s, tag := r.lockShard(key)
	defer s.mutex.Unlock()
	if s.data == nil {
		return
	}
	entryBytes := (headerBytes + len(key) + len(value) + unitBytes - 1) / unitBytes * unitBytes
	if s.endOffset+entryBytes > len(s.data) {
		s.advanceEnd(len(s.data) - s.endOffset)
		s.endOffset = 0
	}
	target, _ := s.findSlot(tag, key)
	if s.endOffset+entryBytes > s.writableBytes && s.growMemory() != nil {
		if target != nil {
			*target = slot{}
		}
		return
	}
	if target == nil {
		target = s.chooseSlot(tag)
	}
	*target = slot{tag, s.endPosition}
	entry := s.data[s.endOffset:]
	binary.LittleEndian.PutUint32(entry, uint32(len(key)|len(value)<<16))
	copy(entry[headerBytes+copy(entry[headerBytes:], key):], value)
	s.advanceEnd(entryBytes)
}

// growMemory fails at the memory limit of the process.
func (s *shard) growMemory() error {
	end := min(s.writableBytes+growthBytes, len(s.data))
	err := unix.Mprotect(s.data[s.writableBytes:end], unix.PROT_READ|unix.PROT_WRITE)
	if err == nil {
		s.writableBytes = end
	}
	return err
}

func (s *shard) getBucket(tag uint32) *bucket { return &s.index[int(tag)&(len(s.index)-1)] }

// getAge returns the bytes from the start of the slot's entry to the end of the newest one.
func (s *shard) getAge(entry slot) int { return int(s.endPosition-entry.position) * unitBytes }

func (s *shard) isLive(entry slot) bool { return entry.tag != 0 && s.getAge(entry) <= len(s.data) }

func (s *shard) findSlot(tag uint32, key []byte) (_ *slot, value []byte) {
	slots := s.getBucket(tag)
	for index := range slots {
		if slots[index].tag != tag || !s.isLive(slots[index]) {
			continue
		}
		offset := s.endOffset - s.getAge(slots[index])
		if offset < 0 {
			offset += len(s.data)
		}
		header, content := binary.LittleEndian.Uint32(s.data[offset:]), s.data[offset+headerBytes:]
		if keyLength := uint16(header); bytes.Equal(content[:keyLength], key) {
			return &slots[index], content[keyLength:][:header>>16]
		}
	}
	return nil, nil
}

// chooseSlot returns an unused slot for tag or, once the index has its largest size, the oldest one.
func (s *shard) chooseSlot(tag uint32) *slot {
	const bucketBytes = len(bucket{}) * 8
	for {
		slots := s.getBucket(tag)
		oldest := &slots[0]
		for index := range slots {
			if !s.isLive(slots[index]) {
				return &slots[index]
			} else if s.getAge(slots[index]) > s.getAge(*oldest) {
				oldest = &slots[index]
			}
		}
		if 2*len(s.index)*bucketBytes > len(s.data)/maxIndexDivisor {
			return oldest
		}
		s.rebuildIndex(2 * len(s.index))
	}
}

// rebuildIndex keeps only the live slots. bucketCount is a multiple of the present count, so each keeps its index in a bucket.
func (s *shard) rebuildIndex(bucketCount int) {
	previous := s.index
	s.index = make([]bucket, bucketCount)
	for bucketIndex := range previous {
		for index, entry := range &previous[bucketIndex] {
			if s.isLive(entry) {
				s.getBucket(entry.tag)[index] = entry
			}
		}
	}
}

func (s *shard) advanceEnd(byteCount int) {
	previous := s.endPosition
	s.endOffset, s.endPosition = s.endOffset+byteCount, previous+uint32(byteCount/unitBytes)
	if previous/sweepUnits != s.endPosition/sweepUnits {
		s.rebuildIndex(len(s.index))
	}
}
