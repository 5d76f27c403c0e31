package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const (
	countsPrefix = "simulation counts: "
	// minSeedCountForAllFaults is the seed count from which every kind of fault must have occurred.
	minSeedCountForAllFaults = 200
)

var (
	seedCount       = flag.Uint64("seeds", 12, "number of seeds; a single run prints its log and stays in this process")
	firstSeed       = flag.Uint64("first-seed", 1, "first seed")
	repeatCount     = flag.Uint64("repeats", 1, "runs of each seed, which differ in Go's scheduling")
	usesPreemption  = flag.Bool("preempt", false, "also pause the adapter's goroutines at their mutexes")
	outputDirectory = flag.String("output-directory", os.TempDir(), "directory for the log and the history record of a failed run")

	countsPattern  = regexp.MustCompile(countsPrefix + "(.*)")
	failurePattern = regexp.MustCompile("(?m)^(" + FailurePrefix + "|panic: |fatal error: |WARNING: DATA RACE).*")
)

func TestSimulation(t *testing.T) {
	if *seedCount == 1 && *repeatCount == 1 && !*usesPreemption {
		counts, err := json.Marshal(Run(t, *firstSeed, *outputDirectory))
		require.NoError(t, err)
		fmt.Printf("%s%s\n", countsPrefix, counts)
		return
	}
	binary, err := os.Executable()
	require.NoError(t, err)
	if *usesPreemption {
		binary = buildPreemptingBinary(t)
	}
	const maxFailureCount = 10
	totals, failureCount := map[string]int64{}, 0
	runSeeds(t.Context(), binary, func(result seedResult) bool {
		if result.err != nil {
			failureCount++
			t.Errorf("seed %d: %.1000s\n%v; log in %s; to repeat: go test ./internal/verify/simulation -run 'TestSimulation$' -first-seed %d -seeds 1 -repeats 20 -preempt=%t",
				result.seed, failurePattern.Find(result.output), result.err, writeLog(t, result), result.seed, *usesPreemption)
			return failureCount < maxFailureCount
		}
		var counts map[string]int64
		require.NoError(t, json.Unmarshal(countsPattern.FindSubmatch(result.output)[1], &counts))
		for name, count := range counts {
			totals[name] += count
		}
		return true
	})
	t.Log(totals)
	require.Positive(t, totals["transactions"])
	require.Equal(t, *usesPreemption, totals["preemptions"] > 0)
	if *seedCount >= minSeedCountForAllFaults && !t.Failed() {
		for _, fault := range slices.Concat(regionChanges, requestFaults, outages, witnessFaults) {
			require.Positive(t, totals[fault.name], "fault %s never took effect", fault.name)
		}
		for _, name := range []string{"table_reads", "table_writes", "range_deletions", "safe_points", "delayed_commands", "divided_commits"} {
			require.Positive(t, totals[name], "count of %s", name)
		}
	}
}

type seedResult struct {
	seed   uint64
	output []byte
	err    error
}

// runSeeds runs the selected seeds, on all cores, until onResult returns false.
//
// Each run has its own process. A panic or a deadlock is then tied to its seed, and
// no package-level state of the adapter or of client-go is shared between two bubbles.
func runSeeds(ctx context.Context, binary string, onResult func(seedResult) (continues bool)) {
	ctx, cancel := context.WithCancel(ctx)
	var producer sync.WaitGroup
	defer producer.Wait()
	defer cancel()
	results := make(chan seedResult)
	producer.Go(func() {
		defer close(results)
		var runs errgroup.Group
		runs.SetLimit(runtime.GOMAXPROCS(0))
		for index := uint64(0); index < *seedCount**repeatCount && ctx.Err() == nil; index++ {
			runs.Go(func() error {
				select {
				case results <- runSeed(ctx, binary, *firstSeed+index%*seedCount):
				case <-ctx.Done():
				}
				return nil
			})
		}
		_ = runs.Wait() // The errors are in the results.
	})
	for result := range results {
		if !onResult(result) {
			return
		}
	}
}

func runSeed(ctx context.Context, binary string, seed uint64) seedResult {
	command := exec.CommandContext(ctx, binary, "-test.run=^TestSimulation$", "-test.timeout=10m", "-seeds=1",
		"-output-directory="+*outputDirectory, fmt.Sprintf("-first-seed=%d", seed))
	// Virtual time leaves little to run in parallel, so more threads only add wake-ups.
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
	output, err := command.CombinedOutput()
	return seedResult{seed, output, err}
}

// writeLog writes the output of a failed run to a file that outlives the test.
func writeLog(t *testing.T, result seedResult) (path string) {
	file, err := os.CreateTemp(*outputDirectory, fmt.Sprintf("simulation-seed-%d-*.log", result.seed))
	require.NoError(t, err)
	_, err = file.Write(result.output)
	require.NoError(t, errors.Join(err, file.Close()))
	return file.Name()
}
