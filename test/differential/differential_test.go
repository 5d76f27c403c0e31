// Package differential replays traces on the reference model and on adapters
// in every configuration that must give the same answers.
package differential

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pingcaplog "github.com/pingcap/log"
	"github.com/stretchr/testify/require"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher/launchertest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/model"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
	"github.com/parvane/kvbridge/internal/verify/trace"
)

var (
	commandCount = flag.Int("commands", 200_000, "number of generated commands to compare, over all variants")
	firstSeed    = flag.Uint64("first-seed", 1, "lowest generator seed")
)

const (
	// maxCommandsPerCluster keeps the number of leftover regions small, and
	// gives parallel tests even shares.
	maxCommandsPerCluster = 20_000
	// seedsPerCluster exceeds the number of sections that one cluster runs.
	seedsPerCluster = 100
	shrinkTimeout   = 20 * time.Second
)

func TestMain(m *testing.M) {
	launchertest.ReserveCores()
	slog.SetLogLoggerLevel(slog.LevelError)
	pingcaplog.SetLevel(zapcore.FatalLevel)
	os.Exit(m.Run())
}

// variant is one configuration of the cluster.
type variant struct {
	name string
	// percent is the variant's share of the generated commands.
	percent         int
	openStore       func(t *testing.T) kv.DB
	configureEngine func(*engine.Config)
	hasStoreFaults  bool
	// usesTiKVAsyncCommit is needed for the answers that TiKV has given.
	usesTiKVAsyncCommit bool
	// isShared runs several replayers at once while regions merge and move.
	isShared bool
	// restartsAdapters kills or stops an adapter every second.
	restartsAdapters bool
	// isTiKV runs `tikv-reference cluster` with tikvFlags in place of adapters.
	isTiKV    bool
	tikvFlags string
}

func (v variant) isExact() bool { return !v.hasStoreFaults && !v.isShared && !v.restartsAdapters }

func (v variant) getModelConfig() model.Config {
	return model.Config{UsesTiKVAsyncCommit: v.isTiKV || v.usesTiKVAsyncCommit}
}

func openSmallStore(*testing.T) kv.DB {
	return memkv.NewWithOptions(memkv.Options{Limits: kv.Limits{ValueBytes: 300, TransactionBytes: 60_000}})
}

func useTinyCaches(config *engine.Config) {
	config.CacheBytes, config.LockTableBytes, config.InlineValueBytes = 0, 2000, 8
}

func useNoCaches(config *engine.Config) {
	config.CacheBytes, config.LockTableBytes, config.OwnershipCheck = 0, 0, engine.CheckShared
}

var variants = []variant{
	{name: "default", percent: 30},
	{name: "no_caches", percent: 10, configureEngine: useNoCaches},
	{name: "tiny_caches", percent: 15, configureEngine: useTinyCaches, usesTiKVAsyncCommit: true},
	{name: "small_limits", percent: 15, openStore: openSmallStore},
	{name: "store_faults", percent: 10, hasStoreFaults: true},
	{name: "store_faults_small_limits", percent: 5, hasStoreFaults: true, openStore: openSmallStore, configureEngine: useTinyCaches},
	{name: "shared", percent: 10, isShared: true},
	{name: "restarts", percent: 5, isShared: true, restartsAdapters: true},
}

func (v variant) startCluster(t *testing.T, seed uint64) (*testcluster.Cluster, *trace.RemoteCluster) {
	var options testcluster.Options
	if v.openStore != nil {
		options.DB = v.openStore(t)
	}
	if v.isShared {
		options.Placement.Routing.MergeDelay = 100 * time.Millisecond
	} else {
		// Only the trace moves regions, so that a seed reproduces its failure.
		options.Placement.Routing.ScheduleInterval = time.Hour
	}
	var faultyStores []*faultkv.DB
	options.ConfigureAdapter = func(_ int, config *adapter.Config) {
		config.UsesTiKVAsyncCommit = v.usesTiKVAsyncCommit
		if v.configureEngine != nil {
			v.configureEngine(&config.Engine)
		}
		if v.hasStoreFaults {
			faultyStores = append(faultyStores, faultkv.Wrap(config.DB))
			config.DB = faultyStores[len(faultyStores)-1]
		}
	}
	cluster := testcluster.Start(t, options)
	for index, store := range faultyStores {
		store.SetFaults(faultkv.NewErrorFaults(seed + uint64(index)))
	}
	return cluster, connectCluster(t, cluster.PlacementAddresses())
}

func connectCluster(t *testing.T, pdAddresses []string) *trace.RemoteCluster {
	remote, err := trace.Connect(t.Context(), pdAddresses, transport.Security{})
	require.NoError(t, err)
	t.Cleanup(remote.Close)
	return remote
}

func (v variant) newReplayer(remote *trace.RemoteCluster) *trace.Replayer {
	return trace.NewReplayer(remote, trace.Options{
		IsExact: v.isExact(), AllowsSafePoint: !v.isShared, SendsInvalid: !v.isTiKV, SendsRepeatedWrites: v.lacksResolver(),
		MayMissDeadlocks: v.isTiKV, Model: v.getModelConfig(),
	})
}

func (v variant) getGeneratorOptions() trace.GeneratorOptions {
	return trace.GeneratorOptions{
		HasLockWaits: !v.restartsAdapters, HasSafePoints: !v.isShared, HasInvalidRequests: !v.isTiKV, HasRepeatedWrites: v.lacksResolver(),
		Model: v.getModelConfig(),
	}
}

