package measure

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// Prefixes of the names in Report.Usage. A role or a metric name follows each.
const (
	UsageServerCPUPrefix     = "server_cpu_seconds/"
	UsageCounterPrefix       = "counter/"
	UsageInitialMemoryPrefix = "initial_resident_bytes/"
	UsagePeakMemoryPrefix    = "peak_resident_bytes/"
	// UsageFrontendCPU is the CPU time of the load generator itself.
	UsageFrontendCPU = "frontend_cpu_seconds"
)

// Format returns the report as text. The last line starts with
// "tps=… p50_ms=… p99_ms=… errors=… violations=…", on which scripts rely.
func (r *Report) Format() string {
	var text strings.Builder
	var commits float64
	for _, workload := range r.Workloads {
		r.formatWorkload(&text, workload)
		for _, kind := range workload.Kinds {
			commits += float64(kind.Commits)
		}
	}
	usage := ""
	if commits > 0 {
		usage = r.formatUsage(&text, commits)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Usage)) {
		if role, ok := strings.CutPrefix(name, UsagePeakMemoryPrefix); ok {
			fmt.Fprintf(&text, "largest %s process: %.0f MB at the start, %.0f MB at the peak\n", role, r.Usage[UsageInitialMemoryPrefix+role]/1e6, r.Usage[name]/1e6)
		}
	}
	s := r.Summary
	fmt.Fprintf(&text, "tps=%.1f p50_ms=%.2f p99_ms=%.2f errors=%d violations=%d write_tps=%.1f p999_ms=%.2f unstarted=%d%s seed=%d\n",
		s.CommitsPerSecond, s.P50Milliseconds, s.P99Milliseconds, s.Errors, s.Violations,
		s.WriteCommitsPerSecond, s.P999Milliseconds, r.Workloads[0].Unstarted, usage, r.Seed)
	return text.String()
}

func (r *Report) formatWorkload(text *strings.Builder, workload *WorkloadReport) {
	if len(workload.Kinds) == 0 {
		fmt.Fprintln(text, workload.Name)
	} else {
		fmt.Fprintf(text, "%-20s %10s %10s %9s %9s %9s %9s\n", workload.Name, "commits", "per second", "p50 ms", "p99 ms", "p99.9 ms", "max ms")
	}
	for _, name := range slices.Sorted(maps.Keys(workload.Kinds)) {
		kind := workload.Kinds[name]
		s := summarize(r.Seconds, kind)
		fmt.Fprintf(text, "  %-18s %10d %10.1f %9.2f %9.2f %9.2f %9.2f\n", name, kind.Commits,
			s.CommitsPerSecond, s.P50Milliseconds, s.P99Milliseconds, s.P999Milliseconds, s.MaxMilliseconds)
	}
	for _, span := range workload.Spans {
		fmt.Fprintf(text, "  %s took %.2f s", span.Name, span.Seconds)
		if foreground := r.Workloads[0]; foreground != workload {
			text.WriteString(foreground.formatDuring(span))
		}
		text.WriteString("\n")
	}
	for _, name := range slices.Sorted(maps.Keys(workload.Figures)) {
		fmt.Fprintf(text, "  %s = %.10g\n", name, math.Round(workload.Figures[name]*100)/100)
	}
	for _, message := range workload.ErrorMessages {
		fmt.Fprintf(text, "  error: %s\n", message)
	}
	for _, message := range workload.ViolationMessages {
		fmt.Fprintf(text, "  violation: %s\n", message)
	}
}

// formatDuring describes w's latency in the timeline seconds that overlap span.
func (w *WorkloadReport) formatDuring(span Span) string {
	last := min(max(0, int(span.StartSeconds+span.Seconds)+1), len(w.Timeline))
	first := min(max(0, int(span.StartSeconds)), last)
	latency, err := mergeLatencies(w.Timeline[first:last]...)
	if err != nil || latency.TotalCount() == 0 {
		return ""
	}
	return fmt.Sprintf(" (%s meanwhile: p99 %.1f ms)", w.Name, latency.GetMilliseconds(99))
}

// formatUsage writes the resources per commit and returns the fields for the last line.
func (r *Report) formatUsage(text *strings.Builder, commits float64) string {
	var serverSeconds float64
	text.WriteString("per transaction\n")
	for _, name := range slices.Sorted(maps.Keys(r.Usage)) {
		if role, ok := strings.CutPrefix(name, UsageServerCPUPrefix); ok {
			serverSeconds += r.Usage[name]
			fmt.Fprintf(text, "  %s CPU: %.3f ms\n", role, 1000*r.Usage[name]/commits)
		} else if counter, ok := strings.CutPrefix(name, UsageCounterPrefix); ok && r.Usage[name] > 0 {
			fmt.Fprintf(text, "  %s: %.3f\n", counter, r.Usage[name]/commits)
		}
	}
	frontendMilliseconds := 1000 * r.Usage[UsageFrontendCPU] / commits
	fmt.Fprintf(text, "  front-end CPU: %.3f ms\n", frontendMilliseconds)
	fields := fmt.Sprintf(" frontend_cpu_ms=%.3f", frontendMilliseconds)
	if serverSeconds > 0 {
		fields += fmt.Sprintf(" server_cpu_ms=%.3f", 1000*serverSeconds/commits)
	}
	return fields
}
