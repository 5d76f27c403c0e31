package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/witnessclient"
	"github.com/parvane/kvbridge/internal/placement/routing"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/verify/simulation/preempt"
)

// settings are the parameters of one run. None of them may change an answer.
type settings struct {
	adapterCount        int
	engine              engine.Config
	maintenanceInterval time.Duration
	maxStartTSLead      time.Duration
	routing             routing.Config
	storeLimits         kv.Limits
	// storeFaults applies to every connection to the store, each with its own Seed.
	storeFaults faultkv.Faults

	witnessMode witnessclient.Mode
	// A witness is full when its entries take a quarter of witnessDiskBytes.
	witnessDiskBytes      int
	maxWitnessSyncLatency time.Duration

	// maxNetworkLatency bounds the one-way delay of a client's message and of a timestamp.
	maxNetworkLatency time.Duration
	// slowRequestProbability is the share of requests that are delayed by up to maxSlowRequestDelay.
	slowRequestProbability float64
	// unaryProbability is the share of requests that are sent as unary RPCs, and so bypass the event loop.
	unaryProbability float64
	losesReplies     bool
	usesReplicaReads bool

	// historyWorkerCount is the number of concurrent rounds of the history checker.
	historyWorkerCount int
	tableCount         int
	// maxTableThinkTime bounds the pause between two operations of a table's writer or reader.
	maxTableThinkTime time.Duration

	// One goroutine for each schedule injects its faults, one at a time.
	schedules []faultSchedule
	// preemption has an effect only in a binary that the -preempt flag has built.
	preemption preempt.Schedule
}

// drawSettings draws every parameter of a run. A new setting of the adapter belongs here.
func drawSettings(random *rand.Rand) settings {
	const ms = time.Millisecond
	s := settings{
		adapterCount: choose(random, 2, 3, 3, 4),
		// With a long interval, only the fence stops the late commit of a deposed adapter.
		maintenanceInterval:    choose(random, 100*ms, 300*ms, time.Second, 3*time.Second),
		maxNetworkLatency:      choose(random, ms/10, ms, ms, 5*ms),
		slowRequestProbability: choose(random, 0, 0.01, 0.1),
		unaryProbability:       choose(random, 0, 0, 0.2, 1),
		losesReplies:           random.IntN(4) == 0,
		usesReplicaReads:       random.IntN(2) == 0,
		historyWorkerCount:     choose(random, 1, 2, 4),
		tableCount:             choose(random, 0, 1, 1, 2),
		maxTableThinkTime:      choose(random, 50*ms, 200*ms),
	}

	s.engine = engine.DefaultConfig()
	s.engine.CommitsInFlight = choose(random, 1, 2, 8, 8)
	s.engine.BulkCommitsInFlight = choose(random, 1, 2)
	s.engine.CommitInterval = choose(random, 0, s.engine.CommitInterval, 10*ms)
	s.engine.CacheBytes = choose(random, 0, 4<<10, 64<<10, 1<<20, 1<<20)
	s.engine.LockTableBytes = choose(random, 0, 1<<10, 8<<10, 1<<20, 1<<20)
	s.engine.InlineValueBytes = choose(random, 0, 64, 4<<10, 4<<10)
	s.engine.OwnershipCheck = choose(random, engine.CheckLease, engine.CheckLease, engine.CheckLease, engine.CheckShared)
	s.engine.StoreTimeout = choose(random, time.Second, s.engine.StoreTimeout)
	s.engine.LogBytes = choose(random, 8<<10, 8<<10, 256<<10, 256<<10, s.engine.LogBytes, s.engine.LogBytes)
	s.engine.CheckpointDelay = choose(random, 20*ms, 500*ms, 3*time.Second, s.engine.CheckpointDelay)

	s.storeLimits = choose(random, kv.Limits{}, kv.Limits{ValueBytes: 2000, TransactionBytes: 60_000}, kv.Limits{ValueBytes: 1000, TransactionBytes: 12_000})
	s.storeLimits.VersionWindow = choose[kv.Version](random, 0, 0, kv.VersionsPerSecond)
	if random.IntN(3) > 0 {
		s.storeFaults = faultkv.NewAllFaults(0)
		s.storeFaults.MaxLateDelay = choose(random, 5*ms, 100*ms, 3*time.Second)
		s.storeFaults.Recovery = choose(random, 0, s.storeFaults.Recovery)
	}
	s.storeFaults.MaxReadVersionLatency = choose(random, ms/10, 2*ms)
	s.storeFaults.MaxReadLatency = choose(random, ms/10, ms, 10*ms)
	s.storeFaults.MaxCommitLatency = choose(random, ms/5, 4*ms, 4*ms, 15*ms)

	if random.IntN(4) == 0 {
		// The router then splits, merges and balances the workloads' regions by itself.
		s.routing = routing.Config{SplitBytes: 64 << 10, MergeDelay: time.Second, MinBalancedLoad: 20}
	}
	s.schedules = []faultSchedule{
		{regionChanges, choose(random, 30*ms, 100*ms, 400*ms, 2*time.Second)},
		{drawSubset(random, regionChanges), time.Second},
		{drawSubset(random, requestFaults), choose(random, 100*ms, time.Second)},
	}
	for range choose(random, 0, 1, 1, 1, 2) {
		s.schedules = append(s.schedules, faultSchedule{drawSubset(random, outages), choose(random, time.Second, 3*time.Second)})
	}

	s.witnessMode = choose(random, witnessclient.ModeAlways, witnessclient.ModeAlways, witnessclient.ModeAuto, witnessclient.ModeNever)
	s.witnessDiskBytes = choose(random, 16<<10, 256<<10, 256<<10)
	s.maxWitnessSyncLatency = choose(random, ms/10, ms, 5*ms)
	// With quicker checkpoints the log is often empty, and the adapter then turns its witnesses off.
	if s.witnessMode != witnessclient.ModeNever && s.engine.CheckpointDelay > time.Second {
		s.schedules = append(s.schedules, faultSchedule{witnessFaults, 2 * time.Second})
	}
	s.preemption = choose(random,
		preempt.Schedule{Period: 4, MaxPause: 2 * ms}, preempt.Schedule{Period: 16, MaxPause: 20 * ms}, preempt.Schedule{Period: 64, MaxPause: 200 * ms})
	// Blocks of a few rows make the small workloads merge runs and divide segments.
	s.engine.Packing = choose(random, s.engine.Packing, engine.PackingConfig{BlockBytes: 100, SegmentBytes: 1000, TailBytes: 100, FanOut: 2},
		engine.PackingConfig{BlockBytes: 200, SegmentBytes: 8000, TailBytes: 500, FanOut: 2}, engine.PackingConfig{BlockBytes: 500, SegmentBytes: 50_000, TailBytes: 2000, FanOut: 3})
	s.preemption.SiteSalt = random.Uint64()
	// All clients take their timestamps from placement. With the default of a minute, no prewrite of a run would skip a read.
	s.maxStartTSLead = choose(random, 0, ms, ms, ms)
	return s
}
