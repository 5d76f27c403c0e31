package tables

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// absentReadsPerLoad is how many store reads of absent keys start the load of
	// one segment. They cost about as much as the load, so a filter that is never
	// used at most doubles their cost. See journal/key-filter.md.
	absentReadsPerLoad = 16
	// filterPageBytes bounds a load's read on each side of the absent key.
	filterPageBytes = 256 << 10
	// A region's first load is smaller by a factor of 1<<initialLoadShift, which halves with each
	// load, and follows absentReadsPerFirstLoad, which doubles. That covers a small region after a few reads.
	absentReadsPerFirstLoad = 2
	initialLoadShift        = 5
	maxFilterLoadCount      = 2
	minSegmentWordCount     = 256
	segmentOverheadBytes    = 128
	// A segment starts with loadedKeysPerWord keys in each word, which gives 0.5%
	// false positives, and is dropped beyond maxKeysPerWord, which gives 3%.
	loadedKeysPerWord = 4
	maxKeysPerWord    = 8
	// filterBudgetDivisor sizes the filters relative to the cache.
	filterBudgetDivisor = 4
)

// filterBudget bounds the key filters of all regions. At either bound no load starts.
type filterBudget struct {
	limitBytes           int64
	usedBytes, loadCount atomic.Int64
}

// keyFilter proves that a transactional key has no head, so that an insert needs
// no store read. It covers the parts of a region in which absent keys were read.
//
// Each segment is a Bloom filter that holds every published head of its span.
type keyFilter struct {
	budget *filterBudget

	mutex sync.Mutex
	// segments are disjoint and in key order.
	segments        []filterSegment
	absentReadCount int
	// doublingCount is the number of loads started, up to initialLoadShift.
	doublingCount int
	isLoading     bool
	isClosed      bool
	// isLoadStale means that the load in progress may have missed heads that are not in publishedHashes.
	isLoadStale bool
	// publishedHashes are the heads that the load in progress may not have read.
	publishedHashes []uint64
}

type filterSegment struct {
	span     mvcc.Span
	words    []uint64
	keyCount int
}

// locate returns the word of keyHash and its four bits in that word.
func (s *filterSegment) locate(keyHash uint64) (word *uint64, mask uint64) {
	mask = 1<<(keyHash&63) | 1<<(keyHash>>6&63) | 1<<(keyHash>>12&63) | 1<<(keyHash>>18&63)
	return &s.words[(keyHash>>32)*uint64(len(s.words))>>32], mask
}

func (s *filterSegment) add(keyHash uint64) {
	if word, mask := s.locate(keyHash); *word&mask != mask {
		*word |= mask
		s.keyCount++
	}
}

func (s *filterSegment) computeBytes() int64 {
	return int64(8*len(s.words) + len(s.span.Start) + len(s.span.End) + segmentOverheadBytes)
}

// findSegment returns the index of the segment that contains key, or else the
// index at which one would be inserted.
func (f *keyFilter) findSegment(key []byte) (index int, isFound bool) {
	index = sort.Search(len(f.segments), func(index int) bool { return bytes.Compare(f.segments[index].span.Start, key) > 0 })
	if index > 0 && f.segments[index-1].span.Contains(key) {
		return index - 1, true
	}
	return index, false
}

// isAbsent reports whether key is certain to have no published head.
func (f *keyFilter) isAbsent(key []byte, keyHash uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index, isFound := f.findSegment(key)
	if !isFound {
		return false
	}
	word, mask := f.segments[index].locate(keyHash)
	return *word&mask != mask
}

// publish adds a key whose head was committed. The overlay must
// already have the commit, so that a load either reads the head or is told of it.
func (f *keyFilter) publish(key []byte, keyHash uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index, isFound := f.findSegment(key)
	if !isFound {
		if f.isLoading {
			f.publishedHashes = append(f.publishedHashes, keyHash)
		}
		return
	}
	segment := &f.segments[index]
	if segment.add(keyHash); segment.keyCount > maxKeysPerWord*len(segment.words) {
		f.budget.usedBytes.Add(-segment.computeBytes())
		f.segments = slices.Delete(f.segments, index, index+1)
		f.absentReadCount = absentReadsPerLoad
	}
}

