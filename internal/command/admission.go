package command

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/txn"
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
	// classBulk is large transactions, large batch gets and region-wide commands.
	classBulk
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
}{
	classRead:   {"read", 128 << 20},
	classWrite:  {"write", 128 << 20},
	classFinish: {"finish", 256 << 20},
	classBulk:   {"bulk", 256 << 20},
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
	// window is nil unless the command is bulk work.
	window *bulkWindow
	weight int64
}

// admit reserves a command's budget and, for bulk work, waits for window.
func (a *admission) admit(ctx context.Context, class commandClass, window *bulkWindow, keys [][]byte, valueBytes int) (p permit, err error) {
	p = permit{class: class, size: int64(commandOverheadBytes + computeWriteBytes(keys, valueBytes))}
	if class != classBulk {
		p.size += int64(keyOverheadBytes * len(keys))
		return p, a.acquire(class, p.size)
	}
	// The window bounds the working state of bulk commands.
	if err := a.acquire(class, p.size); err != nil {
		return p, err
	}
	p.window = window
	if p.weight, err = window.acquire(ctx, keys, valueBytes); err != nil {
		a.release(class, p.size)
	}
	return p, err
}

func (a *admission) releasePermit(p permit) {
	if p.window != nil {
		p.window.release(p.weight)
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
