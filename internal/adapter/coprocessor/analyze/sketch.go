package analyze

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pingcap/tipb/go-tipb"
	"github.com/twmb/murmur3"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
)

// hashEntryBytes is the memory of one hash in a map and in the reply.
const hashEntryBytes = 48

// distinctSketch is a Flajolet-Martin sketch: the hashes whose masked bits are zero.
type distinctSketch struct {
	limiter  scan.Limiter
	capacity int64
	mask     uint64
	hashes   map[uint64]struct{}
	// reservedCount is the largest size that hashes has had.
	reservedCount int
}

func newDistinctSketch(limiter scan.Limiter, capacity int64) *distinctSketch {
	return &distinctSketch{limiter: limiter, capacity: capacity, hashes: map[uint64]struct{}{}}
}

func (s *distinctSketch) insert(value []byte) error {
	hash, _ := murmur3.Sum128(value)
	if hash&s.mask != 0 {
		return nil
	}
	s.hashes[hash] = struct{}{}
	if int64(len(s.hashes)) > s.capacity {
		s.mask = s.mask<<1 | 1
		maps.DeleteFunc(s.hashes, func(hash uint64, _ struct{}) bool { return hash&s.mask != 0 })
	}
	if len(s.hashes) <= s.reservedCount {
		return nil
	}
	s.reservedCount++
	return s.limiter.ReserveMemory(hashEntryBytes)
}

func (s *distinctSketch) toMessage() *tipb.FMSketch {
	return &tipb.FMSketch{Mask: s.mask, Hashset: slices.Sorted(maps.Keys(s.hashes))}
}

// frequencySketch is a count-min sketch. A nil message means that none was requested.
type frequencySketch struct{ message *tipb.CMSketch }

// maxSketchCounters bounds one count-min sketch.
const maxSketchCounters = 1 << 22

func newFrequencySketch(limiter scan.Limiter, depth, width int32) (frequencySketch, error) {
	if depth == 0 || width == 0 {
		return frequencySketch{}, nil
	}
	if depth < 0 || width < 0 || int64(depth)*int64(width) > maxSketchCounters {
		return frequencySketch{}, fmt.Errorf("count-min sketch of depth %d and width %d, expected 0 to %d counters", depth, width, maxSketchCounters)
	}
	if err := limiter.ReserveMemory(int(depth) * (8*int(width) + sliceOverheadBytes)); err != nil {
		return frequencySketch{}, err
	}
	message := &tipb.CMSketch{Rows: make([]*tipb.CMSketchRow, depth)}
	for index := range message.Rows {
		message.Rows[index] = &tipb.CMSketchRow{Counters: make([]uint32, width)}
	}
	return frequencySketch{message}, nil
}

// add changes the frequency of value by delta.
func (s frequencySketch) add(value []byte, delta int64) {
	if s.message == nil {
		return
	}
	hash, step := murmur3.Sum128(value)
	for _, row := range s.message.Rows {
		row.Counters[hash%uint64(len(row.Counters))] += uint32(delta)
		hash += step
	}
}
