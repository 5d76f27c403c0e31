package log

import "time"

// A Raft round costs about 1 ms of CPU time in system calls over all nodes,
// however many commits it carries. Sustained traffic gets one round each
// roundInterval, and lighter traffic is never delayed; see journal/log-commit-path.md.
const (
	roundInterval   = 1000 * time.Microsecond
	roundBurstCount = 8
)

// roundPacer is a token bucket for Raft rounds, guarded by the node's mutex.
type roundPacer struct {
	// nextTime is the earliest start of the next round.
	nextTime time.Time
	// isUrgent lets the next round start at once.
	isUrgent  bool
	isWaiting bool
}

// admitRound reports whether the collected entries may be proposed now. If not,
// a timer processes them later.
func (n *Node) admitRound() bool {
	pacer, now := &n.pacer, time.Now()
	if delay := pacer.nextTime.Sub(now); delay > 0 && !pacer.isUrgent {
		if !pacer.isWaiting {
			pacer.isWaiting = true
			time.AfterFunc(delay, n.endPacing)
		}
		return false
	}
	if earliest := now.Add(-roundBurstCount * roundInterval); pacer.nextTime.Before(earliest) {
		pacer.nextTime = earliest
	}
	if !pacer.isUrgent {
		pacer.nextTime = pacer.nextTime.Add(roundInterval)
	}
	pacer.isUrgent = false
	return true
}

func (n *Node) endPacing() {
	n.mutex.Lock()
	defer n.unlockAndFlush()
	n.pacer.isWaiting = false
}
