package ownership

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// transferBatchSize bounds the regions that one hand-over blocks together.
const transferBatchSize = 512

// drainTimeout bounds the wait of a transition for the writes of its regions. It
// exceeds a FoundationDB recovery.
const drainTimeout = 10 * time.Second

// loadTimeout is how long a hand-over waits for a region's load before it sets the region apart.
const loadTimeout = time.Second

var errDrainTimeout = fmt.Errorf("writes of the region did not settle within %v", drainTimeout)

// transition is a change of owned regions in progress. From its start to its
// end no range of those regions accepts a command.
type transition struct {
	regionIDs map[uint64]bool
	// splitting has the regions being split. Their parts are in the
	// topology before their ids are known here.
	splitting []*topology.Region
	// skipsUnloaded makes beginTransition drop the open regions that are not loaded from regionIDs.
	skipsUnloaded bool
	done          chan struct{}
}

// blocks reports whether record must not be opened. A nil transition blocks nothing.
func (t *transition) blocks(record *topology.Region) bool {
	return t != nil && (t.regionIDs[record.ID] ||
		slices.ContainsFunc(t.splitting, func(whole *topology.Region) bool { return whole.Contains(record.StartKey) }))
}

func newTransition(regionIDs ...uint64) *transition {
	t := &transition{regionIDs: make(map[uint64]bool, len(regionIDs)), done: make(chan struct{})}
	for _, id := range regionIDs {
		t.regionIDs[id] = true
	}
	return t
}

// lockTransitions waits for the other transitions. Until unlock is called, no
// owned region changes its bounds, owner or flashback mark.
func (i *incarnation) lockTransitions(ctx context.Context) (unlock func(), err error) {
	if err := i.transitionLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return func() { i.transitionLock.Release(1) }, nil
}

// runTransition drains the regions, calls commit, and then serves whatever the
// incarnation owns of them. The caller holds the transition lock.
//
// It takes no context: a region can resume only once the change is settled, so
// it runs until then or until the incarnation ends.
func (i *incarnation) runTransition(kind string, t *transition, commit func() error) error {
	for id := range t.regionIDs {
		if opened := i.getOpenRegion(id); opened != nil {
			defer opened.Range.SuspendIngests()()
		}
	}
	if backlog := i.checkpointRegions(t); backlog > drainTimeout && !i.isStopping() {
		drainTimeouts.Inc()
		i.manager.config.Logger.Warn("region change was not started", "kind", kind, "region_count", len(t.regionIDs), "checkpoint_backlog", backlog)
		return errDrainTimeout
	}
	startTime := time.Now()
	closed := i.beginTransition(t)
	err := i.drainRegions(closed)
	if err == nil {
		err = commit()
	}
	if errors.Is(err, errDrainTimeout) {
		drainTimeouts.Inc()
		i.manager.config.Logger.Error("region change was abandoned", "kind", kind, "region_id", closed[0].ID, "region_count", len(closed), "error", err)
		i.abortTransition(t, closed)
	} else {
		i.endTransition(t, closed)
	}
	transitionSeconds.WithLabelValues(kind).Observe(time.Since(startTime).Seconds())
	return err
}

// checkpointRegions does most of the drain's writing while the regions still serve.
// It returns the longest estimate for the rest.
func (i *incarnation) checkpointRegions(t *transition) (backlog time.Duration) {
	ctx, cancel := context.WithTimeout(i.lease.lifetime, drainTimeout)
	defer cancel()
	var checkpoints sync.WaitGroup
	var mutex sync.Mutex
	for id := range t.regionIDs {
		if opened := i.getOpenRegion(id); opened != nil {
			checkpoints.Go(func() {
				estimate := opened.Range.PrepareClose(ctx)
				mutex.Lock()
				defer mutex.Unlock()
				backlog = max(backlog, estimate)
			})
		}
	}
	checkpoints.Wait()
	return backlog
}

// isStopping reports whether the incarnation has ended or begun its last hand-over.
func (i *incarnation) isStopping() bool {
	adapter := i.manager.Topology().GetAdapter(i.storeID)
	return i.lease.lifetime.Err() != nil || adapter == nil || adapter.State != topology.AdapterRunning
}

