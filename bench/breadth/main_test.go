// client-go's UnsafeDestroyRange shares one request between its goroutines, which
// the race detector reports.
//go:build !race

package main

import (
	"context"
	"log"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

const testScale = 0.01

func TestMain(m *testing.M) {
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	os.Exit(m.Run())
}

func startCluster(t *testing.T) []string {
	return testcluster.Start(t, testcluster.Options{}).PlacementAddresses()
}

func openSession(t *testing.T, pdAddresses []string) *session {
	c := &cluster{flagName: "pd", pdAddresses: pdAddresses}
	require.NoError(t, c.connect(t.Context()))
	t.Cleanup(c.pool.Close)
	return &session{cluster: c, scale: testScale, seed: 1, timeout: time.Minute}
}

func TestEveryCasePassesAndDeletesItsTables(t *testing.T) {
	t.Parallel()
	s := openSession(t, startCluster(t))
	for _, g := range listGroups() {
		s.deletions = nil
		caseCount := 0
		require.NoError(t, s.runGroup(t.Context(), g, func(caseIndex int, outcome sample) {
			require.NoError(t, outcome.err, g.getCaseName(g.cases[caseIndex]))
			require.Positive(t, outcome.elapsed, "%s timed nothing", g.getCaseName(g.cases[caseIndex]))
			caseCount++
		}))
		require.Len(t, g.cases, caseCount)
	}
	snapshot, err := s.frontend.BeginSnapshot(t.Context())
	require.NoError(t, err)
	cursor, err := snapshot.Iter([]byte("t"), nil)
	require.NoError(t, err)
	require.False(t, cursor.Valid())
}

func TestReadsDetectWrongData(t *testing.T) {
	t.Parallel()
	s, ctx := openSession(t, startCluster(t)), t.Context()
	v, err := s.loadTable(ctx, newNarrowShape(500, 3, randomColumn))
	require.NoError(t, err)
	requireViolations := func(expected view, readers map[string]reader) {
		for name, prepare := range readers {
			require.NoError(t, prepare(&v, name)(ctx, 0), name)
			err := prepare(&expected, name)(ctx, 0)
			require.True(t, measure.IsViolation(err), "%s returned %v", name, err)
		}
	}
	newer, longer := v, v
	newer.version++
	requireViolations(newer, map[string]reader{
		"get": getRow, "latest": getLatestRow, "batch": batchGetRows, "lookup": lookUpByIndex, "range": queryShortRange, "first": queryFirstRows,
		"forward": scanForward, "reverse": scanReverse, "filter": filterRows, "top": findTopRows, "analyze": analyzeTable, "checksum": checksumTable,
	})
	longer.endID++
	requireViolations(longer, map[string]reader{
		"count": countRows, "cached": countRowsWithCache, "index count": countIndexEntries, "sum": sumByCategory, "all": queryAllRows,
		"forward": scanForward, "index": ignoreIndex((*view).scanIndexes), "analyze": analyzeTable, "analyze index": analyzeIndex,
	})
}

func TestTimeoutEndsOnlyItsCase(t *testing.T) {
	s := &session{timeout: time.Millisecond}
	hang := benchmarkCase{"hang", func(ctx context.Context, _ *session) error { <-ctx.Done(); return ctx.Err() }}
	var outcomes []string
	require.NoError(t, s.runGroup(t.Context(), group{cases: []benchmarkCase{hang, reportLoadStep("next")}}, func(_ int, outcome sample) {
		outcomes, s.timeout = append(outcomes, outcome.format()), time.Minute
	}))
	require.Equal(t, []string{"timeout", "0.000"}, outcomes)
}

func TestComparisonAlternatesClusters(t *testing.T) {
	t.Parallel()
	var output, progress strings.Builder
	require.NoError(t, runBenchmark(t.Context(), options{
		pdAddresses: startCluster(t), baselineAddresses: startCluster(t), pattern: "^wide-6kb/get$",
		scales: []float64{testScale}, repeatCount: 2, timeout: time.Minute,
	}, &output, log.New(&progress, "", 0)))
	require.Regexp(t, `^--seed 0\n--pd, .*\n--baseline-pd, .*\n--baseline-pd, .*\n--pd, .*\n$`, progress.String())
	require.Contains(t, output.String(), "compared=1 failed=0")
}

func TestReportExcludesFailuresFromRatios(t *testing.T) {
	newSamples := func(seconds ...int) (samples []sample) {
		for _, count := range seconds {
			samples = append(samples, sample{elapsed: time.Duration(count) * time.Second})
		}
		return samples
	}
	results := []result{
		{"fast", 1, [][]sample{newSamples(1, 9, 1), newSamples(2, 2, 2)}},
		{"slow", 10, [][]sample{newSamples(6, 10), newSamples(1, 1)}},
		{"wrong", 1, [][]sample{{{err: measure.Violationf("row 1 is missing")}}, newSamples(1)}},
	}
	var output strings.Builder
	printReport(&output, results)
	require.Equal(t, `| Case | Scale | Seconds | Baseline's seconds | Ratio |
|---|--:|---|---|--:|
| fast | 1 | 1.000, 9.000, 1.000 | 2.000, 2.000, 2.000 | 0.50 |
| slow | 10 | 6.000, 10.000 | 1.000, 1.000 | 8.00 |
| wrong | 1 | WRONG ANSWER | 1.000 | - |

Worst ratios:
    8.00  slow at scale 10
    0.50  fast at scale 1

geometric_mean=2.00 worst=8.00 over_1.5=1 compared=2 failed=1
`, output.String())
	require.ErrorContains(t, joinFailures(results), "wrong at scale 1: row 1 is missing")
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for message, change := range map[string]func(*options){
		"--pd is required": func(o *options) { o.pdAddresses = nil },
		"--repeats is 0":   func(o *options) { o.repeatCount = 0 },
		"--scale is [0]":   func(o *options) { o.scales = []float64{0} },
		"--run: ":          func(o *options) { o.pattern = "(" },
		"matches no case":  func(o *options) { o.pattern = "^absent$" },
	} {
		o := options{pdAddresses: []string{"127.0.0.1:0"}, repeatCount: 1, timeout: time.Second}
		change(&o)
		require.ErrorContains(t, runBenchmark(t.Context(), o, nil, nil), message)
	}
}
