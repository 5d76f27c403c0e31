// Package simulation runs a cluster of adapters with client-go, workloads and
// faults in the virtual time of testing/synctest. A seed determines the settings,
// the operations and the faults, but not Go's scheduling. See docs/contributors/fault-testing.md.
package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/util"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/verify/history"
	"github.com/parvane/kvbridge/internal/verify/simulation/preempt"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
)

const (
	// faultDuration is the virtual time during which faults start.
	faultDuration = 10 * time.Second
	// gcLifetime is the least age of a collected version.
	gcLifetime = time.Second
	// storedDataCheckInterval is the period of the check during the faults. Every snapshot of the store must pass it.
	storedDataCheckInterval = 900 * time.Millisecond
	// stallTimeout is the real time for which virtual time may stand still.
	stallTimeout    = 2 * time.Minute
	monitorInterval = 20 * time.Millisecond
)

// simulation is one run.
type simulation struct {
	settings settings
	cluster  *cluster
	checker  *history.Checker
	// clients holds the client of the tables' writers, and that of their readers and of garbage collection.
	clients [2]*tikv.KVStore
	tables  []*table

	mutex  sync.Mutex
	counts map[string]int64
}

// Run simulates one seed and returns the counts of its operations and faults. It
// changes process-wide settings of slog and client-go, so a process calls it once. On a
// failure it prints a line that starts with FailurePrefix and exits with status 1.
//
// historyDirectory, if not empty, receives the record of a round with a violation.
func Run(t *testing.T, seed uint64, historyDirectory string) map[string]int64 {
	slog.SetDefault(slog.New(slog.NewTextHandler(logMonitor{}, nil)))
	frontend.ConfigureClients(transport.Security{}, zapcore.FatalLevel)
	// With a timeout of 0, client-go's health check opens no socket. See publishLiveness.
	tikv.SetStoreLivenessTimeout(0)
	util.EnableFailpoints()

	random := rand.New(rand.NewPCG(seed, 0))
	s := &simulation{settings: drawSettings(forkRandom(random)), counts: map[string]int64{}}
	fmt.Printf("seed %d: %+v\n", seed, s.settings)
	var hasTimeAdvanced atomic.Bool
	go func() {
		for clock.Sleep(t.Context(), stallTimeout) == nil {
			if !hasTimeAdvanced.Swap(false) {
				failLiveness("virtual time has stood still for %v: a goroutine spins or waits for a sync.Mutex", stallTimeout)
			}
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		s.cluster = startCluster(&s.settings, forkRandom(random))
		s.startClients(seed, historyDirectory)
		go func() {
			for clock.Sleep(t.Context(), monitorInterval) == nil {
				hasTimeAdvanced.Store(true)
				requireNoViolation(s.checker.GetReport())
			}
		}()
		s.runFaults(random)
		s.verifyCluster(forkRandom(random))
	})
	return s.counts
}

func requireNoViolation(report history.Report) {
	if len(report.Messages) > 0 {
		failRun("%s", report.Messages[0])
	}
}

func (s *simulation) addCount(name string, count int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts[name] += count
}

func (s *simulation) startClients(seed uint64, historyDirectory string) {
	var err error
	for index := range s.clients {
		s.clients[index], err = s.cluster.connectClient(context.Background())
		requireNoError("connect a client", err)
	}
	for index := range s.settings.tableCount {
		table := &table{prefix: fmt.Sprintf("table/%d/", index)}
		table.addRows(initialRowCount)
		s.tables = append(s.tables, table)
	}
	s.checker, err = history.Start(context.Background(), history.Config{
		Connect: s.cluster.connectClient, Dial: s.cluster.network.dialGRPC, Seed: seed, WorkerCount: s.settings.historyWorkerCount, OutputDirectory: historyDirectory,
		SplitsOnePhaseCommits: true, RetainedRoundCount: 3, SafePointMargin: gcLifetime, UsesReplicaReads: s.settings.usesReplicaReads,
		LosesReplies: func() bool { return s.settings.losesReplies && s.cluster.hasStoreFaults.Load() },
	})
	requireNoError("start the history checker", err)
}

