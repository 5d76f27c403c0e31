package ownership

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// lookupTimeout bounds the wait for a transition or a failover. Past it the
	// answer is a region error after which the client backs off.
	lookupTimeout = time.Second
	// lookupRefreshTimeout bounds the wait for a current topology. Past it the
	// answer comes from the known one.
	lookupRefreshTimeout = 250 * time.Millisecond
)

// Region is an owned region at one epoch. Once the bounds, owner or flashback
// mark change, Range refuses commands and the caller looks the region up again.
type Region struct {
	ID uint64
	// Start and End are raw keys. An empty End is unbounded.
	Start, End []byte
	Range      *engine.Range
	// Record is the region as it was opened. Its other peers may have changed.
	Record *topology.Region

	// version and isInFlashback repeat Record's fields, which spares every request a cache miss.
	peerID, version uint64
	isInFlashback   bool
	// hasPrefetched is guarded by the incarnation's mutex.
	hasPrefetched bool
	// isActive is set while the region is on the monitor's list, linked by nextActive.
	isActive   atomic.Bool
	nextActive *Region
	usage      usage
}

// RecordRead adds the size of a reply to the region's load.
func (r *Region) RecordRead(byteCount int) { r.usage.readBytes.Add(int64(byteCount)) }

// RecordReadKeys adds the rows of a reply to the region's load.
func (r *Region) RecordReadKeys(keyCount int) { r.usage.readKeyCount.Add(int64(keyCount)) }

// Contains reports whether the raw key lies in the region.
func (r *Region) Contains(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && (len(r.End) == 0 || bytes.Compare(key, r.End) < 0)
}

// NewKeyNotInRegionError returns TiKV's error for a raw key outside the region.
func (r *Region) NewKeyNotInRegionError(key []byte) *errorpb.Error {
	return newKeyNotInRegionError(r.Record, key).report()
}

// LookupOptions describe the request for the checks that depend on its kind.
type LookupOptions struct {
	// Key is the request's first raw key. Without it the region cannot split by load.
	Key []byte
	// WriteBytes is the size of a write request, and 0 for a read. It paces the
	// estimates of the region's size.
	WriteBytes int
	// WriteKeyCount is the number of keys of a write request.
	WriteKeyCount int
	// ReadTS is the timestamp of a read, and 0 for a write. A read passes a
	// flashback mark whose start timestamp is greater.
	ReadTS uint64
	// IsFlashback marks the flashback commands, which pass any mark.
	IsFlashback bool
	// IsBlindWrite marks the writes for which TiKV takes no snapshot. It looks for
	// their region before it checks the store id.
	IsBlindWrite bool

	// checksConfVersion makes the epoch check compare both fields.
	checksConfVersion bool
}

// Lookup makes TiKV's region checks in TiKV's order and returns the region. For
// an open region and a current request it takes no lock and allocates nothing.
// It waits up to lookupTimeout for a region that is changing, and up to outageWaitTimeout for the store.
func (m *Manager) Lookup(ctx context.Context, request *kvrpcpb.Context, options LookupOptions) (*Region, *errorpb.Error) {
	found := m.FindOpenRegion(request)
	if found == nil {
		var err *regionError
		if found, err = m.lookUpAcrossOutage(ctx, request, options); err != nil {
			if err.NotLeader != nil {
				m.monitor.redirectCount.Add(1)
			}
			return nil, err.report()
		}
		m.current.Load().prefetchNeighbors(found)
	}
	m.RecordRequest(found, options)
	return found, nil
}

// isCurrentRequest reports whether the request passes every check outright.
func isCurrentRequest(found *Region, storeID uint64, request *kvrpcpb.Context) bool {
	peer := request.GetPeer()
	return peer.GetStoreId() == storeID && peer.GetId() == found.peerID && request.GetTerm() == 0 &&
		request.GetRegionEpoch().GetVersion() == found.version && !found.isInFlashback
}

func (m *Manager) lookUpSlowly(ctx context.Context, request *kvrpcpb.Context, options LookupOptions) (*Region, *regionError) {
	id := request.GetRegionId()
	if actual := m.StoreID(); request.GetPeer().GetStoreId() != actual {
		if err := checkOwner(m.Topology(), id, actual); options.IsBlindWrite && err != nil && err.RegionNotFound != nil {
			return nil, err
		}
		return nil, newStoreNotMatchError(request.GetPeer().GetStoreId(), actual)
	}
	found, err := m.waitForRegion(ctx, id, func(view *topology.Topology) *regionError {
		return checkRequest(view, request, options)
	})
	if err != nil && err.RegionNotFound != nil && !options.IsBlindWrite {
		err.Message = fmt.Sprintf("region %d is missing", id)
	}
	return found, err
}

// OpenRegion returns the owned region id for background work. It makes no check
// of epoch or flashback mark.
func (m *Manager) OpenRegion(ctx context.Context, id uint64) (*Region, *errorpb.Error) {
	found, err := m.waitForRegion(ctx, id, func(view *topology.Topology) *regionError {
		return checkOwner(view, id, m.StoreID())
	})
	return found, err.report()
}

