package simulation

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/routing"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
)

const (
	// maxOutage is about three leases, so outages end before, during and after a failover.
	maxOutage = 3500 * time.Millisecond
	// triggerTimeout bounds the wait for the store commit at which a fault is to start.
	triggerTimeout = 300 * time.Millisecond
	// operationTimeout bounds a region change and a graceful shutdown.
	operationTimeout = 5 * time.Second
)

// fault is one kind of disruption. inject returns after it has undone the
// disruption, and reports whether it took effect.
type fault struct {
	name   string
	inject func(*injection) bool
}

// faultSchedule injects one of faults after each pause of up to maxInterval.
type faultSchedule struct {
	faults      []fault
	maxInterval time.Duration
}

var (
	regionChanges = []fault{
		{"split", (*injection).splitRegion},
		{"merge", (*injection).mergeRegions},
		{"move", (*injection).moveRegion},
	}
	requestFaults = []fault{
		{"slow_reads", (*injection).delayReads},
		{"slow_commit", (*injection).delayCommit},
		{"late_commit", (*injection).timeOutCommit},
		{"connection_reset", (*injection).resetConnections},
	}
	outages = []fault{
		{"crash", (*injection).crashOwner},
		{"crash_at_commit", (*injection).crashOwnerAtCommit},
		{"crash_of_successor", (*injection).crashOwnerAndSuccessor},
		{"crash_of_all", (*injection).crashAllAdapters},
		{"shutdown", (*injection).shutDownOwner},
		{"store_cut_off", (*injection).cutOffFromStore},
		{"deposition_at_commit", (*injection).deposeAtCommit},
		{"read_from_deposed_owner", (*injection).readFromDeposedOwner},
		{"partition", (*injection).partitionOwner},
		{"freeze", (*injection).freezeOwner},
		{"clock_jump", (*injection).advanceLeaseClock},
		{"store_recovery", (*injection).recoverStore},
		{"placement_failover", (*injection).replaceRouter},
	}
)

// injection is one occurrence of a fault. It aims at a key that a workload uses.
type injection struct {
	cluster *cluster
	random  *rand.Rand
	// key is memcomparable. route is its region, and owner that region's adapter.
	key   []byte
	route routing.Route
	owner *process
}

// runSchedule injects faults until ctx ends.
func (s *simulation) runSchedule(ctx context.Context, schedule faultSchedule, random *rand.Rand) {
	for clock.Sleep(ctx, drawDuration(random, schedule.maxInterval)) == nil {
		chosen := choose(random, schedule.faults...)
		i := &injection{cluster: s.cluster, random: forkRandom(random)}
		i.key = topology.EncodeKey(s.drawActiveKey(i.random))
		if i.route, i.owner = i.findOwner(); i.owner == nil {
			continue
		}
		slog.Info("simulation injects a fault", "fault", chosen.name, "region", i.route.Region.Id, "owner", i.owner.host.address)
		requireCompletion("fault "+chosen.name, func() {
			if chosen.inject(i) {
				s.addCount(chosen.name, 1)
			}
		})
	}
}

// findOwner returns the region of i.key, and its owner or nil if that is down.
func (i *injection) findOwner() (routing.Route, *process) {
	route, _ := i.cluster.getRouter().GetRegion(i.key)
	for _, p := range i.cluster.listProcesses() {
		if p.Regions().StoreID() == route.Leader.GetStoreId() {
			return route, p
		}
	}
	return route, nil
}

func (i *injection) sleepUpTo(maximum time.Duration) { time.Sleep(drawDuration(i.random, maximum)) }

