package admission

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

const (
	// releaseDelay is the mean time for which a command keeps its slot after its end. It stands for the reads that
	// its transaction sends next, and paces the commands that take no time, such as cached reads.
	releaseDelay = 10 * time.Millisecond

	// Resource groups have the priorities 1 (low), 8 (medium, and a request without one) and 16 (high).
	defaultPriority, maxPriority = 8, 16
	// Each level of priority counts as one second of a timestamp. The order is strict within the usual
	// backlog, and yet a transaction of low priority that holds locks cannot starve.
	priorityStepTS = 1000 << 18

	// A command that finds the queue full examines at most maxReplacementSearch waiters, and
	// can take the budget of one that is up to maxReplacementExcess bytes smaller.
	maxReplacementSearch, maxReplacementExcess = 1024, 1 << 10
)

// concurrencyLimiter holds new work back while new work and lock holders occupy limit slots. Other commands never wait.
// Without a delay or a limit, no command takes the mutex.
type concurrencyLimiter struct {
	isLimited, isCountingHolders atomic.Bool
	// exemptsReads is set while there is a limit, and no queue that reads use needs it.
	exemptsReads atomic.Bool
	// The padding keeps the counters out of that cache line.
	_                        [52]byte
	startedCount, endedCount atomic.Int64
	// otherCount counts the commands that have passed beside new work while there was a limit.
	otherCount atomic.Int64
	// unlimitedCount counts the running writes that start work without passing the limiter: optimistic prewrites and raw writes.
	// unlimitedPeak is its highest value since the last tick, because such writes start and end in groups.
	unlimitedCount, unlimitedPeak atomic.Int64

	mutex sync.Mutex
	// Lock holders cannot occupy reservedCount of the limit slots.
	limit, reservedCount float64
	// holderDeadlines is indexed by start timestamp.
	holderDeadlines map[uint64]time.Time
	// idleHolders has the passed deadlines of the holders that no longer occupy a slot.
	idleHolders map[uint64]time.Time
	// releasingCount counts the slots of ended commands at releaseTime. It decays exponentially.
	releasingCount float64
	releaseTime    time.Time
	queue          *btree.BTreeG[*limiterWaiter]
	lastSequence   uint64
}

type limiterWaiter struct {
	// rank is the start timestamp, adjusted by priority. The lowest continues first.
	rank     int64
	sequence uint64
	deadline time.Time
	// permit is the waiter's budget, which passes to the waiter that replaces it.
	permit Permit
	// isAdmitted and isReplaced are valid once isDequeued is set or dequeued is closed.
	isAdmitted, isReplaced bool
	isDequeued             scheduler.Event
	dequeued               chan struct{}
}

func newConcurrencyLimiter() *concurrencyLimiter {
	const treeDegree = 16
	return &concurrencyLimiter{
		holderDeadlines: map[uint64]time.Time{}, idleHolders: map[uint64]time.Time{},
		queue: btree.NewG(treeDegree, func(a, b *limiterWaiter) bool {
			return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.sequence, b.sequence)) < 0
		}),
	}
}

func computeRank(startTS, priority uint64) int64 {
	return int64(min(startTS, math.MaxInt64)) - int64(min(cmp.Or(priority, defaultPriority), maxPriority))*priorityStepTS
}

func (l *concurrencyLimiter) countOther() {
	if l.isLimited.Load() {
		l.otherCount.Add(1)
	}
}

// enterUnlimited counts a write in unlimitedCount.
func (l *concurrencyLimiter) enterUnlimited() {
	// If two loops race, either count will do.
	if count := l.unlimitedCount.Add(1); count > l.unlimitedPeak.Load() {
		l.unlimitedPeak.Store(count)
	}
}

func (l *concurrencyLimiter) takeUnlimitedPeak() int64 {
	return l.unlimitedPeak.Swap(l.unlimitedCount.Load())
}

// tryEnter reports whether new work may start. After true the caller must call leave.
func (l *concurrencyLimiter) tryEnter() bool {
	if l.isLimited.Load() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.admitWaiters(0); !l.hasRoom() {
			return false
		}
	}
	l.startedCount.Add(1)
	return true
}

