package model

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
)

// Region is a key range, with encoded bounds, and its leader. The zero value
// covers every key.
type Region struct {
	Meta   *metapb.Region
	Leader *metapb.Peer
}

// SetRegions replaces the routing, as leader moves, merges and splits do. The
// regions are in key order, need not cover every key and must not be modified
// afterwards. Flashback marks stay with their region IDs.
func (m *Model) SetRegions(regions []Region) {
	m.storeMovedLocks(regions)
	m.regions = regions
}

// GetRegions returns the regions in key order. Do not modify them.
func (m *Model) GetRegions() []Region { return m.regions }

// IsInFlashback reports whether the region is marked by a prepared flashback.
func (m *Model) IsInFlashback(regionID uint64) bool {
	_, isMarked := m.flashbackMarks[regionID]
	return isMarked
}

// EncodeKey returns the memcomparable form of a raw key, as in region bounds.
func EncodeKey(key []byte) []byte { return []byte(encodeKey(string(key))) }

// encodeKey writes groups of 8 bytes, each followed by 255 minus its padding.
func encodeKey(key string) string {
	var encoded []byte
	for ; len(key) >= 8; key = key[8:] {
		encoded = append(append(encoded, key[:8]...), 0xff)
	}
	padding := 8 - len(key)
	encoded = append(append(encoded, key...), make([]byte, padding)...)
	return string(append(encoded, byte(0xff-padding)))
}

// encodeVersionedKey returns the key under which TiKV stores a record.
func encodeVersionedKey(key string, ts uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(encodeKey(key)), ^ts))
}

// Contains reports whether an encoded key is inside the region.
func (r Region) Contains(encodedKey []byte) bool { return r.contains(string(encodedKey)) }

func (r Region) contains(encodedKey string) bool {
	return encodedKey >= r.getStart() && (r.getEnd() == "" || encodedKey < r.getEnd())
}

func (r Region) getStart() string { return string(r.Meta.GetStartKey()) }

func (r Region) getEnd() string { return string(r.Meta.GetEndKey()) }

func (r Region) newKeyNotInRegion(encodedKey string) *failure {
	return &failure{regionError: &errorpb.Error{
		Message: fmt.Sprintf("key %X is not in region key range [%X, %X) for region %d", encodedKey, r.Meta.StartKey, r.Meta.EndKey, r.Meta.Id),
		KeyNotInRegion: &errorpb.KeyNotInRegion{
			Key: []byte(encodedKey), RegionId: r.Meta.Id, StartKey: r.Meta.StartKey, EndKey: r.Meta.EndKey,
		},
	}}
}

// newOutsideAbort is the error of a point lookup outside the region, which TiKV does not report as a region error.
func (r Region) newOutsideAbort(encodedKey string) *failure {
	text := fmt.Sprintf("Key %X is out of [region %d] [%X, %X)", encodedKey, r.Meta.Id, r.Meta.StartKey, r.Meta.EndKey)
	return &failure{keyError: &kvrpcpb.KeyError{Abort: Wildcard + text + Wildcard}}
}

// checkSeek refuses to position an iterator outside the region. The end key
// itself is allowed.
func (r Region) checkSeek(encodedKey string) *failure {
	if r.contains(encodedKey) || (encodedKey != "" && encodedKey == r.getEnd()) {
		return nil
	}
	return r.newKeyNotInRegion(encodedKey)
}

// checkDeletion is the check of a range deletion; "" ends nowhere.
func (r Region) checkDeletion(start, end string) *failure {
	switch {
	case end != "" && start >= end:
		return newMessageError(Wildcard + "invalid delete range command" + Wildcard)
	case !r.contains(start):
		return r.newKeyNotInRegion(start)
	case r.getEnd() != "" && (end == "" || end > r.getEnd()):
		return r.newKeyNotInRegion(end)
	}
	return nil
}

// listRegionKeys is listKeys clipped to the request's region.
func (e *execution) listRegionKeys(start, end string) []string {
	keys := e.listKeys(start, end)
	keys = keys[sort.Search(len(keys), func(index int) bool { return encodeKey(keys[index]) >= e.region.getStart() }):]
	return keys[:sort.Search(len(keys), func(index int) bool { return !e.region.contains(encodeKey(keys[index])) })]
}

