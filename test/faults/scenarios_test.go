// Package faults runs the history checker against clusters that fail.
//
// The scenarios in this file run in one process, which lets them do what signals
// cannot: stop one store commit on its way, and drop unsynced writes.
package faults

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/standin/standintest"
	"github.com/parvane/kvbridge/internal/verify/history"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const (
	adapterCount = 3
	waitTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
)

var repeatCount = flag.Int("repeats", 2, "how often each scenario injects its fault")

func TestMain(m *testing.M) {
	launchertest.ReserveCores()
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	os.Exit(m.Run())
}

type scenario struct {
	*testcluster.Cluster
	t *testing.T
	// stores holds each adapter's connection to the store.
	stores  [adapterCount]*faultkv.DB
	checker *history.Checker
}

func startScenario(t *testing.T, options testcluster.Options, workerCount int, disruptionInterval time.Duration) *scenario {
	s := &scenario{t: t}
	configureAdapter := options.ConfigureAdapter
	options.ConfigureAdapter = func(index int, config *adapter.Config) {
		if configureAdapter != nil {
			configureAdapter(index, config)
		}
		s.stores[index] = faultkv.Wrap(config.DB)
		config.DB = s.stores[index]
		// The collection of a revoked adapter's commit markers also makes its late commits
		// conflict. Without it, the fence alone must stop them.
		config.MaintenanceInterval = time.Hour
	}
	s.Cluster = testcluster.Start(t, options)
	config := history.NewConfig()
	config.PDAddresses, config.WorkerCount, config.DisruptionInterval = s.PlacementAddresses(), workerCount, disruptionInterval
	config.SplitsOnePhaseCommits = disruptionInterval > 0
	config.OutputDirectory = os.Getenv("KVBRIDGE_HISTORY_DIRECTORY")
	var err error
	s.checker, err = history.Start(t.Context(), config)
	require.NoError(t, err)
	return s
}

// repeatFault injects a fault between stretches of progress, and then checks the history and the store.
func (s *scenario) repeatFault(injectFault func(iteration int)) {
	for iteration := 0; s.waitForProgress() && iteration < *repeatCount; iteration++ {
		injectFault(iteration)
	}
	// Without their caches, the adapters answer from what the store holds.
	for index := range adapterCount {
		s.StopAdapter(index)
		s.RestartAdapter(index)
	}
	data, err := mvcc.Check(s.t.Context(), s.DB)
	assert.NoError(s.t, err)
	assert.Empty(s.t, data.Problems)
	view, err := topology.Check(s.t.Context(), s.DB)
	assert.NoError(s.t, err)
	assert.Empty(s.t, view.Problems)
	report := s.checker.Stop()
	s.t.Log(report.Format())
	assert.True(s.t, report.HasPassed())
	assert.Positive(s.t, report.FeedChangeCount)
}

// waitForProgress waits for more checked rounds. It returns false after a violation.
func (s *scenario) waitForProgress() bool {
	report := s.checker.GetReport()
	expectedCount := report.RoundCount + 2
	return assert.Eventually(s.t, func() bool {
		current := s.checker.GetReport()
		return current.RoundCount >= expectedCount || current.ViolationCount > 0
	}, waitTimeout, pollInterval) && s.checker.GetReport().ViolationCount == 0
}

// deposeDuringCommit stops the commits of user data that match selects at point, cuts its adapter off
// from the store until the others have served its regions, and then lets the commit go on.
func (s *scenario) deposeDuringCommit(match func([]byte) faultkv.CommitMatcher, point faultkv.HoldPoint) {
	const successorTime = 1500 * time.Millisecond
	index := s.FindOwner([]byte("history0"))
	store, storeID := s.stores[index], s.Adapter(index).Regions().StoreID()
	var holds []*faultkv.Hold
	for range 4 {
		holds = append(holds, store.HoldCommit(match([]byte("history/")), point))
	}
	select {
	case <-holds[len(holds)-1].Reached():
	case <-time.After(time.Second):
	}
	store.CutOff()
	witness := s.Adapter((index + 1) % adapterCount).Regions()
	assert.Eventually(s.t, func() bool {
		owner, _ := witness.GetOwnerByKey([]byte("history0"))
		return owner.StoreID != storeID
	}, waitTimeout, pollInterval)
	time.Sleep(successorTime)
	for _, hold := range holds {
		hold.Release()
	}
	store.Reconnect()
}

func TestCommitArrivesAfterDeposition(t *testing.T) {
	t.Parallel()
	s := startScenario(t, testcluster.Options{}, 4, 0)
	s.repeatFault(func(int) { s.deposeDuringCommit(faultkv.MatchWrittenData, faultkv.BeforeStore) })
}

// A late commit to the commit log changes no table, since nobody reads that log again.
// A late checkpoint would overwrite the successor's writes.
func TestTableWriteArrivesAfterDeposition(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{ConfigureAdapter: func(_ int, config *adapter.Config) { config.Engine.CheckpointDelay = 20 * time.Millisecond }}
	s := startScenario(t, options, 4, 0)
	s.repeatFault(func(int) { s.deposeDuringCommit(faultkv.MatchWrittenKey, faultkv.BeforeStore) })
}

func TestCommitReplyIsLostUntilDeposition(t *testing.T) {
	t.Parallel()
	s := startScenario(t, testcluster.Options{}, 4, 0)
	s.repeatFault(func(int) { s.deposeDuringCommit(faultkv.MatchWrittenData, faultkv.AfterStore) })
}

// With one worker, a region's new owner has seen no recent read, so its own max_ts is low.
func TestFrequentMoves(t *testing.T) {
	t.Parallel()
	s := startScenario(t, testcluster.Options{}, 1, 15*time.Millisecond)
	s.repeatFault(func(int) {})
}

func TestRandomStoreErrors(t *testing.T) {
	t.Parallel()
	s := startScenario(t, testcluster.Options{}, 3, 100*time.Millisecond)
	s.repeatFault(func(iteration int) {
		for index, store := range s.stores {
			store.SetFaults(faultkv.NewAllFaults(uint64(iteration*adapterCount + index)))
		}
	})
}

func TestPlacementFailover(t *testing.T) {
	t.Parallel()
	s := startScenario(t, testcluster.Options{Placement: placementtest.Options{MemberCount: 3}}, 2, 100*time.Millisecond)
	s.repeatFault(func(int) {
		leader := s.Placement.WaitForLeader()
		s.Placement.Kill(leader)
		s.Placement.WaitForLeader()
		s.Placement.Restart(leader)
		s.Placement.WaitUntilReady()
	})
}

func TestPowerLossOfStoreAndAdapters(t *testing.T) {
	t.Parallel()
	store := standintest.Start(t, standintest.Options{})
	s := startScenario(t, testcluster.Options{DB: store.Open()}, 4, 100*time.Millisecond)
	s.repeatFault(func(int) {
		store.CrashAll()
		for index := range adapterCount {
			s.KillAdapter(index)
		}
		for _, process := range append(store.Logs, store.Storage...) {
			process.Start()
		}
		for index := range adapterCount {
			s.RestartAdapter(index)
		}
	})
}
