package server

import (
	"slices"
	"time"
)

// delayWindow is half of the tick of overload control, so that a busy loop reports in each tick.
const delayWindow = 50 * time.Millisecond

// minIterationCount iterations in a row must have waited. One stall of a starved host can outlast delayWindow,
// and holding work back does not shorten it. See journal/bugs/starved-adapter-keeps-half-its-load.md.
const minIterationCount = 8

// executionDelay measures the standing delay of one loop: the least wait for execution among the iterations
// of a window. An iteration counts with its oldest command, because a stream with few commands has no backlog.
type executionDelay struct {
	// These describe the current iteration. firstStart is zero before its first command.
	firstStart, oldestArrival time.Time
	// lastStart is firstStart of the latest iteration with a command.
	lastStart, windowStart time.Time
	leastWait              time.Duration
	// recentWaits is a ring, indexed by iterationCount.
	recentWaits    [minIterationCount]time.Duration
	iterationCount uint
}

// addCommand reports whether the command is the first of its iteration. endIteration must then follow.
func (d *executionDelay) addCommand(arrivalTime time.Time) (isFirst bool) {
	if isFirst = d.firstStart.IsZero(); isFirst {
		d.firstStart, d.oldestArrival = time.Now(), arrivalTime
		d.lastStart = d.firstStart
	} else if arrivalTime.Before(d.oldestArrival) {
		d.oldestArrival = arrivalTime
	}
	return isFirst
}

// addStarvedIteration follows an iteration that began at startTime and has left a backlog. It reports whether
// resumed commands have taken all of it, so that no command could start. endIteration must then follow.
func (d *executionDelay) addStarvedIteration(startTime time.Time) (isStarved bool) {
	if isStarved = d.lastStart.Before(startTime); isStarved {
		d.firstStart = startTime
	}
	return isStarved
}

// endIteration returns the delay of a window that has ended, and otherwise 0.
func (d *executionDelay) endIteration() (delay time.Duration) {
	now, wait := d.firstStart, d.firstStart.Sub(d.oldestArrival)
	d.recentWaits[d.iterationCount%minIterationCount] = wait
	d.iterationCount++
	if d.firstStart, d.leastWait = (time.Time{}), min(d.leastWait, wait); now.Sub(d.windowStart) >= delayWindow {
		delay, d.windowStart, d.leastWait = min(d.leastWait, slices.Min(d.recentWaits[:])), now, wait
	}
	return delay
}
