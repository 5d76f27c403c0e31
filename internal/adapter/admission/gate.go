package admission

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// minNewCommandCount commands of new work may always run, so other work cannot starve them.
// An extended probe admits only reducedNewCommandCount.
const minNewCommandCount, reducedNewCommandCount = 8, 2

// gate holds new work back while limit foreground commands are running. The
// commands of transactions that hold locks pass at once and count toward the limit.
// Unless isActive is set, commands do not touch the gate.
type gate struct {
	isActive atomic.Bool
	// isMinimumReduced selects reducedNewCommandCount. A call of update must follow its reset.
	isMinimumReduced atomic.Bool

	mutex sync.Mutex
	limit int
	// running counts the commands that started in the current and in the previous
	// generation, by its parity. Older ones, such as long scans, no longer count.
	running    [2]runningCounts
	generation uint64
	// queue is ordered by start timestamp, so the oldest transaction continues first.
	queue        *btree.BTreeG[*gateWaiter]
	lastSequence uint64
}

type runningCounts struct{ all, newWork int }

// slot is a running command's entry in gate.running. The zero value has none.
type slot struct {
	generation uint64
	isNewWork  bool
}

type gateWaiter struct {
	startTS, sequence uint64
	granted           chan slot
	// isGranted is set after granted has its element.
	isGranted scheduler.Event
}

func newGate() *gate {
	const treeDegree = 16
	return &gate{generation: 1, queue: btree.NewG(treeDegree, func(a, b *gateWaiter) bool {
		return cmp.Or(cmp.Compare(a.startTS, b.startTS), cmp.Compare(a.sequence, b.sequence)) < 0
	})}
}

// tryEnter fails only for new work that must wait.
func (g *gate) tryEnter(isNewWork bool) (slot, bool) {
	if !g.isActive.Load() {
		return slot{}, true
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isNewWork && !g.hasRoom() {
		return slot{}, false
	}
	return g.takeSlot(isNewWork), true
}

// enqueue adds new work. The caller must receive from granted, or call cancel.
func (g *gate) enqueue(startTS uint64) *gateWaiter {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.lastSequence++
	waiter := &gateWaiter{startTS: startTS, sequence: g.lastSequence, granted: make(chan slot, 1)}
	g.queue.ReplaceOrInsert(waiter)
	g.grantSlots()
	return waiter
}

func (g *gate) cancel(waiter *gateWaiter) {
	g.mutex.Lock()
	_, wasQueued := g.queue.Delete(waiter)
	g.mutex.Unlock()
	if !wasQueued {
		g.leave(<-waiter.granted)
	}
}

func (g *gate) leave(held slot) {
	if held == (slot{}) {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if held.generation+1 >= g.generation {
		g.addRunning(held, -1)
		g.grantSlots()
	}
}

// update sets the limit and, if startsGeneration is set, forgets the oldest commands.
func (g *gate) update(limit int, startsGeneration bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.limit = limit; startsGeneration {
		g.generation++
		g.running[g.generation%2] = runningCounts{}
	}
	g.grantSlots()
}

func (g *gate) getQueuedCount() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.queue.Len()
}

// The remaining methods require g.mutex.

func (g *gate) hasRoom() bool {
	minCount := minNewCommandCount
	if g.isMinimumReduced.Load() {
		minCount = reducedNewCommandCount
	}
	return g.running[0].all+g.running[1].all < g.limit || g.running[0].newWork+g.running[1].newWork < minCount
}

func (g *gate) takeSlot(isNewWork bool) slot {
	taken := slot{g.generation, isNewWork}
	g.addRunning(taken, 1)
	return taken
}

func (g *gate) addRunning(held slot, delta int) {
	counts := &g.running[held.generation%2]
	if counts.all += delta; held.isNewWork {
		counts.newWork += delta
	}
}

// grantSlots restores the invariant that the queue is empty or hasRoom is false.
func (g *gate) grantSlots() {
	for g.queue.Len() > 0 && g.hasRoom() {
		waiter, _ := g.queue.DeleteMin()
		waiter.granted <- g.takeSlot(true)
		waiter.isGranted.Set()
	}
}
