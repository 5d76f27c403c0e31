package adapter

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/safets"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	aggregatedRegionsPerInterval = 20_000
	// Each region of a collection takes several serial store calls. With one worker for each regionsPerGarbageWorker
	// regions, their total does not grow with the region count. The engine bounds the writes of all workers together.
	regionsPerGarbageWorker                      = 512
	minGarbageWorkerCount, maxGarbageWorkerCount = 2, 64
	// packingPauseFactor is the pause after the conversion or join of a segment, as a multiple of its duration.
	packingPauseFactor = 3
	// abandonedIntervalCount is the period of the search for abandoned chunks, in intervals.
	abandonedIntervalCount = 5
)

var (
	collectedSafePoint = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_adapter_collected_safe_point",
		Help: "The latest safe point at which all of the adapter's regions were collected.",
	})
	lockTableBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_adapter_lock_table_bytes",
		Help: "Estimated memory of the locks that the adapter holds.",
	})
)

func (n *Node) startMaintenance(ctx context.Context) {
	interval := n.config.MaintenanceInterval
	collector := &garbageCollector{node: n}
	reporter := &safets.Reporter{Regions: n.regions, GetTimestamp: n.getTimestamp, GetMinCommitTS: n.commands.GetBroadcastMinCommitTS, Interval: interval}
	aggregator := &safets.Aggregator{DB: n.regions.DB(), RefreshTopology: n.regions.RefreshTopology}
	n.repeat(ctx, "report the safe timestamp", interval, reporter.Report)
	n.repeat(ctx, "scan regions with many locks", interval/2, reporter.RunLongScans)
	n.repeat(ctx, "aggregate the safe timestamps", interval/2, func(ctx context.Context) error {
		if owner, _ := n.regions.GetOwnerByKey(nil); !owner.IsLocal {
			return nil
		}
		// A round visits every region, so its period grows with their count.
		pause := interval * time.Duration(n.regions.Topology().RegionCount()/aggregatedRegionsPerInterval)
		return errors.Join(aggregator.Aggregate(ctx), clock.Sleep(ctx, pause))
	})
	n.repeat(ctx, "restore spilled lock tables", interval, n.restoreLockTables)
	n.repeat(ctx, "collect garbage", interval, collector.collect)
	n.repeat(ctx, "collect abandoned chunks and files", abandonedIntervalCount*interval, n.collectAbandoned)
	n.repeat(ctx, "pack rows of format 2 and small segments", interval, n.packRows)
}

// repeat runs task until ctx ends. A failed run is simply repeated.
func (n *Node) repeat(ctx context.Context, name string, interval time.Duration, task func(context.Context) error) {
	n.goroutines.Go(func() {
		for clock.Sleep(ctx, interval) == nil {
			if !n.regions.IsReady() {
				continue
			}
			err := task(ctx)
			if err != nil && ctx.Err() == nil && !errors.Is(err, engine.ErrRangeClosed) && !errors.Is(err, engine.ErrNotOwner) {
				slog.Warn("maintenance task failed", "task", name, "error", err)
			}
		}
	})
}

// runConcurrently runs task on all items, whatever fails, and returns the first error.
func runConcurrently[Item any](items []Item, concurrency int, task func(Item) error) error {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for _, item := range items {
		group.Go(func() error { return task(item) })
	}
	return group.Wait()
}

func (n *Node) restoreLockTables(ctx context.Context) (err error) {
	if engine := n.regions.Engine(); engine != nil {
		lockTableBytes.Set(float64(engine.GetLockTableBytes()))
	}
	for _, open := range n.regions.ListOpenRegions() {
		err = cmp.Or(err, open.Range.RestoreLockTable(ctx))
	}
	return err
}