func (i *incarnation) beginTransition(t *transition) []*Region {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.transition = t
	var closed []*Region
	for id := range t.regionIDs {
		switch opened := i.getOpenRegion(id); {
		case opened == nil:
		case t.skipsUnloaded && !opened.Range.IsLoaded():
			delete(t.regionIDs, id)
		default:
			closed = append(closed, i.openRegions.remove(id))
		}
	}
	return closed
}

// drainRegions returns nil once no write to the regions can still commit. It
// fails after drainTimeout, or when the incarnation has ended.
func (i *incarnation) drainRegions(regions []*Region) error {
	ctx, cancel := context.WithTimeout(i.lease.lifetime, drainTimeout)
	defer cancel()
	var drains errgroup.Group
	for _, closing := range regions {
		drains.Go(func() (err error) {
			for err == nil && closing.Range.Close(ctx) != nil {
				err = clock.Sleep(ctx, retryDelay)
			}
			return err
		})
	}
	switch {
	case drains.Wait() == nil:
		return nil
	case i.lease.lifetime.Err() != nil:
		return errIncarnationEnded
	}
	return errDrainTimeout
}

// abortTransition resumes the closed regions unchanged, with their writes in progress.
func (i *incarnation) abortTransition(t *transition, closed []*Region) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, previous := range closed {
		previous.Range.Reopen()
		i.openRegions.put(previous)
	}
	i.transition = nil
	close(t.done)
}

// endTransition reopens the parts of the closed regions that never had another
// owner, with their locks and cache. Other regions open on first use.
func (i *incarnation) endTransition(t *transition, closed []*Region) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	view := i.manager.Topology()
	for _, previous := range closed {
		for record := range view.ScanRegions(previous.Record.StartKey, previous.Record.EndKey) {
			if i.lease.lifetime.Err() == nil && i.holdsFence(view) && isUnmovedPart(record, previous.Record) {
				// After an error the next lookup opens the region, and reports it.
				_, _ = i.installRegion(view, record, previous.Range)
			}
		}
		previous.Range.Release()
	}
	i.transition = nil
	close(t.done)
}

func isUnmovedPart(part, whole *topology.Region) bool {
	endsInside := len(whole.EndKey) == 0 || len(part.EndKey) > 0 && bytes.Compare(part.EndKey, whole.EndKey) <= 0
	return part.OwnerSequence == whole.OwnerSequence && whole.Contains(part.StartKey) && endsInside
}

// commitChange commits a change on the condition that the fence is held.
func (i *incarnation) commitChange(build func(*topology.Change) error) error {
	view, err := i.manager.catalog.Update(i.lease.lifetime, func(change *topology.Change) error {
		if !i.holdsFence(change.Base()) {
			i.lease.OnFenced()
			return errIncarnationEnded
		}
		return build(change)
	})
	switch {
	case err == nil:
		i.manager.monitor.onChangeCommitted(view.Sequence())
	case errors.Is(err, kv.ErrUnknownResult):
		// The change may still commit, so its regions can never resume under this fence.
		i.lease.endLifetime()
	case i.lease.lifetime.Err() != nil:
		return errIncarnationEnded
	}
	return err
}