// waitForRegion opens region id if check, which must include checkOwner, passes
// on a topology that has the region as it was opened.
func (m *Manager) waitForRegion(ctx context.Context, id uint64, check func(*topology.Topology) *regionError) (*Region, *regionError) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	for isRefreshed := false; ; {
		view := m.Topology()
		var retrySignal, suspectsChanged <-chan struct{}
		err := check(view)
		switch record := view.GetRegion(id); {
		case err == nil:
			var found *Region
			if found, retrySignal, err = m.current.Load().openRegion(id); m.Topology().Sequence() != view.Sequence() {
				continue
			} else if err == nil {
				return found, nil
			}
		case !isRefreshed && !m.isAuthoritative(record, err):
			// The client can know of a hand-over before this adapter does. A
			// stale hint would send it back and forth.
			isRefreshed = m.refreshUnlessSuperseded(ctx, view)
			continue
		case err.NotLeader != nil && !view.GetAdapter(record.OwnerStoreID).HoldsFence():
			// The successor is being chosen.
			retrySignal, err = view.Superseded(), newNotLeaderError(id, nil)
		case err.NotLeader != nil && m.monitor.isPlacementAttached():
			// A client that is redirected to a dead owner backs off for up to 500 ms at
			// a time. Waiting here lets it continue as soon as the failover commits.
			if suspects, changed := m.suspects.Get(); slices.Contains(suspects, record.OwnerStoreID) {
				retrySignal, suspectsChanged = view.Superseded(), changed
			}
		}
		if retrySignal == nil {
			return nil, err
		}
		select {
		case <-retrySignal:
			// A topology published during the wait is recent enough for a hint.
			isRefreshed = isRefreshed || m.Topology().Sequence() != view.Sequence()
		case <-suspectsChanged:
		case <-ctx.Done():
			return nil, err
		}
	}
}

// isAuthoritative reports whether a newer topology cannot change err.
func (m *Manager) isAuthoritative(record *topology.Region, err *regionError) bool {
	return record != nil && record.OwnerStoreID == m.StoreID() && !err.dependsOnPeers && m.current.Load().lease.IsValid()
}

// refreshUnlessSuperseded returns false if it stopped early because another
// refresh replaced known, which may already answer the request. After a failure
// it returns true, since any topology gives a retryable answer.
func (m *Manager) refreshUnlessSuperseded(ctx context.Context, known *topology.Topology) bool {
	refreshContext, cancel := context.WithTimeout(ctx, lookupRefreshTimeout)
	defer cancel()
	go func() {
		select {
		case <-known.Superseded():
			cancel()
		case <-refreshContext.Done():
		}
	}()
	_, err := m.catalog.Refresh(refreshContext)
	return err == nil || ctx.Err() != nil || m.Topology().Sequence() == known.Sequence()
}

func checkOwner(view *topology.Topology, id, storeID uint64) *regionError {
	switch record := view.GetRegion(id); {
	case record == nil || !record.HasPeer(storeID):
		return newRegionNotFoundError(id)
	case record.OwnerStoreID != storeID:
		return newNotLeaderError(id, record.Leader())
	}
	return nil
}

// checkRequest makes the checks that follow the one of the store id.
func checkRequest(view *topology.Topology, request *kvrpcpb.Context, options LookupOptions) *regionError {
	id, storeID := request.GetRegionId(), request.GetPeer().GetStoreId()
	record := view.GetRegion(id)
	if record != nil {
		if peer, found := record.FindPeer(storeID); found && peer.ID != request.GetPeer().GetId() {
			return newMismatchPeerIDError(request.GetPeer().GetId(), peer.ID)
		}
	}
	epoch := request.GetRegionEpoch()
	if err := checkOwner(view, id, storeID); err != nil {
		// Each of TiKV's peers checks the flashback mark when a current request takes a snapshot.
		if err.NotLeader != nil && !options.IsBlindWrite && !options.checksConfVersion &&
			epoch.GetVersion() == record.Version && isBlockedByFlashback(record, options) {
			return newFlashbackInProgressError(record)
		}
		return err
	}
	if term := request.GetTerm(); term != 0 && term < record.Term-1 {
		return newStaleCommandError()
	}
	if epoch.GetVersion() != record.Version || options.checksConfVersion && epoch.GetConfVer() != record.ConfVersion {
		err := newEpochNotMatchError(record, epoch, collectSiblings(view, record, epoch.GetVersion()))
		err.dependsOnPeers = epoch.GetVersion() == record.Version
		return err
	}
	if isBlockedByFlashback(record, options) {
		return newFlashbackInProgressError(record)
	}
	return nil
}

func isBlockedByFlashback(record *topology.Region, options LookupOptions) bool {
	isEarlierRead := options.ReadTS != 0 && options.ReadTS < record.FlashbackStartTS
	return record.IsInFlashback && !options.IsFlashback && !isEarlierRead
}

// maxSiblingCount is TiKV's bound on the neighbors in an EpochNotMatch.
const maxSiblingCount = 10

// collectSiblings returns the left neighbors that may have been split from
// record since requestVersion, among the regions with a peer on its owner. Each
// split raised the version by one, so the highest version seen bounds their count.
func collectSiblings(view *topology.Topology, record *topology.Region, requestVersion uint64) []*topology.Region {
	if requestVersion >= record.Version {
		return nil
	}
	var siblings []*topology.Region
	highestVersion, visitedCount := record.Version, 0
	for neighbor := range view.ScanRegionsBefore(record) {
		if neighbor.HasPeer(record.OwnerStoreID) {
			siblings = append(siblings, neighbor)
			highestVersion = max(highestVersion, neighbor.Version)
		}
		visitedCount++
		if uint64(len(siblings)) >= min(highestVersion-requestVersion, maxSiblingCount) || visitedCount == 100*maxSiblingCount {
			break
		}
	}
	return siblings
}