// access says which of the region checks a request is exempt from.
type access struct {
	isRead, ignoresFlashback bool
	// skipsSnapshot is for a write that goes straight to its region, which must exist before the store ID is checked.
	skipsSnapshot bool
	// readTS passes a flashback mark if it is non-zero and below the mark.
	readTS uint64
}

// checkRegion runs the region checks in TiKV's order and sets e.region.
func (e *execution) checkRegion(access access) *failure {
	if len(e.regions) > 0 {
		if err := e.checkRouting(access); err != nil {
			return err
		}
	}
	if access.ignoresFlashback {
		return nil
	}
	return e.checkFlashbackMark(access.readTS)
}

func (e *execution) checkRouting(access access) *failure {
	requested := e.context.GetPeer()
	peer, err := e.findPeer()
	if requested.GetStoreId() != e.call.StoreID && (err == nil || !access.skipsSnapshot) {
		return &failure{regionError: &errorpb.Error{
			Message:       fmt.Sprintf("to store id %d, mine %d", requested.GetStoreId(), e.call.StoreID),
			StoreNotMatch: &errorpb.StoreNotMatch{RequestStoreId: requested.GetStoreId(), ActualStoreId: e.call.StoreID},
		}}
	}
	if err != nil {
		return err
	}
	if peer.Id != requested.GetId() {
		return &failure{regionError: &errorpb.Error{
			Message:        fmt.Sprintf("mismatch peer id %d != %d", requested.GetId(), peer.Id),
			MismatchPeerId: &errorpb.MismatchPeerId{RequestPeerId: requested.GetId(), StorePeerId: peer.Id},
		}}
	}
	_, clearsReplicaRead := e.call.Request.(*kvrpcpb.ScanLockRequest)
	if !access.isRead && !clearsReplicaRead && e.context.ReplicaRead && e.region.Leader.GetId() != peer.Id {
		e.result.Unspecified = "a follower runs a write with replica_read, and refuses it only if it has something to write"
	}
	return e.checkLeaderAndVersion(access.isRead && (e.context.ReplicaRead || (e.context.StaleRead && access.readTS != 0)))
}

// findPeer sets e.region and returns its peer on the receiving store.
func (e *execution) findPeer() (*metapb.Peer, *failure) {
	for _, region := range e.regions {
		for _, peer := range region.Meta.Peers {
			if region.Meta.Id == e.context.RegionId && peer.StoreId == e.call.StoreID {
				e.region = region
				return peer, nil
			}
		}
	}
	return nil, &failure{regionError: &errorpb.Error{
		Message:        fmt.Sprintf("region %d %s", e.context.RegionId, Wildcard),
		RegionNotFound: &errorpb.RegionNotFound{RegionId: e.context.RegionId},
	}}
}

func (e *execution) checkLeaderAndVersion(allowsFollower bool) *failure {
	if !allowsFollower && e.region.Leader.GetStoreId() != e.call.StoreID {
		return &failure{regionError: &errorpb.Error{
			Message:   fmt.Sprintf("peer is not leader for region %d, leader may Some(id: %d store_id: %d)", e.region.Meta.Id, e.region.Leader.GetId(), e.region.Leader.GetStoreId()),
			NotLeader: &errorpb.NotLeader{RegionId: e.region.Meta.Id, Leader: e.region.Leader},
		}}
	}
	if e.context.GetRegionEpoch().GetVersion() != e.region.Meta.GetRegionEpoch().GetVersion() {
		return e.newEpochNotMatch()
	}
	return nil
}

// newEpochNotMatch lists only the current region; TiKV may add left neighbours.
func (e *execution) newEpochNotMatch() *failure {
	current := *e.region.Meta
	current.FlashbackStartTs, current.IsInFlashback = e.flashbackMarks[current.Id]
	return &failure{regionError: &errorpb.Error{
		Message:       "EpochNotMatch " + Wildcard,
		EpochNotMatch: &errorpb.EpochNotMatch{CurrentRegions: []*metapb.Region{&current}},
	}}
}

func (e *execution) checkFlashbackMark(readTS uint64) *failure {
	regionID := e.region.Meta.GetId()
	if markTS, isMarked := e.flashbackMarks[regionID]; isMarked && (readTS == 0 || readTS >= markTS) {
		return &failure{regionError: &errorpb.Error{
			Message:             fmt.Sprintf("region %d is in the flashback progress with start_ts %d", regionID, markTS),
			FlashbackInProgress: &errorpb.FlashbackInProgress{RegionId: regionID, FlashbackStartTs: markTS},
		}}
	}
	return nil
}

