package measure

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

// ReportVersion is the format version of a JSON report.
const ReportVersion = 1

// Report is the result of a run, or of several concurrent runs merged.
type Report struct {
	Version int    `json:"version"`
	Seed    uint64 `json:"seed"`
	// Start is the beginning of the warm-up and of every timeline.
	Start         time.Time `json:"start"`
	WarmUpSeconds float64   `json:"warm_up_seconds"`
	Seconds       float64   `json:"seconds"`
	// Summary has the first workload's rates and latencies and all workloads' failures.
	Summary   Summary           `json:"summary"`
	Workloads []*WorkloadReport `json:"workloads"`
	// Usage holds the growth of resource counters during the measurement, such as CPU seconds by role.
	Usage map[string]float64 `json:"usage,omitempty"`
}

// Summary holds the figures derived from a workload's counters and histograms.
type Summary struct {
	CommitsPerSecond      float64 `json:"tps"`
	WriteCommitsPerSecond float64 `json:"write_tps"`
	P50Milliseconds       float64 `json:"p50_ms"`
	P99Milliseconds       float64 `json:"p99_ms"`
	P999Milliseconds      float64 `json:"p999_ms"`
	MaxMilliseconds       float64 `json:"max_ms"`
	Errors                int64   `json:"errors"`
	Violations            int64   `json:"violations"`
}

// WorkloadReport is the result of one workload.
type WorkloadReport struct {
	Name              string                 `json:"name"`
	Errors            int64                  `json:"errors"`
	Violations        int64                  `json:"violations"`
	Unstarted         int64                  `json:"unstarted"`
	ErrorMessages     []string               `json:"error_messages,omitempty"`
	ViolationMessages []string               `json:"violation_messages,omitempty"`
	Kinds             map[string]*KindReport `json:"kinds"`
	Figures           map[string]float64     `json:"figures,omitempty"`
	Spans             []Span                 `json:"spans,omitempty"`
	Timeline          []Second               `json:"timeline"`
}

// KindReport is the result of one type of transaction.
type KindReport struct {
	IsWrite bool       `json:"is_write"`
	Commits int64      `json:"commits"`
	Latency *Histogram `json:"latency_histogram"`
}

// Span is a timed step of a workload, relative to Report.Start.
type Span struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_seconds"`
	Seconds      float64 `json:"seconds"`
}

