package analyze

import (
	"bytes"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/scan"
)

// histogram builds an equi-depth histogram of sorted values in one pass. When
// the buckets run out, neighbours merge and the bucket depth doubles. A bucket's
// Count is cumulative, and equal values share a bucket.
type histogram struct {
	limiter     scan.Limiter
	bucketLimit int64
	// distinctStep is 1 if buckets count their distinct values, and otherwise 0.
	distinctStep int64
	bucketDepth  int64
	message      tipb.Histogram
}

func newHistogram(limiter scan.Limiter, bucketLimit int64) *histogram {
	return &histogram{limiter: limiter, bucketLimit: max(bucketLimit, 1), bucketDepth: 1}
}

func (h *histogram) getCumulativeCount(bucketCount int) int64 {
	if bucketCount == 0 {
		return 0
	}
	return h.message.Buckets[bucketCount-1].Count
}

func (h *histogram) hasOpenBucket() bool {
	count := len(h.message.Buckets)
	return count > 0 && h.getCumulativeCount(count)-h.getCumulativeCount(count-1) < h.bucketDepth
}

func (h *histogram) insert(value []byte) error {
	if count := len(h.message.Buckets); count > 0 && bytes.Equal(h.message.Buckets[count-1].UpperBound, value) {
		h.message.Buckets[count-1].Count++
		h.message.Buckets[count-1].Repeats++
		return nil
	}
	h.message.Ndv++
	if !h.hasOpenBucket() && int64(len(h.message.Buckets)) >= h.bucketLimit {
		h.mergeNeighbours()
	}
	if !h.hasOpenBucket() {
		if err := h.limiter.ReserveMemory(4*len(value) + 2*sliceOverheadBytes); err != nil {
			return err
		}
		h.message.Buckets = append(h.message.Buckets, &tipb.Bucket{
			Count: h.getCumulativeCount(len(h.message.Buckets)), LowerBound: bytes.Clone(value), Ndv: new(int64),
		})
	}
	last := h.message.Buckets[len(h.message.Buckets)-1]
	last.UpperBound = append(last.UpperBound[:0], value...)
	last.Count++
	last.Repeats = 1
	*last.Ndv += h.distinctStep
	return nil
}

func (h *histogram) mergeNeighbours() {
	buckets := h.message.Buckets
	for index := 0; index < len(buckets); index += 2 {
		merged := buckets[index]
		if index+1 < len(buckets) {
			right := buckets[index+1]
			merged.UpperBound, merged.Count, merged.Repeats = right.UpperBound, right.Count, right.Repeats
			*merged.Ndv += *right.Ndv
		}
		buckets[index/2] = merged
	}
	h.message.Buckets = buckets[:(len(buckets)+1)/2]
	h.bucketDepth *= 2
}