// beginWrite runs the checks of a command that latches keyCount keys.
func (e *execution) beginWrite(keyCount int) *failure {
	if keyCount == 0 {
		return newPanic("a write command has no keys")
	}
	return e.checkRegion(access{})
}

func (e *execution) splitRegion(request *kvrpcpb.SplitRegionRequest, response *kvrpcpb.SplitRegionResponse) *failure {
	splitKeys, err := e.checkSplit(request)
	if err != nil {
		return err
	}
	parts := e.divideRegion(splitKeys)
	index := slices.IndexFunc(e.regions, func(r Region) bool { return r.Meta.Id == e.region.Meta.Id })
	e.regions = slices.Concat(e.regions[:index], parts, e.regions[index+1:])
	for _, part := range parts {
		response.Regions = append(response.Regions, part.Meta)
	}
	if len(parts) == 2 {
		response.Left, response.Right = parts[0].Meta, parts[1].Meta
	}
	return nil
}

// checkSplit returns the distinct encoded split keys in order.
func (e *execution) checkSplit(request *kvrpcpb.SplitRegionRequest) ([]string, *failure) {
	if _, err := e.findPeer(); err != nil {
		return nil, err
	}
	splitKeys := toStrings(request.SplitKeys)
	if single := request.SplitKey; len(single) > 0 {
		splitKeys = []string{string(single)}
	}
	err := e.checkLeaderAndVersion(false)
	if len(splitKeys) == 0 && (err == nil || err.regionError.NotLeader == nil) {
		return nil, newMessageError(Wildcard + "no split key is specified" + Wildcard)
	} else if err != nil {
		return nil, err
	}
	for index, key := range splitKeys {
		if !request.IsRawKv {
			splitKeys[index] = encodeKey(key)
		}
	}
	slices.Sort(splitKeys)
	for _, key := range splitKeys {
		if key == "" {
			return nil, newMessageError(Wildcard + "split key should not be empty" + Wildcard)
		} else if !e.region.contains(key) {
			return nil, e.region.newKeyNotInRegion(key)
		}
	}
	if err := e.checkFlashbackMark(0); err != nil {
		return nil, err
	}
	splitKeys = slices.DeleteFunc(slices.Compact(splitKeys), func(key string) bool { return key == e.region.getStart() })
	if len(splitKeys) == 0 {
		return nil, newMessageError(Wildcard + "no valid key found for split" + Wildcard)
	}
	return splitKeys, nil
}

// divideRegion gives the rightmost part the region's ID and peers.
func (e *execution) divideRegion(splitKeys []string) []Region {
	lastID := uint64(0)
	for _, region := range e.regions {
		lastID = max(lastID, region.Meta.Id)
		for _, peer := range region.Meta.Peers {
			lastID = max(lastID, peer.Id)
		}
	}
	old := e.region.Meta
	epoch := &metapb.RegionEpoch{
		ConfVer: old.GetRegionEpoch().GetConfVer(),
		Version: old.GetRegionEpoch().GetVersion() + uint64(len(splitKeys)),
	}
	var parts []Region
	start := old.StartKey
	for _, key := range splitKeys {
		lastID++
		part := Region{Meta: &metapb.Region{Id: lastID, StartKey: start, EndKey: []byte(key), RegionEpoch: epoch}}
		for _, oldPeer := range old.Peers {
			lastID++
			peer := &metapb.Peer{Id: lastID, StoreId: oldPeer.StoreId, Role: oldPeer.Role}
			part.Meta.Peers = append(part.Meta.Peers, peer)
			if peer.StoreId == e.region.Leader.GetStoreId() {
				part.Leader = peer
			}
		}
		parts, start = append(parts, part), []byte(key)
	}
	last := &metapb.Region{Id: old.Id, StartKey: start, EndKey: old.EndKey, RegionEpoch: epoch, Peers: old.Peers}
	return append(parts, Region{last, e.region.Leader})
}

func toStrings(keys [][]byte) []string {
	var converted []string
	for _, key := range keys {
		converted = append(converted, string(key))
	}
	return converted
}