// beginLoad counts a store read that found key absent. If a load is due, it
// returns the part of bounds around key that no segment covers, and the shift of
// the load's size.
func (f *keyFilter) beginLoad(key []byte, bounds mvcc.Span) (gap mvcc.Span, shift int, isDue bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index, isCovered := f.findSegment(key)
	if isCovered || f.isLoading || f.isClosed {
		return gap, 0, false
	}
	shift = initialLoadShift - f.doublingCount
	if f.absentReadCount++; f.absentReadCount < min(absentReadsPerFirstLoad<<f.doublingCount, absentReadsPerLoad) || f.budget.usedBytes.Load() >= f.budget.limitBytes {
		return gap, 0, false
	}
	if f.budget.loadCount.Add(1) > maxFilterLoadCount {
		f.budget.loadCount.Add(-1)
		return gap, 0, false
	}
	if gap = bounds; index > 0 {
		gap.Start = f.segments[index-1].span.End
	}
	if index < len(f.segments) {
		gap.End = f.segments[index].span.Start
	}
	f.isLoading, f.absentReadCount, f.doublingCount = true, 0, min(f.doublingCount+1, initialLoadShift)
	return gap, shift, true
}

// endLoad installs segment, which is nil if the load failed.
func (f *keyFilter) endLoad(segment *filterSegment) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if segment != nil && !f.isClosed && !f.isLoadStale {
		for _, keyHash := range f.publishedHashes {
			segment.add(keyHash)
		}
		index, _ := f.findSegment(segment.span.Start)
		f.segments = slices.Insert(f.segments, index, *segment)
		f.budget.usedBytes.Add(segment.computeBytes())
	}
	f.isLoading, f.isLoadStale, f.publishedHashes = false, false, nil
	f.budget.loadCount.Add(-1)
}

// takeSegments moves the segments that lie inside bounds from the filter of a
// closed region to f, which is not yet shared.
func (f *keyFilter) takeSegments(predecessor *keyFilter, bounds mvcc.Span) {
	predecessor.mutex.Lock()
	defer predecessor.mutex.Unlock()
	predecessor.segments = slices.DeleteFunc(predecessor.segments, func(segment filterSegment) bool {
		part := segment.span.Intersect(bounds)
		isInside := bytes.Equal(part.Start, segment.span.Start) && bytes.Equal(part.End, segment.span.End)
		if isInside {
			f.segments = append(f.segments, segment)
		}
		return isInside
	})
}

func (f *keyFilter) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index := range f.segments {
		f.budget.usedBytes.Add(-f.segments[index].computeBytes())
	}
	f.segments, f.isClosed = nil, true
}

// recordAbsentRead extends the region's filter around key in the background, once
// enough reads have found nothing.
func (r *Region) recordAbsentRead(key []byte) {
	if gap, shift, isDue := r.filter.beginLoad(key, r.bounds.GetSpan(mvcc.Transactional)); isDue {
		key = bytes.Clone(key)
		go func() { r.filter.endLoad(r.readSegment(gap, key, shift)) }()
	}
}

// readSegment reads the heads of gap on both sides of key. It returns nil if the
// store does not answer.
func (r *Region) readSegment(gap mvcc.Span, key []byte, shift int) *filterSegment {
	heads, middle := mvcc.HeadRange(mvcc.Transactional, gap), mvcc.HeadKey(mvcc.Transactional, key)
	results, err := r.NewBackgroundReader(r.tables.store.Lifetime).ReadStore([]kv.Query{
		{Begin: heads.Begin, End: middle, Reverse: true, ByteLimit: filterPageBytes >> shift},
		{Begin: middle, End: heads.End, ByteLimit: filterPageBytes >> shift},
	})
	if err != nil {
		return nil
	}
	filterLoads.Inc()
	before, after := results[0], results[1]
	if before.More {
		gap.Start = bytes.Clone(mvcc.UserKey(before.Pairs[len(before.Pairs)-1].Key))
	}
	if after.More {
		gap.End = kv.KeyAfter(mvcc.UserKey(after.Pairs[len(after.Pairs)-1].Key))
	}
	wordCount := max((len(before.Pairs)+len(after.Pairs))/loadedKeysPerWord, minSegmentWordCount>>shift)
	segment := &filterSegment{span: gap, words: make([]uint64, wordCount)}
	for _, result := range results {
		for _, pair := range result.Pairs {
			segment.add(r.tables.hashKey(mvcc.UserKey(pair.Key)))
		}
	}
	return segment
}
