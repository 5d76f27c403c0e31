package command

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/adapter/txn"
)

// commandClass selects a command's admission budget. The budgets are separate so
// that commands that end or prolong transactions are not refused because of
// commands that start new work.
type commandClass uint8

const (
	// classRead is every read but large batch gets.
	classRead commandClass = iota
	// classWrite takes new locks.
	classWrite
	// classFinish commits, rolls back, checks or prolongs existing locks.
	classFinish
	// classBulk is the writes of large transactions and region-wide commands.
	classBulk
	// classBulkRead is large batch gets.
	classBulkRead
	classCount
)

const (
	// commandOverheadBytes is charged for a command's goroutine and working state.
	commandOverheadBytes = 8 << 10
	// keyOverheadBytes is charged for the working state of each key.
	keyOverheadBytes = 256
)

var classes = [classCount]struct {
	name        string
	budgetBytes int64
	// windowSize, unless 0, bounds the cost of the commands that run beside a busy
	// foreground. See journal/bulk-work.md.
	windowSize int64
}{
	classRead:     {"read", 128 << 20, 0},
	classWrite:    {"write", 128 << 20, 0},
	classFinish:   {"finish", 256 << 20, 0},
	classBulk:     {"bulk", 256 << 20, 1 << 20},
	classBulkRead: {"bulk_read", 128 << 20, 768 << 10},
}

var refusedCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "kvbridge_command_refused_total", Help: "Commands answered with ServerIsBusy because their class's budget was in use.",
}, []string{"class"})

// admission bounds the bytes of the commands in progress. Commands wait inside
// the budget; beyond it they get ServerIsBusy, whose backoff sheds load. One
// command can cross the limit, so none is too large to be admitted.
type admission struct {
	usedBytes [classCount]struct {
		atomic.Int64
		// The padding gives each counter its own cache line.
		_ [56]byte
	}
	// windows has nil for the foreground's classes.
	windows [classCount]*bulkWindow
}

func newAdmission() *admission {
	a := &admission{}
	for class, limits := range classes {
		if limits.windowSize != 0 {
			a.windows[class] = newBulkWindow(limits.windowSize, a)
		}
	}
	return a
}

// acquire reserves size bytes, which the caller must release.
func (a *admission) acquire(class commandClass, size int64) error {
	if a.usedBytes[class].Add(size)-size >= classes[class].budgetBytes {
		a.release(class, size)
		refusedCounter.WithLabelValues(classes[class].name).Inc()
		return txn.NewBusyError()
	}
	return nil
}

func (a *admission) release(class commandClass, size int64) {
	a.usedBytes[class].Add(-size)
}

func (a *admission) getForegroundBytes() int64 {
	return a.usedBytes[classRead].Load() + a.usedBytes[classWrite].Load() + a.usedBytes[classFinish].Load()
}

// permit is what an admitted command holds until it ends.
type permit struct {
	class commandClass
	size  int64
	// weight is the command's share of its class's window.
	weight int64
}

// admit reserves a command's budget and, for bulk work, waits for its window.
func (a *admission) admit(ctx context.Context, class commandClass, keys [][]byte, valueBytes int) (p permit, err error) {
	p = permit{class: class, size: int64(commandOverheadBytes + computeWriteBytes(keys, valueBytes))}
	window := a.windows[class]
	if window == nil { // A window bounds the working state itself.
		p.size += int64(keyOverheadBytes * len(keys))
	}
	if err := a.acquire(class, p.size); err != nil || window == nil {
		return p, err
	}
	if p.weight, err = window.acquire(ctx, keys, valueBytes); err != nil {
		a.release(class, p.size)
	}
	return p, err
}

func (a *admission) releasePermit(p permit) {
	if p.weight != 0 {
		a.windows[p.class].release(p.weight)
	}
	a.release(p.class, p.size)
}

func computeWriteBytes(keys [][]byte, valueBytes int) int {
	size := valueBytes
	for _, key := range keys {
		size += len(key)
	}
	return size
}