// packRows writes one segment at a time, and is idle for most of the time.
func (n *Node) packRows(ctx context.Context) (firstErr error) {
	for _, open := range n.regions.ListOpenRegions() {
		for hasPacked := open.Range.IsLoaded(); hasPacked; {
			startTime := time.Now()
			var err error
			if hasPacked, err = open.Range.PackPlainHeads(ctx); !hasPacked && err == nil {
				hasPacked, err = open.Range.JoinSegments(ctx)
			}
			if hasPacked {
				err = clock.Sleep(ctx, packingPauseFactor*time.Since(startTime))
			}
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}

// collectAbandoned runs on one adapter only, the owner of the first region.
func (n *Node) collectAbandoned(ctx context.Context) error {
	engine := n.regions.Engine()
	if owner, _ := n.regions.GetOwnerByKey(nil); !owner.IsLocal || engine == nil {
		return nil
	}
	return errors.Join(engine.CollectAbandoned(ctx, n.regions.IsIncarnationRevoked), n.imports.CollectAbandoned(ctx))
}

// garbageCollector collects each owned region once for each safe point.
type garbageCollector struct {
	node      *Node
	safePoint uint64
	// collectionTS is the result of mvcc.ComputeCollectionTS for safePoint.
	collectionTS uint64
	// checkedTopology is the topology sequence at which no region was left.
	checkedTopology uint64

	mutex     sync.Mutex
	collected map[regionEpoch]bool
}

type regionEpoch struct {
	id, version uint64
}

func (c *garbageCollector) collect(ctx context.Context) error {
	// An update to 0 changes nothing and returns the safe point in force.
	safePoint, err := c.node.placement.UpdateGCSafePoint(ctx, 0)
	if err != nil || safePoint == 0 {
		return err
	}
	regions := c.node.regions
	view := regions.Topology().Sequence()
	if safePoint != c.safePoint {
		if hasFlashback, err := c.hasRunningFlashback(ctx); hasFlashback || err != nil {
			return err
		}
		c.safePoint, c.collected = safePoint, map[regionEpoch]bool{}
	} else if view == c.checkedTopology {
		return nil
	}
	c.checkedTopology = 0
	issuedTS, err := c.node.getTimestamp(ctx)
	if err != nil {
		return err
	}
	c.collectionTS = mvcc.ComputeCollectionTS(safePoint, issuedTS)
	owned := regions.ListOwnedRegions(nil, nil)
	workerCount := min(max(len(owned)/regionsPerGarbageWorker, minGarbageWorkerCount), maxGarbageWorkerCount)
	if err := runConcurrently(owned, workerCount, func(record *topology.Region) error {
		return c.collectRegion(ctx, record)
	}); err != nil {
		return err
	}
	if owner, _ := regions.GetOwnerByKey(nil); owner.IsLocal {
		if err := topology.DeleteRangeChanges(ctx, regions.DB(), safePoint); err != nil {
			return err
		}
	}
	c.checkedTopology = view
	collectedSafePoint.Set(float64(safePoint))
	return nil
}

// hasRunningFlashback must follow the read of a new safe point, which no region may use while it returns true:
// a collection removes whole segments of the archive, and those can span the bound of a region in flashback.
// A flashback that begins later has no claim to the versions below that safe point.
func (c *garbageCollector) hasRunningFlashback(ctx context.Context) (bool, error) {
	view, err := c.node.regions.ReadCurrentTopology(ctx)
	if err != nil {
		return false, err
	}
	for region := range view.ScanRegions(nil, nil) {
		if region.IsInFlashback {
			return true, nil
		}
	}
	return false, nil
}

func (c *garbageCollector) collectRegion(ctx context.Context, record *topology.Region) error {
	c.mutex.Lock()
	isCollected := c.collected[regionEpoch{record.ID, record.Version}]
	c.mutex.Unlock()
	if isCollected || record.IsInFlashback {
		return nil
	}
	open, regionError := c.node.regions.OpenRegion(ctx, record.ID)
	if regionError != nil {
		return engine.ErrNotOwner
	}
	if err := open.Range.CollectGarbage(ctx, c.collectionTS); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.collected[regionEpoch{record.ID, open.Record.Version}] = true
	return nil
}
