package topology

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// retainedChangeCount bounds the change log. A Catalog that is further
	// behind reloads the records.
	retainedChangeCount = 1024
	// changeChunkBytes is the largest value in the change log.
	changeChunkBytes = 64 << 10
	// batchBytes is the size at which IsFull ends a batch of region changes.
	batchBytes = 512 << 10
	// maxRegionsJoinedAtRegistration bounds the work of Register. In a larger
	// topology the placement leader adds the missing peers.
	maxRegionsJoinedAtRegistration = 64
)

// ErrHeartbeatChanged means that a revocation failed because the adapter has
// renewed its lease.
var ErrHeartbeatChanged = errors.New("adapter renewed its lease")

// Change builds one atomic step from a base topology. Its methods keep the
// structural invariants; the caller decides whether it is entitled to the step.
// Only the owner may change the bounds, owner or flashback mark of a region,
// unless the owner holds no fence.
type Change struct {
	base     *Topology
	limits   kv.Limits
	header   header
	adapters map[uint64]*Adapter
	// regions holds nil for a deleted region.
	regions map[uint64]*Region
	counts  map[uint64]Counts
	// byteCount estimates the commit size of the region records.
	byteCount int
	// fenceWrites changes the fence and heartbeat keys.
	fenceWrites []kv.Mutation
	// expectedHeartbeats must still hold when the change commits.
	expectedHeartbeats []kv.Pair
}

func newChange(base *Topology, limits kv.Limits) *Change {
	change := &Change{
		base: base, limits: limits, header: base.header,
		adapters: map[uint64]*Adapter{}, regions: map[uint64]*Region{}, counts: maps.Clone(base.counts),
	}
	change.header.sequence++
	return change
}

// Base returns the topology that the change applies to.
func (c *Change) Base() *Topology { return c.base }

// GetAdapter returns the adapter as the change leaves it, or nil.
func (c *Change) GetAdapter(storeID uint64) *Adapter {
	return cmp.Or(c.adapters[storeID], c.base.adapters[storeID])
}

// GetRegion returns the region as the change leaves it, or nil.
func (c *Change) GetRegion(id uint64) *Region {
	if region, isChanged := c.regions[id]; isChanged {
		return region
	}
	return c.base.GetRegion(id)
}

// GetCounts returns the region counts of storeID as the change leaves them.
func (c *Change) GetCounts(storeID uint64) Counts { return c.counts[storeID] }

// IsFull reports whether a batch should continue in another change.
func (c *Change) IsFull() bool {
	return c.byteCount >= min(batchBytes, c.limits.TransactionBytes/4)
}

// AllocateID returns an id that no store, region, peer or incarnation has.
func (c *Change) AllocateID() uint64 {
	c.header.lastID++
	return c.header.lastID
}

// SetSchedulingPaused turns automatic splits, merges and moves off or on.
func (c *Change) SetSchedulingPaused(isPaused bool) { c.header.isSchedulingPaused = isPaused }

// RequireFormat makes the topology unreadable for the releases without format.
// It fails if an adapter of such a release holds a fence.
func (c *Change) RequireFormat(format uint8) error {
	for _, stored := range c.base.ListAdapters() {
		if adapter := c.GetAdapter(stored.StoreID); adapter.HoldsFence() && adapter.SupportedFormat < uint64(format) {
			return fmt.Errorf("adapter %s runs a release without format %d", adapter.Address, format)
		}
	}
	c.header.requiredFormat = max(c.header.requiredFormat, format)
	return nil
}

// ActivateFormat raises the format in which adapters write. RequireFormat(format) must precede it.
func (c *Change) ActivateFormat(format uint8) {
	c.header.clusterFormat = max(c.header.clusterFormat, format)
}

// SetInitialFormat sets the format of an empty topology, which otherwise gets SupportedFormat.
func (c *Change) SetInitialFormat(format uint8) {
	c.header.clusterFormat = cmp.Or(c.header.clusterFormat, format)
	c.header.requiredFormat = max(c.header.requiredFormat, c.header.clusterFormat)
}

