package measure

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// maxMessageCount bounds the kept error messages and violation messages of each
// kind of transaction, and of the checks. Past the bound they are only counted.
const maxMessageCount = 12

type messageSource struct {
	kindName    string
	isViolation bool
}

// ViolationError is a wrong answer, as opposed to a transaction that failed.
type ViolationError struct{ message string }

func (e *ViolationError) Error() string { return e.message }

// Violationf formats a ViolationError.
func Violationf(format string, arguments ...any) error {
	return &ViolationError{message: fmt.Sprintf(format, arguments...)}
}

// IsViolation reports whether err wraps a ViolationError.
func IsViolation(err error) bool {
	var violation *ViolationError
	return errors.As(err, &violation)
}

// Kind is a type of transaction.
type Kind struct {
	Name    string
	IsWrite bool
}

// Recorder collects the results of one workload. It is safe for concurrent use.
type Recorder struct {
	mutex         sync.Mutex
	window        *Window
	report        WorkloadReport
	messageCounts map[messageSource]int
	// currentSecond and currentLatency hold timeline entry len(report.Timeline).
	currentSecond  Second
	currentLatency *Histogram
}

// NewRecorder returns the recorder of the named workload.
func NewRecorder(name string) *Recorder {
	return &Recorder{
		report:         WorkloadReport{Name: name, Kinds: map[string]*KindReport{}, Figures: map[string]float64{}},
		messageCounts:  map[messageSource]int{},
		currentLatency: newCoarseHistogram(),
	}
}

// Start sets the window. It must precede the recording of transactions and spans.
func (r *Recorder) Start(window *Window) { r.window = window }

// Window returns the window passed to Start.
func (r *Recorder) Window() *Window { return r.window }

// RecordTransaction records a transaction that ended now with err. Throughput
// counts commits inside the measurement. Latency counts every transaction that
// ends after the warm-up, failed ones and those that outlast the window included.
func (r *Recorder) RecordTransaction(kind Kind, intendedStart time.Time, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	latency := now.Sub(intendedStart)
	r.advanceTimeline(now)
	r.currentLatency.Record(latency)
	if err == nil {
		r.currentSecond.Commits++
	} else {
		r.currentSecond.Failures++
		r.addFailure(kind.Name, fmt.Errorf("%s: %w", kind.Name, err))
	}
	if now.Before(r.window.MeasurementStart) {
		return
	}
	kindReport := r.report.getKind(kind)
	kindReport.Latency.Record(latency)
	if err == nil && !r.window.IsStopped() {
		kindReport.Commits++
	}
}

// recordUnstarted records an open-loop arrival that never got a session, with
// its waiting time so far as a lower bound of its latency.
func (r *Recorder) recordUnstarted(intendedStart time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Unstarted++
	r.report.getKind(Kind{Name: "unstarted"}).Latency.Record(time.Since(intendedStart))
}

// RecordFailure counts err as a violation or as an error. It ignores nil.
func (r *Recorder) RecordFailure(err error) {
	if err == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addFailure("", err)
}

func (r *Recorder) addFailure(kindName string, err error) {
	source := messageSource{kindName, IsViolation(err)}
	count, messages, title := &r.report.Errors, &r.report.ErrorMessages, "error"
	if source.isViolation {
		count, messages, title = &r.report.Violations, &r.report.ViolationMessages, "violation"
	}
	*count++
	if r.messageCounts[source]++; r.messageCounts[source] <= maxMessageCount {
		*messages = append(*messages, err.Error())
		slog.Error(title, "workload", r.report.Name, "detail", err.Error())
	}
}

// SetFigure records a measurement that is specific to the workload.
func (r *Recorder) SetFigure(name string, value float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Figures[name] = value
}

// RecordSpan records that a named step of the workload lasted from start until now.
func (r *Recorder) RecordSpan(name string, start time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Spans = append(r.report.Spans, Span{
		Name: name, StartSeconds: start.Sub(r.window.Start).Seconds(), Seconds: time.Since(start).Seconds(),
	})
}

// advanceTimeline closes the timeline entries that ended before now.
func (r *Recorder) advanceTimeline(now time.Time) {
	for len(r.report.Timeline) < int(now.Sub(r.window.Start)/time.Second) {
		r.currentSecond.setLatency(r.currentLatency)
		r.report.Timeline = append(r.report.Timeline, r.currentSecond)
		r.currentSecond = Second{}
		r.currentLatency.Reset()
	}
}

// FormatProgress describes the last complete second and the failures so far.
func (r *Recorder) FormatProgress() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advanceTimeline(time.Now())
	var last Second
	if count := len(r.report.Timeline); count > 0 {
		last = r.report.Timeline[count-1]
	}
	return fmt.Sprintf("%s %d/s, p50 %.1f ms, p99 %.1f ms, %d errors, %d violations",
		r.report.Name, last.Commits, last.P50Milliseconds, last.P99Milliseconds, r.report.Errors, r.report.Violations)
}

// Finish returns the report. The recorder must not be used afterwards.
func (r *Recorder) Finish() *WorkloadReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.currentLatency.TotalCount() > 0 {
		r.advanceTimeline(r.window.Start.Add(time.Duration(len(r.report.Timeline)+1) * time.Second))
	}
	return &r.report
}

// HasViolations reports whether a violation was recorded.
func (r *Recorder) HasViolations() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.report.Violations > 0
}