// runFaults runs the tables' sessions, garbage collection and the fault schedules for
// faultDuration. When it returns, every fault is undone and every adapter runs.
func (s *simulation) runFaults(random *rand.Rand) {
	ctx, cancel := context.WithTimeout(context.Background(), faultDuration)
	defer cancel()
	s.cluster.setStoreFaults(true)
	preempt.SetSchedule(&s.settings.preemption)
	var schedules, workloads sync.WaitGroup
	for _, table := range s.tables {
		writer, reader := &tableSession{s, table, s.clients[0], forkRandom(random)}, &tableSession{s, table, s.clients[1], forkRandom(random)}
		workloads.Go(func() { writer.runWriter(ctx) })
		workloads.Go(func() { reader.runReader(ctx) })
	}
	workloads.Go(func() { s.runGarbageCollection(ctx) })
	workloads.Go(func() {
		for clock.Sleep(ctx, storedDataCheckInterval) == nil {
			s.verifyStoredData()
		}
	})
	for _, schedule := range s.settings.schedules {
		scheduleRandom := forkRandom(random)
		schedules.Go(func() { s.runSchedule(ctx, schedule, scheduleRandom) })
	}
	schedules.Wait()
	s.cluster.setStoreFaults(false)
	preempt.SetSchedule(nil)
	s.addCount("preemptions", preempt.GetPauseCount())
	slog.Info("simulation has ended its faults")
	workloads.Wait()
}

// drawActiveKey returns a key of a running round or of a table.
func (s *simulation) drawActiveKey(random *rand.Rand) []byte {
	if len(s.tables) > 0 && random.IntN(2) == 0 {
		table := choose(random, s.tables...)
		rowCount := table.getRowCount()
		return table.formatKey(choose(random, random.IntN(initialRowCount), random.IntN(rowCount), rowCount))
	}
	return []byte(choose(random, append(s.checker.ListActiveKeys(), "history/")...))
}

// runGarbageCollection resolves old locks and advances the safe point, as TiDB's GC worker does.
func (s *simulation) runGarbageCollection(ctx context.Context) {
	for clock.Sleep(ctx, gcLifetime) == nil {
		safePoint := s.cluster.placement.setServiceSafePoint("gc_worker", oracle.GoTimeToTS(time.Now().Add(-gcLifetime)))
		retryUntilSuccess("advance the safe point", func(ctx context.Context) error {
			_, err := s.clients[1].GC(ctx, safePoint, tikv.WithConcurrency(1))
			return err
		})
		s.addCount("safe_points", 1)
	}
}

// verifyCluster checks the cluster after its faults, and stops it.
func (s *simulation) verifyCluster(random *rand.Rand) {
	s.verifyTables(random)
	s.verifyLiveness(random)
	// Without their memory, the adapters answer from what the store holds.
	s.cluster.restartAllAdapters()
	requireCompletion("stop the history checker", func() {
		report := s.checker.Stop()
		if requireNoViolation(report); !report.HasPassed() {
			failRun("the history checker checked no round")
		}
		s.addCount("transactions", report.TransactionCount)
		s.addCount("commands", report.CommandCount)
		s.addCount("unanswered_commands", report.UnansweredCount)
		s.addCount("delayed_commands", report.DelayedCount)
		s.addCount("divided_commits", report.DividedCommitCount)
	})
	s.verifyTables(random)
	for _, client := range s.clients {
		requireCompletion("close a client", func() { requireNoError("close a client", client.Close()) })
	}
	s.cluster.stopNodes()
	// Late commits reach the store, and client-go's background retries give up.
	time.Sleep(livenessTimeout)
	s.verifyStoredData()
}

// verifyLiveness requires that every adapter becomes ready and that every region can be drained and moved.
func (s *simulation) verifyLiveness(random *rand.Rand) {
	for _, p := range s.cluster.listProcesses() {
		retryUntilSuccess("wait until "+p.host.address+" is ready", func(context.Context) error { return p.CheckReady() })
	}
	for _, listed := range s.cluster.getRouter().ScanRegions(nil, nil, 0) {
		retryUntilSuccess(fmt.Sprintf("move region %d", listed.Region.Id), func(ctx context.Context) error {
			route, _ := s.cluster.getRouter().GetRegion(listed.Region.StartKey)
			return s.cluster.moveRegion(ctx, route, random)
		})
	}
}

func (s *simulation) verifyTables(random *rand.Rand) {
	for _, table := range s.tables {
		reader := &tableSession{s, table, s.clients[1], random}
		reader.verifyAllRows(s.cluster.placement.allocateTimestamp())
		reader.verifyAllRows(s.cluster.placement.getGCSafePoint())
	}
}

func (s *simulation) verifyStoredData() {
	data, err := mvcc.Check(context.Background(), s.cluster.store)
	requireNoError("check the stored records", err)
	regions, err := topology.Check(context.Background(), s.cluster.store)
	requireNoError("check the stored topology", err)
	if len(data.Problems) > 0 {
		failRun("violation of stored data: key %q: %s (%d problems in all)", data.Problems[0].Key, data.Problems[0].Description, len(data.Problems))
	}
	if len(regions.Problems) > 0 {
		failRun("violation of stored topology: %v", regions.Problems)
	}
}
