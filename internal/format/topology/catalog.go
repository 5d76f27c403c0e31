package topology

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// Catalog mirrors the store's topology in memory and commits changes to it. Its
// methods wait through a store outage until their context ends.
type Catalog struct {
	db       kv.DB
	observer Observer
	topology atomic.Pointer[Topology]
	// publishMutex orders the writers of topology. No I/O runs under it.
	publishMutex sync.Mutex

	updateLock  *semaphore.Weighted
	refreshLock *semaphore.Weighted
	// startedRefreshes numbers the refreshes. lastSuccessfulRefresh is guarded
	// by refreshLock.
	startedRefreshes      atomic.Uint64
	lastSuccessfulRefresh uint64
}

// Observer receives the ids of the regions that were written or deleted on the
// way to topology, just after it is published. Calls are serialized, and must
// neither block nor call Refresh or Update.
type Observer func(topology *Topology, regionIDs []uint64)

// NewCatalog returns a catalog whose topology is empty until the first Refresh
// or Update. The observer may be nil.
func NewCatalog(db kv.DB, observer Observer) *Catalog {
	catalog := &Catalog{db: db, observer: observer, updateLock: semaphore.NewWeighted(1), refreshLock: semaphore.NewWeighted(1)}
	catalog.topology.Store(newEmptyTopology())
	return catalog
}

// Topology returns the newest known snapshot. Its sequence number never decreases.
func (c *Catalog) Topology() *Topology { return c.topology.Load() }

// Refresh returns a topology that includes every change committed before the
// call. Concurrent calls share store reads.
func (c *Catalog) Refresh(ctx context.Context) (*Topology, error) {
	startedBeforeCall := c.startedRefreshes.Load()
	if err := c.refreshLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.refreshLock.Release(1)
	if c.lastSuccessfulRefresh <= startedBeforeCall {
		number := c.startedRefreshes.Add(1)
		if err := retryTransient(ctx, func() error { return c.readChanges(ctx) }); err != nil {
			return nil, err
		}
		c.lastSuccessfulRefresh = number
	}
	return c.Topology(), nil
}

// RefreshTo returns a topology with at least the given sequence number, which
// must be that of a committed change.
func (c *Catalog) RefreshTo(ctx context.Context, sequence uint64) (*Topology, error) {
	if topology := c.Topology(); topology.Sequence() >= sequence {
		return topology, nil
	}
	return c.Refresh(ctx)
}

func (c *Catalog) readChanges(ctx context.Context) error {
	if sequence := c.Topology().Sequence(); sequence > 0 {
		deltas, version, err := readDeltas(ctx, c.db, sequence)
		if err == nil {
			c.publishDeltas(sequence, deltas, version)
		}
		if !errors.Is(err, errLogUnavailable) {
			return err
		}
	}
	snapshot, version, err := readSnapshot(ctx, c.db)
	if err == nil {
		c.publishSnapshot(snapshot, version)
	}
	return err
}

// publishDeltas applies the changes that follow baseSequence up to version.
func (c *Catalog) publishDeltas(baseSequence uint64, deltas []*delta, version kv.Version) {
	c.publishMutex.Lock()
	defer c.publishMutex.Unlock()
	current := c.Topology()
	knownCount := int(current.Sequence() - baseSequence)
	switch {
	case knownCount < len(deltas):
		var regionIDs []uint64
		for _, d := range deltas[knownCount:] {
			regionIDs = append(regionIDs, d.deletedRegionIDs...)
			for _, region := range d.regions {
				regionIDs = append(regionIDs, region.ID)
			}
		}
		c.replaceTopology(current.applyDeltas(deltas[knownCount:]...), version, regionIDs)
	case knownCount == len(deltas) && version > current.storeVersion:
		confirmed := *current
		confirmed.storeVersion = version
		c.topology.Store(&confirmed)
	}
}

// publishSnapshot replaces the topology by the one that held at version.
func (c *Catalog) publishSnapshot(snapshot *delta, version kv.Version) {
	next := newEmptyTopology().applyDeltas(snapshot)
	c.publishMutex.Lock()
	defer c.publishMutex.Unlock()
	current := c.Topology()
	if next.Sequence() < current.Sequence() {
		return
	}
	regionIDs := make([]uint64, 0, len(snapshot.regions))
	for _, region := range snapshot.regions {
		regionIDs = append(regionIDs, region.ID)
	}
	for region := range current.ScanRegions(nil, nil) {
		if next.GetRegion(region.ID) == nil {
			regionIDs = append(regionIDs, region.ID)
		}
	}
	c.replaceTopology(next, version, regionIDs)
}

