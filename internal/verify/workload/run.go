// Package workload loads, runs and checks the workloads of "kvbridge load".
//
// Its subpackages are, from the bottom: table (TiDB's encodings), measure (load
// generation and reports), frontend (TiDB's use of client-go), dataset (import,
// ledgers and scans), and the workloads in freight and stress.
package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/tikv/client-go/v2/tikv"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

// instance is one workload of a run.
type instance struct {
	workload
	*definition
	environment *dataset.Environment
	data        *dataset.Dataset
}

type runner struct {
	config    Config
	pool      frontend.Pool
	instances []*instance
	report    measure.Report
}

// Run performs the configured phases. It returns an error when it could not
// start them; failed transactions and violations are in the report. When ctx
// ends during the measurement, the started transactions finish and the check is skipped.
func Run(ctx context.Context, config Config) (*measure.Report, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if config.Connect == nil {
		if len(config.PDAddresses) == 0 {
			return nil, errors.New("--pd is required")
		}
		config.Connect = func(ctx context.Context) (*tikv.KVStore, error) { return frontend.Connect(ctx, config.PDAddresses) }
	}
	pool, err := frontend.OpenPool(ctx, config.FrontendCount, config.Connect)
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	for _, f := range pool {
		f.UseCoprocessor = config.RangeReads == RangeReadsCoprocessor
		f.LockWaitTimeout = config.LockWaitTimeout
	}
	r := &runner{config: config, pool: pool, report: measure.Report{Version: measure.ReportVersion, Seed: config.Seed, Start: time.Now()}}
	for _, name := range config.Workloads {
		if err := r.load(ctx, findDefinition(name)); err != nil {
			return nil, err
		}
	}
	if r.includesPhase(PhaseRun) {
		if err := r.measure(ctx); err != nil {
			return nil, err
		}
	}
	for _, i := range r.instances {
		r.check(ctx, i)
		r.report.Workloads = append(r.report.Workloads, i.environment.Recorder.Finish())
	}
	r.report.UpdateSummary()
	return &r.report, nil
}

func (r *runner) includesPhase(phase string) bool {
	return r.config.Phase == PhaseAll || r.config.Phase == phase
}

func (r *runner) newEnvironment(name string) *dataset.Environment {
	c := &r.config
	sessionCount := closedLoopSessionCount
	if c.Rate > 0 {
		sessionCount = openLoopSessionCount
	}
	return &dataset.Environment{
		Pool: r.pool, Recorder: measure.NewRecorder(name), Progress: c.Progress,
		Driver: measure.Driver{Rate: c.Rate, SessionCount: cmp.Or(c.SessionCount, sessionCount), FirstFrontend: c.FirstFrontend, Seed: c.Seed},
	}
}

// load opens a workload's dataset, imports it if the phase includes that, and fills the region caches.
func (r *runner) load(ctx context.Context, d *definition) (err error) {
	i := &instance{definition: d, environment: r.newEnvironment(d.name)}
	switch {
	case !d.isPersistent():
		i.data, err = dataset.CreateTemporary(ctx, r.pool[0], d.temporaryRowCount)
	case r.includesPhase(PhaseLoad):
		i.data, err = dataset.Open(ctx, r.pool[0], d.name, r.config.RowCount, d.defaultRowCount)
	default:
		i.data, err = dataset.Find(ctx, r.pool[0], d.name, r.config.RowCount, d.defaultRowCount)
	}
	if err != nil {
		return err
	}
	i.workload = d.create(&r.config, i.environment, i.data)
	if r.includesPhase(PhaseLoad) || !d.isPersistent() {
		if err := i.data.Import(ctx, i.environment, i.GetStreams()); err != nil {
			return err
		}
	}
	if err := i.data.RequireLoaded(); err != nil {
		return err
	}
	r.instances = append(r.instances, i)
	if len(r.instances) == 1 && r.config.RegionCount > 0 {
		if err := dataset.SplitEvenly(ctx, i.environment, i.GetStreams(), r.config.RegionCount); err != nil {
			return err
		}
	}
	if r.config.Phase == PhaseLoad {
		return nil
	}
	return dataset.CacheRegions(ctx, r.pool, i.data.GetRange())
}

