package fdb

import (
	"cmp"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// saturationWeight is the count of pending queries at which a
// network thread has about two milliseconds of work.
const saturationWeight = 128

// threadLoads holds the weight of the pending requests of each network thread.
type threadLoads []atomic.Int64

// acquireThread adds weight to the first thread that is not saturated, or else
// to the least loaded one, and returns its index. One busy thread costs less CPU
// than several that each wake for one request. A request that saturates a thread
// by itself searches from the last thread, so that small ones do not wait for it.
func (l threadLoads) acquireThread(weight int64) int {
	selected, step := 0, 1
	if weight >= saturationWeight {
		selected, step = len(l)-1, -1
	}
	for index := selected + step; index >= 0 && index < len(l) && l[selected].Load() >= saturationWeight; index += step {
		if l[index].Load() < l[selected].Load() {
			selected = index
		}
	}
	l[selected].Add(weight)
	return selected
}

// rowsPerQuery is the row count of a range read that costs about as much as a point read.
const rowsPerQuery = 32

// computeReadWeight assumes 256 rows for a range read without a Limit.
func computeReadWeight(queries []kv.Query) (weight int64) {
	for _, query := range queries {
		if weight++; query.End != nil {
			weight += int64(min(cmp.Or(query.Limit, 256)/rowsPerQuery, saturationWeight))
		}
	}
	return weight
}

// maxSmallReadWeight covers point reads of a few keys and one range read without a Limit.
const maxSmallReadWeight = 16

// acquireReadThread is acquireThread for a read. Reads never take the first thread beyond saturationWeight,
// so it stays available to heartbeats and commits. Half of that weight is reserved for small reads.
func (l threadLoads) acquireReadThread(weight int64) int {
	maxLoad := int64(saturationWeight)
	if weight > maxSmallReadWeight {
		maxLoad /= 2
	}
	for load := l[0].Load(); load+weight <= maxLoad || len(l) == 1; load = l[0].Load() {
		if l[0].CompareAndSwap(load, load+weight) {
			return 0
		}
	}
	return 1 + l[1:].acquireThread(weight)
}

func (l threadLoads) releaseThread(index int, weight int64) {
	l[index].Add(-weight)
}