func (l *concurrencyLimiter) leave() {
	if !l.isLimited.Load() {
		l.endedCount.Add(1)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.admitWaiters(0)
	l.endedCount.Add(1)
	l.releasingCount++
}

// poll uses the slots that time has released, and returns the count of the remaining waiters.
func (l *concurrencyLimiter) poll() (queuedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.admitWaiters(0)
	return l.queue.Len()
}

func (l *concurrencyLimiter) getRunningCount() int64 {
	endedCount := l.endedCount.Load()
	return l.startedCount.Load() - endedCount
}

// enqueue adds new work. The caller must wait until it is dequeued, or call cancel.
func (l *concurrencyLimiter) enqueue(rank int64, deadline time.Time, permit Permit) *limiterWaiter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.addWaiter(rank, deadline, permit)
}

// replaceYoungest is enqueue for a command whose budget, refused, was not available. It rejects the last waiter of the
// same client if that comes after rank, and otherwise returns nil. A full queue would else refuse a transaction
// however old it is, and each refusal lengthens its backoff.
func (l *concurrencyLimiter) replaceYoungest(rank int64, deadline time.Time, refused Permit) *limiterWaiter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var youngest *limiterWaiter
	searchCount := 0
	l.queue.Descend(func(waiter *limiterWaiter) bool {
		if waiter.rank > rank && waiter.permit.share == refused.share && waiter.permit.size+maxReplacementExcess >= refused.size {
			youngest = waiter
		}
		searchCount++
		return youngest == nil && waiter.rank > rank && searchCount < maxReplacementSearch
	})
	if youngest == nil {
		return nil
	}
	youngest.isReplaced = true
	l.reject(youngest)
	return l.addWaiter(rank, deadline, youngest.permit)
}

// cancel dequeues waiter unless that has happened.
func (l *concurrencyLimiter) cancel(waiter *limiterWaiter) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reject(waiter)
}

// update sets the limit, which is 0 for none, admits minCount waiters even beyond it, and rejects those whose deadline has passed.
func (l *concurrencyLimiter) update(now time.Time, limit, reservedCount float64, minCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.limit, l.reservedCount = limit, reservedCount
	l.isLimited.Store(limit > 0)
	l.admitWaiters(minCount)
	var expired []*limiterWaiter
	l.queue.Ascend(func(waiter *limiterWaiter) bool {
		if !now.Before(waiter.deadline) {
			expired = append(expired, waiter)
		}
		return true
	})
	for _, waiter := range expired {
		l.reject(waiter)
	}
}

// The remaining methods require l.mutex.

func (l *concurrencyLimiter) addWaiter(rank int64, deadline time.Time, permit Permit) *limiterWaiter {
	l.lastSequence++
	waiter := &limiterWaiter{rank: rank, sequence: l.lastSequence, deadline: deadline, permit: permit, dequeued: make(chan struct{})}
	l.queue.ReplaceOrInsert(waiter)
	l.admitWaiters(0)
	return waiter
}

func (l *concurrencyLimiter) hasRoom() bool {
	return l.limit == 0 || float64(l.getRunningCount())+l.releasingCount+1 <= max(l.limit-float64(len(l.holderDeadlines)), l.reservedCount)
}

func (l *concurrencyLimiter) admitWaiters(minCount int) {
	now := time.Now()
	l.releasingCount *= math.Exp(-float64(now.Sub(l.releaseTime)) / float64(releaseDelay))
	l.releaseTime = now
	for count := 0; l.queue.Len() > 0 && (count < minCount || l.hasRoom()); count++ {
		waiter, _ := l.queue.DeleteMin()
		l.startedCount.Add(1)
		waiter.wake(true)
	}
}

func (l *concurrencyLimiter) reject(waiter *limiterWaiter) {
	if _, wasQueued := l.queue.Delete(waiter); wasQueued {
		waiter.wake(false)
	}
}

func (w *limiterWaiter) wake(isAdmitted bool) {
	w.isAdmitted = isAdmitted
	close(w.dequeued)
	w.isDequeued.Set()
}
