package faults

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/parvane/kvbridge/internal/verify/history"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

// Result describes one injected fault.
type Result struct {
	Fault          string    `json:"fault"`
	Node           string    `json:"node,omitempty"`
	Start          time.Time `json:"start"`
	HoldSeconds    float64   `json:"hold_seconds"`
	AllowsFailures bool      `json:"allows_failures,omitempty"`
	// TakeoverSeconds is the time until other nodes had the target's role, or 0 if it kept the role.
	TakeoverSeconds float64 `json:"takeover_seconds"`
	// RecoverySeconds is the time until the first workload committed 90% of its offered
	// rate for three seconds in a row. Its resolution is one second.
	RecoverySeconds float64 `json:"recovery_seconds"`
	// LastShortfallSeconds is the end of the last second below that rate before the next
	// fault. It is later if the node's return, or other work on the machine, slowed the load.
	LastShortfallSeconds float64 `json:"last_shortfall_seconds"`
	// MaxLatencySeconds is the first workload's longest transaction until the next fault.
	MaxLatencySeconds float64 `json:"max_latency_seconds"`
	// RejoinSeconds is the time from the end of the fault until all nodes were healthy.
	RejoinSeconds float64 `json:"rejoin_seconds"`
	FailureCount  int64   `json:"failures"`
	// LoadAverage shows whether the machine was overloaded.
	LoadAverage float64 `json:"load_average"`
}

// Report is the result of a run.
type Report struct {
	Seed          uint64   `json:"seed"`
	Seconds       float64  `json:"seconds"`
	InjectedCount int      `json:"injected"`
	Results       []Result `json:"results"`
	CommitCount   int64    `json:"commits"`
	// ErrorCount counts failed transactions and checks, without those during several faults at once.
	ErrorCount int64 `json:"errors"`
	// ViolationCount is that of the workloads. History has its own.
	ViolationCount int64          `json:"violations"`
	Messages       []string       `json:"messages,omitempty"`
	History        history.Report `json:"history"`
}

// HasPassed reports whether the run had no violation and no error.
func (r *Report) HasPassed() bool {
	return r.ErrorCount == 0 && r.ViolationCount == 0 && r.History.HasPassed()
}

// addSegment attributes each second of a load run to the fault that preceded it.
func (r *Report) addSegment(load *measure.Report, results []Result, rate float64) {
	r.ErrorCount += load.Summary.Errors
	r.ViolationCount += load.Summary.Violations
	for index, w := range load.Workloads {
		r.Messages = slices.Concat(r.Messages, w.ViolationMessages, w.ErrorMessages)
		for _, second := range w.Timeline {
			r.CommitCount += second.Commits
		}
		for i := range results {
			offset := results[i].Start.Sub(load.Start).Seconds()
			end := len(w.Timeline)
			if i+1 < len(results) {
				end = min(end, int(results[i+1].Start.Sub(load.Start).Seconds()))
			}
			first := min(int(offset), end)
			for _, second := range w.Timeline[first:end] {
				results[i].FailureCount += second.Failures
			}
			if index == 0 {
				offeredCount := int(load.WarmUpSeconds+load.Seconds) - first
				results[i].measureRecovery(w.Timeline[first:end], offeredCount, offset-float64(first), rate)
			}
		}
	}
	for _, result := range results {
		if result.AllowsFailures {
			r.ErrorCount -= result.FailureCount
		}
	}
	r.Results = append(r.Results, results...)
}

// measureRecovery reads the seconds from the one in which the fault began, at offset.
// Load was offered during the first offeredCount of them.
func (r *Result) measureRecovery(timeline []measure.Second, offeredCount int, offset, rate float64) {
	// Arrivals are random, so below 1,600 a second a share of 90% is within four standard deviations.
	threshold := min(0.9*rate, rate-4*math.Sqrt(rate))
	const stableSecondCount = 3
	stableStart := 0
	for i, second := range timeline {
		r.MaxLatencySeconds = max(r.MaxLatencySeconds, second.MaxMilliseconds/1000)
		if i < offeredCount && float64(second.Commits) < threshold {
			r.LastShortfallSeconds = float64(i+1) - offset
			if i < stableStart+stableSecondCount {
				r.RecoverySeconds, stableStart = r.LastShortfallSeconds, i+1
			}
		}
	}
}

func (r *Result) formatProgress() string {
	return fmt.Sprintf("%s %s: held %.1f s, takeover %.2f s, rejoin %.1f s, load average %.0f",
		r.Fault, r.Node, r.HoldSeconds, r.TakeoverSeconds, r.RejoinSeconds, r.LoadAverage)
}

// Format returns a table with the median and the maximum of each fault's times, then a summary line.
func (r *Report) Format() string {
	var text strings.Builder
	resultsByFault := map[string][]Result{}
	for _, result := range r.Results {
		resultsByFault[result.Fault] = append(resultsByFault[result.Fault], result)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "fault (median/maximum seconds)\tcount\tfailed\ttakeover\t90% rate\tlast shortfall\tlongest transaction\trejoin")
	for _, name := range slices.Sorted(maps.Keys(resultsByFault)) {
		var failureCount int64
		var takeovers, recoveries, shortfalls, latencies, rejoins []float64
		for _, result := range resultsByFault[name] {
			failureCount += result.FailureCount
			if result.TakeoverSeconds > 0 {
				takeovers = append(takeovers, result.TakeoverSeconds)
			}
			recoveries, latencies = append(recoveries, result.RecoverySeconds), append(latencies, result.MaxLatencySeconds)
			shortfalls, rejoins = append(shortfalls, result.LastShortfallSeconds), append(rejoins, result.RejoinSeconds)
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\n", name, len(rejoins), failureCount,
			formatSpread(takeovers), formatSpread(recoveries), formatSpread(shortfalls), formatSpread(latencies), formatSpread(rejoins))
	}
	_ = table.Flush() // a strings.Builder does not fail
	for _, message := range r.Messages {
		fmt.Fprintln(&text, message)
	}
	fmt.Fprintf(&text, "history: %sfaults=%d seconds=%.0f commits=%d errors=%d violations=%d seed=%d\n", r.History.Format(),
		len(r.Results), r.Seconds, r.CommitCount, r.ErrorCount+r.History.ErrorCount, r.ViolationCount+r.History.ViolationCount, r.Seed)
	return text.String()
}

func formatSpread(values []float64) string {
	if len(values) == 0 {
		return "-"
	}
	slices.Sort(values)
	return fmt.Sprintf("%.1f/%.1f", values[len(values)/2], values[len(values)-1])
}
