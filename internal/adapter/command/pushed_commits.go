package command

import "sync/atomic"

const pushedCommitSlotBits = 10

// pushedCommitTable has the start timestamps of the transactions whose bulk commit found min_commit_ts above its commit_ts.
// Readers push only the primary lock, and they overtake a commit for as long as it waits without latches. So
// the retry is not bulk work. A collision costs the replaced transaction one more attempt.
type pushedCommitTable [1 << pushedCommitSlotBits]atomic.Uint64

func (t *pushedCommitTable) getSlot(startTS uint64) *atomic.Uint64 {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return &t[startTS*fibonacciMultiplier>>(64-pushedCommitSlotBits)]
}

func (t *pushedCommitTable) add(startTS uint64) { t.getSlot(startTS).Store(startTS) }

// take removes startTS, and reports whether it was present. The commits of the secondary keys are then bulk work again.
func (t *pushedCommitTable) take(startTS uint64) bool {
	return startTS != 0 && t.getSlot(startTS).CompareAndSwap(startTS, 0)
}
