package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxMessageCount bounds the kept messages and written records. Later failures are only counted.
const maxMessageCount = 40

// Property is a guarantee that the checker verifies.
type Property string

// The checked properties.
const (
	Durability      Property = "durability"
	SnapshotRead    Property = "snapshot read"
	WriteConflict   Property = "write conflict"
	FinalState      Property = "final state"
	Linearizability Property = "linearizability"
	TimestampOrder  Property = "timestamp order"
	ChangeFeed      Property = "change feed"
)

// Violation is a broken guarantee.
type Violation struct {
	Property Property
	Detail   string
}

func (v *Violation) Error() string { return fmt.Sprintf("violation of %s: %s", v.Property, v.Detail) }

func newViolation(property Property, format string, arguments ...any) error {
	return &Violation{property, fmt.Sprintf(format, arguments...)}
}

// Report is the result of a run.
type Report struct {
	Seed             uint64 `json:"seed"`
	RoundCount       int64  `json:"rounds"`
	TransactionCount int64  `json:"transactions"`
	// CommitsByProtocol counts committed transactions by locking mode and commit protocol.
	CommitsByProtocol map[string]int64 `json:"commits"`
	// UndeterminedCount counts transactions whose client crashed or did not learn the outcome.
	UndeterminedCount int64 `json:"undetermined"`
	ReadCount         int64 `json:"reads"`
	CommandCount      int64 `json:"commands"`
	UnansweredCount   int64 `json:"unanswered_commands"`
	DelayedCount      int64 `json:"delayed_commands"`
	// DividedCommitCount counts the one-phase commits whose reply was lost and whose region was then split.
	DividedCommitCount int64 `json:"divided_commits"`
	TimestampCount     int64 `json:"timestamps"`
	DisruptionCount    int64 `json:"splits_and_moves"`
	// FeedChangeCount counts the versions that were compared with the change feed.
	FeedChangeCount int64 `json:"feed_changes"`
	// FeedInterruptionCount counts the change feed's region errors and failures.
	FeedInterruptionCount int64 `json:"feed_interruptions"`
	ViolationCount        int64 `json:"violations"`
	// ErrorCount counts the checks that could not be made.
	ErrorCount int64    `json:"errors"`
	Messages   []string `json:"messages,omitempty"`
}

// HasPassed reports whether something was checked, and every check succeeded.
func (r Report) HasPassed() bool {
	return r.RoundCount > 0 && r.ViolationCount == 0 && r.ErrorCount == 0
}

func (r Report) clone() Report {
	r.CommitsByProtocol, r.Messages = maps.Clone(r.CommitsByProtocol), slices.Clone(r.Messages)
	return r
}

func (r *Report) addRound(checked *round) {
	r.RoundCount++
	for _, t := range checked.transactions {
		r.TransactionCount++
		r.ReadCount += int64(len(t.reads))
		if t.outcome == undetermined {
			r.UndeterminedCount++
		} else if t.outcome == committed && len(t.writes) > 0 {
			r.CommitsByProtocol[string(t.mode)+"/"+t.protocol]++
		}
	}
	for _, c := range checked.commands {
		r.CommandCount++
		if c.response == nil {
			r.UnansweredCount++
		}
		if c.isDelayed {
			r.DelayedCount++
		}
	}
}

// FormatCounts returns one line of counts.
func (r Report) FormatCounts() string {
	return fmt.Sprintf("rounds=%d transactions=%d undetermined=%d reads=%d commands=%d unanswered=%d delayed=%d divided_commits=%d timestamps=%d splits_and_moves=%d feed_changes=%d feed_interruptions=%d errors=%d violations=%d",
		r.RoundCount, r.TransactionCount, r.UndeterminedCount, r.ReadCount, r.CommandCount, r.UnansweredCount,
		r.DelayedCount, r.DividedCommitCount, r.TimestampCount, r.DisruptionCount, r.FeedChangeCount, r.FeedInterruptionCount, r.ErrorCount, r.ViolationCount)
}

// Format returns the commits by protocol, the messages and the counts.
func (r Report) Format() string {
	var commits []string
	for _, protocol := range slices.Sorted(maps.Keys(r.CommitsByProtocol)) {
		commits = append(commits, fmt.Sprintf("%s=%d", protocol, r.CommitsByProtocol[protocol]))
	}
	lines := slices.Concat([]string{fmt.Sprintf("seed=%d commits: %s", r.Seed, strings.Join(commits, " "))}, r.Messages, []string{r.FormatCounts()})
	return strings.Join(lines, "\n") + "\n"
}