// RecordTakeover raises the TakeoverCount of storeID. All calls in one change count as one.
func (c *Change) RecordTakeover(storeID uint64) {
	takeoverCount := c.base.GetAdapter(storeID).TakeoverCount + 1
	c.UpdateAdapter(storeID, func(adapter *Adapter) { adapter.TakeoverCount = takeoverCount })
}

// Register starts a new incarnation of the adapter at template.Address and
// returns its record. The previous incarnation must hold no fence. The first
// registration creates the region that covers all keys.
func (c *Change) Register(template Adapter) *Adapter {
	adapter := &template
	if previous := c.base.FindAdapter(adapter.Address); previous != nil {
		adapter.StoreID, adapter.IsDraining, adapter.IsRestart = previous.StoreID, previous.IsDraining, true
		adapter.FailureCount = c.GetAdapter(previous.StoreID).FailureCount
	} else {
		adapter.StoreID = c.AllocateID()
	}
	adapter.SupportedFormat = SupportedFormat
	if c.base.RegionCount() == 0 {
		c.putRegion(&Region{
			ID: c.AllocateID(), Version: 1, ConfVersion: 1, Term: initialTerm,
			Peers:        []Peer{{ID: c.AllocateID(), StoreID: adapter.StoreID}},
			OwnerStoreID: adapter.StoreID, OwnerSequence: c.header.sequence,
		})
	}
	adapter.Incarnation, adapter.State = c.AllocateID(), AdapterRunning
	c.adapters[adapter.StoreID] = adapter
	c.fenceWrites = append(c.fenceWrites,
		kv.Mutation{Key: FenceKey(adapter.StoreID), Value: FenceValue(adapter.Incarnation)},
		kv.Mutation{Key: HeartbeatKey(adapter.StoreID), Value: HeartbeatValue(adapter.Incarnation, 0)})
	if c.base.RegionCount() <= maxRegionsJoinedAtRegistration && !adapter.IsDraining {
		for region := range c.base.ScanRegions(nil, nil) {
			if len(region.Peers) < PeerCount && !region.HasPeer(adapter.StoreID) && !c.IsFull() {
				c.AddPeer(region.ID, adapter.StoreID)
			}
		}
	}
	return adapter
}

// Revoke takes the fence from an adapter whose heartbeat key has held heartbeat
// for the adapter's RevocationDelay. The change fails with ErrHeartbeatChanged
// if another heartbeat commits first.
func (c *Change) Revoke(storeID uint64, heartbeat []byte) {
	c.expectedHeartbeats = append(c.expectedHeartbeats, kv.Pair{Key: HeartbeatKey(storeID), Value: heartbeat})
	c.clearFence(storeID)
	c.UpdateAdapter(storeID, func(adapter *Adapter) { adapter.FailureCount++ })
}

// ReleaseFence clears the fence of an incarnation that has ended its lease.
// Unlike a revocation it removes the ProgressReport, so it does not stop lock expiry.
func (c *Change) ReleaseFence(storeID uint64) {
	report := ProgressReport{StoreID: storeID, Incarnation: c.GetAdapter(storeID).Incarnation}
	c.fenceWrites = append(c.fenceWrites, kv.Mutation{Type: kv.Clear, Key: report.makeKey()})
	c.clearFence(storeID)
}

func (c *Change) clearFence(storeID uint64) {
	c.UpdateAdapter(storeID, func(adapter *Adapter) { adapter.State = AdapterRevoked })
	c.fenceWrites = append(c.fenceWrites,
		kv.Mutation{Type: kv.Clear, Key: FenceKey(storeID)}, kv.Mutation{Type: kv.Clear, Key: HeartbeatKey(storeID)})
}

// UpdateAdapter applies update to a copy of the existing adapter storeID. The
// update must not change the result of HoldsFence.
func (c *Change) UpdateAdapter(storeID uint64, update func(*Adapter)) {
	adapter := *c.GetAdapter(storeID)
	update(&adapter)
	c.adapters[storeID] = &adapter
}

func (c *Change) putRegion(region *Region) { c.replaceRegion(c.GetRegion(region.ID), region) }

// replaceRegion writes region over previous, which is nil for a new id.
func (c *Change) replaceRegion(previous, region *Region) {
	if previous != nil {
		addCounts(c.counts, previous, -1)
	}
	c.regions[region.ID] = region
	addCounts(c.counts, region, 1)
	// A record is written twice: under its id, and in the change log.
	c.byteCount += 2*(len(region.StartKey)+len(region.EndKey)) + 160
}

