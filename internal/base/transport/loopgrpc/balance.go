package loopgrpc

import (
	"cmp"
	"slices"
	"time"
)

// Each further loop costs wake-ups and smaller batches, so one is used only while the others
// are saturated. A utilization is the part of balancingWindow that a loop spent in iterations.
const (
	balancingWindow = 100 * time.Millisecond
	// A loop above saturatedUtilization passes connections to one below spareUtilization, or else to an unused one.
	saturatedUtilization = 0.9
	spareUtilization     = 0.7
	// Loops merge only if all windows of mergeDelay allow it. A load near the threshold would otherwise move connections in most windows.
	mergeDelay = time.Second
)

type loopLoad struct {
	utilization float64
	// isUsed is always set for the first loop.
	isUsed bool
}

// move passes a part of one loop's connections to another. A part of 0 is no move.
type move struct {
	source, target int
	part           float64
}

// movePlanner delays the merges of planMove.
type movePlanner struct {
	idleTime time.Duration
}

func (p *movePlanner) planWindow(loads []loopLoad, window time.Duration) move {
	next := planMove(loads)
	if p.idleTime += window; next.part == 1 && p.idleTime < mergeDelay {
		return move{}
	}
	p.idleTime = 0
	return next
}

func planMove(loads []loopLoad) move {
	var used []int
	total := 0.0
	for index, load := range loads {
		if load.isUsed {
			used, total = append(used, index), total+load.utilization
		}
	}
	slices.SortStableFunc(used, func(a, b int) int { return cmp.Compare(loads[a].utilization, loads[b].utilization) })
	busiest, unused := used[len(used)-1], slices.IndexFunc(loads, func(load loopLoad) bool { return !load.isUsed })
	switch highest, lowest := loads[busiest].utilization, loads[used[0]].utilization; {
	case total < spareUtilization*float64(len(used)-1):
		return move{source: max(used[0], used[1]), target: min(used[0], used[1]), part: 1}
	case highest <= saturatedUtilization:
	case lowest < spareUtilization:
		return move{source: busiest, target: used[0], part: (1 - lowest/highest) / 2}
	case unused >= 0:
		return move{source: busiest, target: unused, part: 0.5}
	}
	return move{}
}
