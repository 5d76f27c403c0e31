package migration

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/pddouble/tikvtest"
	"github.com/parvane/kvbridge/internal/verify/workload"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

var (
	rowCount     = flag.Int64("rows", 200_000, "rows of freight")
	loadRate     = flag.Float64("rate", 500, "transactions a second of freight")
	usesStandIns = flag.Bool("stand-in", false, "also run between two kvbridge clusters on stand-in stores")
)

// caughtUpPattern matches three consecutive progress lines with a lag below 3 s.
const caughtUpPattern = `(follow: lag [0-2]\.\d s.*\n){3}`

func TestFreightMovesFromTiKVToFoundationDBAndBack(t *testing.T) {
	clusterFile := os.Getenv("FDB_CLUSTER_FILE")
	if _, err := exec.LookPath("tikv-server"); err != nil || clusterFile == "" {
		t.Skip("needs tikv-server on PATH and FDB_CLUSTER_FILE")
	}
	p := &procedure{t: t, binary: buildKVBridge(t, "fdb")}
	p.moveAndReturn(describeCluster(tikvtest.Start(t, "--cores", "4"), "tikv"), startKVBridge(t, p.binary, clusterFile))
}

func TestFreightMovesBetweenStandInsAndBack(t *testing.T) {
	if !*usesStandIns {
		t.Skip("needs -stand-in")
	}
	p := &procedure{t: t, binary: buildKVBridge(t, "")}
	p.moveAndReturn(startKVBridge(t, p.binary, ""), startKVBridge(t, p.binary, ""))
}

type procedure struct {
	t      *testing.T
	binary string
	seed   uint64
}

func (p *procedure) moveAndReturn(original, replacement *runningCluster) {
	p.requirePhase(original, workload.PhaseLoad)
	stopLoad := p.startLoad(original)

	interrupted := p.startMigrate("copy", original, replacement, "--rate-mib", "2", "--concurrency", "2")
	// This process is frozen with its ranges until the copy is complete.
	frozen := p.startMigrate("copy", original, replacement, "--join", "--rate-mib", "1", "--concurrency", "2")
	interrupted.waitForOutput(`(?s)(copy: [1-9]\d* of.*of 2 processes.*){2}`)
	require.NoError(p.t, frozen.command.Process.Signal(syscall.SIGSTOP))
	restartSource, restartTarget := original.killBusiestNode(p.t), replacement.killBusiestNode(p.t)
	interrupted.waitForOutput(`(?s)(copy: \d+ of.*){15}`)
	interrupted.requireKill()
	restartSource()
	restartTarget()
	joined := p.startMigrate("copy", original, replacement, "--join", "--rate-mib", "0")
	require.Contains(p.t, p.requireMigrate("copy", original, replacement, "--rate-mib", "0"), "resuming the snapshot")
	require.NoError(p.t, frozen.command.Process.Signal(syscall.SIGCONT))
	p.t.Logf("copy --join: %s; frozen: %s", getLastLine(joined.requireSuccess()), getLastLine(frozen.requireSuccess()))

	stopLoad = p.followAndCutOver(original, replacement, stopLoad, "--defer-compare")
	stopLoad = p.followAndCutOver(replacement, original, stopLoad)
	stopLoad()
	p.requirePhase(original, workload.PhaseCheck)
	p.requirePhase(replacement, workload.PhaseCheck)
}