// measure runs all workloads through the warm-up and the measurement.
func (r *runner) measure(ctx context.Context) error {
	warmUp, duration := time.Duration(0), time.Duration(0)
	for _, i := range r.instances {
		if err := i.Prepare(ctx); err != nil {
			return fmt.Errorf("prepare %s: %w", i.name, err)
		}
		if !i.isOneTime {
			warmUp, duration = r.config.WarmUp, r.config.Duration
		}
	}
	if err := clock.Sleep(ctx, time.Until(time.Unix(r.config.StartAt, 0))); err != nil {
		return err
	}
	window := measure.NewWindow(warmUp)
	windowContext, endWindow := context.WithCancel(ctx)
	defer endWindow()
	var tasks, oneTimeTasks sync.WaitGroup
	for _, i := range r.instances {
		i.environment.Recorder.Start(window)
		if !i.isOneTime {
			// Cancelling a commit would make its outcome undetermined.
			tasks.Go(func() { i.environment.Recorder.RecordFailure(i.Run(context.WithoutCancel(ctx))) })
		}
	}
	tasks.Go(func() { r.showProgress(windowContext, window) })
	r.startMaintenance(ctx, window, &tasks)

	_ = clock.Sleep(ctx, time.Until(window.MeasurementStart)) // check reports an interruption
	tasks.Go(func() { r.monitorUsage(windowContext) })
	if r.config.OnMeasurementStart != nil {
		r.config.OnMeasurementStart()
	}
	for _, i := range r.instances {
		if i.isOneTime && ctx.Err() == nil {
			oneTimeTasks.Go(func() { i.environment.Recorder.RecordFailure(i.Run(ctx)) })
		}
	}
	_ = clock.Sleep(ctx, time.Until(window.MeasurementStart.Add(duration)))
	oneTimeTasks.Wait()
	window.Stop()
	endWindow()
	tasks.Wait()
	end, _ := window.GetEnd()
	r.report.Start, r.report.WarmUpSeconds = window.Start, warmUp.Seconds()
	r.report.Seconds = max(0, end.Sub(window.MeasurementStart).Seconds())
	return nil
}

func (r *runner) monitorUsage(ctx context.Context) {
	usage := map[string]float64{}
	var servers sync.WaitGroup
	if r.config.MonitorServers != nil {
		servers.Go(func() { maps.Copy(usage, r.config.MonitorServers(ctx)) })
	}
	start := measure.GetCPUTime()
	<-ctx.Done()
	cpuTime := measure.GetCPUTime() - start
	servers.Wait()
	usage[measure.UsageFrontendCPU] = cpuTime.Seconds()
	r.report.Usage = usage
}

func (r *runner) showProgress(ctx context.Context, window *measure.Window) {
	for elapsed := time.Second; clock.Sleep(ctx, time.Until(window.Start.Add(elapsed))) == nil; elapsed += time.Second {
		var parts []string
		for _, i := range r.instances {
			if !i.isOneTime {
				parts = append(parts, i.environment.Recorder.FormatProgress())
			}
		}
		stage := "run"
		if !window.Start.Add(elapsed).After(window.MeasurementStart) {
			stage = "warm-up"
		}
		if len(parts) > 0 {
			r.instances[0].environment.Printf("%4.0f s %s: %s", elapsed.Seconds(), stage, strings.Join(parts, "; "))
		}
	}
}

// check verifies a workload's final state, and drops its temporary tables unless they are evidence.
func (r *runner) check(ctx context.Context, i *instance) {
	recorder := i.environment.Recorder
	if ctx.Err() != nil {
		recorder.RecordFailure(errors.New("interrupted before the final check"))
		return
	}
	if i.isPersistent() && !r.includesPhase(PhaseCheck) {
		return
	}
	if err := i.Check(ctx); err != nil {
		recorder.RecordFailure(fmt.Errorf("check: %w", err))
	}
	if !i.isPersistent() && !recorder.HasViolations() {
		if err := i.data.Drop(ctx, r.pool[0]); err != nil {
			recorder.RecordFailure(fmt.Errorf("drop the temporary tables: %w", err))
		}
	}
}