// transferRegions hands each region to its destination store. It skips regions
// that the incarnation does not own and destinations that accept none.
func (i *incarnation) transferRegions(ctx context.Context, destinations map[uint64]uint64) error {
	unlock, err := i.lockTransitions(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	// A load can wait for lock witnesses, and a batch stays closed until all its loads have
	// ended. So the regions whose load outlasts loadTimeout move last, in batches of their own.
	unloadedIDs, err := i.transferInBatches(slices.Collect(maps.Keys(destinations)), destinations, true)
	if err != nil || len(unloadedIDs) == 0 {
		return err
	}
	loadContext, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	_ = i.loadRegions(loadContext, unloadedIDs...) // The next pass skips the failed ones.
	if unloadedIDs, err = i.transferInBatches(unloadedIDs, destinations, true); err == nil {
		_, err = i.transferInBatches(unloadedIDs, destinations, false)
	}
	return err
}

// loadRegions loads those of the regions that can be opened now.
func (i *incarnation) loadRegions(ctx context.Context, ids ...uint64) error {
	var loads errgroup.Group
	for _, id := range ids {
		if opened, _, refusal := i.openRegion(id); refusal == nil {
			loads.Go(func() error { return opened.Range.Load(ctx) })
		}
	}
	return loads.Wait()
}

// transferInBatches returns the ids that skipsUnloaded left out. The caller holds the transition lock.
func (i *incarnation) transferInBatches(ids []uint64, destinations map[uint64]uint64, skipsUnloaded bool) (skippedIDs []uint64, err error) {
	isPossible := func(view *topology.Topology, id uint64) bool {
		return checkOwner(view, id, i.storeID) == nil && destinations[id] != i.storeID &&
			view.GetAdapter(destinations[id]).AcceptsRegions()
	}
	view := i.manager.Topology()
	ids = slices.DeleteFunc(ids, func(id uint64) bool { return !isPossible(view, id) })
	for len(ids) > 0 {
		batch := ids[:min(len(ids), transferBatchSize)]
		t := newTransition(batch...)
		t.skipsUnloaded = skipsUnloaded
		var handledCount int
		err := i.runTransition("transfer", t, func() error {
			return i.commitChange(func(change *topology.Change) error {
				for handledCount = 0; handledCount < len(batch) && !change.IsFull(); handledCount++ {
					if id := batch[handledCount]; t.regionIDs[id] && isPossible(change.Base(), id) && change.Transfer(id, destinations[id]) {
						i.passMaxCommitTS(change, destinations[id])
					}
				}
				return nil
			})
		})
		if err != nil {
			return nil, err
		}
		skippedIDs = append(skippedIDs, slices.DeleteFunc(ids[:handledCount], func(id uint64) bool { return t.regionIDs[id] })...)
		ids = ids[handledCount:]
	}
	return skippedIDs, nil
}

// handOverAll stops accepting regions and transfers all that it can. It needs
// no placement leader.
func (i *incarnation) handOverAll() error {
	i.engine.ExpediteCheckpoints()
	err := i.commitChange(func(change *topology.Change) error {
		change.UpdateAdapter(i.storeID, func(adapter *topology.Adapter) { adapter.State = topology.AdapterStopping })
		return nil
	})
	for err == nil {
		view := i.manager.Topology()
		costs := topology.NewSuccessorCosts(view.ListAdapters())
		owned := view.ListOwnedRegions(i.storeID, nil, nil)
		if len(owned) == 0 || len(costs) == 0 {
			break
		}
		if !i.holdsFence(view) {
			return errIncarnationEnded
		}
		// Half of what is evened out is load, busiest region first, and half is region count.
		regionCosts, totalCost := i.manager.monitor.getRegionCosts()
		slices.SortStableFunc(owned, func(a, b *topology.Region) int { return cmp.Compare(regionCosts[b.ID], regionCosts[a.ID]) })
		baseCost := (1 + totalCost) / float64(len(owned))
		// The others' loads are unknown here. One that owns regions is taken to be as
		// busy as this adapter, so in a rolling restart the last restarted one fills up.
		for storeID := range costs {
			if view.GetCounts(storeID).Owned > 0 {
				costs[storeID] = 2 * (1 + totalCost)
			}
		}
		destinations := make(map[uint64]uint64, len(owned))
		for _, record := range owned {
			destinations[record.ID] = topology.ChooseSuccessor(record, costs)
			costs[destinations[record.ID]] += baseCost + regionCosts[record.ID]
		}
		if err = i.transferRegions(i.lease.lifetime, destinations); err == nil && i.manager.Topology().Sequence() == view.Sequence() {
			break // Change.Transfer has refused all remaining regions.
		}
	}
	return err
}

// mergeRegions merges two adjacent regions that the incarnation owns.
func (i *incarnation) mergeRegions(ctx context.Context, sourceID, targetID uint64) error {
	// A region that waits for lock witnesses must not close its neighbor.
	if err := i.loadRegions(ctx, sourceID, targetID); err != nil {
		return fmt.Errorf("merge: %w", err)
	}
	unlock, err := i.lockTransitions(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	view := i.manager.Topology()
	for _, id := range []uint64{sourceID, targetID} {
		if err := checkOwner(view, id, i.storeID); err != nil {
			return err
		}
	}
	if err := topology.CheckMerge(view.GetRegion(sourceID), view.GetRegion(targetID)); err != nil {
		return fmt.Errorf("merge: %w", err)
	}
	return i.runTransition("merge", newTransition(sourceID, targetID), func() error {
		return i.commitChange(func(change *topology.Change) error { return change.Merge(sourceID, targetID) })
	})
}
