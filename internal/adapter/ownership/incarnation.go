package ownership

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/witnessclient"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/confirmation"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// timestampTimeout bounds one request for a timestamp.
const timestampTimeout = 3 * time.Second

// incarnation is the state that lives as long as one fence. Nothing in it is
// carried to the next incarnation, because others may have written meanwhile.
type incarnation struct {
	manager *Manager
	storeID uint64
	lease   *lease
	engine  *engine.Engine
	synced  atomic.Pointer[syncPoint]
	// coveredTakeoverCount is the value of countTakeovers that the engine's maximum commit timestamp covers.
	coveredTakeoverCount atomic.Uint64
	// closeWitnesses may be called repeatedly.
	closeWitnesses func()
	// confirmations is nil unless the placement members confirm the lease.
	confirmations *confirmation.Client

	// transitionLock admits one transition at a time.
	transitionLock *semaphore.Weighted
	splits         splitQueue
	// mutex guards transition and the writes to openRegions.
	mutex      sync.Mutex
	transition *transition
	// openRegions holds the owned regions that have been used and are not in transition.
	openRegions regionTable
}

// syncPoint states that max_ts is above every read that earlier owners served
// for the regions acquired up to sequence.
type syncPoint struct {
	sequence   uint64
	superseded chan struct{}
}

func newIncarnation(ctx context.Context, manager *Manager, adapter *topology.Adapter, fencedVersion kv.Version) *incarnation {
	lease := newLease(ctx, &manager.config, adapter, fencedVersion)
	engineConfig, closeWitnesses := manager.config.Engine, func() {}
	engineConfig.IsSafePointCollected = func(safePoint uint64) bool { return safePoint <= manager.collectedSafePoint }
	if config := manager.config.Witnesses; config != nil {
		client := witnessclient.Start(*config, adapter.Incarnation)
		engineConfig.Witnesses, closeWitnesses = client, client.Close
	}
	i := &incarnation{manager: manager, storeID: adapter.StoreID, lease: lease, closeWitnesses: closeWitnesses, transitionLock: semaphore.NewWeighted(1)}
	engineConfig.StartConfirmation = i.prepareConfirmations()
	i.engine = engine.NewEngine(stallDetector{manager.config.DB, manager.stalledReads, lease}, engineLease{lease, manager}, engineConfig)
	i.engine.SetClusterFormat(manager.Topology().ClusterFormat())
	i.synced.Store(&syncPoint{superseded: make(chan struct{})})
	return i
}

// run returns once the incarnation has ended and its engine is closed.
func (i *incarnation) run() {
	var goroutines sync.WaitGroup
	goroutines.Go(i.lease.runHeartbeats)
	goroutines.Go(i.runMaxTSSync)
	goroutines.Go(i.runLogCollection)
	goroutines.Go(i.runLogPrefetches)
	if i.confirmations != nil {
		goroutines.Go(func() { i.confirmations.Run(i.lease.lifetime) })
	}
	// Background commits retry until the engine closes.
	context.AfterFunc(i.lease.lifetime, i.engine.Close)
	goroutines.Wait()
	i.engine.Close()
	i.closeWitnesses()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.openRegions.clear()
}

func (i *incarnation) holdsFence(view *topology.Topology) bool {
	return view.IsFenceHeld(i.storeID, i.lease.Incarnation())
}

// runMaxTSSync raises max_ts after every topology change. The timestamp is
// requested after the change was seen, and so after the previous owners of its
// regions stopped serving reads.
func (i *incarnation) runMaxTSSync() {
	ctx := i.lease.lifetime
	for waitStart := time.Now(); ctx.Err() == nil; {
		view := i.manager.Topology()
		if !i.holdsFence(view) {
			i.lease.OnFenced()
			return
		}
		i.engine.SetClusterFormat(view.ClusterFormat())
		requestContext, cancel := context.WithTimeout(ctx, timestampTimeout)
		timestamp, err := i.manager.config.GetTimestamp(requestContext)
		cancel()
		if err != nil {
			if time.Since(waitStart) >= timestampTimeout {
				i.handOverUnsynced()
				waitStart = time.Now()
			}
			_ = clock.Sleep(ctx, retryDelay)
			continue
		}
		i.engine.RaiseMaxTS(timestamp)
		i.inheritMaxCommitTS(view, timestamp)
		close(i.synced.Swap(&syncPoint{sequence: view.Sequence(), superseded: make(chan struct{})}).superseded)
		select {
		case <-view.Superseded():
		case <-ctx.Done():
		}
		waitStart = time.Now()
	}
}

