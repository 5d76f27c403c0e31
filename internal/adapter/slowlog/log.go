// Package slowlog logs the commands that exceed a threshold, at a bounded rate and without their keys or values.
// See journal/diagnosis.md.
package slowlog

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

const (
	// DefaultThreshold is twice the p99 latency that a whole transaction should have.
	DefaultThreshold = 100 * time.Millisecond
	// Each interval ends with at most maxGroupCount lines for requests, and one for the omitted count.
	interval      = time.Second
	maxGroupCount = 8
)

var slowCommands = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "kvbridge_server_slow_commands_total",
	Help: "Commands that reached --slow-request-threshold, logged or not, by the stage that took longest.",
}, []string{"command", "stage"})

// The metric has a series before the first slow command, so that a query of it is never empty.
func init() { slowCommands.WithLabelValues("KvGet", stageNames[scheduler.WaitStoreRead]) }

// Command is a finished command. The log keeps no reference to its messages.
type Command struct {
	Name              string
	Request, Response any
	// Err is set if the command failed its transport.
	Err    error
	Client net.Addr
	// Duration begins at StartTime, and includes QueueTime and Waits.
	StartTime           time.Time
	Duration, QueueTime time.Duration
	Waits               *scheduler.WaitTimes
}

// Log is safe for concurrent use. A nil Log finds no command slow.
type Log struct {
	threshold time.Duration
	logger    *slog.Logger

	mutex sync.Mutex
	// groups and omittedCount cover the commands since the last write.
	groups       []group
	omittedCount int
	// isWriteDue is set from the start of an interval until its lines are written.
	isWriteDue bool
}

// group is the slow commands of one interval with the same name, table and longest stage.
// So the many waiters of a hot row take one line, and hide no other cause.
type group struct {
	slowest entry
	count   int
}

// New returns a log of the commands that take threshold or longer, or nil if threshold is 0.
func New(threshold time.Duration, logger *slog.Logger) *Log {
	if threshold == 0 {
		return nil
	}
	return &Log{threshold: threshold, logger: logger}
}

// IsSlow reports whether a command of that duration must be passed to Add.
func (l *Log) IsSlow(duration time.Duration) bool { return l != nil && duration >= l.threshold }

// Add does not block: the lines are written on another goroutine, at the end of the interval.
func (l *Log) Add(command Command) {
	next := newEntry(&command)
	slowCommands.WithLabelValues(next.name, stageNames[next.longestStage]).Inc()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isWriteDue {
		l.isWriteDue = true
		time.AfterFunc(interval, l.writeLines)
	}
	for index := range l.groups {
		if g := &l.groups[index]; g.slowest.name == next.name && g.slowest.tableID == next.tableID && g.slowest.longestStage == next.longestStage {
			if g.count++; next.duration > g.slowest.duration {
				g.slowest = next
			}
			return
		}
	}
	if l.groups = append(l.groups, group{next, 1}); len(l.groups) > maxGroupCount {
		sortGroups(l.groups)
		l.omittedCount += l.groups[maxGroupCount].count
		l.groups = l.groups[:maxGroupCount]
	}
}

// sortGroups puts the slowest first.
func sortGroups(groups []group) {
	slices.SortStableFunc(groups, func(a, b group) int { return cmp.Compare(b.slowest.duration, a.slowest.duration) })
}

// writeLines starts the next interval only after the write, so a blocked output holds one goroutine.
func (l *Log) writeLines() {
	l.mutex.Lock()
	groups, omittedCount := l.groups, l.omittedCount
	l.groups, l.omittedCount = nil, 0
	l.mutex.Unlock()

	sortGroups(groups)
	for _, g := range groups {
		l.logger.LogAttrs(context.Background(), slog.LevelWarn, "slow request", g.slowest.listAttributes(g.count)...)
	}
	if omittedCount > 0 {
		l.logger.Warn("slow requests omitted", "count", omittedCount)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isWriteDue = len(l.groups) > 0; l.isWriteDue {
		time.AfterFunc(interval, l.writeLines)
	}
}
