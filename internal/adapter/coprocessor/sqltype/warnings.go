package sqltype

import (
	"cmp"
	"slices"

	"github.com/pingcap/tipb/go-tipb"
)

const (
	defaultWarningLimit = 64
	// maxWarningLimit is MySQL's largest max_error_count.
	maxWarningLimit = 65535
	// maxWarningBytes bounds the retained messages; later warnings are only counted.
	maxWarningBytes = 1 << 20
)

type warning struct {
	cause *Error
	step  Step
}

// warningList retains the first warnings in the order of batch, step and row.
type warningList struct {
	limit int
	count int64
	// entries[:orderedCount] belong to completed batches.
	entries      []warning
	orderedCount int
	byteCount    int
	// isFull is set once the completed batches have reached a limit.
	isFull bool
}

// AddWarning counts cause and retains it if the limits allow.
func (c *Context) AddWarning(cause *Error) {
	list := &c.warnings
	if list.count++; list.isFull {
		return
	}
	list.entries, list.byteCount = append(list.entries, warning{cause, c.Step}), list.byteCount+len(cause.Message)
	if len(list.entries) > 2*list.limit || list.byteCount > 2*maxWarningBytes {
		list.sortAndTruncate()
	}
}

func (l *warningList) sortAndTruncate() {
	slices.SortStableFunc(l.entries[l.orderedCount:], func(left, right warning) int { return cmp.Compare(left.step, right.step) })
	for len(l.entries) > 0 {
		last := len(l.entries) - 1
		remainingBytes := l.byteCount - len(l.entries[last].cause.Message)
		if last < l.limit && remainingBytes < maxWarningBytes {
			return
		}
		l.entries[last] = warning{}
		l.entries, l.byteCount = l.entries[:last], remainingBytes
	}
}

// EndBatch places all later warnings after those so far, whatever their steps.
func (c *Context) EndBatch() {
	list := &c.warnings
	list.sortAndTruncate()
	list.orderedCount, list.isFull = len(list.entries), len(list.entries) >= list.limit || list.byteCount >= maxWarningBytes
}

// TakeWarnings returns and resets the retained warnings and the total count.
func (c *Context) TakeWarnings() (messages []*tipb.Error, count int64) {
	c.EndBatch()
	for _, entry := range c.warnings.entries {
		message := &tipb.Error{Code: CodeUnknown, Msg: entry.cause.Message}
		if entry.cause.Code != CodeOther {
			message.Code, message.Msg = entry.cause.Code, "evaluation failed: "+entry.cause.Message
		}
		messages = append(messages, message)
	}
	count, c.warnings = c.warnings.count, warningList{limit: c.warnings.limit}
	return messages, count
}

// CloneWithoutWarnings returns a context with the same settings, whose warnings c does not report.
func (c *Context) CloneWithoutWarnings() *Context {
	clone := *c
	clone.warnings = warningList{isFull: true}
	return &clone
}

// RunWithoutWarnings drops the warnings that run adds.
func (c *Context) RunWithoutWarnings(run func()) {
	previous := c.warnings
	c.warnings = warningList{isFull: true}
	run()
	c.warnings = previous
}
