package command

import (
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
	// classRead is every read.
	classRead commandClass = iota
	// classWrite takes new locks.
	classWrite
	// classFinish commits, rolls back, checks or prolongs existing locks.
	classFinish
	// classBulk is large transactions and region-wide commands.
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

func computeCommandBytes(keys [][]byte, valueBytes int) int64 {
	return int64(commandOverheadBytes + keyOverheadBytes*len(keys) + computeWriteBytes(keys, valueBytes))
}

func computeWriteBytes(keys [][]byte, valueBytes int) int {
	size := valueBytes
	for _, key := range keys {
		size += len(key)
	}
	return size
}
