// Command breadth times operations other than the freight workload's through unchanged
// client-go, on kvbridge or TiKV, and checks every answer.
//
//	go run ./bench/breadth --pd ADDRESSES                                      # one cluster
//	go run ./bench/breadth --pd KVBRIDGE --baseline-pd TIKV --scale 1,10 --repeats 3
//	go run ./bench/breadth --list --run '^wide'                                # the selected cases
//
// # Method
//
// Cases come in groups, and a case's name is GROUP/CASE. For each group, scale and repetition,
// each cluster in turn gets new tables, runs the group's cases and deletes the tables. Both
// clusters get the same rows and random keys, and the one that goes first alternates.
// The sizes in the source are those of scale 1.
//
// A read's time includes the check of its answers. A write's time lasts until none of its locks
// remains, and the whole table is checked afterwards. The data is in the servers' caches as far as
// its load left it there. Use disposable clusters: the regions of deleted tables remain.
//
// # Output
//
// Progress goes to standard error. The table on standard output has every repetition's seconds,
// and with --baseline-pd the ratio of the medians, the worst ratios and their geometric mean.
// A case that fails or exceeds --timeout has no ratio, and makes the exit status 1.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const maxScale = 1000

type options struct {
	pdAddresses, baselineAddresses []string
	pattern                        string
	scales                         []float64
	repeatCount                    int
	seed                           uint64
	timeout                        time.Duration
	onlyList                       bool
}

func main() {
	var o options
	pflag.StringSliceVar(&o.pdAddresses, "pd", nil, "PD addresses of the cluster to measure")
	pflag.StringSliceVar(&o.baselineAddresses, "baseline-pd", nil, "PD addresses of a second cluster, whose times divide the first's")
	pflag.StringVar(&o.pattern, "run", "", "regular expression that selects cases by GROUP/CASE")
	pflag.Float64SliceVar(&o.scales, "scale", []float64{1}, "multiples of the usual size")
	pflag.IntVar(&o.repeatCount, "repeats", 1, "runs of each case on each cluster")
	pflag.Uint64Var(&o.seed, "seed", rand.Uint64(), "seed of the rows and the random keys")
	pflag.DurationVar(&o.timeout, "timeout", 5*time.Minute, "limit of each case with its set-up and check, and of each group's load")
	pflag.BoolVar(&o.onlyList, "list", false, "print the names of the selected cases and exit")
	pflag.Parse()
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, o, os.Stdout, log.New(os.Stderr, "", log.Ltime))
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func (o *options) validate() error {
	switch {
	case len(o.pdAddresses) == 0:
		return errors.New("--pd is required")
	case o.repeatCount < 1 || o.timeout <= 0:
		return fmt.Errorf("--repeats is %d and --timeout is %v, but both must be positive", o.repeatCount, o.timeout)
	case slices.ContainsFunc(o.scales, func(scale float64) bool { return !(scale > 0 && scale <= maxScale) }):
		return fmt.Errorf("--scale is %v, but each value must be above 0 and at most %d", o.scales, maxScale)
	}
	return nil
}

// selectGroups returns the groups with only the cases that match pattern.
func selectGroups(pattern string) (selected []group, _ error) {
	filter, err := regexp.Compile(pattern)
	if err != nil {
		return nil, fmt.Errorf("--run: %w", err)
	}
	for _, g := range listGroups() {
		g.cases = slices.DeleteFunc(g.cases, func(c benchmarkCase) bool { return !filter.MatchString(g.getCaseName(c)) })
		if len(g.cases) > 0 {
			selected = append(selected, g)
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("--run %q matches no case: --list prints them", pattern)
	}
	return selected, nil
}

func runBenchmark(ctx context.Context, o options, output io.Writer, progress *log.Logger) error {
	groups, err := selectGroups(o.pattern)
	if err != nil {
		return err
	}
	if o.onlyList {
		for _, g := range groups {
			for _, c := range g.cases {
				fmt.Fprintln(output, g.getCaseName(c))
			}
		}
		return nil
	}
	if err := o.validate(); err != nil {
		return err
	}
	clusters := []*cluster{{flagName: "pd", pdAddresses: o.pdAddresses}}
	if len(o.baselineAddresses) > 0 {
		clusters = append(clusters, &cluster{flagName: "baseline-pd", pdAddresses: o.baselineAddresses})
	}
	for _, c := range clusters {
		if err := c.connect(ctx); err != nil {
			return err
		}
		defer c.pool.Close()
	}
	progress.Printf("--seed %d", o.seed)
	var results []result
	var deletionErrors error
	for _, g := range groups {
		for _, scale := range o.scales {
			groupResults, err := runAlternately(ctx, o, clusters, g, scale, progress)
			results, deletionErrors = append(results, groupResults...), errors.Join(deletionErrors, err)
		}
	}
	printReport(output, results)
	if ctx.Err() != nil {
		err = fmt.Errorf("the report lacks the unfinished groups: %w", context.Cause(ctx))
	}
	return errors.Join(err, joinFailures(results), deletionErrors)
}

// runAlternately returns a result for each case of g, or none after an interrupt, and the errors of deleting its tables.
func runAlternately(ctx context.Context, o options, clusters []*cluster, g group, scale float64, progress *log.Logger) (results []result, deletionErrors error) {
	for _, c := range g.cases {
		results = append(results, result{name: g.getCaseName(c), scale: scale, samples: make([][]sample, len(clusters))})
	}
	for repetition := range o.repeatCount {
		for turn := range clusters {
			clusterIndex := (repetition + turn) % len(clusters)
			s := &session{cluster: clusters[clusterIndex], scale: scale, seed: o.seed + uint64(repetition), timeout: o.timeout}
			err := s.runGroup(ctx, g, func(caseIndex int, outcome sample) {
				r := &results[caseIndex]
				r.samples[clusterIndex] = append(r.samples[clusterIndex], outcome)
				progress.Printf("--%s, scale %g, %s: %s", s.flagName, scale, r.name, outcome.describe())
			})
			if deletionErrors = errors.Join(deletionErrors, err); ctx.Err() != nil {
				return nil, deletionErrors
			}
		}
	}
	return results, deletionErrors
}