// followAndCutOver moves the load from source to target, and returns the function that stops it there.
func (p *procedure) followAndCutOver(source, target *runningCluster, stopLoad func(), cutOverFlags ...string) func() {
	follower := p.startMigrate("follow", source, target)
	follower.waitForOutput(caughtUpPattern)
	follower.requireKill()
	follower = p.startMigrate("follow", source, target)
	follower.waitForOutput(caughtUpPattern)
	for _, side := range []*runningCluster{source, target} {
		restart := side.killBusiestNode(p.t)
		p.requireMigrate("compare", source, target)
		restart()
	}
	follower.waitForOutput(`(?s)(follow: lag.*){10}`)
	follower.waitForOutput(caughtUpPattern)

	stopTime := time.Now()
	stopLoad()
	cutOver := p.startMigrate("cut-over", source, target, cutOverFlags...)
	cutOver.waitUntil(func() bool { return strings.Contains(cutOver.readOutput(), "Start the front ends") })
	compareTime := time.Now()
	require.Contains(p.t, p.requireMigrate("compare", source, target), "present content")
	compareDuration := time.Since(compareTime)
	stopLoad = p.startLoad(target)
	p.t.Logf("write pause with cut-over %v: %.1f s", cutOverFlags, (time.Since(stopTime) - compareDuration).Seconds())
	p.t.Logf("cut-over: %s", getLastLine(cutOver.requireSuccess()))
	p.t.Logf("follow: %s", getLastLine(follower.requireSuccess()))
	p.requireMigrate("compare", source, target, "--at-sync-point")
	return stopLoad
}

func (p *procedure) startMigrate(subcommand string, source, target *runningCluster, flags ...string) *process {
	return startProcess(p.t, append([]string{
		p.binary, "migrate", subcommand, "--from-pd", strings.Join(source.pdAddresses, ","), "--to-pd", strings.Join(target.pdAddresses, ","),
	}, flags...)...)
}

func (p *procedure) requireMigrate(subcommand string, source, target *runningCluster, flags ...string) string {
	p.t.Helper()
	startTime := time.Now()
	output := p.startMigrate(subcommand, source, target, flags...).requireSuccess()
	p.t.Logf("%s took %.1f s: %s", subcommand, time.Since(startTime).Seconds(), getLastLine(output))
	return output
}

func getLastLine(output string) string {
	output = strings.TrimSpace(output)
	return output[strings.LastIndexByte(output, '\n')+1:]
}

func (p *procedure) newLoadConfig(c *runningCluster, phase string) workload.Config {
	config := workload.NewConfig()
	p.seed++
	config.PDAddresses, config.Phase, config.RowCount, config.FrontendCount, config.Seed = c.pdAddresses, phase, *rowCount, 4, p.seed
	return config
}

func (p *procedure) requirePhase(c *runningCluster, phase string) {
	report, err := workload.Run(p.t.Context(), p.newLoadConfig(c, phase))
	require.NoError(p.t, err)
	require.Zero(p.t, report.Summary.Errors+report.Summary.Violations, report.Format())
	// An incomplete ledger would exempt its transactions from the check for lost commits.
	require.NotContains(p.t, report.Workloads[0].Figures, "incomplete_ledgers")
}

// startLoad returns once freight runs, with garbage collection, splits and leader moves.
func (p *procedure) startLoad(c *runningCluster) (stop func()) {
	config := p.newLoadConfig(c, workload.PhaseRun)
	config.Rate, config.WarmUp, config.Duration = *loadRate, 0, time.Hour
	config.GCInterval, config.GCLifeTime, config.SplitInterval, config.MoveInterval = 5*time.Second, 10*time.Second, 2*time.Second, 2*time.Second
	started := make(chan struct{})
	config.OnMeasurementStart = sync.OnceFunc(func() { close(started) })
	ctx, cancel := context.WithCancel(p.t.Context())
	var report *measure.Report
	var err error
	var run sync.WaitGroup
	run.Go(func() {
		defer config.OnMeasurementStart()
		report, err = workload.Run(ctx, config)
	})
	<-started
	return func() {
		cancel()
		run.Wait()
		require.NoError(p.t, err)
		p.t.Logf("load, whose interruption counts as one error: %s", getLastLine(report.Format()))
		require.Zero(p.t, report.Summary.Violations, report.Format())
		require.Positive(p.t, report.Summary.WriteCommitsPerSecond)
	}
}