func (c *Change) deleteRegion(id uint64) {
	if previous := c.GetRegion(id); previous != nil {
		addCounts(c.counts, previous, -1)
	}
	c.regions[id] = nil
}

// updateRegion applies update to a copy of the existing region id.
func (c *Change) updateRegion(id uint64, update func(*Region)) {
	previous := c.GetRegion(id)
	region := *previous
	region.Peers = slices.Clone(region.Peers)
	update(&region)
	c.replaceRegion(previous, &region)
}

// Split divides the region at the memcomparable keys, which must ascend and lie
// strictly inside it. It returns the parts from left to right. The rightmost
// part keeps the region id.
func (c *Change) Split(id uint64, keys [][]byte) ([]*Region, error) {
	rest := *c.GetRegion(id)
	rest.Version += uint64(len(keys))
	parts := make([]*Region, 0, len(keys)+1)
	for index, key := range keys {
		if _, err := DecodeKey(key); err != nil {
			return nil, fmt.Errorf("split key %d: %w", index, err)
		}
		if !rest.Contains(key) || bytes.Equal(key, rest.StartKey) {
			return nil, fmt.Errorf("split key %d is not ascending or not strictly inside region %d", index, id)
		}
		part := rest
		part.ID, part.EndKey, part.Term = c.AllocateID(), key, initialTerm
		part.Peers = make([]Peer, len(rest.Peers))
		for peerIndex, peer := range rest.Peers {
			part.Peers[peerIndex] = Peer{ID: c.AllocateID(), StoreID: peer.StoreID}
		}
		parts = append(parts, &part)
		rest.StartKey = key
	}
	parts = append(parts, &rest)
	for _, part := range parts {
		if err := c.checkBoundsSize(part.StartKey, part.EndKey); err != nil {
			return nil, err
		}
	}
	for _, part := range parts {
		c.putRegion(part)
	}
	return parts, nil
}

// CheckSplitSize refuses a split at memcomparable keys if one of them exceeds mvcc.MaxSplitKeyBytes,
// or if their records certainly exceed one store transaction.
func CheckSplitSize(limits kv.Limits, keys [][]byte) error {
	// Each key bounds two records, and each record is written twice.
	const keyCopyCount, minRecordBytes = 4, 80
	byteCount := 0
	for index, key := range keys {
		if IsLongBound(key) {
			return fmt.Errorf("%w: split key %d exceeds %d bytes", kv.ErrKeyTooLarge, index, mvcc.MaxSplitKeyBytes)
		}
		byteCount += keyCopyCount*len(key) + minRecordBytes
	}
	if byteCount > limits.TransactionBytes {
		return fmt.Errorf("%w: %d split keys need %d bytes, limit %d", kv.ErrTransactionTooLarge, len(keys), byteCount, limits.TransactionBytes)
	}
	return nil
}

// IsLongBound reports whether the memcomparable bound is one that only format 2 allows.
func IsLongBound(bound []byte) bool { return len(bound) > mvcc.MinDigestOffset }

// CheckMerge returns the reason why the regions cannot merge even under one
// owner, or nil.
func CheckMerge(source, target *Region) error {
	switch {
	case !isLeftNeighbor(source, target) && !isLeftNeighbor(target, source):
		return fmt.Errorf("regions %d and %d are not adjacent", source.ID, target.ID)
	case source.IsInFlashback || target.IsInFlashback:
		return fmt.Errorf("region %d or %d is in a flashback", source.ID, target.ID)
	}
	return nil
}

func isLeftNeighbor(left, right *Region) bool {
	return len(left.EndKey) > 0 && bytes.Equal(left.EndKey, right.StartKey)
}