// replay returns an error that holds the shrunk trace of a mismatch.
func replay(ctx context.Context, replayer *trace.Replayer, section trace.Trace) error {
	err := replayer.Replay(ctx, section)
	if mismatch, isMismatch := errors.AsType[*trace.Mismatch](err); isMismatch && mismatch.Section != nil {
		ctx, cancel := context.WithTimeout(ctx, shrinkTimeout)
		defer cancel()
		shrunk, shrunkMismatch := replayer.ShrinkMismatch(ctx, mismatch)
		err = fmt.Errorf("%w\nshrunk to %d steps: %w\n%.3000s", err, len(shrunk), shrunkMismatch, shrunk)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", section[0].Note, err)
	}
	return nil
}

// compareGenerated compares at least quota commands on one new cluster.
func (v variant) compareGenerated(t *testing.T, seed uint64, quota int) trace.Stats {
	cluster, remote := v.startCluster(t, seed)
	replayerCount := 1
	if v.isShared {
		replayerCount = 4
	}
	return v.runReplayers(t, remote, replayerCount, seed, quota, func(isDone <-chan struct{}) {
		if v.restartsAdapters {
			restartAdaptersUntil(cluster, isDone)
		}
	})
}

// runReplayers compares at least quota commands, and calls disrupt meanwhile on the test's goroutine.
func (v variant) runReplayers(
	t *testing.T, remote *trace.RemoteCluster, replayerCount int, seed uint64, quota int, disrupt func(isDone <-chan struct{}),
) trace.Stats {
	options := v.getGeneratorOptions()
	var replayers []*trace.Replayer
	for range replayerCount {
		replayers = append(replayers, v.newReplayer(remote))
	}
	var sectionCount atomic.Uint64
	var group sync.WaitGroup
	for _, replayer := range replayers {
		group.Go(func() {
			for replayer.Stats.CommandCount*len(replayers) < quota && !t.Failed() {
				if err := replay(t.Context(), replayer, trace.Generate(seed+sectionCount.Add(1)-1, options)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	isDone := make(chan struct{})
	go func() {
		group.Wait()
		close(isDone)
	}()
	defer func() { <-isDone }()
	disrupt(isDone)
	<-isDone
	var stats trace.Stats
	for _, replayer := range replayers {
		stats.Add(replayer.Stats)
	}
	return stats
}

func restartAdaptersUntil(cluster *testcluster.Cluster, isDone <-chan struct{}) {
	for round := 0; ; round++ {
		select {
		case <-isDone:
			return
		case <-time.After(time.Second):
		}
		if round%2 == 0 {
			cluster.KillAdapter(round % 3)
		} else {
			cluster.StopAdapter(round % 3)
		}
		cluster.RestartAdapter(round % 3)
	}
}

func runGenerated(t *testing.T, variants []variant) {
	var mutex sync.Mutex
	var total trace.Stats
	seed := *firstSeed
	for _, v := range variants {
		var stats trace.Stats
		for remaining := *commandCount * v.percent / 100; remaining > 0; remaining -= maxCommandsPerCluster {
			clusterSeed := seed
			seed += seedsPerCluster
			t.Run(fmt.Sprintf("%s/seed=%d", v.name, clusterSeed), func(t *testing.T) {
				t.Parallel()
				clusterStats := v.compareGenerated(t, clusterSeed, min(remaining, maxCommandsPerCluster))
				mutex.Lock()
				defer mutex.Unlock()
				stats.Add(clusterStats)
				total.Add(clusterStats)
			})
		}
		t.Cleanup(func() { t.Logf("%s: %v", v.name, stats) })
	}
	t.Cleanup(func() {
		t.Logf("seeds %d to %d: %v", *firstSeed, seed-1, total)
		requireFewAbandoned(t, total)
	})
}

func TestGeneratedTraces(t *testing.T) {
	t.Parallel()
	runGenerated(t, variants)
}

func requireFewAbandoned(t *testing.T, stats trace.Stats) {
	require.LessOrEqual(t, stats.AbandonedCount, 5+stats.CommandCount/3000, "sections that are cut short must stay the exception")
}

func readTrace(t *testing.T, path string) trace.Trace {
	file, err := os.Open(path)
	require.NoError(t, err)
	steps, err := trace.Parse(file)
	require.NoError(t, errors.Join(err, file.Close()), path)
	return steps
}

func readScenarios(t *testing.T) (sections []trace.Trace) {
	paths, err := filepath.Glob("../../internal/verify/model/testdata/*.jsonl")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		sections = append(sections, readTrace(t, path).SplitSections()...)
	}
	return sections
}

func replayScenarios(t *testing.T, replayer *trace.Replayer) trace.Stats {
	for _, section := range readScenarios(t) {
		if err := replay(t.Context(), replayer, section); err != nil {
			t.Error(err)
		}
	}
	t.Log(replayer.Stats)
	return replayer.Stats
}

func runScenarios(t *testing.T, v variant) {
	v.usesTiKVAsyncCommit = true
	_, remote := v.startCluster(t, *firstSeed)
	require.Zero(t, replayScenarios(t, v.newReplayer(remote)).SkippedCount)
}

// TestScenarios runs the scenarios of TiKV's tests and bug reports.
func TestScenarios(t *testing.T) {
	t.Parallel()
	for _, v := range variants {
		if v.isExact() {
			t.Run(v.name, func(t *testing.T) {
				t.Parallel()
				runScenarios(t, v)
			})
		}
	}
}
