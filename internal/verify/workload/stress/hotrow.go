package stress

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/freight"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

// A waiter has starved when the row went to others starvationFactor times more
// often than a first-come queue allows, for longer than any retry backoff explains.
const (
	starvationFactor = 5
	starvationTime   = 10 * time.Second
)

// HotRowConfig describes the hot-row workloads.
type HotRowConfig struct {
	WaiterCount int
	// Mode is Pessimistic or PessimisticUnfair.
	Mode frontend.Mode
}

// contendedData is the data that a HotRow contends on.
type contendedData interface {
	GetStreams() []dataset.Stream
	Prepare(context.Context) error
	CompleteLedgers(context.Context) error
	Check(context.Context) error
}

// HotRow keeps a fixed number of transactions waiting for one row.
type HotRow struct {
	contendedData
	environment *dataset.Environment
	waiterCount int
	kind        measure.Kind
	// update runs one transaction and returns the version that it gave the hot row.
	update func(ctx context.Context, frontendIndex int, random *rand.Rand) (int64, error)

	mutex            sync.Mutex
	newestVersion    int64
	maxCommitsWaited int64
}

// NewHotRow returns the workload of single-row updates.
func NewHotRow(e *dataset.Environment, d *dataset.Dataset, config HotRowConfig) *HotRow {
	c := newCounters(e, d, "hot_row", 1, 200)
	return &HotRow{
		contendedData: c, environment: e, waiterCount: config.WaiterCount, kind: measure.Kind{Name: "update", IsWrite: true},
		update: func(ctx context.Context, frontendIndex int, _ *rand.Rand) (int64, error) {
			return c.increment(ctx, frontendIndex, config.Mode, 1)
		},
	}
}

// NewHotAccount returns the workload of freight's bill transactions on one account of d.
func NewHotAccount(e *dataset.Environment, d *dataset.Dataset, config HotRowConfig) *HotRow {
	w := freight.New(e, d, freight.Mixes[freight.StandardMix])
	return &HotRow{
		contendedData: w, environment: e, waiterCount: config.WaiterCount, kind: measure.Kind{Name: "bill", IsWrite: true},
		update: func(ctx context.Context, frontendIndex int, random *rand.Rand) (int64, error) {
			return w.BillFirstAccount(ctx, frontendIndex, config.Mode, random)
		},
	}
}

// Run keeps the waiters in a closed loop until the window stops.
func (h *HotRow) Run(ctx context.Context) error {
	e := h.environment
	driver := e.Driver
	driver.Rate, driver.SessionCount = 0, 1
	queue := newQueueStats(h.waiterCount, time.Now())
	driver.Run(e.Recorder, h.waiterCount, func(waiterIndex int, random *rand.Rand) measure.Session {
		return func() (measure.Kind, error) {
			start, versionBefore := time.Now(), h.getNewestVersion()
			queue.recordStart(waiterIndex, start)
			version, err := h.update(ctx, waiterIndex%len(e.Pool), random)
			queue.recordEnd(waiterIndex, time.Now(), err == nil)
			if err == nil {
				err = h.recordGrant(versionBefore, version, time.Since(start))
			}
			return h.kind, err
		}
	})
	e.Recorder.SetFigure("waiters", float64(h.waiterCount))
	e.Recorder.SetFigure("max_commits_waited_for", float64(h.maxCommitsWaited))
	e.Recorder.SetFigure("max_commit_gap_ms", float64(queue.maxCommitGap.Milliseconds()))
	e.Recorder.SetFigure("max_overtakes", float64(queue.maxOvertakeCount))
	return h.CompleteLedgers(ctx)
}

func (h *HotRow) getNewestVersion() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.newestVersion
}

// recordGrant checks a transaction that began when the row had versionBefore and wrote version.
func (h *HotRow) recordGrant(versionBefore, version int64, latency time.Duration) error {
	commitsWaited := version - versionBefore - 1
	h.mutex.Lock()
	h.newestVersion, h.maxCommitsWaited = max(h.newestVersion, version), max(h.maxCommitsWaited, commitsWaited)
	h.mutex.Unlock()
	if commitsWaited < 0 {
		return measure.Violationf("lost update: a transaction wrote version %d of the hot row after version %d was acknowledged", version, versionBefore)
	}
	if commitsWaited > starvationFactor*int64(h.waiterCount) && latency > starvationTime {
		return measure.Violationf("starvation: one of %d waiters waited %v, for %d commits", h.waiterCount, latency.Round(time.Millisecond), commitsWaited)
	}
	return nil
}