// Second describes the transactions that ended in one second of the run.
type Second struct {
	Commits         int64   `json:"commits"`
	Failures        int64   `json:"failures"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	MaxMilliseconds float64 `json:"max_ms"`
	// Latency stays encoded, which takes about 1 KB for each second of a long run.
	Latency string `json:"latency_histogram,omitempty"`
}

func (s *Second) setLatency(latency *Histogram) {
	if latency.TotalCount() == 0 {
		return
	}
	s.P50Milliseconds, s.P99Milliseconds = latency.GetMilliseconds(50), latency.GetMilliseconds(99)
	s.MaxMilliseconds = latency.GetMilliseconds(100)
	encoded, _ := latency.MarshalText() // encoding into memory does not fail
	s.Latency = string(encoded)
}

// mergeLatencies returns the latencies of all seconds together.
func mergeLatencies(seconds ...Second) (*Histogram, error) {
	total := newCoarseHistogram()
	for _, second := range seconds {
		if second.Latency == "" {
			continue
		}
		var latency Histogram
		if err := latency.UnmarshalText([]byte(second.Latency)); err != nil {
			return total, fmt.Errorf("decode timeline histogram: %w", err)
		}
		total.Merge(latency.Histogram)
	}
	return total, nil
}

func (w *WorkloadReport) getKind(kind Kind) *KindReport {
	report := w.Kinds[kind.Name]
	if report == nil {
		report = &KindReport{IsWrite: kind.IsWrite, Latency: newHistogram()}
		w.Kinds[kind.Name] = report
	}
	return report
}

func summarize(seconds float64, kinds ...*KindReport) (summary Summary) {
	latency := newHistogram()
	for _, kind := range kinds {
		latency.Merge(kind.Latency.Histogram)
		if seconds > 0 {
			summary.CommitsPerSecond += float64(kind.Commits) / seconds
			if kind.IsWrite {
				summary.WriteCommitsPerSecond += float64(kind.Commits) / seconds
			}
		}
	}
	summary.P50Milliseconds, summary.P99Milliseconds = latency.GetMilliseconds(50), latency.GetMilliseconds(99)
	summary.P999Milliseconds, summary.MaxMilliseconds = latency.GetMilliseconds(99.9), latency.GetMilliseconds(100)
	return summary
}

// UpdateSummary recomputes r.Summary.
func (r *Report) UpdateSummary() {
	var kinds []*KindReport
	for _, kind := range r.Workloads[0].Kinds {
		kinds = append(kinds, kind)
	}
	r.Summary = summarize(r.Seconds, kinds...)
	for _, workload := range r.Workloads {
		r.Summary.Errors += workload.Errors
		r.Summary.Violations += workload.Violations
	}
}

// WriteFile writes r as JSON.
func (r *Report) WriteFile(path string) error {
	encoded, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o644)
}

// ParseReport decodes what WriteFile wrote.
func ParseReport(encoded []byte) (*Report, error) {
	var report Report
	if err := json.Unmarshal(bytes.TrimPrefix(encoded, []byte("\uFEFF")), &report); err != nil {
		return nil, err
	}
	if report.Version != ReportVersion {
		return nil, fmt.Errorf("report version is %d, this release supports %d", report.Version, ReportVersion)
	}
	if len(report.Workloads) == 0 || slices.Contains(report.Workloads, nil) {
		return nil, errors.New("report has no workloads or a null one")
	}
	for _, workload := range report.Workloads {
		for name, kind := range workload.Kinds {
			if kind == nil || kind.Latency == nil {
				return nil, fmt.Errorf("transaction kind %q has no latency_histogram", name)
			}
		}
	}
	return &report, nil
}

// MergeReports combines the reports of runs that took place at the same time.
// Counters and histograms add up; timelines are aligned to the nearest second
// of the machines' wall clocks.
func MergeReports(reports []*Report) (*Report, error) {
	earliest := slices.MinFunc(reports, func(a, b *Report) int { return a.Start.Compare(b.Start) })
	merged := &Report{
		Version: ReportVersion, Seed: earliest.Seed, Start: earliest.Start,
		WarmUpSeconds: earliest.WarmUpSeconds, Usage: map[string]float64{},
	}
	for _, report := range reports {
		// Adding the rates of runs that barely overlap would overstate the throughput.
		offset := report.Start.Sub(earliest.Start).Seconds()
		if limit := max(1, earliest.Seconds/10); offset > limit {
			return nil, fmt.Errorf("the runs started %.1f s apart, expected at most %.1f s (see --start-at)", offset, limit)
		}
		merged.Seconds = max(merged.Seconds, report.Seconds)
		for name, value := range report.Usage {
			merged.Usage[name] += value
		}
		for _, workload := range report.Workloads {
			if err := merged.getWorkload(workload.Name).merge(workload, int(math.Round(offset))); err != nil {
				return nil, err
			}
		}
	}
	merged.UpdateSummary()
	return merged, nil
}

func (r *Report) getWorkload(name string) *WorkloadReport {
	for _, workload := range r.Workloads {
		if workload.Name == name {
			return workload
		}
	}
	workload := &NewRecorder(name).report
	r.Workloads = append(r.Workloads, workload)
	return workload
}

func (w *WorkloadReport) merge(other *WorkloadReport, offsetSeconds int) error {
	w.Errors += other.Errors
	w.Violations += other.Violations
	w.Unstarted += other.Unstarted
	w.ErrorMessages = append(w.ErrorMessages, other.ErrorMessages...)
	w.ViolationMessages = append(w.ViolationMessages, other.ViolationMessages...)
	for name, value := range other.Figures {
		w.Figures[name] = max(w.Figures[name], value)
	}
	for _, span := range other.Spans {
		span.StartSeconds += float64(offsetSeconds)
		w.Spans = append(w.Spans, span)
	}
	for name, kind := range other.Kinds {
		total := w.getKind(Kind{Name: name, IsWrite: kind.IsWrite})
		total.Commits += kind.Commits
		total.Latency.Merge(kind.Latency.Histogram)
	}
	for len(w.Timeline) < offsetSeconds+len(other.Timeline) {
		w.Timeline = append(w.Timeline, Second{})
	}
	for i, second := range other.Timeline {
		total := &w.Timeline[offsetSeconds+i]
		total.Commits += second.Commits
		total.Failures += second.Failures
		latency, err := mergeLatencies(*total, second)
		if err != nil {
			return err
		}
		total.setLatency(latency)
	}
	return nil
}
