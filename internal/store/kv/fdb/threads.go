package fdb

import "sync/atomic"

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

func (l threadLoads) releaseThread(index int, weight int64) {
	l[index].Add(-weight)
}
