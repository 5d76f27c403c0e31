package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

const (
	// ratioLimit is the largest acceptable ratio to the baseline's time.
	ratioLimit      = 1.5
	worstRatioCount = 10
)

var errTimeout = errors.New("--timeout expired")

// sample is one run of one case.
type sample struct {
	elapsed time.Duration
	err     error
}

func (s sample) format() string {
	switch {
	case measure.IsViolation(s.err):
		return "WRONG ANSWER"
	case errors.Is(s.err, errTimeout):
		return "timeout"
	case s.err != nil:
		return "error"
	}
	return fmt.Sprintf("%.3f", s.elapsed.Seconds())
}

func (s sample) describe() string {
	if s.err != nil {
		return fmt.Sprintf("%s: %.500s", s.format(), s.err)
	}
	return s.format() + " s"
}

// result is one case at one scale.
type result struct {
	name  string
	scale float64
	// samples holds the repetitions of the measured cluster, and then those of the baseline if there is one.
	samples [][]sample
}

func (r result) findFailure() (failure sample, hasFailed bool) {
	for _, s := range slices.Concat(r.samples...) {
		if s.err != nil {
			return s, true
		}
	}
	return failure, false
}

func getMedianSeconds(samples []sample) float64 {
	sorted := slices.SortedFunc(slices.Values(samples), func(left, right sample) int { return cmp.Compare(left.elapsed, right.elapsed) })
	return (sorted[(len(sorted)-1)/2].elapsed + sorted[len(sorted)/2].elapsed).Seconds() / 2
}

func (r result) getRatio() float64 {
	return getMedianSeconds(r.samples[0]) / getMedianSeconds(r.samples[1])
}

func joinFailures(results []result) (err error) {
	for _, r := range results {
		if failure, hasFailed := r.findFailure(); hasFailed {
			err = errors.Join(err, fmt.Errorf("%s at scale %g: %w", r.name, r.scale, failure.err))
		}
	}
	return err
}

func printReport(output io.Writer, results []result) {
	hasBaseline := len(results) > 0 && len(results[0].samples) > 1
	if hasBaseline {
		fmt.Fprint(output, "| Case | Scale | Seconds | Baseline's seconds | Ratio |\n|---|--:|---|---|--:|\n")
	} else {
		fmt.Fprint(output, "| Case | Scale | Seconds |\n|---|--:|---|\n")
	}
	var compared []result
	for _, r := range results {
		cells := []string{r.name, fmt.Sprint(r.scale)}
		for _, samples := range r.samples {
			var texts []string
			for _, s := range samples {
				texts = append(texts, s.format())
			}
			cells = append(cells, strings.Join(texts, ", "))
		}
		if _, hasFailed := r.findFailure(); hasBaseline && hasFailed {
			cells = append(cells, "-")
		} else if hasBaseline {
			cells, compared = append(cells, fmt.Sprintf("%.2f", r.getRatio())), append(compared, r)
		}
		fmt.Fprintf(output, "| %s |\n", strings.Join(cells, " | "))
	}
	if len(compared) > 0 {
		printRatios(output, compared, len(results)-len(compared))
	}
}

func printRatios(output io.Writer, compared []result, failedCount int) {
	slices.SortStableFunc(compared, func(left, right result) int { return cmp.Compare(right.getRatio(), left.getRatio()) })
	fmt.Fprint(output, "\nWorst ratios:\n")
	logarithmSum, overLimitCount := 0.0, 0
	for rank, r := range compared {
		if rank < worstRatioCount {
			fmt.Fprintf(output, "%8.2f  %s at scale %g\n", r.getRatio(), r.name, r.scale)
		}
		if logarithmSum += math.Log(r.getRatio()); r.getRatio() > ratioLimit {
			overLimitCount++
		}
	}
	fmt.Fprintf(output, "\ngeometric_mean=%.2f worst=%.2f over_%g=%d compared=%d failed=%d\n",
		math.Exp(logarithmSum/float64(len(compared))), compared[0].getRatio(), ratioLimit, overLimitCount, len(compared), failedCount)
}