// handOverUnsynced transfers the regions that wait for a timestamp. An adapter
// that reaches the store but not placement keeps its fence, so no other node can.
func (i *incarnation) handOverUnsynced() {
	view := i.manager.Topology()
	costs := topology.NewSuccessorCosts(view.ListAdapters())
	delete(costs, i.storeID)
	destinations := map[uint64]uint64{}
	for _, record := range view.ListOwnedRegions(i.storeID, nil, nil) {
		if record.OwnerSequence > i.synced.Load().sequence && len(costs) > 0 {
			destinations[record.ID] = topology.ChooseSuccessor(record, costs)
			costs[destinations[record.ID]]++
		}
	}
	if err := i.transferRegions(i.lease.lifetime, destinations); err != nil && i.lease.lifetime.Err() == nil {
		i.manager.config.Logger.Warn("regions that wait for a timestamp were not handed over", "error", err)
	}
}

func (i *incarnation) getOpenRegion(id uint64) *Region { return i.openRegions.get(id) }

// openRegion returns the owned region id, and opens it if necessary. Otherwise
// it returns the region error to give up with and, if the obstacle is
// temporary, a channel that is closed when another call may succeed.
func (i *incarnation) openRegion(id uint64) (*Region, <-chan struct{}, *regionError) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	// A transition ends under the mutex after its topology was published, so
	// this topology is current for every region that is not in transition.
	view := i.manager.Topology()
	record := view.GetRegion(id)
	if record == nil {
		return nil, nil, newRegionNotFoundError(id)
	}
	return i.openRecord(view, record)
}

// openRecord is openRegion for a record of the topology that the caller took
// under the mutex, which it still holds.
func (i *incarnation) openRecord(view *topology.Topology, record *topology.Region) (*Region, <-chan struct{}, *regionError) {
	id, synced, renewed := record.ID, i.synced.Load(), i.lease.getRenewalSignal()
	switch {
	case record.OwnerStoreID != i.storeID:
		return nil, nil, newNotLeaderError(id, record.Leader())
	case !i.holdsFence(view) || i.lease.Context().Err() != nil:
		return nil, nil, newNotLeaderError(id, nil)
	case !i.lease.IsValid():
		return nil, renewed, newNotLeaderError(id, nil)
	case i.transition.blocks(record):
		return nil, i.transition.done, newNotLeaderError(id, nil)
	case record.OwnerSequence > synced.sequence:
		return nil, synced.superseded, newMaxTimestampNotSyncedError(id)
	}
	if opened := i.getOpenRegion(id); opened != nil {
		return opened, nil, nil
	}
	opened, err := i.installRegion(view, record, nil)
	if err != nil {
		return nil, nil, newMessageError("%v", err)
	}
	return opened, nil, nil
}

// installRegion opens a range for record, which the incarnation owns in
// topology. The caller holds the mutex.
func (i *incarnation) installRegion(view *topology.Topology, record *topology.Region, predecessor *engine.Range) (*Region, error) {
	bounds, err := mvcc.NewBounds(record.StartKey, record.EndKey)
	if err != nil {
		return nil, err
	}
	peer, _ := record.FindPeer(i.storeID)
	opened := &Region{ID: record.ID, Record: record, peerID: peer.ID, version: record.Version, isInFlashback: record.IsInFlashback}
	// Earlier owners were drained or fenced at or before the topology's version.
	opened.Range = i.engine.OpenRange(bounds, predecessor, view.StoreVersion())
	span := bounds.GetSpan(mvcc.Transactional)
	opened.Start, opened.End = span.Start, span.End
	i.openRegions.put(opened)
	return opened, nil
}