// runOperation reports whether operation succeeded. One in eight is cancelled early.
func (i *injection) runOperation(operation func(context.Context) error) bool {
	timeout := operationTimeout
	if i.random.IntN(8) == 0 {
		timeout = drawDuration(i.random, 20*time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return operation(ctx) == nil
}

func (i *injection) splitRegion() bool {
	return i.runOperation(func(ctx context.Context) error {
		_, err := i.cluster.getRouter().SplitRegion(ctx, i.route.Region.Id, [][]byte{i.key})
		return err
	})
}

func (i *injection) mergeRegions() bool {
	router := i.cluster.getRouter()
	neighbor, exists := router.GetPrevRegion(i.key)
	if end := i.route.Region.EndKey; len(end) > 0 && (!exists || i.random.IntN(2) == 0) {
		neighbor, exists = router.GetRegion(end)
	}
	return exists && i.runOperation(func(ctx context.Context) error {
		return router.MergeRegions(ctx, i.route.Region.Id, neighbor.Region.Id)
	})
}

func (i *injection) moveRegion() bool {
	return i.runOperation(func(ctx context.Context) error { return i.cluster.moveRegion(ctx, i.route, i.random) })
}

func (i *injection) drawHoldPoint() faultkv.HoldPoint {
	return choose(i.random, faultkv.BeforeStore, faultkv.AfterStore)
}

func (i *injection) delayReads() bool {
	for range 1 + i.random.IntN(4) {
		defer i.owner.db.HoldRead(matchAfter[[]kv.Query](i.random.IntN(4)), i.drawHoldPoint()).Release()
	}
	i.sleepUpTo(200 * time.Millisecond)
	return true
}

func (i *injection) delayCommit() bool {
	defer i.owner.db.HoldCommit(nil, i.drawHoldPoint()).Release()
	i.sleepUpTo(200 * time.Millisecond)
	return true
}

func (i *injection) timeOutCommit() bool {
	defer i.owner.db.TimeOutCommit(nil).Release()
	i.sleepUpTo(500 * time.Millisecond)
	return true
}

// resetConnections cancels the owner's running commands and region changes.
func (i *injection) resetConnections() bool {
	i.owner.listener.resetConnections()
	i.sleepUpTo(500 * time.Millisecond)
	return true
}

// matchAfter returns a matcher that skips skippedCount requests.
func matchAfter[Request any](skippedCount int) func(Request) bool {
	return func(Request) bool {
		skippedCount--
		return skippedCount < 0
	}
}

// holdCommits lets up to maxSkippedCount commits of p pass and holds the next few, each before or
// after the store applies it. It returns when the last one is held, or after triggerTimeout.
func (i *injection) holdCommits(p *process, maxSkippedCount int) (release func()) {
	holds := make([]*faultkv.Hold, choose(i.random, 1, 1, 2, 4))
	skippedCount := i.random.IntN(maxSkippedCount + 1)
	for index := range holds {
		holds[index] = p.db.HoldCommit(matchAfter[*kv.Commit](skippedCount), i.drawHoldPoint())
	}
	select {
	case <-holds[len(holds)-1].Reached():
	case <-time.After(triggerTimeout):
	}
	return func() {
		for _, hold := range holds {
			hold.Release()
		}
	}
}

// crashDuring crashes p, calls whileDown and restarts p.
func (i *injection) crashDuring(p *process, whileDown func()) bool {
	if !i.cluster.killAdapter(p) {
		return false
	}
	whileDown()
	i.cluster.startAdapter(p.host)
	return true
}

// crashAtCommit is crashDuring with commits in flight. Those that the store has
// not applied reach it at a random later time: before, during or after the takeover.
func (i *injection) crashAtCommit(p *process, maxSkippedCount int, whileDown func()) bool {
	release := i.holdCommits(p, maxSkippedCount)
	time.AfterFunc(drawDuration(i.random, maxOutage), release)
	return i.crashDuring(p, whileDown)
}

func (i *injection) waitForOutage() { i.sleepUpTo(maxOutage) }

func (i *injection) crashOwner() bool { return i.crashDuring(i.owner, i.waitForOutage) }

func (i *injection) crashOwnerAtCommit() bool { return i.crashAtCommit(i.owner, 15, i.waitForOutage) }

// waitForSuccessor returns the next owner of i.key, or nil if there is none within maxOutage.
func (i *injection) waitForSuccessor() *process {
	for deadline := time.Now().Add(maxOutage); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if _, successor := i.findOwner(); successor != nil && successor != i.owner {
			return successor
		}
	}
	return nil
}

// crashOwnerAndSuccessor crashes the successor during its takeover, or at one of its first commits.
func (i *injection) crashOwnerAndSuccessor() (hasCrashedBoth bool) {
	i.crashAtCommit(i.owner, 15, func() {
		switch successor := i.waitForSuccessor(); {
		case successor == nil:
		case i.random.IntN(3) == 0:
			i.sleepUpTo(50 * time.Millisecond)
			hasCrashedBoth = i.crashDuring(successor, i.waitForOutage)
		default:
			hasCrashedBoth = i.crashAtCommit(successor, 3, i.waitForOutage)
		}
	})
	return hasCrashedBoth
}

func (i *injection) crashAllAdapters() bool {
	i.cluster.restartAllAdapters()
	return true
}

func (i *injection) shutDownOwner() bool {
	return i.cluster.restartGracefully(i.owner, func() { i.runOperation(i.owner.Shutdown) })
}

// cutOffFromStore lets the owner's lease lapse while clients still reach it.
func (i *injection) cutOffFromStore() bool {
	i.owner.db.CutOff()
	defer i.owner.db.Reconnect()
	i.waitForOutage()
	return true
}

// deposeAtCommit keeps commits of a live owner in flight until its successor has served the region.
func (i *injection) deposeAtCommit() bool {
	defer i.holdCommits(i.owner, 3)()
	i.owner.db.CutOff()
	defer i.owner.db.Reconnect()
	successor := i.waitForSuccessor()
	i.sleepUpTo(2 * time.Second)
	return successor != nil
}

// partitionOwner separates the owner from clients and placement. It keeps its lease.
func (i *injection) partitionOwner() bool {
	defer i.owner.listener.partition.begin()()
	i.waitForOutage()
	return true
}

// freezeOwner delays all requests to the owner, its replies, and its calls to the store and placement.
func (i *injection) freezeOwner() bool {
	defer i.owner.listener.partition.begin()()
	return i.cutOffFromStore()
}

// advanceLeaseClock ends the owner's lease early in its own view.
func (i *injection) advanceLeaseClock() bool {
	i.owner.clockOffset.Add(int64(drawDuration(i.random, maxOutage)))
	return true
}

// recoverStore makes the store's version jump, and stalls all commits.
func (i *injection) recoverStore() bool {
	stall := drawDuration(i.random, maxOutage)
	for _, db := range i.cluster.listStoreConnections() {
		requireNoError("start a store recovery", db.StartRecovery(context.Background(), stall))
	}
	time.Sleep(stall)
	return true
}

// replaceRouter stops timestamps for a while. The old router runs until the new one has started.
func (i *injection) replaceRouter() bool {
	defer i.cluster.placement.partition.begin()()
	i.sleepUpTo(maxOutage / 2)
	i.cluster.startRouter()
	return true
}