// Merge extends the region targetID over its neighbor sourceID, which is deleted.
func (c *Change) Merge(sourceID, targetID uint64) error {
	source, target := c.GetRegion(sourceID), c.GetRegion(targetID)
	if err := CheckMerge(source, target); err != nil {
		return err
	}
	if source.OwnerStoreID != target.OwnerStoreID {
		return fmt.Errorf("regions %d and %d have different owners", sourceID, targetID)
	}
	startKey, endKey := target.StartKey, source.EndKey
	if isLeftNeighbor(source, target) {
		startKey, endKey = source.StartKey, target.EndKey
	}
	if err := c.checkBoundsSize(startKey, endKey); err != nil {
		return err
	}
	c.deleteRegion(sourceID)
	c.updateRegion(targetID, func(merged *Region) {
		merged.StartKey, merged.EndKey = startKey, endKey
		// Clients order overlapping regions by version.
		merged.Version = max(source.Version, target.Version) + 1
		merged.OwnerSequence = max(source.OwnerSequence, target.OwnerSequence)
	})
	return nil
}

// SetFlashback sets the region's flashback mark, or clears it if startTS is 0
// and isInFlashback is false.
func (c *Change) SetFlashback(id uint64, isInFlashback bool, startTS uint64) {
	c.updateRegion(id, func(region *Region) {
		region.IsInFlashback, region.FlashbackStartTS = isInFlashback, startTS
	})
}

// isEmpty reports whether the change leaves the topology as it is.
func (c *Change) isEmpty() bool {
	unchanged := c.base.header
	unchanged.sequence++
	return c.header == unchanged && len(c.adapters) == 0 && len(c.regions) == 0
}

func (c *Change) buildDelta() *delta {
	c.SetInitialFormat(SupportedFormat)
	d := &delta{token: rand.Uint64(), header: c.header, adapters: slices.Collect(maps.Values(c.adapters))}
	for _, id := range slices.Sorted(maps.Keys(c.regions)) {
		if region := c.regions[id]; region != nil {
			d.regions = append(d.regions, region)
		} else {
			d.deletedRegionIDs = append(d.deletedRegionIDs, id)
		}
	}
	return d
}

// buildCommit returns the store commit of d without its read version. All
// changes conflict on the header, so records need no conflict ranges.
func (c *Change) buildCommit(d *delta) *kv.Commit {
	headerRange := kv.KeyRange([]byte(headerKey))
	commit := &kv.Commit{
		ReadConflicts: []kv.Range{headerRange}, WriteConflicts: []kv.Range{headerRange},
		Mutations: slices.Clone(c.fenceWrites), Priority: kv.PriorityImmediate,
	}
	for _, heartbeat := range c.expectedHeartbeats {
		commit.ReadConflicts = append(commit.ReadConflicts, kv.KeyRange(heartbeat.Key))
	}
	for _, write := range c.fenceWrites {
		commit.WriteConflicts = append(commit.WriteConflicts, kv.KeyRange(write.Key))
	}
	addMutation := func(mutationType kv.MutationType, key, value []byte) {
		commit.Mutations = append(commit.Mutations, kv.Mutation{Type: mutationType, Key: key, Value: value})
	}
	addMutation(kv.Set, []byte(headerKey), encodeHeader(d.header))
	for _, adapter := range d.adapters {
		addMutation(kv.Set, makeKey(adapterPrefix, adapter.StoreID), encodeAdapter(adapter))
		if previous := c.base.GetAdapter(adapter.StoreID); previous != nil && (previous.Incarnation != adapter.Incarnation || !adapter.HoldsFence()) {
			waitLists := makePrefixRange(waitListPrefix, adapter.StoreID)
			addMutation(kv.ClearRange, waitLists.Begin, waitLists.End)
		}
	}
	for _, region := range d.regions {
		addMutation(kv.Set, makeKey(regionPrefix, region.ID), encodeStoredRegion(region, c.limits.ValueBytes))
	}
	for _, id := range d.deletedRegionIDs {
		addMutation(kv.Clear, makeKey(regionPrefix, id), nil)
	}
	chunkIndex := uint64(0)
	for chunk := range slices.Chunk(encodeDelta(d), min(changeChunkBytes, c.limits.ValueBytes)) {
		addMutation(kv.Set, makeKey(changePrefix, d.header.sequence, chunkIndex), chunk)
		chunkIndex++
	}
	if d.header.sequence > retainedChangeCount {
		expired := makePrefixRange(changePrefix, d.header.sequence-retainedChangeCount)
		addMutation(kv.ClearRange, expired.Begin, expired.End)
	}
	return commit
}