func (c *Catalog) replaceTopology(next *Topology, version kv.Version, regionIDs []uint64) {
	next.storeVersion = version
	close(c.topology.Swap(next).superseded)
	if c.observer != nil {
		c.observer(next, regionIDs)
	}
}

// Update commits the change that build makes to the current topology, exactly
// once, and returns a topology that includes it. It may call build several
// times, also on an outdated topology, and returns build's last error unchanged.
//
// An error means that the change was not applied and never will be, unless it
// wraps kv.ErrUnknownResult. Such a change can still be applied later only if
// ctx ended or the store failed permanently.
func (c *Catalog) Update(ctx context.Context, build func(*Change) error) (*Topology, error) {
	if err := c.updateLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.updateLock.Release(1)
	// The known topology is usually current, and the commit verifies that. Any
	// result other than a commit needs a fresh one to be believed.
	if change := newChange(c.Topology(), c.db.Limits()); change.base.Sequence() > 0 && build(change) == nil && !change.isEmpty() {
		if err := c.commitChange(ctx, change); err == nil {
			return c.Topology(), nil
		} else if errors.Is(err, kv.ErrUnknownResult) {
			return nil, err
		}
	}
	for attempt := 0; ; attempt++ {
		base, err := c.Refresh(ctx)
		if err != nil {
			return nil, err
		}
		change := newChange(base, c.db.Limits())
		if err := build(change); err != nil {
			return nil, err
		}
		if change.isEmpty() {
			return base, nil
		}
		switch err := c.commitChange(ctx, change); {
		case err == nil:
			return c.Topology(), nil
		case errors.Is(err, kv.ErrUnknownResult) || !isTransient(ctx, err):
			return nil, err
		}
		if err := storeBackoff.Sleep(ctx, attempt); err != nil {
			return nil, err
		}
	}
}

// commitChange commits change and settles an unknown result. A sequence number
// is taken once, so the same commit is repeated until some change holds that
// number; the token then tells whether it is this one.
func (c *Catalog) commitChange(ctx context.Context, change *Change) error {
	d := change.buildDelta()
	commit := change.buildCommit(d)
	commitAt := func(version kv.Version) error {
		if err := checkHeartbeats(ctx, c.db, version, change.expectedHeartbeats); err != nil {
			return err
		}
		commit.ReadVersion = version
		commitVersion, err := commitWithTimeout(ctx, c.db, commit)
		if err == nil {
			c.publishDeltas(change.base.Sequence(), []*delta{d}, commitVersion)
		}
		return err
	}
	if err := commitAt(change.base.storeVersion); !errors.Is(err, kv.ErrUnknownResult) {
		return err
	}
	isSuperseded := false
	err := retryTransient(ctx, func() error {
		topology, err := c.Refresh(ctx)
		if err != nil {
			return err
		}
		if topology.Sequence() == change.base.Sequence() {
			return commitAt(topology.storeVersion)
		}
		token, err := readChangeToken(ctx, c.db, d.header.sequence)
		isSuperseded = token != d.token
		return err
	})
	switch {
	case err == nil && isSuperseded:
		return kv.ErrConflict
	case err == nil || errors.Is(err, ErrHeartbeatChanged):
		// After a newer heartbeat the earlier attempts conflict too.
		return err
	}
	return fmt.Errorf("%w: topology change %d: %w", kv.ErrUnknownResult, d.header.sequence, err)
}

func checkHeartbeats(ctx context.Context, db kv.DB, version kv.Version, expected []kv.Pair) error {
	if len(expected) == 0 {
		return nil
	}
	actual, err := readRange(ctx, db, version, makePrefixRange(heartbeatPrefix), 0)
	if err != nil {
		return err
	}
	for _, heartbeat := range expected {
		if !slices.ContainsFunc(actual, func(pair kv.Pair) bool {
			return bytes.Equal(pair.Key, heartbeat.Key) && bytes.Equal(pair.Value, heartbeat.Value)
		}) {
			return ErrHeartbeatChanged
		}
	}
	return nil
}
