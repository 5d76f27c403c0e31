package pddouble

import (
	"bytes"
	"time"

	"github.com/google/btree"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
)

// region is the latest heartbeat of a region, with its scheduling state.
type region struct {
	*pdpb.RegionHeartbeatRequest
	// splitTime is when the region appeared or last shrank.
	splitTime time.Time
	// queryRate is in requests a second.
	queryRate float64
	operator  *operator
	// commandTime is when the current command was last sent, and leaderTime when the leader last changed.
	commandTime, leaderTime time.Time
}

func (r *region) findPeer(storeID uint64) *metapb.Peer {
	for _, peer := range r.Region.Peers {
		if peer.StoreId == storeID {
			return peer
		}
	}
	return nil
}

// isBelowEnd reports whether key lies below end, which is unbounded if empty.
func isBelowEnd(key, end []byte) bool {
	return len(end) == 0 || bytes.Compare(key, end) < 0
}

// regionTable holds regions that do not overlap. It has gaps until all parts of a split have reported.
type regionTable struct {
	byID    map[uint64]*region
	byStart *btree.BTreeG[*region]
}

func newRegionTable() regionTable {
	isLess := func(a, b *region) bool { return bytes.Compare(a.Region.StartKey, b.Region.StartKey) < 0 }
	return regionTable{byID: map[uint64]*region{}, byStart: btree.NewG(32, isLess)}
}

func newPivot(key []byte) *region {
	return &region{RegionHeartbeatRequest: &pdpb.RegionHeartbeatRequest{Region: &metapb.Region{StartKey: key}}}
}

// findRegion returns the region that contains key, or nil.
func (t *regionTable) findRegion(key []byte) (found *region) {
	t.byStart.DescendLessOrEqual(newPivot(key), func(r *region) bool {
		if isBelowEnd(key, r.Region.EndKey) {
			found = r
		}
		return false
	})
	return found
}

// findPrevious returns the region that ends where next starts, or nil.
func (t *regionTable) findPrevious(next *region) (found *region) {
	if next == nil {
		return nil
	}
	t.byStart.DescendLessOrEqual(next, func(r *region) bool {
		if r != next && bytes.Equal(r.Region.EndKey, next.Region.StartKey) {
			found = r
		}
		return r == next
	})
	return found
}

// scanRegions returns the regions that overlap [start, end): all of them unless limit is positive.
func (t *regionTable) scanRegions(start, end []byte, limit int) (regions []*region) {
	first := t.findRegion(start)
	if first == nil {
		first = newPivot(start)
	}
	t.byStart.AscendGreaterOrEqual(first, func(r *region) bool {
		if !isBelowEnd(r.Region.StartKey, end) {
			return false
		}
		regions = append(regions, r)
		return len(regions) != limit
	})
	return regions
}

// update applies a heartbeat and returns its region, or nil if the heartbeat is stale.
func (t *regionTable) update(heartbeat *pdpb.RegionHeartbeatRequest) *region {
	meta, epoch := heartbeat.Region, heartbeat.Region.GetRegionEpoch()
	overlaps := t.scanRegions(meta.StartKey, meta.EndKey, 0)
	for _, other := range overlaps {
		if other.Region.RegionEpoch.GetVersion() > epoch.GetVersion() {
			return nil
		}
	}
	r := t.byID[meta.Id]
	if r == nil {
		r = &region{splitTime: time.Now()}
	} else {
		known := r.Region.RegionEpoch
		if epoch.GetVersion() < known.GetVersion() || epoch.GetConfVer() < known.GetConfVer() || heartbeat.Term < r.Term {
			return nil
		}
		r.noteChanges(heartbeat)
		overlaps = append(overlaps, r)
	}
	for _, other := range overlaps {
		t.byStart.Delete(other)
		delete(t.byID, other.Region.Id)
	}
	r.RegionHeartbeatRequest, t.byID[meta.Id] = heartbeat, r
	t.byStart.ReplaceOrInsert(r)
	return r
}

// noteChanges updates the scheduling state before next replaces the region's heartbeat.
func (r *region) noteChanges(next *pdpb.RegionHeartbeatRequest) {
	if end := next.Region.EndKey; bytes.Compare(next.Region.StartKey, r.Region.StartKey) > 0 || (len(end) > 0 && isBelowEnd(end, r.Region.EndKey)) {
		r.splitTime = time.Now()
	}
	if next.Region.RegionEpoch.GetConfVer() != r.Region.RegionEpoch.GetConfVer() || len(next.PendingPeers) != len(r.PendingPeers) {
		r.commandTime = time.Time{}
	}
	// The interval has whole seconds, so a shorter one gives no usable rate.
	const minIntervalSeconds = 3
	seconds := next.Interval.GetEndTimestamp() - next.Interval.GetStartTimestamp()
	if next.Leader.GetId() != r.Leader.GetId() {
		r.leaderTime = time.Now()
	} else if stats := next.QueryStats; seconds >= minIntervalSeconds {
		count := stats.GetGet() + stats.GetScan() + stats.GetCoprocessor() + stats.GetAcquirePessimisticLock() + stats.GetPrewrite() + stats.GetCommit()
		r.queryRate = float64(count) / float64(seconds)
	}
}
